#include <gtest/gtest.h>

#include "protocol/tree/demand_table.h"
#include "protocol/tree/lane_admission.h"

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

TEST(QuotaTest, ClaimNeedsTimeForTheQueueAndTwiceTheLatency) {
  EXPECT_EQ(get_min_remaining_time(kQuota), kTargetDelay);
  EXPECT_EQ(get_min_remaining_time(compute_quota(20'000, 140ms)), kTargetDelay + 280ms);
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

TEST(LaneAdmissionTest, RefusesAtTheLimitAndCountsThatAsDemandForAWhile) {
  LaneAdmission admission;
  const TimePoint now(1h);
  EXPECT_EQ(admission.count_recent_refusals(now), 0);
  EXPECT_TRUE(admission.admit_request(9999, kQuota, kMaxGatewayClaimCount));
  EXPECT_FALSE(admission.admit_request(10'000, kQuota, kMaxGatewayClaimCount));
  EXPECT_EQ(admission.estimate_wait(9999, kQuota), kMaxQueueDelay - kTargetDelay);
  EXPECT_EQ(admission.count_recent_refusals(now), 1);
  EXPECT_EQ(admission.count_recent_refusals(now + 1s), 0);
}

TEST(LaneAdmissionTest, LargeExcessDoesNotFillABriefRiseOfTheQuota) {
  constexpr LaneQuota kLowQuota{kQuota.window, 6000, kQuota.window_ms};
  LaneAdmission admission;
  TimePoint now(1h);
  const auto run_period = [&](LaneQuota quota) {
    (void)admission.count_recent_refusals(now += kTargetDelay);
    for (std::size_t count = 0; count < std::size_t{2} * kQuota.window; ++count) {
      ASSERT_FALSE(admission.admit_request(10'000, quota, kMaxGatewayClaimCount));
    }
  };
  ASSERT_FALSE(admission.admit_request(6000, kLowQuota, kMaxGatewayClaimCount));
  EXPECT_TRUE(admission.admit_request(6000, kQuota, kMaxGatewayClaimCount));
  run_period(kLowQuota);
  run_period(kQuota);
  EXPECT_TRUE(admission.admit_request(5999, kQuota, kMaxGatewayClaimCount));
  EXPECT_FALSE(admission.admit_request(6000, kQuota, kMaxGatewayClaimCount));
  // A larger window applies at once.
  EXPECT_TRUE(admission.admit_request(6999, {7000, 20'000, 150}, kMaxGatewayClaimCount));
  run_period(kQuota);
  EXPECT_TRUE(admission.admit_request(9999, kQuota, kMaxGatewayClaimCount));
}

TEST(LaneAdmissionTest, AdmitsOnlyTheWindowWhileRefusalsWouldFillTheReplyQueues) {
  constexpr std::size_t kMaxReplyCount = 20'000;
  LaneAdmission admission;
  EXPECT_TRUE(admission.admit_request(kQuota.window, kQuota, kMaxReplyCount));
  for (int count = 0; count < 6000; ++count) {
    ASSERT_FALSE(admission.admit_request(10'000, kQuota, kMaxReplyCount));
  }
  EXPECT_FALSE(admission.admit_request(kQuota.window, kQuota, kMaxReplyCount));
  EXPECT_TRUE(admission.admit_request(kQuota.window - 1, kQuota, kMaxReplyCount));
}

}  // namespace
}  // namespace tallytree
