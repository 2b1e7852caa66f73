#include "server/config/leader_placement.h"

#include <gmock/gmock.h>

#include <array>
#include <string>
#include <vector>

namespace tallytree {
namespace {

using testing::ElementsAre;
using GroupHosts = std::array<std::string, kDefaultReplicaCount>;

// The first of `groups` is the root.
ClusterConfig create_cluster(const std::vector<GroupHosts>& groups) {
  ClusterConfig cluster;
  for (std::size_t group = 0; group < groups.size(); ++group) {
    for (std::uint16_t index = 0; index < kDefaultReplicaCount; ++index) {
      const NodeId id = group == 0
                            ? NodeId{Role::kRoot, 0, index}
                            : NodeId{Role::kShard, static_cast<std::uint8_t>(group - 1), index};
      cluster.nodes.push_back({.id = id, .host = groups[group].at(index)});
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

}  // namespace
}  // namespace tallytree
