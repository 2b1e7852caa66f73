#include <gtest/gtest.h>

#include "protocol/tree/answer_clock.h"
#include "protocol/tree/batch_clock.h"
#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

constexpr Duration kInterval = 4ms;

class BatchClockTest : public testing::Test {
 public:
  CpuEnvironment environment;
  BatchClock clock{environment};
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

TEST_F(BatchClockTest, LengthensTheIntervalWhileWakeupsWaitForACore) {
  const auto run_batches = [this](Duration wait) {
    for (int count = 0; count < 40; ++count) {
      now += kCpuSampleInterval;
      environment.usage.waiting_time += wait;
      ++environment.usage.wait_count;
      clock.record_batch(20, kInterval, now);
    }
  };
  run_batches(2ms);
  EXPECT_GT(clock.get_interval(), kInterval);
  run_batches(1s);
  EXPECT_EQ(clock.get_interval(), kMaxBatchInterval);
  run_batches(10us);
  EXPECT_EQ(clock.get_interval(), kInterval);
}

TEST_F(BatchClockTest, ForgetsTheRoundTripsBeforeAnIdlePeriod) {
  clock.record_batch(20, kInterval, now);
  clock.record_round_trip(kTargetDelay);
  clock.record_batch(20, kInterval, now + 1s);
  EXPECT_EQ(clock.get_interval(), kInterval);
}

TEST_F(BatchClockTest, LengthensTheIntervalWithTheRoundTrip) {
  for (int count = 0; count < 40; ++count) {
    clock.record_round_trip(60ms);
  }
  clock.record_batch(20, kInterval, now);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(clock.get_interval()), 15ms);
  clock.record_round_trip(8ms);
  clock.record_batch(20, kInterval, now);
  EXPECT_EQ(clock.get_interval(), kInterval);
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
