#include "server/pipeline/refusal_limiter.h"

#include <gtest/gtest.h>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

class RefusalLimiterTest : public testing::Test {
 protected:
  // Returns the delay of a refusal that follows the previous one by the sum of the arguments.
  Duration refuse_after(Duration running_time, Duration waiting_time) {
    usage.running_time += running_time;
    usage.waiting_time += waiting_time;
    now += running_time + waiting_time;
    return limiter.get_refusal_delay(now);
  }
  void start_lasting_overload() {
    for (int count = 0; count < 3; ++count) {
      EXPECT_EQ(refuse_after(kRequestTimeout / 2, 0ms), 0us);
    }
  }

  CpuUsage usage;
  TimePoint now = TimePoint() + 1h;
  RefusalLimiter limiter{[this] { return usage; }};
};

TEST_F(RefusalLimiterTest, GatewayThatMostlyRunsIsNotLimited) {
  start_lasting_overload();
  EXPECT_EQ(refuse_after(500ms, 0ms), 0us);
  EXPECT_EQ(refuse_after(250ms, 250ms), 0us);
}

TEST_F(RefusalLimiterTest, DelayGrowsWithTheWaitAndEndsWithIt) {
  start_lasting_overload();
  EXPECT_EQ(refuse_after(125ms, 375ms), kContendedRefusalInterval / 2);
  EXPECT_EQ(refuse_after(0ms, 500ms), kContendedRefusalInterval);
  EXPECT_EQ(refuse_after(500ms, 0ms), 0us);
}

TEST_F(RefusalLimiterTest, GatewayWithSpareTimeIsNotLimited) {
  for (int count = 0; count < 10; ++count) {
    now += 380ms;
    EXPECT_EQ(refuse_after(40ms, 80ms), 0us);
  }
}

TEST_F(RefusalLimiterTest, IdleTimeEndsTheLimitUnlessAPauseCausedIt) {
  start_lasting_overload();
  limiter.record_pause();
  limiter.record_resume();
  now += 400ms;
  EXPECT_EQ(refuse_after(0ms, 100ms), kContendedRefusalInterval);
  now += 400ms;
  EXPECT_EQ(refuse_after(0ms, 100ms), 0us);
}

TEST_F(RefusalLimiterTest, CloseOfAPausedConnectionEndsTheLimitForTheRequestTimeout) {
  start_lasting_overload();
  EXPECT_EQ(refuse_after(0ms, 500ms), kContendedRefusalInterval);
  limiter.record_close(now);
  EXPECT_EQ(refuse_after(0ms, 0ms), 0us);
  EXPECT_EQ(refuse_after(0ms, kRequestTimeout / 2), 0us);
  EXPECT_EQ(refuse_after(0ms, kRequestTimeout / 2), kContendedRefusalInterval);
}

TEST_F(RefusalLimiterTest, PausedConnectionsShareTheRate) {
  start_lasting_overload();
  limiter.record_pause();
  limiter.record_pause();
  EXPECT_EQ(refuse_after(0ms, 500ms), 3 * kContendedRefusalInterval);
  limiter.record_resume();
  EXPECT_EQ(refuse_after(0ms, 0ms), 2 * kContendedRefusalInterval);
}

TEST_F(RefusalLimiterTest, WaitBeforeTheOverloadDoesNotCount) {
  start_lasting_overload();
  EXPECT_EQ(refuse_after(1s, 9s), 0us);
  EXPECT_EQ(refuse_after(0ms, 500ms), 0us);
}

TEST_F(RefusalLimiterTest, OverloadIsLimitedOnlyAfterTheRequestTimeout) {
  EXPECT_EQ(refuse_after(0ms, 0ms), 0us);
  EXPECT_EQ(refuse_after(0ms, kRequestTimeout / 2), 0us);
  EXPECT_EQ(refuse_after(0ms, kRequestTimeout / 2), kContendedRefusalInterval);
}

}  // namespace
}  // namespace tallytree
