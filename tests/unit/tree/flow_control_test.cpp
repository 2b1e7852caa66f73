#include <gtest/gtest.h>

#include "protocol/tree/demand_table.h"

namespace tallytree {
namespace {

constexpr LaneQuota kQuota = compute_quota(20'000, 0ms);

TEST(QuotaTest, GivesEachChildItsDemandAndAPartOfTheRest) {
  const LaneQuota quota = divide_quota(kQuota, 400, 1000, 10, Role::kGateway);
  EXPECT_EQ(quota.window, 600);
  EXPECT_EQ(quota.max_pending_count, 9400);
}

TEST(QuotaTest, CombinerAbsorbsOnlyTheBurstThatItsParentMayQueue) {
  EXPECT_EQ(divide_quota(kQuota, 400, 1000, 10, Role::kCombiner).max_pending_count, 7000);
  // This window lasts kMaxQueueDelay, so the parent has no queue.
  const LaneQuota quota = compute_quota(20'000, 350ms);
  EXPECT_EQ(divide_quota(quota, 100, 1000, 10, Role::kCombiner).max_pending_count, 1000);
  EXPECT_EQ(divide_quota(quota, 100, 1000, 10, Role::kGateway).max_pending_count, 9100);
}

// After a stall, one child reports its queue before the others do.
TEST(QuotaTest, ChildWithAStaleDemandMayQueueWhatIsUnused) {
  EXPECT_EQ(divide_quota(kQuota, 50, 4000, 10, Role::kCombiner).max_pending_count, 6000);
  EXPECT_EQ(divide_quota(kQuota, 50, 4000, 10, Role::kGateway).max_pending_count, 6050);
}

TEST(QuotaTest, DividesBothLimitsByDemandUnderOverload) {
  const LaneQuota quota = divide_quota(kQuota, 3000, 30'000, 10, Role::kGateway);
  EXPECT_EQ(quota.window, 300);
  EXPECT_EQ(quota.max_pending_count, 1000);
  EXPECT_EQ(divide_quota(kQuota, 0, 30'000, 10, Role::kGateway).window, kMinQuota.window);
}

TEST(QuotaTest, LatencyLengthensTheWindowAndKeepsThePendingLimit) {
  const LaneQuota quota = extend_quota(compute_quota(20'000, 100ms), 50ms);
  EXPECT_EQ(quota.window, 6000);
  EXPECT_EQ(quota.max_pending_count, kQuota.max_pending_count);
  EXPECT_EQ(extend_quota(quota, 1s).window, quota.max_pending_count);
}

TEST(QuotaTest, PendingLimitCoversTheExtendedWindow) {
  const LaneQuota quota = extend_quota({6000, 7000, 300}, 100ms);
  EXPECT_EQ(quota.window, 8000);
  EXPECT_EQ(quota.max_pending_count, 8000);
}

TEST(QuotaTest, QuietChildGetsItsDemandUnderOverload) {
  EXPECT_EQ(divide_quota(kQuota, 30, 30'000, 10, Role::kGateway).window, 30);
  EXPECT_EQ(divide_quota(kQuota, 300, 30'000, 10, Role::kGateway).window, kQuota.window / 10 / 8);
}

TEST(DemandTableTest, ReplacesAChildsDemandsAndRejectsUnorderedOnes) {
  DemandTable table;
  DemandTable::ChildDemands first;
  DemandTable::ChildDemands second;
  table.replace_demands(first, encode(LaneDemand{1, 10}, LaneDemand{2, 20}));
  table.replace_demands(second, encode(LaneDemand{2, 5}));
  table.replace_demands(first, encode(LaneDemand{2, 7}));
  EXPECT_EQ(table.get_total(1), 0);
  EXPECT_EQ(table.get_total(2), 12);
  EXPECT_THROW(table.replace_demands(first, encode(LaneDemand{2, 1}, LaneDemand{2, 1})),
               DecodeError);
}

}  // namespace
}  // namespace tallytree
