#include "protocol/shard/holds/timer_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>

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

// Starts a hold of 4 s every `interval`, and returns the lifetime of each.
std::vector<Duration> measure_hold_lifetimes(TimerSchedulerTest& test, Duration interval,
                                             Duration degradation_length) {
  constexpr Duration kHoldDuration = 4s;
  constexpr std::size_t kHoldCount = 12;
  // The logged time at which each running hold ends, and its index.
  std::set<std::pair<Duration, std::size_t>> end_times;
  std::vector<Duration> lifetimes(kHoldCount);
  std::size_t started_count = 0;
  const auto get_age = [&](std::size_t index) {
    return test.now.time_since_epoch() - static_cast<int>(index) * interval;
  };
  while ((started_count < kHoldCount || !end_times.empty()) && test.now < TimePoint(200s)) {
    const bool has_new_hold = started_count < kHoldCount && get_age(started_count) >= 0s;
    TimerScheduler::SaleTimers timers{.has_unstarted_timers = has_new_hold,
                                      .hold_duration = kHoldDuration};
    if (!end_times.empty()) {
      timers.remaining_time = end_times.begin()->first - test.logged_time;
    }
    test.scheduler.update_sale(kSaleId, timers);
    test.now += 10ms;
    test.is_degraded = test.now <= TimePoint(degradation_length);
    test.advance_clock(true);
    for (const auto& sale : test.scheduler.take_due_sales(1)) {
      test.logged_time += sale.service_time;
      if (has_new_hold) {
        end_times.emplace(test.logged_time + kHoldDuration + sale.extension, started_count++);
      }
      for (; !end_times.empty() && end_times.begin()->first <= test.logged_time;
           end_times.erase(end_times.begin())) {
        lifetimes[end_times.begin()->second] = get_age(end_times.begin()->second);
      }
    }
  }
  return lifetimes;
}

TEST_F(TimerSchedulerTest, EveryHoldLastsTwiceItsDurationInEndlessDegradation) {
  const auto lifetimes = measure_hold_lifetimes(*this, 3s, 200s);
  EXPECT_GE(std::ranges::min(lifetimes), 8s);
  EXPECT_LE(std::ranges::max(lifetimes), 8s + 100ms);
}

TEST_F(TimerSchedulerTest, DoesNotExtendAHoldThatStartsAfterTheDegradation) {
  const Duration lifetime = measure_hold_lifetimes(*this, 3s, 6500ms).at(3);
  EXPECT_GE(lifetime, 4s);
  EXPECT_LE(lifetime, 4s + 100ms);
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
