// A deletion between a sale's last seat and its alarm.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

// The alarm waits for the receipt of the only seat, which is never sent.
Status delete_before_alarm(TestCluster& cluster, const SaleSettings& settings) {
  cluster.run_operation(CreateSale{"sale", settings});
  cluster.run_batch(KeyAction::kClaim, "sale", 0, 1, 1);
  EXPECT_FALSE(cluster.has_seen_alarm());
  return cluster.run_operation(ControlSale{"sale", SaleAction::kDelete}).status;
}

TEST(EarlyDeletion, SucceedsAfterTheAlarm) {
  TestCluster cluster;
  EXPECT_EQ(delete_before_alarm(cluster, {.capacity = 1}), Status::kOk);
  EXPECT_TRUE(cluster.has_seen_alarm());
  EXPECT_EQ(cluster.run_operation(ReadSale{"sale"}).status, Status::kUnknownSale);
}

TEST(EarlyDeletion, IsRefusedAtOnceIfTheSaleHasHolds) {
  TestCluster cluster;
  EXPECT_EQ(delete_before_alarm(cluster, {.capacity = 1, .hold_seconds = 60}),
            Status::kInvalidState);
  EXPECT_FALSE(cluster.has_seen_alarm());
}

}  // namespace
}  // namespace tallytree
