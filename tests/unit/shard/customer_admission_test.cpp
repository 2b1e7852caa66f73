#include "protocol/shard/leader/customer_admission.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

constexpr TimePoint kStart(1h);
constexpr int kClaimCount = 100'000;

// Returns the number of checked claims if each `refusal_period`th exceeds its limit.
int count_checks(Duration claim_interval, int refusal_period) {
  AllowanceCheckBudget budget;
  int check_count = 0;
  for (int index = 0; index < kClaimCount; ++index) {
    const TimePoint now = kStart + index * claim_interval;
    check_count += budget.take_checks(1, now) ? 1 : 0;
    budget.record_refusals(index % refusal_period == 0 ? 1 : 0, now);
  }
  return check_count;
}

TEST(AllowanceCheckBudgetTest, SkipsChecksOnlyUnderLoadAndWhileRefusalsAreRare) {
  EXPECT_EQ(count_checks(100us, 1000), kClaimCount);
  EXPECT_EQ(count_checks(1us, 10), kClaimCount);
  EXPECT_LT(count_checks(1us, 1000), kClaimCount / 10);
}

TEST(AllowanceCheckBudgetTest, ChecksAWholeBatchAfterOneRefusal) {
  AllowanceCheckBudget budget;
  EXPECT_TRUE(budget.take_checks(kClaimCount, kStart));
  EXPECT_FALSE(budget.take_checks(64, kStart));
  budget.record_refusals(1, kStart);
  EXPECT_TRUE(budget.take_checks(64, kStart));
}

}  // namespace
}  // namespace tallytree
