// What a run of the overload simulation measures, and the targets for it.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "simulation/overload/http_connection.h"

namespace tallytree::simulation {

// The latency of a request that has failed or has no answer yet, or of an event that never came.
inline constexpr Duration kInfiniteLatency = Duration::max();

struct Timeline {
  TrueTime disturbance_start{};
  TrueTime disturbance_end{};
  // From this time on, the latency must be normal.
  TrueTime recovery_deadline{};
  TrueTime load_end{};
};

// Latencies run from a claim's first attempt to its final answer.
struct Figures {
  // In granted claims per second.
  std::int64_t capacity = 0;
  // Of the capacity, during the disturbance but for its first 500 ms.
  double goodput_percent = 0;
  // Gaps and unconfirmed seats among the granted ones, once every client has ended.
  double gap_percent = 0;
  // From the first sign of a sell-out to the last gateway's alarm.
  Duration alarm_delay = kInfiniteLatency;
  // From the end of the disturbance until the latency stays normal, and the target for that.
  Duration recovery_time{};
  Duration max_recovery_time{};
  // Of the claims in the last second before the disturbance, and of those during it.
  Duration base_p99{};
  Duration disturbed_p99{};
  // The highest latency of a claim from the disturbance on.
  Duration stall{};
  // From the return of a machine until its replicas have caught up.
  Duration catch_up_time = kInfiniteLatency;
  // Of the claims in the last second of the load.
  double final_failure_percent = 0;
  // Of the quiet sale's claims during the disturbance, those with a refused attempt.
  double quiet_refusal_percent = 0;
  double failed_release_percent = 0;
  std::int64_t claim_count = 0;
  std::int64_t failed_claim_count = 0;
  std::int64_t failed_checkout_count = 0;
  // These two count attempts.
  std::int64_t refusal_count = 0;
  std::int64_t timeout_count = 0;
};

[[nodiscard]] inline double compute_percent(std::int64_t part, std::int64_t total) {
  return total == 0 ? 0 : 100.0 * static_cast<double>(part) / static_cast<double>(total);
}

// Sets the figures that follow from the clients' requests. Precondition: figures.capacity is set.
void measure_requests(const std::deque<ClientRequest>& requests, const Timeline& timeline,
                      Figures& figures);
[[nodiscard]] std::string format_figures(const Figures& figures, const OverloadPlan& plan);
// Describes each target of `plan` that `figures` miss.
[[nodiscard]] std::vector<std::string> list_misses(const Figures& figures,
                                                   const OverloadPlan& plan);

}  // namespace tallytree::simulation
