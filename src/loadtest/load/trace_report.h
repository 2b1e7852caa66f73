// Where the time of a run's granted claims went, from their sampled traces.
#pragma once

#include <vector>

#include "loadtest/load/load_report.h"
#include "loadtest/load/report_table.h"

namespace tallytree {

// Traces in ascending order of their latency.
using SortedTraces = std::vector<const TraceRecord*>;

[[nodiscard]] SortedTraces sort_traces(const History& history);
// Returns the mean milliseconds of each stage, over the `fraction` of `traces`, and at least one,
// whose ranks are nearest to that of `latency_ms`. Precondition: `traces` is not empty.
[[nodiscard]] std::vector<double> compute_stage_means(const SortedTraces& traces, double latency_ms,
                                                      double fraction);
// Has one row per stage, near the p50 and near the p99 of `granted`.
[[nodiscard]] ReportTable create_stage_table(const History& history, const LatencySummary& granted);

}  // namespace tallytree
