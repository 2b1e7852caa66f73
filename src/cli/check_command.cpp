#include <fmt/core.h>

#include <cmath>
#include <memory>

#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/load_options.h"
#include "loadtest/check/checker.h"
#include "loadtest/check/history_file.h"
#include "loadtest/check/ledger_fetch.h"
#include "loadtest/load/load_sales.h"

namespace tallytree {
namespace {

constexpr double kUnspecified = -1;

struct CheckOptions {
  ConnectionOptions connection;
  std::vector<std::string> history_paths;
  std::vector<std::string> failed_gateways;
  double clock_uncertainty_ms = kUnspecified;
  ReportFiles files;
  bool deletes_sales = false;
};

History read_histories(const CheckOptions& options) {
  if (options.history_paths.size() > 1 && options.clock_uncertainty_ms == kUnspecified) {
    throw ConfigError(
        "several histories require --clock-uncertainty-ms; use 0 if one machine recorded them all");
  }
  History history = read_history(options.history_paths.front());
  for (std::size_t index = 1; index < options.history_paths.size(); ++index) {
    merge_history(history, read_history(options.history_paths[index]));
  }
  for (const std::string& node : options.failed_gateways) {
    const std::optional<NodeId> id = parse_node_id(node);
    if (!id || id->role != Role::kGateway) {
      throw ConfigError(fmt::format("--failed-gateways: expected gateway-N, got '{}'", node));
    }
    history.declared_failed_gateways.push_back(id->index);
  }
  return history;
}

int run_check(const CheckOptions& options) {
  const History history = read_histories(options);
  const ClusterClient client = create_client(options.connection);
  const auto clock_uncertainty =
      static_cast<RunTime>(std::ceil(std::max(0.0, options.clock_uncertainty_ms) * 1000));
  const CheckResult result =
      check_history(history, fetch_ledgers(client, history), clock_uncertainty);
  const LoadReport report = create_load_report(history);
  fmt::print("{}{}", format_load_report(report), format_check_result(result));
  boost::json::object fields = convert_to_json(report);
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
      .add_option("--clock-uncertainty-ms", options->clock_uncertainty_ms,
                  "The largest difference between the generators' clocks")
      .set_range(0, 60'000);
  command.add_option("--failed-gateways", options->failed_gateways,
                     "Gateways that were killed, paused or cut off, and so owe no alarm");
  add_report_options(command, options->files);
  add_deletion_flag(command, options->deletes_sales);
  command.set_action([options] { return run_check(*options); });
}

}  // namespace tallytree
