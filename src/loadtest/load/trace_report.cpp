#include "loadtest/load/trace_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <span>

namespace tallytree {
namespace {

double get_latency_ms(const TraceRecord* trace) {
  return std::reduce(trace->durations.begin(), trace->durations.end(), 0.0) / 1e3;
}

}  // namespace

SortedTraces sort_traces(const History& history) {
  SortedTraces traces;
  for (const TraceRecord& trace : history.traces) {
    traces.push_back(&trace);
  }
  std::ranges::sort(traces, {}, get_latency_ms);
  return traces;
}

std::vector<double> compute_stage_means(const SortedTraces& traces, double latency_ms,
                                        double fraction) {
  const auto count = std::max<std::ptrdiff_t>(
      static_cast<std::ptrdiff_t>(fraction * static_cast<double>(traces.size())), 1);
  const std::ptrdiff_t rank =
      std::ranges::lower_bound(traces, latency_ms, {}, get_latency_ms) - traces.begin();
  const auto begin =
      traces.begin() + std::clamp<std::ptrdiff_t>(rank - count / 2, 0, std::ssize(traces) - count);
  std::vector<double> means(traces.front()->durations.size());
  for (const TraceRecord* trace : std::span(begin, begin + count)) {
    for (std::size_t stage = 0; stage < means.size(); ++stage) {
      means[stage] += trace->durations[stage] / 1e3 / static_cast<double>(count);
    }
  }
  return means;
}

ReportTable create_stage_table(const History& history, const LatencySummary& granted) {
  ReportTable table{
      .name = "stages",
      .columns = {"p50_ms", "p99_ms"},
      .note = fmt::format("means of {} traced claims near each percentile", history.traces.size())};
  if (history.traces.empty()) {
    return table;
  }
  const SortedTraces traces = sort_traces(history);
  const std::vector<double> p50 = compute_stage_means(traces, granted.p50_ms, 0.1);
  const std::vector<double> p99 = compute_stage_means(traces, granted.p99_ms, 0.01);
  for (std::size_t stage = 0; stage < p50.size(); ++stage) {
    table.rows.push_back({history.stage_names[stage], {p50[stage], p99[stage]}});
  }
  return table;
}

}  // namespace tallytree
