// Lost commits of a shard that no block of the root reveals.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

class RestoredShardTest : public testing::Test {
 protected:
  RestoredShardTest() {
    for (const char* sale : {"sale", "other"}) {
      cluster.run_operation(CreateSale{sale, {.capacity = 10, .hold_seconds = 60}});
      cluster.run_batch(KeyAction::kClaim, sale, 0, 2, 1);
    }
    const auto state = std::get<ClaimState>(cluster.run_operation(LookUpKey{"sale", "0"}).value);
    confirmation.expires_at = state.expires_at.value();
    cluster.run_for(100ms);
    cluster.back_up_disks(Role::kShard);
  }

  Status read_after_restart() {
    cluster.restart_nodes();
    cluster.run_for(3s);
    EXPECT_EQ(cluster.run_operation(ReadSale{"other"}).status, Status::kOk);
    return cluster.run_operation(ReadSale{"sale"}).status;
  }
  // Expects kOk.
  Duration measure_latency(const Operation& operation) {
    const TimePoint start_time = cluster.get_time();
    EXPECT_EQ(cluster.run_operation(operation).status, Status::kOk);
    return cluster.get_time() - start_time;
  }

  TestCluster cluster;
  ChangeHold confirmation{"sale", "0", HoldAction::kConfirm};
  const ChangeHold release{"sale", "1", HoldAction::kRelease};
};

TEST_F(RestoredShardTest, LostConfirmationStopsTheSale) {
  EXPECT_LT(measure_latency(confirmation), 50ms);
  EXPECT_EQ(read_after_restart(), Status::kDataLoss);
}

TEST_F(RestoredShardTest, LostReleaseStopsTheSale) {
  EXPECT_LT(measure_latency(release), 50ms);
  EXPECT_EQ(read_after_restart(), Status::kDataLoss);
}

TEST_F(RestoredShardTest, LostVoidOfAnUnknownKeyStopsTheSale) {
  EXPECT_LT(measure_latency(VoidKey{"sale", "unknown"}), 50ms);
  EXPECT_EQ(read_after_restart(), Status::kDataLoss);
}

TEST_F(RestoredShardTest, GatewayRevealsAConfirmationThatTheRootHasLostToo) {
  cluster.back_up_disks(Role::kRoot);
  measure_latency(confirmation);
  cluster.restart_nodes(true);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.run_operation(ReadSale{"sale"}).status, Status::kDataLoss);
}

TEST_F(RestoredShardTest, GatewayRevealsAConfirmationThatTheRootLoggedDuringItsCheck) {
  cluster.back_up_disks(Role::kRoot);
  cluster.cut_root_links();
  measure_latency(confirmation);
  // The shard reports the confirmation when it joins the restarted root.
  cluster.restart_nodes(true, false);
  cluster.run_for(3s);
  cluster.restart_nodes(true);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.run_operation(ReadSale{"sale"}).status, Status::kDataLoss);
}

// An expected failure; see the known issues in README.md.
TEST_F(RestoredShardTest, ConfirmationThatBothGroupsLoseStopsTheSaleAfterEveryNodeHasRestarted) {
  cluster.back_up_disks(Role::kRoot);
  measure_latency(confirmation);
  const Status status = read_after_restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, Status::kDataLoss), "");
}

TEST_F(RestoredShardTest, LostRepetitionStopsNoSale) {
  measure_latency(confirmation);
  cluster.back_up_disks(Role::kShard);
  measure_latency(confirmation);
  EXPECT_EQ(read_after_restart(), Status::kOk);
}

TEST_F(RestoredShardTest, OnlyTheFirstReplyWaitsForAnUnreachableRoot) {
  cluster.cut_root_links();
  const Duration latency = measure_latency(confirmation);
  EXPECT_GE(latency, kChangeReportTimeout);
  EXPECT_LT(latency, kChangeReportTimeout + 50ms);
  EXPECT_LT(measure_latency(release), 50ms);
}

TEST_F(RestoredShardTest, ConfirmationsContinueThroughALongCutFromTheRoot) {
  cluster.cut_root_links();
  cluster.run_for(20s);
  EXPECT_EQ(cluster.run_operation(confirmation).status, Status::kOk);
}

TEST_F(RestoredShardTest, ConfirmationsOfPausedSalesContinueThroughALongCutFromTheRoot) {
  for (const char* sale : {"sale", "other"}) {
    ASSERT_EQ(cluster.run_operation(ControlSale{sale, SaleAction::kPause}).status, Status::kOk);
  }
  cluster.cut_root_links();
  cluster.run_for(20s);
  EXPECT_EQ(cluster.run_operation(confirmation).status, Status::kOk);
}

TEST_F(RestoredShardTest, NextLeaderReportsAConfirmationOfARootOutage) {
  cluster.cut_root_links();
  measure_latency(confirmation);
  cluster.restart_nodes(false, false);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.run_operation(ReadSale{"sale"}).status, Status::kOk);
  EXPECT_EQ(read_after_restart(), Status::kDataLoss);
}

}  // namespace
}  // namespace tallytree
