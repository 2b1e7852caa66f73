#include "base/timeout_estimator.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

constexpr Duration kMinTimeout = 35ms;
constexpr Duration kMaxTimeout = 450ms;
constexpr TimePoint kStart(1h);

class TimeoutEstimatorTest : public testing::Test {
 protected:
  TimeoutEstimator estimator{kMinTimeout, kMaxTimeout};
};

TEST_F(TimeoutEstimatorTest, QuietLinkHasTheMinimumTimeout) {
  EXPECT_EQ(estimator.get_timeout(kStart), kMinTimeout);
  estimator.record_delay(-5ms, kStart);
  estimator.record_delay(5ms, kStart);
  EXPECT_EQ(estimator.get_timeout(kStart), kMinTimeout);
}

TEST_F(TimeoutEstimatorTest, StaysAheadOfDelaysThatTripleUpToTheMaximum) {
  TimePoint now = kStart;
  for (const Duration delay : {15ms, 45ms, 135ms, 405ms}) {
    EXPECT_GT(estimator.get_timeout(now), delay);
    now += delay;
    estimator.record_delay(delay, now);
  }
  EXPECT_EQ(estimator.get_timeout(now), kMaxTimeout);
}

TEST_F(TimeoutEstimatorTest, CoversAStallThatRecursEveryHalfMinute) {
  estimator.record_delay(70ms, kStart);
  for (TimePoint now = kStart; now < kStart + 30s; now += 10ms) {
    estimator.record_delay(1ms, now);
    ASSERT_GT(estimator.get_timeout(now), 70ms);
  }
}

TEST_F(TimeoutEstimatorTest, ReturnsToTheMinimumAfterAnOverload) {
  estimator.record_delay(400ms, kStart);
  EXPECT_LE(estimator.get_timeout(kStart + 2s), 150ms);
  EXPECT_EQ(estimator.get_timeout(kStart + 1min), kMinTimeout);
}

TEST_F(TimeoutEstimatorTest, IgnoresAnOutage) {
  estimator.record_delay(2 * kMaxTimeout, kStart);
  EXPECT_EQ(estimator.get_timeout(kStart), kMinTimeout);
}

}  // namespace
}  // namespace tallytree
