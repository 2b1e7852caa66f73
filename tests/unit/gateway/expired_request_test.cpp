// A request that the gateway has answered with kUnavailable takes no further step.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

TEST(ExpiredRequestTest, ReleaseEndsWithItsProbe) {
  TestCluster cluster;
  cluster.run_operation(CreateSale{
      "sale", {.capacity = kMaxQuantity, .max_quantity = kMaxQuantity, .hold_seconds = 3600}});
  cluster.run_batch(KeyAction::kClaim, "sale", 0, 1);
  cluster.run_expired_request(KeyAction::kRelease, "sale", "0");
  EXPECT_EQ(std::get<ClaimState>(cluster.run_operation(LookUpKey{"sale", "0"}).value).status,
            HoldStatus::kHeld);
}

}  // namespace
}  // namespace tallytree
