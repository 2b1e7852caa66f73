#include "server/config/leader_placement.h"

#include <gmock/gmock.h>

#include <array>
#include <string>
#include <vector>

namespace tallytree {
namespace {

using testing::ElementsAre;
using GroupHosts = std::array<std::string, kDefaultReplicaCount>;

// The first of `groups` is the root. The zone of a host is the first character of its name.
ClusterConfig create_cluster(const std::vector<GroupHosts>& groups) {
  ClusterConfig cluster;
  for (std::size_t group = 0; group < groups.size(); ++group) {
    for (std::uint16_t index = 0; index < kDefaultReplicaCount; ++index) {
      const NodeId id = group == 0
                            ? NodeId{Role::kRoot, 0, index}
                            : NodeId{Role::kShard, static_cast<std::uint8_t>(group - 1), index};
      cluster.nodes.push_back({.id = id,
                               .host = groups[group].at(index),
                               .zone = groups[group].at(index).substr(0, 1)});
    }
  }
  cluster.nodes.push_back({.id = {Role::kGateway, 0, 0}, .host = "a"});
  return cluster;
}

// Returns the host of each group's leader.
std::vector<std::string> list_leader_hosts(const std::vector<GroupHosts>& groups) {
  const ClusterConfig cluster = create_cluster(groups);
  std::vector<std::string> hosts;
  for (const NodeId id : select_preferred_leaders(cluster)) {
    hosts.push_back(get_node_config(cluster, id).host);
  }
  return hosts;
}

TEST(LeaderPlacementTest, GroupsOnTheSameHostsGetLeadersOnDifferentHosts) {
  EXPECT_THAT(list_leader_hosts({4, {"a", "b", "c"}}), ElementsAre("a", "b", "c", "a"));
}

TEST(LeaderPlacementTest, OnlyTheReplicasOfOneGroupShareAMachine) {
  const ClusterConfig cluster =
      create_cluster({{"a", "b", "c"}, {"a", "b", "a"}, {"127.0.0.1", "127.0.0.2", "127.0.0.3"}});
  EXPECT_FALSE(has_shared_machine(cluster, {Role::kRoot, 0, 0}));
  EXPECT_TRUE(has_shared_machine(cluster, {Role::kShard, 0, 1}));
  EXPECT_TRUE(has_shared_machine(cluster, {Role::kShard, 1, 2}));
}

TEST(LeaderPlacementTest, CountsLeadersByHostAndNotByReplicaIndex) {
  EXPECT_THAT(list_leader_hosts({{"a", "b", "c"}, {"d", "e", "f"}, {"d", "a", "b"}}),
              ElementsAre("a", "d", "b"));
}

TEST(LeaderPlacementTest, EveryGroupOnASingleHostGetsOneLeader) {
  EXPECT_THAT(list_leader_hosts({3, {"a", "a", "a"}}), ElementsAre("a", "a", "a"));
}

// Returns the host at `position` in the order of each group.
std::vector<std::string> list_ranked_hosts(const ClusterConfig& cluster, std::uint8_t position) {
  std::vector<std::string> hosts;
  for (const NodeConfig& node : cluster.nodes) {
    if (is_replica(node.id) &&
        rank_replicas(cluster, node.id).at(node.id.index).position == position) {
      hosts.push_back(node.host);
    }
  }
  return hosts;
}

TEST(LeaderPlacementTest, TheLeadersOfALostHostGoToDifferentHosts) {
  const ClusterConfig cluster = create_cluster({6, {"a", "b", "c"}});
  EXPECT_THAT(list_ranked_hosts(cluster, 0), ElementsAre("a", "b", "c", "a", "b", "c"));
  EXPECT_THAT(list_ranked_hosts(cluster, 1), ElementsAre("b", "c", "a", "c", "a", "b"));
}

TEST(LeaderPlacementTest, LeaderZonesPrecedeTheSpreading) {
  ClusterConfig cluster = create_cluster({{"a", "b", "c"}, {"b", "c", "a"}, {"c", "c2", "b"}});
  cluster.leader_zones = {"c", "b"};
  EXPECT_THAT(list_ranked_hosts(cluster, 0), ElementsAre("c", "c", "c2"));
  EXPECT_THAT(list_ranked_hosts(cluster, 1), ElementsAre("b", "b", "c"));
  EXPECT_EQ(rank_replicas(cluster, {Role::kRoot}), (raft::GroupRanks{{{2, 2}, {1, 1}, {0, 0}}}));
}

TEST(LeaderPlacementTest, LeaderZonesMustBeDistinctAndHaveAReplica) {
  ClusterConfig cluster = create_cluster({2, {"a", "b", "c"}});
  cluster.leader_zones = {"c", "a"};
  EXPECT_EQ(find_leader_zone_error(cluster), std::nullopt);
  for (const char* zone : {"c", "d", ""}) {
    cluster.leader_zones.back() = zone;
    EXPECT_NE(find_leader_zone_error(cluster), std::nullopt) << zone;
  }
}

}  // namespace
}  // namespace tallytree
