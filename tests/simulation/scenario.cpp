#include "simulation/scenario.h"

#include <algorithm>

#include "simulation/formatters.h"

namespace tallytree::simulation {
namespace {

constexpr std::size_t kMaxParentCount = 3;
// The seeds that detect the mutations are lower, and keep their few sales.
constexpr std::uint64_t kFirstManySalesSeed = 5001;
constexpr std::uint64_t kManySalesSeedPeriod = 20;
constexpr std::uint64_t kTourSeedPeriod = 7;

Mode draw_mode(Random& random) {
  const int permille = random.draw_integer(0, 999);
  if (permille < 1) {
    return Mode::kOverload;
  }
  if (permille < 6) {
    return Mode::kPeakLoad;
  }
  if (permille < 50) {
    return Mode::kNoFaults;
  }
  if (permille < 120) {
    return Mode::kDataLoss;
  }
  if (permille < 180) {
    return Mode::kPartialCut;
  }
  return permille < 300 ? Mode::kSingleFault : Mode::kMixedFaults;
}

std::vector<TreeConfig> draw_nodes(Random& random, GroupSizes sizes, int gateway_count) {
  const auto shard_count = static_cast<std::uint8_t>(random.draw_integer(1, 3));
  const Routing routing = random.draw_chance(65) ? Routing::kTree : Routing::kPyramid;
  // Seeded from a copy, so that the tuning consumes no draw and is independent of the next ones.
  Random tuning_random(Random(random).draw_bits());
  const TreeTuning tuning{tuning_random.draw_chance(15) ? 30ms
                                                        : tuning_random.draw_element<Duration>(
                                                              {0ms, TreeTuning().hedge_delay})};
  std::vector<TreeConfig> nodes;
  for (std::uint16_t index = 0; index < kMaxReplicaCount; ++index) {
    if (index < sizes.root) {
      nodes.push_back({{Role::kRoot, 0, index}, {}, shard_count, routing, tuning, sizes});
    }
    for (std::uint8_t shard = 0; shard < shard_count && index < sizes.shard; ++shard) {
      nodes.push_back({{Role::kShard, shard, index}, {}, shard_count, routing, tuning, sizes});
    }
  }

  std::vector<NodeId> parent_level;
  const auto add_level = [&](Role role, std::size_t first_index, std::size_t node_count) {
    std::vector<NodeId> level;
    for (std::size_t offset = 0; offset < node_count; ++offset) {
      level.push_back({role, 0, static_cast<std::uint16_t>(first_index + offset)});
      std::vector<NodeId> parents;
      for (std::size_t rank = 0; rank < std::min(kMaxParentCount, parent_level.size()); ++rank) {
        parents.push_back(parent_level[(offset + rank) % parent_level.size()]);
      }
      nodes.push_back({level.back(), parents, shard_count, routing, tuning, sizes});
    }
    parent_level = level;
  };
  add_level(Role::kCombiner, 0, random.draw_element({2, 2, 3}));
  if (random.draw_chance(35)) {
    add_level(Role::kCombiner, parent_level.size(), random.draw_integer(2, 3));
  }
  if (tuning_random.draw_chance(20)) {
    std::erase_if(nodes, [](const TreeConfig& node) { return node.id.role == Role::kCombiner; });
    parent_level.clear();
  }
  add_level(Role::kGateway, 0, gateway_count);
  return nodes;
}

// The host of a node is its index modulo the host count, and each host has two gateways. As in a
// plan, a gateway's parents are the combiners of its own host and of one other.
std::vector<TreeConfig> draw_host_nodes(Random& random, GroupSizes sizes) {
  std::vector<TreeConfig> nodes = draw_nodes(random, sizes, 0);
  std::erase_if(nodes, [](const TreeConfig& node) { return !is_replica(node.id); });
  const bool has_combiners = random.draw_chance(50);
  const auto host_count = static_cast<std::uint16_t>(
      random.draw_integer(static_cast<int>(sizes.root), kMaxReplicaCount));
  TreeConfig node = nodes.front();
  for (std::uint16_t index = 0; has_combiners && index < host_count; ++index) {
    node.id = {Role::kCombiner, 0, index};
    nodes.push_back(node);
  }
  for (std::uint16_t index = 0; index < 2 * host_count; ++index) {
    node.id = {Role::kGateway, 0, index};
    node.parents.clear();
    for (const int offset : {0, 1 + index / host_count}) {
      const auto host = static_cast<std::uint16_t>((index + offset) % host_count);
      if (has_combiners) {
        node.parents.push_back({Role::kCombiner, 0, host});
      }
    }
    nodes.push_back(node);
  }
  return nodes;
}

std::vector<FaultKind> draw_fault_kinds(Random& random, Mode mode) {
  switch (mode) {
    case Mode::kNoFaults:
    case Mode::kExcessLoad:
    case Mode::kRecovery:
    case Mode::kCrossedCuts:
    case Mode::kSlowDisks:
    case Mode::kSlowLeader:
    case Mode::kLostGateway:
    case Mode::kLowBandwidth:
    case Mode::kLatencyStep:
    case Mode::kZones:
    case Mode::kSharedCores:
    case Mode::kBalancing:
    case Mode::kNoPath:
    case Mode::kMachines:
    case Mode::kExpiry:
    case Mode::kHostCuts:
    case Mode::kCyclicCuts:
    case Mode::kSlowHost:
    case Mode::kHiddenPath:
    case Mode::kRegions:
    case Mode::kMajorityLoss:
      return {};
    case Mode::kSingleFault:
    case Mode::kPeakLoad:
      return {FaultKind::kCrash,   FaultKind::kMachineFailure, FaultKind::kPause,
              FaultKind::kDrain,   FaultKind::kIsolation,      FaultKind::kEmptyDisk,
              FaultKind::kOldDisk, FaultKind::kSlowDisk};
    case Mode::kPartialCut:
      return {FaultKind::kBlackHole, FaultKind::kReset};
    case Mode::kMixedFaults:
    case Mode::kOverload:
    case Mode::kDataLoss:
    case Mode::kManySales:
    case Mode::kTour:
    case Mode::kResizing:
      break;
  }
  const int percent = random.draw_element({15, 40, 80});
  std::vector<FaultKind> kinds;
  while (kinds.empty()) {
    for (std::size_t kind = 0; kind < kFaultNames.size(); ++kind) {
      if (random.draw_chance(percent)) {
        kinds.push_back(static_cast<FaultKind>(kind));
      }
    }
  }
  return kinds;
}

void draw_consumers(Random random, bool is_large, Scenario& scenario) {
  const int count = random.draw_integer(1, 3);
  for (int index = random.draw_chance(scenario.has_holds ? 60 : 20) ? 0 : count; index < count;
       ++index) {
    scenario.consumer_seeds.push_back(random.draw_bits());
  }
  if (!is_large && random.draw_chance(25)) {
    scenario.size_limits.journal_capacity = random.draw_element<std::uint32_t>({4, 30});
  }
  if (!is_large && random.draw_chance(25)) {
    scenario.size_limits.journal_scan_count = random.draw_element<std::uint32_t>({1, 5});
  }
}

}  // namespace

Scenario draw_scenario(std::uint64_t seed, Random& random, std::optional<Mode> mode,
                       std::optional<std::uint32_t> replica_count) {
  // Drawn from a copy, like the tuning.
  Random size_random(~Random(random).draw_bits());
  const auto draw_size = [&] {
    return replica_count.value_or(!mode && size_random.draw_chance(20) ? kMaxReplicaCount
                                                                       : kDefaultReplicaCount);
  };
  const GroupSizes sizes = {draw_size(), draw_size()};
  Scenario scenario;
  scenario.mode = mode.value_or(draw_mode(random));
  scenario.has_resizing = mode == Mode::kResizing;
  if (mode == Mode::kTour || scenario.has_resizing) {
    scenario.mode = draw_mode(random);
  } else if (mode == Mode::kManySales) {
    scenario.mode = random.draw_element({Mode::kMixedFaults, Mode::kMixedFaults, Mode::kMixedFaults,
                                         Mode::kMixedFaults, Mode::kDataLoss, Mode::kDataLoss,
                                         Mode::kSingleFault, Mode::kPartialCut, Mode::kNoFaults});
  }
  if (scenario.is_open_loop()) {
    draw_open_loop_plan(random, scenario);
    if (scenario.has_host_faults()) {
      scenario.nodes = draw_host_nodes(random, sizes);
      return scenario;
    }
    if (scenario.mode == Mode::kMachines) {
      scenario.open_loop_plan.gateway_count = static_cast<int>(sizes.shard);
    }
    do {
      scenario.nodes = draw_nodes(random, sizes, scenario.open_loop_plan.gateway_count);
    } while (!has_open_loop_topology(scenario));
    return scenario;
  }
  const bool is_peak = scenario.mode == Mode::kPeakLoad;
  const bool is_overload = scenario.mode == Mode::kOverload;
  const bool is_large = is_peak || is_overload;
  do {
    scenario.nodes = draw_nodes(random, sizes, is_peak ? 32 : random.draw_integer(2, 4));
  } while (scenario.has_resizing && scenario.nodes.front().shard_count == 1);
  if (is_overload) {
    scenario.replica_config.retained_log_size = 1 << 18;
    scenario.replica_config.compaction_slack_size = 1 << 18;
  } else if (!is_peak && random.draw_chance(50)) {
    scenario.replica_config.retained_log_size = random.draw_element({1, 200, 2000});
    scenario.replica_config.compaction_slack_size = random.draw_element({1, 500, 5000});
    scenario.replica_config.batch_size = random.draw_element({400, 1 << 20});
    scenario.replica_config.window_size = random.draw_element({4000, 8 << 20});
  }

  // Drawn from a copy, like the tuning.
  scenario.replica_config.catch_up_interval = 12ms;
  scenario.replica_config.trailing_interval =
      Random(Random(random).draw_bits()).draw_element<Duration>({0ms, 12ms});

  scenario.max_network_latency = random.draw_element<Duration>({100us, 500us, 2ms, 8ms});
  scenario.max_sync_latency = random.draw_element<Duration>({200us, 2ms, 10ms});
  scenario.send_buffer_size = is_large ? 1 << 20 : random.draw_element({64, 1 << 10, 1 << 20});

  scenario.duration = is_large ? 1300ms : random.draw_duration(1s, 4s);
  for (int count = random.draw_integer(2, 8); count > 0; --count) {
    scenario.burst_times.push_back(random.draw_duration(scenario.duration / 10, scenario.duration));
  }
  scenario.fault_kinds = draw_fault_kinds(random, scenario.mode);
  scenario.mean_fault_interval = random.draw_element<Duration>({40ms, 150ms, 400ms});
  scenario.max_fault_duration = random.draw_element<Duration>({200ms, 800ms, 2500ms});

  scenario.sale_count = is_overload ? 1 : random.draw_integer(1, 3);
  scenario.min_key_size = is_large ? 36 : random.draw_element<std::size_t>({0, 0, 36, kMaxKeySize});
  scenario.departure_percent = random.draw_element({0, 0, 10, 30});
  scenario.stall_percent = random.draw_element({0, 0, 3, 15});
  scenario.duplicate_percent = random.draw_element({0, 10, 50});
  scenario.has_reads = random.draw_chance(75);
  scenario.has_voids = random.draw_chance(35);
  scenario.has_sale_control = !is_large && (scenario.has_resizing || random.draw_chance(45));

  // Drawn from a copy, like the tuning.
  Random filter_random(Random(random).draw_bits());
  scenario.late_claim_count = filter_random.draw_element({0, 10, 40});
  if (filter_random.draw_chance(70)) {
    scenario.filter_limits.chunk_block_count = is_large ? 64 : 2;
  }
  if (filter_random.draw_chance(10)) {
    scenario.filter_limits.budget_size = 16 * WinnerFilter::kBlockSize;
  }
  // The few seeds that run with --mode overload must keep the capacities that cause a refusal.
  scenario.has_holds = filter_random.draw_chance(30) && !is_peak && mode != Mode::kOverload;
  scenario.gateways_per_host = filter_random.draw_element({1, 2, 1000});
  if (filter_random.draw_chance(25)) {
    scenario.max_batch_delay = is_large ? 20ms : 300ms;
  }
  if (!is_large && filter_random.draw_chance(10)) {
    scenario.replica_config.frame_interval = 6ms;
    for (TreeConfig& node : scenario.nodes) {
      node.tuning.commit_interval = scenario.replica_config.frame_interval;
    }
  }
  if (!is_large && filter_random.draw_chance(25)) {
    scenario.size_limits = {
        .entry_size = filter_random.draw_element<std::size_t>({1, 60, 500}),
        .session_item_count = filter_random.draw_element<std::uint64_t>({1, 4}),
        .page_step_size = filter_random.draw_element<std::uint32_t>({300, 3000}),
        .page_scan_count = filter_random.draw_element<std::uint32_t>({3, 50})};
  }
  // Without a CPU cost, only about one seed in fifty exceeds a quota.
  if (mode == Mode::kOverload && filter_random.draw_chance(50)) {
    scenario.cpu_costs.shard_claim = 20us;
  }
  draw_consumers(Random(Random(filter_random).draw_bits()), is_large, scenario);
  scenario.has_many_sales = mode == Mode::kManySales || (!is_large && seed >= kFirstManySalesSeed &&
                                                         seed % kManySalesSeedPeriod == 0);
  scenario.has_tour = mode == Mode::kTour || (scenario.has_resizing && random.draw_chance(30)) ||
                      (!mode && seed >= kFirstManySalesSeed && seed % kTourSeedPeriod == 0);
  if (scenario.has_tour) {
    scenario.has_many_sales = !is_large && random.draw_chance(3);
    scenario.sale_count = is_overload ? 2 : random.draw_integer(2, 4);
    scenario.has_holds = !is_peak && random.draw_chance(80);
  }
  if (scenario.has_many_sales) {
    scenario.sale_count = random.draw_element({10, 10, 20, 20, 40, 70, 150, 300});
    scenario.has_holds = random.draw_chance(70);
  }
  return scenario;
}

Duration draw_busy_time(Random& random, const Scenario& scenario) {
  if (scenario.mode == Mode::kPeakLoad || random.draw_chance(20)) {
    return random.draw_duration(0ns, scenario.duration);
  }
  const Duration burst_time = random.draw_element(scenario.burst_times);
  return std::min(scenario.duration, burst_time + random.draw_skewed_duration(400ms));
}

std::string format_scenario(const Scenario& scenario) {
  const auto count_nodes = [&scenario](Role role) {
    return std::count_if(scenario.nodes.begin(), scenario.nodes.end(),
                         [role](const TreeConfig& node) { return node.id.role == role; });
  };
  std::vector<std::string_view> fault_names;
  for (const FaultKind kind : scenario.fault_kinds) {
    fault_names.push_back(kFaultNames.at(static_cast<std::size_t>(kind)));
  }
  return fmt::format(
      "mode {}, {} sales, {} root replicas, {} shards of {}, "
      "{} combiners, {} gateways, {} routing, network latency {}, sync latency "
      "{}, send buffer {} B, retained log {} B, duration {}, faults [{}]",
      kModeNames.at(static_cast<std::size_t>(scenario.mode)), scenario.sale_count,
      scenario.nodes[0].group_sizes.root, scenario.nodes[0].shard_count,
      scenario.nodes[0].group_sizes.shard, count_nodes(Role::kCombiner),
      count_nodes(Role::kGateway), scenario.nodes[0].routing == Routing::kTree ? "tree" : "pyramid",
      scenario.max_network_latency, scenario.max_sync_latency, scenario.send_buffer_size,
      scenario.replica_config.retained_log_size, scenario.duration, fmt::join(fault_names, " "));
}

}  // namespace tallytree::simulation
