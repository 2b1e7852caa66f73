#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "simulation/core_pool.h"
#include "simulation/formatters.h"
#include "simulation/random.h"
#include "simulation/scenario.h"
#include "simulation/scheduler.h"
#include "simulation/violation.h"

namespace tallytree::simulation {

enum class TraceLevel : std::uint8_t { kNone, kEvents, kFrames };

// What runs exercised. Summed over seeds, it shows that rare paths execute.
struct Statistics {
  std::map<std::string, std::uint64_t> counts;
  std::map<std::string, std::uint64_t> maxima;

  void record_event(const std::string& name) { ++counts[name]; }
  void record_maximum(const std::string& name, std::uint64_t value) {
    maxima[name] = std::max(maxima[name], value);
  }
};

// The state that all components of one run share. Runs share nothing.
struct Context {
  Context(std::uint64_t seed, std::optional<Mode> mode, std::optional<std::uint32_t> replica_count,
          TraceLevel level)
      : random(seed),
        scenario(draw_scenario(seed, random, mode, replica_count)),
        trace_level(level) {}
  Context(std::uint64_t seed, Scenario fixed_scenario, TraceLevel level)
      : random(seed), scenario(std::move(fixed_scenario)), trace_level(level) {}

  [[nodiscard]] TrueTime get_time() const { return scheduler.get_time(); }
  // A shard's disks are then the only record of a confirmation, void or return that a client saw.
  [[nodiscard]] bool may_forget_changes() const {
    return has_lost_data && has_answered_without_root;
  }

  template <typename... Arguments>
  void trace_event(fmt::format_string<Arguments...> message, Arguments&&... arguments) const {
    if (trace_level != TraceLevel::kNone) {
      fmt::print("{} {}\n", get_time(),
                 fmt::format(message, std::forward<Arguments>(arguments)...));
    }
  }

  Random random;
  const Scenario scenario;
  const TraceLevel trace_level;
  Scheduler scheduler;
  CorePool cores{scenario.shared_core_count};
  Statistics statistics;
  // Set by the Cluster.
  std::function<std::uint64_t()> sum_terms;
  std::function<std::uint64_t()> sum_root_terms;
  // By host and id.
  std::map<std::pair<int, std::uint64_t>, std::weak_ptr<char>> shared_segments;
  // The root replicas whose wall clock has been wrong at some time.
  std::set<NodeId> skewed_roots;
  // The sum of what the monotonic clocks of the root replicas gain or lose against the true time.
  Duration root_clock_drift{};
  // True once a group has lost more disks than it can survive.
  bool has_lost_data = false;
  // True once a shard has answered after kChangeReportTimeout.
  bool has_answered_without_root = false;
  // By shard, the sum of ServiceClock::get_degraded_time over all its leaders' terms.
  std::array<Duration, kMaxShardCount> degraded_times{};
  // The root is going to lose disks, and gateways can restart before it has recovered.
  bool may_lose_seal = false;
  // A member of that group.
  NodeId damaged_replica;
};

}  // namespace tallytree::simulation
