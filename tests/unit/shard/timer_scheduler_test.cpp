#include "protocol/shard/timer_scheduler.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

constexpr SaleId kSaleId = 7;

class TimerSchedulerTest : public testing::Test {
 public:
  TimerSchedulerTest() { advance_clock(true); }

  void advance_clock(bool is_available) {
    if (is_available) {
      clock.record_gateway(now - evidence_delay, now);
      clock.record_probe(now, now);
      clock.record_commit(now);
    }
    if (is_degraded) {
      clock.record_degradation(now);
    }
    clock.advance_time(now);
  }

  // Acts as a leader whose commands are applied at once.
  void run_leader(Duration duration, bool is_available = true) {
    for (const TimePoint end = now + duration; now < end;) {
      scheduler.update_sale(kSaleId, {is_paused, false, 600s - logged_time, 600s});
      now += 10ms;
      advance_clock(is_available);
      for (const auto& sale : scheduler.take_due_sales(1)) {
        logged_time += sale.service_time;
        ++command_count;
      }
    }
  }

  ServiceClock clock;
  TimerScheduler scheduler{clock};
  Duration evidence_delay{};
  TimePoint now;
  bool is_paused = false;
  bool is_degraded = false;
  Duration logged_time{};
  int command_count = 0;
};

TEST_F(TimerSchedulerTest, LogsHalfOfATermOfAnyLength) {
  run_leader(20ms);
  for (; now < TimePoint(600s); run_leader(10ms)) {
    ASSERT_GE(2 * logged_time, now.time_since_epoch());
    ASSERT_LE(now.time_since_epoch() - logged_time, 6s);
  }
  EXPECT_EQ(logged_time, 600s);
  EXPECT_LE(command_count, 110);
}

TEST_F(TimerSchedulerTest, DefersByTheLengthOfPausesAndOutages) {
  run_leader(100s);
  is_paused = true;
  run_leader(700s);
  is_paused = false;
  run_leader(700s, false);
  run_leader(500s);
  EXPECT_LT(logged_time, 600s);
  run_leader(10ms);
  EXPECT_EQ(logged_time, 600s);
}

TEST_F(TimerSchedulerTest, DoesNotCountThePartOfAPauseWhoseEvidenceArrivesLate) {
  run_leader(100s);
  is_paused = true;
  evidence_delay = 200ms;
  run_leader(700s);
  is_paused = false;
  evidence_delay = {};
  run_leader(500s - 10ms);
  EXPECT_LT(logged_time, 600s);
  run_leader(10ms);
  EXPECT_EQ(logged_time, 600s);
}

TEST_F(TimerSchedulerTest, WithholdsOneHoldDurationOfEndlessDegradation) {
  run_leader(100s);
  is_degraded = true;
  run_leader(1100s - 10ms);
  EXPECT_LT(logged_time, 600s);
  run_leader(10ms);
  EXPECT_EQ(logged_time, 600s);
}

TEST_F(TimerSchedulerTest, WithholdsDegradedTimeAgainAfterNormalService) {
  is_degraded = true;
  run_leader(600s);
  is_degraded = false;
  run_leader(300s);
  is_degraded = true;
  run_leader(600s - 10ms);
  EXPECT_LT(logged_time, 600s);
  run_leader(10ms);
  EXPECT_EQ(logged_time, 600s);
}

TEST_F(TimerSchedulerTest, WithholdsADegradedPauseOnlyOnce) {
  run_leader(100s);
  is_paused = is_degraded = true;
  run_leader(50s);
  is_paused = is_degraded = false;
  run_leader(500s - 10ms);
  EXPECT_LT(logged_time, 600s);
  run_leader(10ms);
  EXPECT_EQ(logged_time, 600s);
}

TEST_F(TimerSchedulerTest, StartsABacklogOfTimersWithoutWaitingForServiceTime) {
  TimerScheduler::SaleTimers timers{.has_unstarted_timers = true, .remaining_time = 600s};
  scheduler.update_sale(kSaleId, timers);
  EXPECT_FALSE(scheduler.has_due_sale());
  timers.has_backlog = true;
  scheduler.update_sale(kSaleId, timers);
  EXPECT_TRUE(scheduler.has_due_sale());
}

TEST_F(TimerSchedulerTest, DoesNotCountAStoppedProcess) {
  now += 700s;
  run_leader(1s);
  EXPECT_EQ(clock.get_service_time(), 1s - 10ms);
}

TEST_F(TimerSchedulerTest, CountsTimeWhateverTheLatencyOfItsEvidence) {
  now += 700s;
  evidence_delay = 1s;
  run_leader(10s);
  EXPECT_EQ(clock.get_service_time(), 9s - 10ms);
  EXPECT_EQ(clock.get_pending_time(), 1s);
}

}  // namespace
}  // namespace tallytree
