// Lost commits of the root that no block in a shard's log reveals.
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

}  // namespace
}  // namespace tallytree
