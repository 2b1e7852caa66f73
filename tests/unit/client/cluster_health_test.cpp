#include "admin/client/cluster_health.h"

#include <gmock/gmock.h>

#include "admin/client/configuration_health.h"

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ClusterHealthTest : public testing::Test {
 protected:
  ClusterHealthTest() {
    for (std::uint16_t index = 0; index < kDefaultReplicaCount; ++index) {
      reports.push_back({.id = {Role::kRoot, 0, index},
                         .is_reachable = true,
                         .is_ready = true,
                         .is_initialized = true,
                         .is_leader = index == 0,
                         .term = 2,
                         .healthy_replica_count = index == 0 ? kDefaultReplicaCount : 0});
    }
  }

  [[nodiscard]] std::vector<std::string> list_blockers(std::size_t index) const {
    return list_stop_blockers({}, reports, reports[index].id);
  }

  std::vector<NodeReport> reports;
};

TEST_F(ClusterHealthTest, AnyReplicaOfAHealthyGroupMayStop) {
  EXPECT_THAT(list_problems(reports), IsEmpty());
  EXPECT_THAT(list_blockers(0), IsEmpty());
  EXPECT_THAT(list_blockers(1), IsEmpty());
}

TEST_F(ClusterHealthTest, ARefusedTokenIsOneProblemAndStillBlocksAStop) {
  for (NodeReport& report : reports) {
    report = {.id = report.id, .is_token_refused = true};
  }
  EXPECT_THAT(list_problems(reports), ElementsAre(testing::HasSubstr("refuse the token")));
  EXPECT_THAT(list_blockers(1), testing::Not(IsEmpty()));
}

TEST_F(ClusterHealthTest, OnlyTheRecoveringReplicaMayStop) {
  reports[2].is_ready = false;
  reports[0].healthy_replica_count = 2;
  reports[0].unhealthy_followers = {reports[2].id};
  EXPECT_THAT(list_blockers(1), testing::Contains("root-2 is not ready"));
  EXPECT_THAT(list_blockers(2), IsEmpty());
}

TEST_F(ClusterHealthTest, ReadyPeerThatLagsBlocksAStop) {
  reports[0].healthy_replica_count = 2;
  EXPECT_THAT(list_blockers(0), ElementsAre("the group root has 2 of 3 replicas caught up"));
}

TEST_F(ClusterHealthTest, OnlyTheFollowerThatTheLeaderOmitsMayStop) {
  reports[0].healthy_replica_count = 2;
  reports[0].unhealthy_followers = {reports[2].id};
  EXPECT_THAT(list_blockers(2), IsEmpty());
  reports[1].is_disk_stalled = true;
  EXPECT_THAT(list_blockers(1), ElementsAre("the group root has 2 of 3 replicas caught up"));
}

TEST_F(ClusterHealthTest, UnreachableFollowerThatTheLeaderCountsMayNotStopBesideALaggingOne) {
  reports[0].healthy_replica_count = 2;
  reports[0].unhealthy_followers = {reports[2].id};
  reports[1] = {.id = reports[1].id};
  EXPECT_THAT(list_blockers(1), ElementsAre("the group root has 2 of 3 replicas caught up"));
}

TEST_F(ClusterHealthTest, BackupOfACombinerNeedsAPathToItsReplicasOnEveryLevel) {
  // Two chains of two combiners lead from the gateway to the root.
  const auto get_combiner_id = [](std::uint16_t index) {
    return NodeId{Role::kCombiner, 0, index};
  };
  ClusterConfig cluster;
  cluster.nodes = {{.id = get_combiner_id(0)},
                   {.id = get_combiner_id(1)},
                   {.id = get_combiner_id(2), .parents = {get_combiner_id(0)}},
                   {.id = get_combiner_id(3), .parents = {get_combiner_id(1)}},
                   {.id = {Role::kGateway}, .parents = {get_combiner_id(2), get_combiner_id(3)}}};
  for (const NodeConfig& node : cluster.nodes) {
    reports.push_back({.id = node.id, .is_reachable = true, .is_ready = true});
  }
  reports[kDefaultReplicaCount + 1].disconnected_peers = {reports[0].id};
  EXPECT_THAT(list_stop_blockers(cluster, reports, get_combiner_id(2)),
              ElementsAre(testing::StartsWith("no other parent of gateway-0 reaches")));
  EXPECT_THAT(list_stop_blockers(cluster, reports, get_combiner_id(3)), IsEmpty());
  // A chain that is not ready still forwards requests.
  reports[kDefaultReplicaCount].is_ready = false;
  reports[kDefaultReplicaCount + 2].is_ready = false;
  EXPECT_THAT(list_stop_blockers(cluster, reports, get_combiner_id(2)),
              ElementsAre(testing::StartsWith("no other parent of gateway-0 reaches")));
  reports[0].is_ready = false;
  EXPECT_THAT(list_stop_blockers(cluster, reports, get_combiner_id(2)), IsEmpty());
}

TEST_F(ClusterHealthTest, MissingConnectionIsAProblemOnceBothNodesHaveStarted) {
  reports[2].disconnected_peers = {reports[1].id};
  reports[2].uptime_seconds = 100;
  EXPECT_THAT(list_problems(reports), IsEmpty());
  EXPECT_THAT(list_blockers(0), testing::Contains("root-1 has no connection to root-2"));
  EXPECT_THAT(list_blockers(1), IsEmpty());
  reports[1].uptime_seconds = 3;
  EXPECT_THAT(list_problems(reports),
              ElementsAre(testing::StartsWith("root-2 has no connection to root-1")));
}

TEST_F(ClusterHealthTest, ReplicaWithTheOnlyLinkToAShardMayNotStop) {
  reports.push_back({.id = {Role::kShard, 0, 0},
                     .is_reachable = true,
                     .is_ready = true,
                     .disconnected_peers = {reports[1].id, reports[2].id}});
  EXPECT_THAT(list_blockers(0), testing::Contains("root-1 has no connection to shard-0-0"));
  EXPECT_THAT(list_blockers(1), IsEmpty());
}

TEST_F(ClusterHealthTest, GroupOfFiveHasOneSpare) {
  for (const std::uint16_t index : {std::uint16_t{3}, std::uint16_t{4}}) {
    reports.push_back({.id = {Role::kRoot, 0, index}, .is_reachable = true, .is_ready = true});
  }
  reports[0].healthy_replica_count = 4;
  reports[0].unhealthy_followers = {reports[4].id};
  reports[4].disconnected_peers = {reports[0].id, reports[1].id, reports[2].id, reports[3].id};
  EXPECT_THAT(list_blockers(1), IsEmpty());
  reports[3].is_disk_stalled = true;
  EXPECT_THAT(list_blockers(1), testing::Contains("the disk of root-3 completes no write"));
  // The leader does not count another replica, although it counts the stalled one.
  reports[4].disconnected_peers.clear();
  EXPECT_THAT(list_blockers(1), ElementsAre("the group root has 4 of 5 replicas caught up"));
}

TEST_F(ClusterHealthTest, IgnoresALeaderOfAnOlderTerm) {
  reports[1].is_leader = true;
  reports[1].term = 3;
  reports[1].healthy_replica_count = 2;
  EXPECT_THAT(list_problems(reports), ElementsAre("the group root has 2 of 3 replicas caught up"));
}

TEST_F(ClusterHealthTest, WarnsOfDifferentVersions) {
  for (NodeReport& report : reports) {
    report.fields["version"] = "0.2.0";
  }
  EXPECT_THAT(list_warnings(reports), IsEmpty());
  reports[2].fields.erase("version");
  EXPECT_THAT(list_warnings(reports), ElementsAre("the nodes run different versions: root-0 runs "
                                                  "0.2.0, root-2 runs an older release"));
}

TEST_F(ClusterHealthTest, WarnsBeforeTheLimitsOnSalesAndNames) {
  reports[1].sale_count = 6999;
  reports[1].sale_name_count = 699'999;
  EXPECT_THAT(list_warnings(reports), IsEmpty());
  reports[1].sale_count = 7000;
  reports[1].sale_name_count = 1'000'000;
  EXPECT_THAT(list_warnings(reports),
              ElementsAre("the cluster has 7000 of at most 10000 sales; delete finished sales",
                          "the cluster has 1000000 of at most 1000000 sale names, so no sale can "
                          "be created; a deletion frees none, so plan a new cluster"));
  EXPECT_THAT(list_problems(reports), IsEmpty());
}

TEST_F(ClusterHealthTest, AdvisesInitOnlyIfEveryReplicaIsKnownToBeEmpty) {
  reports[0].is_initialized = reports[1].is_initialized = false;
  EXPECT_THAT(list_warnings(reports), IsEmpty());
  reports[2] = {.id = reports[2].id};
  EXPECT_THAT(list_warnings(reports), IsEmpty());
  reports[2].is_reachable = true;
  EXPECT_THAT(list_warnings(reports), ElementsAre(testing::HasSubstr("tallytree init")));
}

TEST_F(ClusterHealthTest, ReportsARateAboveTheLimit) {
  reports[0].messages_per_second = 20'000;
  reports[1].messages_per_second = 20'001;
  EXPECT_THAT(list_problems(reports), ElementsAre("root-1 exceeds 20000 messages/s"));
}

}  // namespace
}  // namespace tallytree
