#include "simulation/open_loop_plan.h"

#include <algorithm>

#include "simulation/formatters.h"
#include "simulation/scenario.h"

namespace tallytree::simulation {
namespace {

// A real shard leader needs about 1 us for a claim. At 50 us, a shard serves 20,000 claims a
// second, so that a run can offer ten times that and still check every reply.
constexpr CpuCosts kCpuCosts{
    .message = 5us, .gateway_claim = 2us, .combiner_claim = 2us, .shard_claim = 50us};

constexpr int kLongKeySize = 120;
// In bytes: the claim's encoding, its receipt, and its part of the blocks and headers.
constexpr int kLogOverheadPerClaim = 20;

void draw_trigger(Random& random, Mode mode, OpenLoopPlan& plan) {
  plan.trigger_load_percent = kBaseLoadPercent;
  plan.retry_policy.max_attempt_count = 16;
  plan.trigger_duration = 2s;
  if (mode == Mode::kExcessLoad || mode == Mode::kLowBandwidth || mode == Mode::kZones) {
    plan.trigger = Trigger::kExcessLoad;
    plan.trigger_load_percent = random.draw_element({100, 200, 500, 1000});
    plan.retry_policy.max_attempt_count = random.draw_element({1, 4});
  } else if (mode == Mode::kRecovery) {
    plan.trigger =
        random.draw_element({Trigger::kRootPause, Trigger::kShardPause, Trigger::kLeaderPause,
                             Trigger::kCombinerPause, Trigger::kStarvation});
    plan.trigger_duration = random.draw_element<Duration>({1s, 2s, 3s});
    if (random.draw_chance(30)) {
      plan.retry_policy.timeout = 1s;
    }
  } else if (mode == Mode::kLostGateway) {
    plan.trigger = Trigger::kGatewayLoss;
    plan.trigger_load_percent = random.draw_element({5, kBaseLoadPercent});
    // No retry confirms the lost replies.
    plan.retry_policy.max_attempt_count = 1;
  } else if (mode == Mode::kLatencyStep) {
    plan.trigger = Trigger::kLatencyStep;
    plan.trigger_load_percent = 30;
    plan.retry_policy.max_attempt_count = 1;
  } else if (mode == Mode::kSharedCores) {
    plan.trigger = Trigger::kSharedCores;
    plan.gateway_count = 48;
  } else if (mode == Mode::kBalancing) {
    plan.trigger = random.draw_element({Trigger::kLeaderRestart, Trigger::kContendedLeader});
    plan.trigger_load_percent = 2;
  } else if (mode == Mode::kNoPath) {
    plan.trigger = Trigger::kShardCut;
    plan.trigger_load_percent = 5;
    plan.retry_policy.max_attempt_count = 1;
  } else if (mode == Mode::kMachines) {
    plan.trigger = random.draw_element({Trigger::kMachineCut, Trigger::kMachinePowerLoss,
                                        Trigger::kGatewayRestart, Trigger::kSchedulingStalls});
    plan.trigger_load_percent = 10;
  } else if (mode == Mode::kRegions) {
    plan.trigger = random.draw_chance(65) ? Trigger::kRegionLoss : Trigger::kSlowRegion;
    plan.trigger_load_percent =
        plan.trigger == Trigger::kRegionLoss ? 25 : random.draw_element({20, 200});
    plan.retry_policy.max_attempt_count = 1;
    plan.gateway_count = 2 * Scenario::kZoneCount;
  } else if (mode == Mode::kExpiry) {
    plan.retry_policy.max_attempt_count = 1;
  } else if (mode == Mode::kSlowDisks) {
    plan.trigger = random.draw_element({Trigger::kSlowLeaderDisk, Trigger::kSlowShardDisks});
    plan.trigger_load_percent = 20;
  } else {
    plan.trigger = mode == Mode::kCrossedCuts ? Trigger::kCrossedCuts : Trigger::kSlowLeaderDisk;
  }
}

// The shard's capacity stays the same, while its core could serve 2 to 5 times as much.
void draw_bandwidth_limit(Random& random, Scenario& scenario) {
  // Long keys outweigh the frame headers, as a real shard's rate does.
  scenario.open_loop_plan.min_key_size = kLongKeySize;
  const Duration byte_time = kCpuCosts.shard_claim / (kLongKeySize + kLogOverheadPerClaim);
  (random.draw_chance(50) ? scenario.replication_byte_time : scenario.disk_byte_time) = byte_time;
  scenario.cpu_costs.shard_claim /= random.draw_element({2, 3, 5});
  // A frame takes about as long as one of the default size does at 50 MB/s.
  scenario.replica_config.batch_size = 64 << 10;
}

void draw_regions(Random& random, Scenario& scenario) {
  const int first_zone = random.draw_integer(0, Scenario::kZoneCount - 1);
  const int second_zone = (first_zone + random.draw_integer(1, 2)) % Scenario::kZoneCount;
  const int third_zone = Scenario::kZoneCount - first_zone - second_zone;
  scenario.leader_zones = {first_zone, second_zone, third_zone};
  scenario.max_network_latency = 500us;
  if (scenario.open_loop_plan.trigger == Trigger::kRegionLoss || random.draw_chance(50)) {
    scenario.zone_round_trips.at(third_zone) = 20ms;
    scenario.zone_round_trips.at(second_zone) = 50ms;
    scenario.zone_round_trips.at(first_zone) = 70ms;
  }
}

}  // namespace

void draw_open_loop_plan(Random& random, Scenario& scenario) {
  draw_trigger(random, scenario.mode, scenario.open_loop_plan);
  scenario.open_loop_plan.retry_policy.ignores_retry_after = random.draw_chance(50);
  scenario.cpu_costs = kCpuCosts;
  scenario.max_network_latency = random.draw_element<Duration>({100us, 500us, 2ms});
  scenario.max_sync_latency = random.draw_element<Duration>({200us, 2ms});
  scenario.send_buffer_size = 1 << 20;
  scenario.open_loop_plan.shard_capacity = 1s / kCpuCosts.shard_claim;
  if (scenario.mode == Mode::kLowBandwidth ||
      (scenario.mode == Mode::kExpiry && random.draw_chance(50))) {
    draw_bandwidth_limit(random, scenario);
  } else if (scenario.mode == Mode::kZones) {
    scenario.zone_round_trips.fill(random.draw_element<Duration>({1ms, 10ms, 30ms, 70ms}));
    if (random.draw_chance(25)) {
      draw_bandwidth_limit(random, scenario);
    }
  } else if (scenario.mode == Mode::kRegions) {
    draw_regions(random, scenario);
  } else if (scenario.mode == Mode::kLatencyStep) {
    // At 20,000 claims/s, kMinWindow would hide a collapse of the window.
    scenario.cpu_costs.shard_claim /= 5;
    scenario.open_loop_plan.shard_capacity *= 5;
  } else if (scenario.mode == Mode::kSharedCores) {
    scenario.shared_core_count = random.draw_element({3, 4});
    scenario.cpu_costs.gateway_message = 200us;
  }
}

bool has_open_loop_topology(const Scenario& scenario) {
  const TreeConfig& first_node = scenario.nodes.front();
  if (first_node.routing != Routing::kTree) {
    return false;
  }
  if (scenario.mode == Mode::kMachines) {
    return !scenario.has_combiners();
  }
  if (scenario.mode == Mode::kRegions) {
    // Each gateway's first parent is then in its own zone.
    const auto count = std::ranges::count(scenario.nodes, Role::kCombiner,
                                          [](const TreeConfig& node) { return node.id.role; });
    return (count == 0 || count == Scenario::kZoneCount) &&
           (first_node.shard_count == 1 || scenario.open_loop_plan.trigger_load_percent < 100);
  }
  if (scenario.mode == Mode::kCrossedCuts) {
    // A third top-level combiner would reach both shards.
    return first_node.shard_count == 2 &&
           std::count_if(scenario.nodes.begin(), scenario.nodes.end(), [](const TreeConfig& node) {
             return node.id.role == Role::kCombiner && node.parents.empty();
           }) == 2;
  }
  // The number of attempts, and so the run time, is proportional to the shard count.
  const bool has_one_shard = scenario.open_loop_plan.trigger_load_percent > 200 ||
                             scenario.mode == Mode::kLatencyStep ||
                             scenario.mode == Mode::kSharedCores || scenario.mode == Mode::kExpiry;
  return first_node.shard_count <= (has_one_shard ? 1 : 2);
}

std::string format_open_loop_plan(const OpenLoopPlan& plan) {
  const RetryPolicy& policy = plan.retry_policy;
  return fmt::format("{} for {} ms at {}% load, {} attempts, retry_after {}, {}",
                     kTriggerNames.at(static_cast<std::size_t>(plan.trigger)),
                     plan.trigger_duration / 1ms, plan.trigger_load_percent,
                     policy.max_attempt_count, policy.ignores_retry_after ? "ignored" : "honoured",
                     policy.timeout ? "client timeout" : "no client timeout");
}

}  // namespace tallytree::simulation
