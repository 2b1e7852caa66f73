#include "server/config/leader_placement.h"

#include <algorithm>
#include <map>
#include <string>
#include <vector>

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

}  // namespace tallytree
