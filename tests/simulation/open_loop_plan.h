// The parameters of the modes that test flow control.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace tallytree::simulation {

struct Scenario;
class Random;

enum class Trigger : std::uint8_t {
  // The offered load rises above the capacity.
  kExcessLoad,
  kRootPause,
  kShardPause,
  // One shard leader, or one combiner.
  kLeaderPause,
  kCombinerPause,
  // Every node gets a few percent of its CPU.
  kStarvation,
  // combiner-0 loses shard 0, and combiner-1 loses shard 1.
  kCrossedCuts,
  kSlowLeaderDisk,
  kSlowShardDisks,
  kGatewayLoss,
  kLatencyStep,
  // The load stays at kBaseLoadPercent, on shared cores.
  kSharedCores,
  kLeaderRestart,
  kContendedLeader,
  kShardCut,
  // Between two machines.
  kMachineCut,
  kMachinePowerLoss,
  kGatewayRestart,
  kSchedulingStalls,
  kRegionLoss,
  kSlowRegion,
};
inline constexpr auto kTriggerNames = std::to_array<std::string_view>(
    {"excess_load",        "root_pause",       "shard_pause",       "leader_pause",
     "combiner_pause",     "starvation",       "crossed_cuts",      "slow_leader_disk",
     "slow_shard_disks",   "gateway_loss",     "latency_step",      "shared_cores",
     "leader_restart",     "contended_leader", "shard_cut",         "machine_cut",
     "machine_power_loss", "gateway_restart",  "scheduling_stalls", "region_loss",
     "slow_region"});

struct RetryPolicy {
  int max_attempt_count = 1;
  Duration backoff = 50ms;
  bool ignores_retry_after = false;
  // If set, a client closes its connection after this time without a reply, and retries.
  std::optional<Duration> timeout;
};

struct OpenLoopPlan {
  Trigger trigger = Trigger::kExcessLoad;
  Duration trigger_duration{};
  int gateway_count = 8;
  // In claims per second.
  std::int64_t shard_capacity = 0;
  // Keys are padded to this size.
  std::size_t min_key_size = 0;
  // The rate of new keys during the trigger, as a percentage of the shards' capacity.
  int trigger_load_percent = 0;
  RetryPolicy retry_policy;
};

// The rate of new keys before and after the trigger, as a percentage of the shards' capacity.
inline constexpr int kBaseLoadPercent = 65;

// Sets the plan, the CPU costs and the latencies. Precondition: scenario.is_open_loop().
void draw_open_loop_plan(Random& random, Scenario& scenario);
// Returns false if the scenario's nodes must be drawn again.
[[nodiscard]] bool has_open_loop_topology(const Scenario& scenario);
[[nodiscard]] std::string format_open_loop_plan(const OpenLoopPlan& plan);

}  // namespace tallytree::simulation
