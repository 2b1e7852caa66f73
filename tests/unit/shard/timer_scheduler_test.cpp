#include "protocol/shard/timer_scheduler.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

constexpr SaleId kSaleId = 7;

class TimerSchedulerTest : public testing::Test {
 public:
  TimerSchedulerTest() { scheduler.advance_clock(true, now); }

  // Acts as a leader whose commands are applied at once.
  void run_leader(Duration duration, bool is_available = true) {
    for (const TimePoint end = now + duration; now < end;) {
      scheduler.update_sale(kSaleId, {is_paused, false, 600s - logged_time, 600s});
      scheduler.advance_clock(is_available, now += 10ms);
      for (const auto& sale : scheduler.take_due_sales(1)) {
        logged_time += sale.service_time;
        ++command_count;
      }
    }
  }

  TimerScheduler scheduler;
  TimePoint now;
  bool is_paused = false;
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

TEST_F(TimerSchedulerTest, DoesNotCountAStoppedProcess) {
  now += 700s;
  run_leader(1s);
  EXPECT_LT(logged_time, 2s);
}

}  // namespace
}  // namespace tallytree
