// The figures of a run, computed from its history alone. See docs/load-testing.md.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "loadtest/check/history.h"
#include "loadtest/load/overload_report.h"

namespace tallytree {

// Exact nearest-rank percentiles. A failed request counts as infinity.
struct LatencySummary {
  std::uint64_t count = 0;
  std::uint64_t failed_count = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
  double max_ms = 0;
};

// kNoTime in `latencies` stands for infinity.
[[nodiscard]] LatencySummary summarize_latencies(std::vector<RunTime> latencies);

struct FaultReport {
  std::string action;
  std::string node;
  double at_ms = 0;
  double backlog_clear_ms = 0;
  // From the fault's end, or from its start if it outlasts the load. Infinite if the backlog lasts
  // until the end of the load.
  double recovery_ms = 0;
  // From kReactionTime after that time until the recovery; 0 if the recovery is earlier.
  double recovery_goodput = 0;
  // The highest p99 of the claims of one second: before the fault without the load's first second,
  // and from the fault's end on. 0 without such a second.
  double earlier_p99_ms = 0;
  double later_p99_ms = 0;
};

struct LoadReport {
  LatencySummary granted;
  LatencySummary waitlisted;
  LatencySummary sold_out;
  // Lookups, confirmations and releases.
  LatencySummary checkout;
  LatencySummary reads;
  LatencySummary alarm_delay;
  LatencySummary schedule_lag;
  double stall_ms = 0;
  // Requests per second that were scheduled, and answered, in the peak phase.
  double offered_rate = 0;
  double achieved_rate = 0;
  // Answered requests per second over the whole run.
  double goodput = 0;
  std::uint64_t attempt_count = 0;
  std::uint64_t retry_count = 0;
  // By outcome: the attempts and reads that received neither a seat nor sold_out, and the attempts
  // of checkouts that were refused or unanswered.
  std::map<std::string, std::uint64_t> errors;
  std::vector<FaultReport> faults;
  OverloadReport overload;
  bool is_valid = true;
  double flush_interval_ms = 0;
  double max_schedule_lag_ms = 0;
  std::uint32_t generator_thread_count = 0;
  double generator_cpu_seconds = 0;
  double generator_peak_core_count = 0;
  std::uint64_t generator_write_count = 0;
};

[[nodiscard]] LoadReport create_load_report(const History& history);
// Counts the claims whose last attempt was refused or unanswered.
[[nodiscard]] std::uint64_t count_failed_claims(const LoadReport& report);

// The claims that were scheduled in one interval of the run.
struct TimelineRow {
  double time_ms = 0;
  std::uint64_t granted_count = 0;
  // Claims that were scheduled and not completed at the end of the interval.
  std::int64_t backlog = 0;
  LatencySummary latency;
};

// Returns one row per 10 ms.
[[nodiscard]] std::vector<TimelineRow> create_timeline(const History& history);

}  // namespace tallytree
