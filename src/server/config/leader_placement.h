#pragma once

#include <set>

#include "server/config/cluster_config.h"

namespace tallytree {

// Returns one replica of each Raft group, spread evenly over the hosts. A leader sends every entry
// twice and serves all combiners, so a host with several is the first to saturate. `init`
// creates each group at this replica, and LeaderPolicy returns the leadership to it.
std::set<NodeId> select_preferred_leaders(const ClusterConfig& cluster);

// Returns true if two replicas in the group of `replica` have the same host, or loopback addresses.
bool has_shared_machine(const ClusterConfig& cluster, NodeId replica);

}  // namespace tallytree
