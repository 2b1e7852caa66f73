#include "server/node/budget_latch.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

constexpr std::uint64_t kBudget = 1000;
constexpr TimePoint kStartTime(1h);

TEST(BudgetLatchTest, StaysFullWhileTheUsageFluctuatesAroundTheBudget) {
  BudgetLatch latch;
  EXPECT_FALSE(latch.record_sample(kBudget - 1, kBudget, kStartTime));
  for (int index = 0; index < 300; ++index) {
    EXPECT_TRUE(latch.record_sample(kBudget - index % 50, kBudget, kStartTime + index * 100ms));
  }
}

TEST(BudgetLatchTest, ReleasesAtOnceAfterALargeDecrease) {
  BudgetLatch latch;
  EXPECT_TRUE(latch.record_sample(2 * kBudget, kBudget, kStartTime));
  EXPECT_FALSE(latch.record_sample(899, kBudget, kStartTime + 100ms));
  EXPECT_FALSE(latch.record_sample(999, kBudget, kStartTime + 200ms));
}

TEST(BudgetLatchTest, ReleasesLaterAfterASmallDecrease) {
  BudgetLatch latch;
  EXPECT_TRUE(latch.record_sample(kBudget, kBudget, kStartTime));
  EXPECT_TRUE(latch.record_sample(999, kBudget, kStartTime + 9s));
  EXPECT_FALSE(latch.record_sample(999, kBudget, kStartTime + 10s));
}

}  // namespace
}  // namespace tallytree
