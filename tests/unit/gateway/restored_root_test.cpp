// Lost admin actions of the root that no key or block follows.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

// Returns the status of a read after `actions` are lost and every node has restarted.
Status read_after_losing_actions(const std::vector<SaleAction>& actions) {
  TestCluster cluster;
  cluster.run_operation(CreateSale{"sale", {.capacity = 10}});
  cluster.run_batch(KeyAction::kClaim, "sale", 0, 1, 1);
  cluster.run_operation(ControlSale{"sale", SaleAction::kPause});
  cluster.run_for(1s);
  cluster.back_up_disks(Role::kRoot);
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

TEST(RestoredRoot, CurrentCopyStopsNoSale) {
  EXPECT_EQ(read_after_losing_actions({}), Status::kOk);
}

}  // namespace
}  // namespace tallytree
