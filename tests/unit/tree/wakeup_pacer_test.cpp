#include "protocol/tree/wakeup_pacer.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

class WakeupPacerTest : public testing::Test {
 protected:
  static constexpr Duration kGrantedInterval = 7ms;

  // Wakes the node every 5 ms for `duration`, and returns the last interval of either kind.
  Duration run_node(Duration duration, Duration cpu_wait, std::uint8_t leader_wait_percent,
                    Duration granted_interval = kGrantedInterval) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 5ms) {
      usage.waiting_time += cpu_wait;
      ++usage.wait_count;
      intervals = pacer.update_intervals({leader_wait_percent, granted_interval}, now);
    }
    return intervals.wakeup_interval +
           (intervals.batch_interval > granted_interval ? intervals.batch_interval : 0s);
  }

  TimePoint now = TimePoint() + 1h;
  CpuUsage usage;
  WakeupPacer::Intervals intervals;
  WakeupPacer pacer{[this] { return usage; }, Role::kGateway, false};
};

TEST_F(WakeupPacerTest, NodeWithItsOwnCoreIsNotDelayedByAContendedLeader) {
  EXPECT_EQ(run_node(1s, 10us, 90), 0s);
}

TEST_F(WakeupPacerTest, ShortWaitsCauseAnIntervalOnlyOnceALeaderWaitsToo) {
  EXPECT_EQ(run_node(1s, 200us, 10), 0s);
  const Duration interval = run_node(10ms, 200us, 70);
  EXPECT_GT(interval, kGrantedInterval);
  EXPECT_LT(interval, 2 * kGrantedInterval);
  EXPECT_GE(run_node(150ms, 200us, 70), 3 * kGrantedInterval);
}

TEST_F(WakeupPacerTest, GatewayDelaysAnswersOnlyIfLongerBatchesDoNotRelieveTheLeader) {
  run_node(1s, 200us, 20);
  EXPECT_GT(intervals.batch_interval, kGrantedInterval);
  EXPECT_LT(intervals.batch_interval, 2 * kGrantedInterval);
  EXPECT_EQ(intervals.wakeup_interval, 0s);
  run_node(150ms, 200us, 70);
  EXPECT_EQ(intervals.batch_interval, 0s);
  EXPECT_GE(intervals.wakeup_interval, 3 * kGrantedInterval);
}

TEST_F(WakeupPacerTest, CombinerStartsWithSeveralWakeupsPerBatch) {
  pacer = WakeupPacer([this] { return usage; }, Role::kCombiner, false);
  EXPECT_EQ(run_node(1s, 200us, 10), 0s);
  run_node(1s, 200us, 20);
  EXPECT_GT(intervals.wakeup_interval, 0s);
  EXPECT_LE(intervals.wakeup_interval, kGrantedInterval / 2);
}

TEST_F(WakeupPacerTest, OneSlowWakeupAfterAnIdlePeriodDelaysNoAnswer) {
  run_node(1s, 0us, 0);
  now += 500ms;
  run_node(5ms, 8ms, 0);
  EXPECT_EQ(intervals.wakeup_interval, 0s);
}

TEST_F(WakeupPacerTest, NodeOnSeparateCoresIgnoresTheLeader) {
  pacer = WakeupPacer([this] { return usage; }, Role::kGateway, true);
  EXPECT_EQ(run_node(1s, 500us, 90), 0s);
  EXPECT_GE(run_node(1s, 4ms, 90), 2 * kGrantedInterval);
}

TEST_F(WakeupPacerTest, IntervalOutlastsTheContentionAndThenEnds) {
  run_node(1s, 200us, 70);
  EXPECT_GE(run_node(500ms, 200us, 0), 3 * kGrantedInterval);
  EXPECT_EQ(run_node(10s, 200us, 0), 0s);
}

TEST_F(WakeupPacerTest, IntervalEndsWithTheOwnWait) {
  run_node(1s, 500us, 70);
  EXPECT_EQ(run_node(1s, 0us, 70), 0s);
}

TEST_F(WakeupPacerTest, LongWaitsCauseAnIntervalThatTheGrantedOneBounds) {
  EXPECT_GE(run_node(1s, 4ms, 0), 2 * kGrantedInterval);
  EXPECT_EQ(run_node(1s, 40ms, 100), 6 * kGrantedInterval);
  pacer = WakeupPacer([this] { return usage; }, Role::kCombiner, false);
  EXPECT_EQ(run_node(1s, 40ms, 100, 1ms), 2ms);
}

TEST_F(WakeupPacerTest, ReplicaIsNeverDelayed) { EXPECT_EQ(run_node(1s, 4ms, 0, 0ms), 0s); }

}  // namespace
}  // namespace tallytree
