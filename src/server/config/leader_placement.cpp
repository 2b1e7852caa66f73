#include "server/config/leader_placement.h"

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "server/config/host.h"

namespace tallytree {

std::set<NodeId> select_preferred_leaders(const ClusterConfig& cluster) {
  std::map<std::string, std::size_t> leader_counts;
  std::set<NodeId> leaders;
  for (const std::vector<NodeId>& group : list_groups(cluster)) {
    const NodeId leader = std::ranges::min(
        group, {}, [&](NodeId id) { return leader_counts[get_node_config(cluster, id).host]; });
    ++leader_counts[get_node_config(cluster, leader).host];
    leaders.insert(leader);
  }
  return leaders;
}

bool has_shared_machine(const ClusterConfig& cluster, NodeId replica) {
  std::set<std::string> machines;
  return std::ranges::any_of(cluster.nodes, [&](const NodeConfig& node) {
    return is_same_group(node.id, replica) &&
           !machines.insert(is_loopback_host(node.host) ? "localhost" : node.host).second;
  });
}

}  // namespace tallytree
