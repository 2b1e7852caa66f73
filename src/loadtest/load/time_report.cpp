#include "loadtest/load/time_report.h"

#include <fmt/format.h>

#include "loadtest/load/gateway_spread.h"
#include "loadtest/load/latency_limit.h"
#include "loadtest/load/trace_report.h"

namespace tallytree {
namespace {

ReportTable add_total_row(ReportTable table) {
  if (!table.rows.empty()) {
    std::vector<double> totals(table.columns.size());
    for (const ReportTable::Row& row : table.rows) {
      std::ranges::transform(totals, row.values, totals.begin(), std::plus());
    }
    table.rows.push_back({"total", std::move(totals)});
  }
  return table;
}

}  // namespace

TimeReport create_time_report(const History& history, const ClusterConfig& cluster,
                              const LatencySummary& granted) {
  const GatewaySpread spread(history, cluster);
  const ClusterUsage usage(history, cluster, spread.get_start_time(), spread.find_grant_end_time());
  return {history.traces.size(),
          create_stage_table(history, granted),
          {create_limit_table(history, cluster, spread.get_start_time(), granted),
           spread.create_phase_table(), usage.create_machine_table(), usage.create_loop_table(),
           spread.create_tail_table(usage)}};
}

std::string format_time_report(const TimeReport& report) {
  std::string text = format_report_table(add_total_row(report.stages));
  for (const ReportTable& table : report.tables) {
    text += format_report_table(table);
  }
  return text;
}

std::string format_trace_line(const TimeReport& report) {
  std::string text;
  for (const ReportTable::Row& row : add_total_row(report.stages).rows) {
    text += fmt::format(" {} {:.1f}/{:.1f}", row.label, row.values[0], row.values[1]);
  }
  return text.empty() ? "" : fmt::format("trace       {}\n", text);
}

void add_to_json(const TimeReport& report, boost::json::object& fields) {
  fields["trace"] = {{"count", report.trace_count}, {"stages", convert_to_json(report.stages)}};
  for (const ReportTable& table : report.tables) {
    fields[table.name] = convert_to_json(table);
  }
}

}  // namespace tallytree
