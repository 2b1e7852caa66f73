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
  BatchClock clock;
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
