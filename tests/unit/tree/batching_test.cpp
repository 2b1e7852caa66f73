#include <gtest/gtest.h>

#include <utility>

#include "protocol/tree/answer_clock.h"
#include "protocol/tree/batch_clock.h"
#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

constexpr Duration kInterval = 4ms;

class BatchClockTest : public testing::Test {
 public:
  BatchClock clock{Role::kGateway};
  TimePoint now{1h};
};

TEST_F(BatchClockTest, DelaysNothingAfterASingleRequest) {
  clock.record_batch(1, kInterval, now);
  EXPECT_LE(clock.get_send_time(true), now);
}

TEST_F(BatchClockTest, LetsABusyNodeWaitForAnswersThatArriveLateEnough) {
  clock.record_batch(20, kInterval, now);
  EXPECT_LE(clock.get_send_time(false), now);
  const TimePoint timeout_time = clock.get_send_time(true);
  EXPECT_GT(timeout_time, now + kInterval);
  clock.record_answers(now + kInterval / 4);
  EXPECT_EQ(clock.get_send_time(true), timeout_time);
  clock.record_answers(now + kInterval);
  EXPECT_LE(clock.get_send_time(true), now + kInterval);
}

TEST_F(BatchClockTest, FollowsAStepInTheInterval) {
  for (const Duration interval : {kInterval, 10 * kInterval, kInterval}) {
    TimePoint previous_time;
    for (int count = 0; count < 2 * Pacer::kBurstCount; ++count) {
      previous_time = std::exchange(now, std::max(now, clock.get_send_time(false)));
      clock.record_batch(20, interval, now);
    }
    EXPECT_EQ(now - previous_time, interval);
  }
}

TEST_F(BatchClockTest, ChargesNoBatchThatAHeartbeatCarries) {
  for (int count = 0; count < 100; ++count) {
    clock.record_batch(20, kInterval, now);
  }
  EXPECT_LE(clock.get_send_time(false), now + kInterval);
}

TEST_F(BatchClockTest, AnnouncesACombinersScheduleOnlyWhileItHoldsRequests) {
  clock = BatchClock(Role::kCombiner);
  clock.record_batch(20, kInterval, now);
  EXPECT_EQ(clock.get_schedule(now).interval_us, 0U);
  for (int count = 0; count < 2 * Pacer::kBurstCount; ++count) {
    now = std::max(now, clock.get_send_time(true));
    clock.record_batch(20, kInterval, now);
  }
  EXPECT_EQ(clock.get_send_time(true), now + kInterval);
  const BatchSchedule schedule = clock.get_schedule(now + 1ms);
  EXPECT_EQ(schedule.delay_us * 1us, kInterval - 1ms);
  EXPECT_EQ(schedule.interval_us * 1us, kInterval);
  EXPECT_EQ(clock.get_schedule(now + kInterval).interval_us, 0U);
}

TEST_F(BatchClockTest, SendsOnceJustBeforeEachBatchOfASlowerParent) {
  constexpr Duration kRoundTrip = 2ms;
  clock.record_batch(20, kInterval, now);
  clock.record_parent_schedule({.delay_us = 7000, .interval_us = 10'000}, kRoundTrip, now);
  // The frame took half of the round trip, and the batch takes the other half.
  TimePoint deadline = now + 7ms - kRoundTrip;
  for (int count = 0; count < 3; ++count, deadline += 10ms) {
    clock.record_answers(now + kInterval);
    now = clock.get_send_time(true);
    EXPECT_LT(now, deadline);
    EXPECT_GT(now, deadline - 1ms);
    clock.record_batch(20, kInterval, now);
  }
}

TEST_F(BatchClockTest, IgnoresAScheduleThatIsFasterOldOrWithdrawn) {
  for (const auto& [interval_us, age] : {std::pair(3000U, 0ms), {10'000U, 100ms}, {0U, 0ms}}) {
    clock.record_parent_schedule({.delay_us = 2500, .interval_us = interval_us}, 0ms, now);
    now += age;
    clock.record_batch(1, kInterval, now);
    EXPECT_LE(clock.get_send_time(false), now) << interval_us;
    now += 1s;
  }
}

TEST(AnswerClockTest, SendsACompleteBatchAtOnceAndAPartOfOneWithinTheInterval) {
  AnswerClock clock;
  const TimePoint now(1h);
  const Origin origin{.lane = get_request_lane(1), .batch = clock.start_batch()};
  clock.record_requests(3);
  EXPECT_EQ(clock.update_send_time(kInterval, now), kNever);
  clock.record_answers(origin, 2, false);
  EXPECT_EQ(clock.update_send_time(kInterval, now), now + kInterval);
  EXPECT_EQ(clock.update_send_time(kInterval, now + 1ms), now + kInterval);
  clock.record_answers(origin, 1, false);
  EXPECT_EQ(clock.update_send_time(kInterval, now + 2ms), now + 2ms);
}

TEST(AnswerClockTest, LetsTheAnswerToAReceiptWaitForAnotherFrame) {
  AnswerClock clock;
  const TimePoint now(1h);
  clock.record_answers({.lane = get_receipt_lane(1)}, 1, false);
  EXPECT_EQ(clock.update_send_time(kInterval, now), now + kMaxEchoDelay);
  clock.record_send();
  EXPECT_EQ(clock.update_send_time(kInterval, now), kNever);
}

}  // namespace
}  // namespace tallytree
