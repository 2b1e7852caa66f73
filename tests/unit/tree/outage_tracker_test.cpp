#include "protocol/tree/outage_tracker.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

constexpr GroupMask kAllGroups = ~GroupMask{0};
constexpr GroupMask kFirstGroup = 2;
constexpr GroupMask kSecondGroup = 4;
constexpr TimePoint kStart = TimePoint() + 1h;

TEST(OutageTrackerTest, ExpectedGroupHasAnOutageIfItIsNeverReachable) {
  OutageTracker tracker;
  tracker.expect_groups(kFirstGroup);
  EXPECT_EQ(tracker.update_groups(0, kStart), 0);
  tracker.expect_groups(kFirstGroup);
  EXPECT_EQ(tracker.update_groups(0, kStart + kMinOutageDelay), kFirstGroup);
}

TEST(OutageTrackerTest, FailoverIsNoOutage) {
  OutageTracker tracker;
  EXPECT_EQ(tracker.update_groups(kAllGroups, kStart), 0);
  EXPECT_EQ(tracker.update_groups(~kFirstGroup, kStart), 0);
  EXPECT_EQ(tracker.update_groups(~kFirstGroup, kStart + kMinOutageDelay - 1ms), 0);
  EXPECT_EQ(tracker.update_groups(kAllGroups, kStart + kMinOutageDelay), 0);
  EXPECT_EQ(tracker.get_failed_groups(), 0);
}

TEST(OutageTrackerTest, OutageIsReportedOnceAndLastsUntilItsGroupIsReachable) {
  OutageTracker tracker;
  tracker.update_groups(kAllGroups, kStart);
  tracker.update_groups(~kFirstGroup, kStart);
  const TimePoint now = kStart + kMinOutageDelay;
  EXPECT_EQ(tracker.update_groups(~kFirstGroup, now), kFirstGroup);
  EXPECT_EQ(tracker.update_groups(~(kFirstGroup | kSecondGroup), now), 0);
  EXPECT_EQ(tracker.get_failed_groups(), kFirstGroup);
  EXPECT_EQ(tracker.update_groups(~kSecondGroup, now), 0);
  EXPECT_EQ(tracker.get_failed_groups(), 0);
}

}  // namespace
}  // namespace tallytree
