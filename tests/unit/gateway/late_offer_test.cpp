#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

TEST(LateOffer, NoOfferStartsAfterACloseDuringAnOutageOfItsShard) {
  TestCluster cluster;
  cluster.run_operation(
      CreateSale{"sale", {.capacity = 1, .hold_seconds = 60, .waitlist_capacity = 2}});
  for (const int key : {0, 1}) {
    cluster.run_batch(KeyAction::kClaim, "sale", key, 1, 1);
  }
  cluster.run_for(1s);
  cluster.cut_root_links();
  cluster.run_operation(EditSale{"sale", {.capacity = 2}});
  ASSERT_EQ(cluster.run_operation(ControlSale{"sale", SaleAction::kClose}).status, Status::kOk);
  const WallTime close_time = cluster.get_time().time_since_epoch() / 1us;

  cluster.restart_nodes();
  cluster.run_for(3s);
  const auto state = std::get<ClaimState>(cluster.run_operation(LookUpKey{"sale", "1"}).value);
  EXPECT_EQ(state.status, HoldStatus::kOffered);
  EXPECT_LE(state.offered_at, close_time);
}

}  // namespace
}  // namespace tallytree
