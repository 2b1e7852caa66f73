#include "protocol/tree/tree_config.h"

namespace tallytree {

namespace {

std::vector<NodeId> list_configured_peers(const TreeConfig& config) {
  if (!config.parents.empty()) {
    return config.parents;
  }
  std::vector<NodeId> peers;
  const auto add_replicas = [&peers](Role role, std::uint8_t shard, std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) {
      peers.push_back({role, shard, static_cast<std::uint16_t>(index)});
    }
  };
  if (config.id.role != Role::kRoot) {
    add_replicas(Role::kRoot, 0, config.group_sizes.root);
  }
  if (is_replica(config.id)) {
    add_replicas(config.id.role, config.id.shard, config.id.index);
    return peers;
  }
  for (std::uint8_t shard = 0; shard < config.shard_count; ++shard) {
    add_replicas(Role::kShard, shard, config.group_sizes.shard);
  }
  return peers;
}

}  // namespace

std::vector<NodeId> list_dialed_peers(const TreeConfig& config) {
  std::vector<NodeId> peers = list_configured_peers(config);
  peers.insert(peers.end(), config.former_parents.begin(), config.former_parents.end());
  return peers;
}

}  // namespace tallytree
