#include "server/config/leader_placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "server/config/host.h"

namespace tallytree {
namespace {

using LeaderCounts = std::map<std::string, std::size_t>;

std::uint8_t get_zone_rank(const ClusterConfig& cluster, NodeId id) {
  const auto zone = std::ranges::find(cluster.leader_zones, get_node_config(cluster, id).zone);
  return static_cast<std::uint8_t>(zone - cluster.leader_zones.begin());
}

// Sorts the replicas of `group` from `first_index` on, and counts the first as its host's leader.
void sort_candidates(const ClusterConfig& cluster, std::vector<NodeId>& group,
                     std::ptrdiff_t first_index, LeaderCounts& counts) {
  const auto candidates = group.begin() + first_index;
  std::ranges::stable_sort(candidates, group.end(), {}, [&](NodeId id) {
    return std::pair(get_zone_rank(cluster, id), counts[get_node_config(cluster, id).host]);
  });
  ++counts[get_node_config(cluster, *candidates).host];
}

// Returns the replicas of each group in order of preference.
std::vector<std::vector<NodeId>> sort_groups(const ClusterConfig& cluster) {
  std::vector<std::vector<NodeId>> groups = list_groups(cluster);
  LeaderCounts counts;
  for (std::vector<NodeId>& group : groups) {
    sort_candidates(cluster, group, 0, counts);
  }
  // With `leader_zones`, the leaders of several hosts fail together.
  std::map<std::string, LeaderCounts> counts_by_failure;
  for (std::vector<NodeId>& group : groups) {
    const NodeConfig& leader = get_node_config(cluster, group.front());
    const std::string& domain = cluster.leader_zones.empty() ? leader.host : leader.zone;
    sort_candidates(cluster, group, 1, counts_by_failure.try_emplace(domain, counts).first->second);
  }
  return groups;
}

std::string get_machine_name(const NodeConfig& node) {
  return is_loopback_host(node.host) ? "localhost" : node.host;
}

}  // namespace

std::set<NodeId> select_preferred_leaders(const ClusterConfig& cluster) {
  std::set<NodeId> leaders;
  for (const std::vector<NodeId>& group : sort_groups(cluster)) {
    leaders.insert(group.front());
  }
  return leaders;
}

raft::GroupRanks rank_replicas(const ClusterConfig& cluster, NodeId replica) {
  raft::GroupRanks ranks{};
  for (const std::vector<NodeId>& group : sort_groups(cluster)) {
    std::uint8_t position = 0;
    for (const NodeId id : group) {
      if (is_same_group(id, replica)) {
        ranks.at(id.index) = {get_zone_rank(cluster, id), position++};
      }
    }
  }
  return ranks;
}

std::optional<std::string> find_leader_zone_error(const ClusterConfig& cluster) {
  std::set<std::string> zones;
  for (const NodeConfig& node : cluster.nodes) {
    if (is_replica(node.id) && !node.zone.empty()) {
      zones.insert(node.zone);
    }
  }
  for (const std::string& zone : cluster.leader_zones) {
    if (zones.erase(zone) == 0) {
      return fmt::format("'leader_zones' must list distinct zones that have a replica, got {:?}",
                         zone);
    }
  }
  return std::nullopt;
}

bool has_shared_machine(const ClusterConfig& cluster, NodeId replica) {
  std::set<std::string> machines;
  return std::ranges::any_of(cluster.nodes, [&](const NodeConfig& node) {
    return is_same_group(node.id, replica) && !machines.insert(get_machine_name(node)).second;
  });
}

int count_machine_replicas(const ClusterConfig& cluster, NodeId id) {
  const std::string machine = get_machine_name(get_node_config(cluster, id));
  return static_cast<int>(std::ranges::count_if(cluster.nodes, [&](const NodeConfig& node) {
    return is_replica(node.id) && get_machine_name(node) == machine;
  }));
}

}  // namespace tallytree
