// Lost commits of the root that no block in a shard's log reveals.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

class RestoredRootTest : public testing::Test {
 protected:
  RestoredRootTest() {
    cluster.run_operation(
        CreateSale{"sale", {.capacity = kMaxCapacity, .max_quantity = kMaxQuantity}});
    cluster.run_for(100ms);
    cluster.back_up_disks(Role::kRoot);
  }

  Status read_after_restart(bool keeps_gateway) {
    cluster.restart_nodes(keeps_gateway);
    cluster.run_for(3s);
    return cluster.run_operation(ReadSale{"sale"}).status;
  }

  TestCluster cluster;
};

TEST_F(RestoredRootTest, LoggedTickRevealsTheLoss) {
  cluster.run_for(1s);
  cluster.run_operation(VoidKey{"sale", "key"});
  EXPECT_EQ(read_after_restart(false), Status::kDataLoss);
}

TEST_F(RestoredRootTest, GatewayRevealsACutThatEveryGroupHasLost) {
  cluster.back_up_disks(Role::kShard);
  cluster.run_batch(KeyAction::kClaim, "sale", 0, 1);
  EXPECT_EQ(read_after_restart(true), Status::kDataLoss);
}

TEST_F(RestoredRootTest, LostIdleTicksStopNoSale) {
  cluster.run_for(1s);
  EXPECT_EQ(read_after_restart(false), Status::kOk);
}

// Returns the status of a read after `actions` are lost and every node has restarted.
Status read_after_losing_actions(const std::vector<SaleAction>& actions,
                                 bool is_shard_cut = false) {
  TestCluster cluster;
  cluster.run_operation(CreateSale{"sale", {.capacity = 10}});
  cluster.run_batch(KeyAction::kClaim, "sale", 0, 1, 1);
  cluster.run_operation(ControlSale{"sale", SaleAction::kPause});
  cluster.run_for(1s);
  cluster.back_up_disks(Role::kRoot);
  if (is_shard_cut) {
    cluster.cut_root_links();
  }
  for (const SaleAction action : actions) {
    EXPECT_EQ(cluster.run_operation(ControlSale{"sale", action}).status, Status::kOk);
  }
  cluster.run_for(10ms);
  cluster.restart_nodes();
  cluster.run_for(3s);
  return cluster.run_operation(ReadSale{"sale"}).status;
}

TEST(RestoredRoot, LostCloseStopsTheSale) {
  EXPECT_EQ(read_after_losing_actions({SaleAction::kClose}), Status::kDataLoss);
}

// An expected failure; see the known issues in README.md.
TEST(RestoredRoot, LostCloseDuringAnOutageOfTheShardsStopsTheSale) {
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(read_after_losing_actions({SaleAction::kClose}, true), Status::kDataLoss), "");
}

// An expected failure; see the known issues in README.md.
TEST(RestoredRoot, UncommittedSellOutRaisesNoAlarm) {
  TestCluster cluster;
  cluster.run_operation(CreateSale{"sale", {.capacity = 1}});
  cluster.run_for(100ms);
  cluster.back_up_disks(Role::kRoot);
  // Only the deposed leader logs the cut that sells out. Its successor first adds seats.
  cluster.isolate_root_leader();
  cluster.start_claim("sale", "0");
  cluster.run_for(20ms);
  cluster.cut_root_links();
  cluster.run_for(2s);
  ASSERT_EQ(cluster.run_operation(EditSale{"sale", {.capacity = 10}}).status, Status::kOk);
  cluster.reconnect_root_links();
  cluster.run_for(1s);
  cluster.run_batch(KeyAction::kClaim, "sale", 0, 2, 1);
  ASSERT_FALSE(cluster.has_seen_alarm());

  // The shard, which alone can reveal the loss, joins after the restored root's alarm timeout.
  cluster.restart_nodes();
  cluster.cut_root_links();
  cluster.run_for(3s);
  cluster.reconnect_root_links();
  cluster.run_for(3s);
  ASSERT_EQ(cluster.run_operation(ReadSale{"sale"}).status, Status::kDataLoss);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster.has_seen_alarm()), "");
}

TEST(RestoredRoot, CurrentCopyStopsNoSale) {
  EXPECT_EQ(read_after_losing_actions({}), Status::kOk);
}

}  // namespace
}  // namespace tallytree
