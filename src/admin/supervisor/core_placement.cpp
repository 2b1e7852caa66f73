#include "admin/supervisor/core_placement.h"

#include <algorithm>
#include <set>

namespace tallytree {
namespace {

constexpr std::size_t kMinCoreCount = 12;
constexpr std::size_t kMinGatewaysPerCore = 4;
// All shards share these cores, so a new leader or a restarted replica can use those of the others.
constexpr std::size_t kCoresPerShard = 2;

std::size_t count_gateways(std::span<const NodeId> nodes) {
  return std::ranges::count(nodes, Role::kGateway, &NodeId::role);
}

std::set<std::uint8_t> list_shards(std::span<const NodeId> nodes) {
  std::set<std::uint8_t> shards;
  for (const NodeId id : nodes) {
    if (id.role == Role::kShard) {
      shards.insert(id.shard);
    }
  }
  return shards;
}

bool should_divide_cores(std::span<const NodeId> nodes, std::size_t core_count) {
  return core_count >= kMinCoreCount && count_gateways(nodes) >= kMinGatewaysPerCore * core_count &&
         !list_shards(nodes).empty();
}

}  // namespace

std::span<const int> list_shard_cores(std::span<const NodeId> nodes, std::span<const int> cores) {
  const std::size_t count = kCoresPerShard * list_shards(nodes).size();
  return cores.first(should_divide_cores(nodes, cores.size()) && count <= cores.size() / 4 ? count
                                                                                           : 0);
}

CorePlacement select_core_placement(std::span<const NodeId> nodes, NodeId id,
                                    std::span<const int> cores) {
  // Where gateways cannot take every core from another role, a lower priority would only give
  // their CPU time to other programs.
  const std::size_t gateway_count = count_gateways(nodes);
  CorePlacement placement{.has_low_priority = id.role == Role::kGateway &&
                                              gateway_count > cores.size() &&
                                              gateway_count < nodes.size()};
  if (!should_divide_cores(nodes, cores.size())) {
    return placement;
  }
  const std::span<const int> shard_cores = list_shard_cores(nodes, cores);
  const std::size_t gateway_core_count = cores.size() / 2;
  if (id.role == Role::kGateway) {
    cores = cores.last(gateway_core_count);
  } else if (id.role == Role::kShard && !shard_cores.empty()) {
    cores = shard_cores;
  } else {
    cores = cores.first(cores.size() - gateway_core_count).subspan(shard_cores.size());
  }
  placement.has_separate_cores = !shard_cores.empty() && !is_replica(id);
  placement.has_low_priority = placement.has_low_priority && !placement.has_separate_cores;
  placement.cores.assign(cores.begin(), cores.end());
  return placement;
}

}  // namespace tallytree
