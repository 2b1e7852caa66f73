// Where a run's time went. docs/load-testing.md explains each table.
#pragma once

#include <string>
#include <vector>

#include "loadtest/load/load_report.h"
#include "loadtest/load/report_table.h"
#include "server/config/cluster_config.h"

namespace tallytree {

struct TimeReport {
  std::size_t trace_count = 0;
  ReportTable stages;
  std::vector<ReportTable> tables;
};

[[nodiscard]] TimeReport create_time_report(const History& history, const ClusterConfig& cluster,
                                            const LatencySummary& granted);
[[nodiscard]] std::string format_time_report(const TimeReport& report);
// Returns the stages in one line, or an empty string if there are no traces.
[[nodiscard]] std::string format_trace_line(const TimeReport& report);
// Adds one member per table to `fields`.
void add_to_json(const TimeReport& report, boost::json::object& fields);

}  // namespace tallytree
