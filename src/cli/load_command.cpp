#include <fmt/core.h>

#include <cmath>
#include <memory>

#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/load_options.h"
#include "loadtest/check/checker.h"
#include "loadtest/check/history_file.h"
#include "loadtest/check/ledger_fetch.h"
#include "loadtest/load/feed_recorder.h"
#include "loadtest/load/load_sales.h"
#include "loadtest/load/load_setup.h"
#include "loadtest/load/time_report.h"
#include "loadtest/load/trace_fetch.h"

namespace tallytree {
namespace {

struct LoadOptions {
  ConnectionOptions connection;
  ScenarioOptions scenario;
  LoadSetupOptions setup;
  ReportFiles files;
  std::filesystem::path history_path;
  double start_seconds = 0;
  bool is_check_enabled = false;
  bool deletes_sales = false;
};

History run_with_progress(const Scenario& scenario, const LoadPlan& plan) {
  ProgressDisplay display(get_duration(scenario.phases));
  display.print_event(fmt::format("Sending to {} gateways; sales: {}{}", plan.gateways.size(),
                                  plan.sales.front().name,
                                  plan.sales.size() > 1 ? " to " + plan.sales.back().name : ""));
  if (!scenario.faults.empty()) {
    display.print_event("The scenario's faults are not injected: only `bench` controls nodes");
  }
  return generate_load(scenario, plan,
                       {.handle_progress = [&display](RunTime now, const LoadProgress& progress) {
                         display.print_progress(now, progress);
                         return true;
                       }});
}

int run_load(LoadOptions options) {
  const Scenario scenario = load_scenario(options.scenario.path, options.scenario.overrides);
  const bool needs_admin = options.setup.sale.empty() || options.is_check_enabled;
  const ClusterClient client = create_client(options.connection, needs_admin ? "admin" : "client");
  if (options.start_seconds > 0) {
    options.setup.start_time = std::llround(options.start_seconds * 1e6);
  }
  if (!options.history_path.empty()) {
    write_history(options.history_path, {});  // Detects an unwritable path before the run.
  }
  const std::string token = read_command_token(options.connection, client.get_cluster(), "client");
  const LoadPlan plan = prepare_load(client, token, scenario, options.setup);
  const std::unique_ptr<FeedRecorder> feed = start_feed_recorder(client, scenario, plan);
  History history = run_with_progress(scenario, plan);
  if (feed) {
    feed->stop_recording();
  }
  fetch_traces(client, scenario, plan, history);
  if (!options.history_path.empty()) {
    write_history(options.history_path, history);
  }

  const LoadReport report = create_load_report(history);
  const TimeReport time = create_time_report(history, client.get_cluster(), report.granted);
  fmt::print("{}{}{}", format_time_report(time), format_load_report(report),
             format_trace_line(time));
  boost::json::object fields = convert_to_json(report);
  add_to_json(time, fields);
  int exit_code = report.is_valid ? 0 : kInvalidRunExitCode;
  if (feed) {
    const FeedReport feed_report = feed->create_report();
    fmt::print("{}", format_feed_report(feed_report));
    fields["changes"] = convert_to_json(feed_report);
  }
  if (options.is_check_enabled) {
    const auto ledgers = fetch_ledgers(client, history);
    CheckResult result = check_history(history, ledgers, 0);
    if (feed) {
      feed->compare_ledgers(ledgers, result);
    }
    fmt::print("{}", format_check_result(result));
    fields["check"] = convert_to_json(result);
    exit_code = count_violations(result) == 0 ? exit_code : kViolationExitCode;
  }
  write_report_files(options.files, std::move(fields), history);
  if (options.deletes_sales && exit_code != kViolationExitCode) {
    delete_sales(client, history);
  }
  return exit_code;
}

}  // namespace

void add_load_command(Command& program) {
  const auto options = std::make_shared<LoadOptions>();
  Command command =
      program.add_subcommand("load", "Send a scenario's open-loop load to a running cluster");
  add_scenario_options(command, options->scenario);
  add_connection_options(command, options->connection);
  command.add_option("--history", options->history_path, "Write the history to this file");
  command.add_flag("--check", options->is_check_enabled, "Check the history after the run");
  add_report_options(command, options->files);
  const CommandOption sale = command.add_option(
      "--sale", options->setup.sale,
      "Claim the seats of this existing sale; by default the run creates its own");
  const CommandOption generator_count =
      command
          .add_option("--generator-count", options->setup.generator_count,
                      "The number of generator processes that share the run")
          .set_range(1, kMaxGeneratorCount);
  command.add_option("--generator-index", options->setup.generator_index,
                     "This generator's index, from 0");
  command.add_option("--host", options->setup.host,
                     "Use this host's gateways; by default every generator-count-th gateway");
  command.add_flag("--all-gateways", options->setup.uses_all_gateways,
                   "Use every gateway, as the clients of a compact cluster do");
  command
      .add_option("--start-at", options->start_seconds,
                  "The start in seconds since the Unix epoch, equal for all generators of a run")
      .set_range(1, 4e9);
  add_deletion_flag(command, options->deletes_sales)
      .exclude_option(sale)
      .exclude_option(generator_count);
  command.set_action([options] { return run_load(*options); });
}

}  // namespace tallytree
