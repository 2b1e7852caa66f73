#include <fmt/core.h>

#include <cmath>
#include <future>
#include <memory>

#include "admin/client/concurrent_tasks.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/load_options.h"
#include "loadtest/check/checker.h"
#include "loadtest/check/clock_alignment.h"
#include "loadtest/check/history_file.h"
#include "loadtest/check/ledger_fetch.h"
#include "loadtest/load/load_sales.h"
#include "loadtest/load/time_report.h"

namespace tallytree {
namespace {

constexpr double kUnspecified = -1;
constexpr std::size_t kMaxConcurrentReadCount = 8;

struct CheckOptions {
  ConnectionOptions connection;
  std::vector<std::string> history_paths;
  std::vector<std::string> failed_gateways;
  double clock_uncertainty_ms = kUnspecified;
  ReportFiles files;
  bool deletes_sales = false;
};

ClockAlignment align_histories(std::vector<History>& histories, const CheckOptions& options) {
  if (options.clock_uncertainty_ms != kUnspecified) {
    return {.uncertainty = static_cast<RunTime>(std::ceil(options.clock_uncertainty_ms * 1000))};
  }
  const std::optional<ClockAlignment> alignment =
      histories.size() == 1 ? ClockAlignment() : align_clocks(histories);
  if (!alignment) {
    throw ConfigError(
        "no replica of the root has answered every generator, so their clock offsets are unknown; "
        "pass --clock-uncertainty-ms, which is 0 if one machine recorded all histories");
  }
  return *alignment;
}

std::pair<History, ClockAlignment> read_histories(const CheckOptions& options) {
  std::vector<History> histories(options.history_paths.size());
  run_concurrently(histories.size(), kMaxConcurrentReadCount, [&](std::size_t index) {
    histories[index] = read_history(options.history_paths[index]);
  });
  const ClockAlignment clocks = align_histories(histories, options);
  History history = std::move(histories.front());
  for (std::size_t index = 1; index < histories.size(); ++index) {
    merge_history(history, std::move(histories[index]));
  }
  for (const std::string& node : options.failed_gateways) {
    const std::optional<NodeId> id = parse_node_id(node);
    if (!id || id->role != Role::kGateway) {
      throw ConfigError(fmt::format("--failed-gateways: expected gateway-N, got '{}'", node));
    }
    history.declared_failed_gateways.push_back(id->index);
  }
  return {std::move(history), clocks};
}

int run_check(const CheckOptions& options) {
  const auto [history, clocks] = read_histories(options);
  const ClusterClient client = create_client(options.connection);
  std::future ledgers =
      std::async(std::launch::async, fetch_ledgers, std::cref(client), std::cref(history));
  // The report comes first, because it needs no running cluster.
  const LoadReport report = create_load_report(history);
  const TimeReport time = create_time_report(history, client.get_cluster(), report.granted);
  fmt::print("{}{}", format_time_report(time), format_load_report(report));
  if (history.generators.size() > 1) {
    fmt::print("clocks       corrected offsets of up to {:.1f} ms; uncertainty {:.1f} ms\n",
               clocks.max_offset / 1e3, clocks.uncertainty / 1e3);
  }
  static_cast<void>(std::fflush(stdout));
  const CheckResult result = check_history(history, ledgers.get(), clocks.uncertainty);
  fmt::print("{}", format_check_result(result));
  boost::json::object fields = convert_to_json(report);
  add_to_json(time, fields);
  fields["clock_offset_ms"] = clocks.max_offset / 1e3;
  fields["clock_uncertainty_ms"] = clocks.uncertainty / 1e3;
  fields["check"] = convert_to_json(result);
  write_report_files(options.files, std::move(fields), history);
  if (options.deletes_sales && count_violations(result) == 0) {
    delete_sales(client, history);
  }
  return count_violations(result) == 0 ? 0 : kViolationExitCode;
}

}  // namespace

void add_check_command(Command& program) {
  const auto options = std::make_shared<CheckOptions>();
  Command command = program.add_subcommand(
      "check", "Verify recorded histories and the cluster's ledger against the promises");
  command.add_option("history", options->history_paths, "One history file per generator")
      .set_required();
  add_connection_options(command, options->connection);
  command
      .add_option(
          "--clock-uncertainty-ms", options->clock_uncertainty_ms,
          "The largest difference between the generators' clocks; by default it is measured")
      .set_range(0, 60'000);
  command.add_option("--failed-gateways", options->failed_gateways,
                     "Gateways that were killed, paused or cut off, and so owe no alarm");
  add_report_options(command, options->files);
  add_deletion_flag(command, options->deletes_sales);
  command.set_action([options] { return run_check(*options); });
}

}  // namespace tallytree
