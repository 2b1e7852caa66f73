#pragma once

#include <optional>
#include <set>
#include <string>

#include "protocol/raft/replica_rank.h"
#include "server/config/cluster_config.h"

namespace tallytree {

// Returns one replica of each Raft group, in the first of `leader_zones` and spread evenly over the
// hosts. A leader sends every entry twice and serves all combiners, so a host with several is the
// first to saturate. `init` creates each group at this replica.
std::set<NodeId> select_preferred_leaders(const ClusterConfig& cluster);

// Returns the order of preferred leaders in the group of `replica`. The second ones spread the
// leaders of any one lost host evenly over the others.
raft::GroupRanks rank_replicas(const ClusterConfig& cluster, NodeId replica);

// Returns a description of the first entry of `leader_zones` that is repeated or has no replica.
std::optional<std::string> find_leader_zone_error(const ClusterConfig& cluster);

// Returns true if two replicas in the group of `replica` have the same host, or loopback addresses.
bool has_shared_machine(const ClusterConfig& cluster, NodeId replica);
// Returns the replicas of all groups on the machine of `id`.
[[nodiscard]] int count_machine_replicas(const ClusterConfig& cluster, NodeId id);

}  // namespace tallytree
