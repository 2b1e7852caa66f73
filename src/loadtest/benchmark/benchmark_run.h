#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "admin/client/cluster_client.h"
#include "loadtest/benchmark/node_monitor.h"
#include "loadtest/check/check_result.h"
#include "loadtest/check/history.h"
#include "loadtest/load/feed_recorder.h"
#include "loadtest/load/load_report.h"
#include "loadtest/load/report_format.h"
#include "loadtest/load/scenario.h"
#include "loadtest/load/time_report.h"

namespace tallytree {

struct BenchmarkOptions {
  ReportFiles files;
  // Receives a copy of the nodes' logs unless it is empty.
  std::filesystem::path log_directory;
};

struct BenchmarkResult {
  LoadReport load;
  TimeReport time;
  CheckResult check;
  std::optional<FeedReport> feed;
  std::vector<RoleUsage> roles;
  std::uint64_t election_count = 0;
  // Of the claims sent from 1 s after the alarm, the percentage that left its gateway. NaN if
  // there were none.
  double late_tree_percent = 0;
  double steal_percent = 0;
  // Describes each node exit that the scenario did not cause.
  std::vector<std::string> unexpected_exits;
};

// Starts a temporary cluster, runs the scenario's load and faults with a progress display, checks
// the history and removes the cluster. Installs handlers that make SIGINT, SIGTERM and SIGHUP
// cancel the run. Throws std::runtime_error.
[[nodiscard]] BenchmarkResult run_benchmark(const Scenario& scenario,
                                            const BenchmarkOptions& options);

// Returns whether the check found no violation and no node exited unexpectedly.
[[nodiscard]] bool is_correct(const BenchmarkResult& result);
[[nodiscard]] std::string format_benchmark_result(const BenchmarkResult& result);
// Returns one line of key=value pairs. Scripts rely on its keys.
[[nodiscard]] std::string format_summary_line(const BenchmarkResult& result);

}  // namespace tallytree
