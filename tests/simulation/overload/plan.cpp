#include "simulation/overload/plan.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "simulation/formatters.h"

namespace tallytree::simulation {
namespace {

using enum Target;

// A real shard leader's CPU time for one claim.
constexpr Duration kRealClaimCost = 1us;
// Of a claim with a key of 36 bytes, in a frame and with its receipt.
constexpr int kRequestSize = 45;
// A shard then serves about 20,000 claims/s. Below 13,653, kMinWindow would exceed the window.
constexpr int kDefaultScale = 50;

// The digits of a seed in a mixed radix, so that consecutive seeds enumerate all combinations.
class Variants {
 public:
  explicit Variants(std::uint64_t seed) : remainder_(seed - 1) {}

  template <typename Value>
  Value take_variant(std::initializer_list<Value> values) {
    const std::uint64_t index = remainder_ % values.size();
    remainder_ /= values.size();
    return *(values.begin() + index);
  }

 private:
  std::uint64_t remainder_;
};

// Half of the cost is for the bytes, which every kind of request pays.
void set_shard_cost(OverloadPlan& plan, Duration claim_cost) {
  plan.resources.cpu_costs.shard_claim = claim_cost / 2;
  plan.resources.cpu_costs.shard_request_byte = claim_cost / 2 / kRequestSize;
}

void limit_shard_cpu(OverloadPlan& plan) {
  plan.scale = kDefaultScale;
  set_shard_cost(plan, kDefaultScale * kRealClaimCost);
}

// `total_megabits` per second are for both followers together.
void limit_shard_link(OverloadPlan& plan, int total_megabits) {
  plan.resources.replication_byte_time = 2 * Duration(8us) / total_megabits;
}

void limit_gateway_cpu(OverloadPlan& plan) {
  plan.gateway_count = 1;
  plan.scale = kDefaultScale;
  plan.policy.uses_batches = false;
}

void limit_handshakes(OverloadPlan& plan) {
  plan.gateway_count = 1;
  plan.gateway_costs.handshake = 145us;
  plan.gateway_costs.handshake_step = 250us;
  plan.policy.connection_count = 0;
  plan.policy.uses_batches = false;
}

// The gateways of a real shard are about 100, and each gets few keys with each read.
void add_gateway_capacity(OverloadPlan& plan) {
  plan.gateway_costs.request /= 10;
  plan.gateway_costs.refused_key /= 10;
  plan.gateway_costs.served_key /= 10;
}

void vary_burst(OverloadPlan& plan, Variants& variants) {
  ClientPolicy& policy = plan.policy;
  policy.timeout = variants.take_variant<Duration>({2500ms, 250ms, 1s});
  policy.ignores_retry_after = variants.take_variant({false, true});
  if (policy.connection_count != 0) {
    policy.connection_count = variants.take_variant({8, 2000});
  }
  // Without kCheckouts, failed confirmations would raise the tour's goodput.
  plan.targets = {kGoodput, kGaps, kAlarm, kRecovery, kCheckouts};
}

void plan_shard_cpu(OverloadPlan& plan, Variants& variants) {
  limit_shard_cpu(plan);
  add_gateway_capacity(plan);
  vary_burst(plan, variants);
}

void plan_shard_link(OverloadPlan& plan, Variants& variants) {
  plan.scale = kDefaultScale;
  limit_shard_link(plan, plan.is_tour ? 35 : 14);
  // A frame takes about as long as one of the default size does at 50 MB/s.
  plan.resources.replica_config.batch_size = 16 << 10;
  add_gateway_capacity(plan);
  vary_burst(plan, variants);
}

void plan_shared_cores(OverloadPlan& plan, Variants& variants) {
  plan_shard_cpu(plan, variants);
  plan.resources.shared_core_count = 2;
  plan.min_goodput_percent = plan.policy.ignores_retry_after ? 60 : plan.min_goodput_percent;
}

void plan_gateway_cpu(OverloadPlan& plan, Variants& variants) {
  limit_gateway_cpu(plan);
  vary_burst(plan, variants);
}

void plan_handshakes(OverloadPlan& plan, Variants& variants) {
  limit_handshakes(plan);
  vary_burst(plan, variants);
}

void plan_quiet_sale(OverloadPlan& plan, Variants& variants) {
  plan_shard_cpu(plan, variants);
  plan.quiet_rate = 400;
  plan.has_one_busy_sale = true;
  plan.disturbance_duration = 5s;
  plan.targets = {kIsolation, kCheckouts};
}

// Two shards at 60% of their capacity, below three combiners.
void plan_peak(OverloadPlan& plan, Disturbance disturbance, Target target) {
  limit_shard_cpu(plan);
  add_gateway_capacity(plan);
  plan.shard_count = 2;
  plan.combiner_count = 3;
  plan.resources.max_network_latency = 2ms;
  plan.base_load_percent = plan.disturbed_load_percent = 60;
  plan.disturbance = disturbance;
  plan.disturbance_duration = 2s;
  plan.targets = {target};
}

void plan_machine_loss(OverloadPlan& plan, Variants& variants) {
  plan_peak(plan,
            variants.take_variant({Disturbance::kShardMachineLoss, Disturbance::kRootMachineLoss}),
            kStall);
}

void plan_machine_return(OverloadPlan& plan, Variants& variants) {
  plan_peak(plan,
            variants.take_variant({Disturbance::kOldDiskReturn, Disturbance::kEmptyDiskReturn}),
            kCatchUp);
  // At this scale, the keys of 40 s stand for 50 million, and the link for 10 Gbit/s.
  plan.warm_up_duration = 40s;
  plan.disturbance_duration = 10s;
  limit_shard_link(plan, 10'000 / kDefaultScale);
}

void plan_root_outage(OverloadPlan& plan, Variants& /*variants*/) {
  plan_peak(plan, Disturbance::kRootOutage, kNoFailure);
  plan.targets.push_back(kStall);
  plan.max_stall = 4s;
  plan.final_duration = 6s;
}

// The cases below have the parameters of overloads that 0.5.0 has shown with real processes.

void plan_short_timeouts(OverloadPlan& plan, Variants& variants) {
  plan.gateway_count = 2;
  limit_shard_link(plan, plan.is_tour ? 25 : 5);
  // The real transport packs a UUID into 16 bytes.
  plan.key_size = 16;
  plan.policy = {.connection_count = 0,
                 .group_size = 100,
                 .timeout = variants.take_variant<Duration>({250ms, 500ms, 2500ms}),
                 .states_timeout = variants.take_variant({false, true}),
                 .max_attempt_count = 100,
                 .backoff = 0ms};
  if (plan.is_tour) {
    plan.base_load_percent = 70;
    plan.disturbed_load_percent = 280;
  } else {
    plan.reference_rate = 7000;
    plan.base_load_percent = 100;
    plan.disturbed_load_percent = 400;
  }
  plan.warm_up_duration = 6s;
  plan.final_duration = 25s;
  plan.targets = {kGoodput, kGaps, kRecovery};
}

void plan_starvation(OverloadPlan& plan, Variants& variants) {
  plan.gateway_count = 16;
  plan.combiner_count = 3;
  plan.shard_count = 2;
  // A real core serves 260,000 claims/s with all these nodes, and the gateways take a third of it.
  plan.scale = 11;
  set_shard_cost(plan, 20us);
  plan.resources.shared_core_count = 1;
  // As with pipelined RESP.
  plan.gateway_costs.request = 50ns;
  plan.gateway_costs.refused_key = 350ns;
  plan.gateway_costs.served_key = 1us;
  plan.policy = {.connection_count = 1,
                 .uses_batches = false,
                 .timeout = variants.take_variant<Duration>({1s, 2500ms}),
                 .max_attempt_count = 32,
                 .deadline = 30s,
                 .backoff = 50ms};
  plan.base_load_percent = plan.disturbed_load_percent = 60;
  plan.disturbance = Disturbance::kStarvation;
  plan.disturbance_duration = 6s;
  plan.final_duration = 20s;
  plan.targets = {kGaps, kRecovery, kNoFailure};
}

void plan_few_connections(OverloadPlan& plan, Variants& variants) {
  plan.gateway_count = 4;
  plan.scale = 100;
  set_shard_cost(plan, 43us);
  add_gateway_capacity(plan);
  plan.policy.connection_count = variants.take_variant({8, 64});
  plan.base_load_percent = 38;
  plan.disturbed_load_percent = 375;
  plan.final_duration = 8s;
  plan.targets = {kGoodput, kGaps, kRecovery, kNoTimeout};
}

void plan_saturated_gateway(OverloadPlan& plan, Variants& /*variants*/) {
  limit_gateway_cpu(plan);
  plan.policy.connection_count = 16;
  plan.base_load_percent = 55;
  plan.disturbed_load_percent = 350;
  plan.disturbance_duration = 2s;
  plan.final_duration = 20s;
  plan.targets = {kGoodput, kGaps, kRecovery, kNoTimeout};
}

void plan_handshake_backlog(OverloadPlan& plan, Variants& /*variants*/) {
  limit_handshakes(plan);
  plan.base_load_percent = 70;
  plan.disturbed_load_percent = 350;
  plan.disturbance_duration = 2s;
  plan.final_duration = 20s;
  plan.targets = {kGoodput, kGaps, kRecovery, kNoTimeout};
}

void plan_starved_releases(OverloadPlan& plan, Variants& /*variants*/) {
  plan.gateway_count = 6;
  limit_shard_cpu(plan);
  add_gateway_capacity(plan);
  // One sale has no checkouts otherwise.
  plan.quiet_rate = plan.is_tour ? 0 : 2000;
  plan.disturbed_load_percent = 350;
  plan.disturbance_duration = 6s;
  plan.targets = {kCheckouts};
}

void plan_busy_sale(OverloadPlan& plan, Variants& /*variants*/) {
  plan.gateway_count = 2;
  plan.loaded_gateway_count = 1;
  limit_shard_link(plan, 40);
  plan.key_size = 120;
  plan.policy = {.connection_count = 1, .uses_batches = false, .max_attempt_count = 1};
  plan.quiet_rate = 100;
  plan.has_one_busy_sale = true;
  plan.reference_rate = 60'000;
  plan.base_load_percent = 3;
  plan.disturbed_load_percent = 100;
  plan.disturbance_duration = 15s;
  plan.targets = {kIsolation};
}

using Case = std::pair<std::string_view, void (*)(OverloadPlan&, Variants&)>;
constexpr auto kCases = std::to_array<Case>({
    {"shard_cpu", plan_shard_cpu},
    {"shard_link", plan_shard_link},
    {"shared_cores", plan_shared_cores},
    {"gateway_cpu", plan_gateway_cpu},
    {"handshakes", plan_handshakes},
    {"quiet_sale", plan_quiet_sale},
    {"machine_loss", plan_machine_loss},
    {"machine_return", plan_machine_return},
    {"root_outage", plan_root_outage},
    {"short_timeouts", plan_short_timeouts},
    {"starvation", plan_starvation},
    {"few_connections", plan_few_connections},
    {"saturated_gateway", plan_saturated_gateway},
    {"handshake_backlog", plan_handshake_backlog},
    {"starved_releases", plan_starved_releases},
    {"busy_sale", plan_busy_sale},
});

}  // namespace

std::vector<std::string> list_case_names() {
  std::vector<std::string> names;
  names.reserve(kCases.size());
  for (const auto& [name, set_parameters] : kCases) {
    names.emplace_back(name);
  }
  return names;
}

OverloadPlan create_plan(const std::string& case_name, std::uint64_t seed) {
  Variants variants(seed);
  OverloadPlan plan;
  plan.is_tour = variants.take_variant({false, true});
  plan.resources.max_network_latency = 500us;
  plan.resources.cpu_costs = {.message = 5us, .combiner_claim = 2us};
  set_shard_cost(plan, kRealClaimCost);
  std::ranges::find(kCases, case_name, &Case::first)->second(plan, variants);
  plan.description = fmt::format(
      "{}, {}, {} connections, {} timeout {} ms, retry_after_ms {}", case_name,
      plan.is_tour ? "tour" : "one sale",
      plan.policy.connection_count == 0 ? "new" : std::to_string(plan.policy.connection_count),
      plan.policy.states_timeout ? "stated" : "unstated", plan.policy.timeout / 1ms,
      plan.policy.ignores_retry_after ? "ignored" : "obeyed");
  return plan;
}

void shorten_plan(OverloadPlan& plan) {
  plan.calibration_duration = 500ms;
  plan.warm_up_duration = std::max<Duration>(1s, plan.warm_up_duration / 4);
  plan.disturbance_duration = plan.final_duration = 750ms;
  plan.policy.deadline = 1s;
  plan.targets.clear();
}

Scenario create_scenario(const OverloadPlan& plan) {
  Scenario scenario = plan.resources;
  scenario.mode = Mode::kExcessLoad;
  scenario.max_sync_latency = 1ms;
  scenario.send_buffer_size = 1 << 20;
  const auto add_node = [&](Role role, int shard, int index) -> TreeConfig& {
    return scenario.nodes.emplace_back(
        TreeConfig{{role, static_cast<std::uint8_t>(shard), static_cast<std::uint16_t>(index)},
                   {},
                   static_cast<std::uint8_t>(plan.shard_count)});
  };
  for (int index = 0; index < static_cast<int>(kDefaultReplicaCount); ++index) {
    add_node(Role::kRoot, 0, index);
    for (int shard = 0; shard < plan.shard_count; ++shard) {
      add_node(Role::kShard, shard, index);
    }
  }
  for (int index = 0; index < plan.combiner_count; ++index) {
    add_node(Role::kCombiner, 0, index);
  }
  for (int index = 0; index <= plan.gateway_count; ++index) {
    TreeConfig& gateway = add_node(Role::kGateway, 0, index);
    for (int rank = 0; rank < plan.combiner_count; ++rank) {
      gateway.parents.push_back(
          {Role::kCombiner, 0, static_cast<std::uint16_t>((index + rank) % plan.combiner_count)});
    }
  }
  return scenario;
}

}  // namespace tallytree::simulation
