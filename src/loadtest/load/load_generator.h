#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "loadtest/check/history.h"
#include "loadtest/load/load_progress.h"
#include "loadtest/load/run_context.h"
#include "loadtest/load/scenario.h"

namespace tallytree {

// Everything but the scenario that defines one generator's part of a run.
struct LoadPlan {
  std::uint64_t run_id = 0;
  std::string token;
  std::vector<HistorySale> sales;
  bool has_own_sales = true;
  std::vector<GatewayTarget> gateways;
  std::vector<PolledNode> polled_nodes;
  std::uint32_t generator_index = 0;
  std::uint32_t generator_count = 1;
  // By default, the run starts as soon as the connections are established.
  std::optional<WallTime> start_time;
  // If set, runs once the start time is known, and gets preparation_time for that.
  std::function<void(WallTime start_time)> prepare_start;
  Duration preparation_time{};
};

inline constexpr std::uint32_t kMaxGeneratorCount = 1000;

// Every callback is optional and runs on the thread that calls generate_load.
struct LoadObserver {
  // Runs shortly before the start.
  std::function<void(RunClock clock)> handle_start;
  // Runs twice per second. Returning false cancels the run.
  std::function<bool(RunTime now, const LoadProgress& progress)> handle_progress;
};

// Runs `scenario` against sales that exist, and returns the history. Throws std::runtime_error if a
// gateway is unreachable before the start, the start time has passed, a reply is malformed, or the
// run is cancelled.
[[nodiscard]] History generate_load(const Scenario& scenario, const LoadPlan& plan,
                                    const LoadObserver& observer);

}  // namespace tallytree
