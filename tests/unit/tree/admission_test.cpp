#include <gtest/gtest.h>

#include "protocol/tree/client_timeout.h"
#include "protocol/tree/lane_admission.h"

namespace tallytree {
namespace {

constexpr LaneQuota kQuota = compute_quota(20'000, 0ms);

class LaneAdmissionTest : public testing::Test {
 public:
  LaneAdmissionTest() { admission.update_rates(now); }

  // Answers `rate` requests per second for one second, each after `latency`.
  void serve_requests(std::size_t rate, Duration latency) {
    for (int step = 0; step < 1000; ++step) {
      now += 1ms;
      admission.record_answers(rate / 1000, now - latency);
      admission.update_rates(now);
    }
  }
  std::size_t update_limit(const LaneAdmission::Inputs& inputs) {
    return admission.update_limits(inputs).busy;
  }
  // Returns true if a lane with `pending_count` requests and limits of 1,000 and 1,500 admits the
  // request.
  bool admit_request(SaleId sale_id, std::size_t pending_count) {
    return admission.admit_requests(1, {&sale_id, 1}, pending_count, {1000, 1500}).admitted != 0;
  }

  LaneAdmission admission;
  TimePoint now{1h};
};

TEST_F(LaneAdmissionTest, RefusesAtTheLimitAndCountsThatAsDemandForAWhile) {
  EXPECT_EQ(update_limit({kQuota}), kQuota.max_pending_count);
  EXPECT_TRUE(admit_request(1, 999));
  EXPECT_FALSE(admit_request(1, 1000));
  EXPECT_EQ(admission.get_recent_refusal_count(), 1);
  admission.update_rates(now + 1s);
  EXPECT_EQ(admission.get_recent_refusal_count(), 0);
}

TEST_F(LaneAdmissionTest, LargeExcessDoesNotFillABriefRiseOfTheQuota) {
  constexpr LaneQuota kLowQuota{kQuota.window, 6000, kQuota.window_ms};
  const auto run_period = [&](LaneQuota quota) {
    admission.update_rates(now += kTargetDelay);
    admission.record_refusals(1, 2 * kQuota.window);
    return update_limit({quota});
  };
  EXPECT_EQ(update_limit({kLowQuota}), 6000);
  EXPECT_EQ(update_limit({kQuota}), 10'000);
  EXPECT_EQ(run_period(kLowQuota), 6000);
  EXPECT_EQ(run_period(kQuota), 6000);
  // A larger window applies at once.
  EXPECT_EQ(update_limit({{7000, 20'000, 150}}), 7000);
  EXPECT_EQ(run_period(kQuota), 10'000);
}

TEST_F(LaneAdmissionTest, AdmitsOnlyTheWindowWhileRefusalsWouldFillTheReplyQueues) {
  const LaneAdmission::Inputs inputs{.quota = kQuota, .max_reply_count = 20'000};
  EXPECT_EQ(update_limit(inputs), kQuota.max_pending_count);
  admission.record_refusals(1, 6000);
  EXPECT_EQ(update_limit(inputs), kQuota.window);
}

TEST_F(LaneAdmissionTest, ShortTimeoutLimitsTheQueueByTheMeasuredRate) {
  serve_requests(5000, 10ms);
  LaneAdmission::Inputs inputs{.quota = kQuota, .oldest_age = 20ms, .timeout = 250ms};
  EXPECT_EQ(update_limit(inputs), kQuota.max_pending_count);
  inputs.oldest_age = 60ms;
  EXPECT_NEAR(update_limit(inputs), 500, 10);
  EXPECT_EQ(admission.update_limits(inputs).quiet, kQuota.max_pending_count * 3 / 2);
  // The limit lasts as long as the refusals do.
  inputs.oldest_age = 20ms;
  admission.record_refusal();
  EXPECT_NEAR(update_limit(inputs), 500, 10);
  inputs.timeout = kDefaultClientTimeout;
  EXPECT_EQ(update_limit(inputs), kQuota.max_pending_count);
}

TEST_F(LaneAdmissionTest, ShortTimeoutLeavesRoomForTheLatencyOfALongPath) {
  serve_requests(5000, 480ms);
  EXPECT_NEAR(update_limit({.quota = kQuota, .oldest_age = 600ms, .timeout = 1s}), 3000, 20);
}

TEST_F(LaneAdmissionTest, ExtendsTheQueueUntilTheBacklogOfAStallHasDrained) {
  constexpr LaneQuota kLowQuota = compute_quota(15'000, 0ms);
  const TimePoint start_time = now;
  admission.update_rates(now += 400ms);
  admission.update_delay(start_time, kQuota);
  EXPECT_EQ(update_limit({.quota = kQuota, .timeout = 3s}), 10'000);
  admission.update_rates(now += 600ms);
  admission.update_delay(start_time, kQuota);
  EXPECT_EQ(update_limit({kQuota}), 10'000);
  EXPECT_EQ(update_limit({.quota = kQuota, .timeout = 3s}), 28'000);
  EXPECT_EQ(update_limit({.quota = kQuota, .timeout = 1500ms}), 10'000);

  serve_requests(20'000, 10ms);
  admission.update_delay(start_time, kLowQuota);
  EXPECT_EQ(admission.get_min_remaining_time(kLowQuota), 225ms);
  EXPECT_EQ(update_limit({kLowQuota}), 33'500);
  EXPECT_EQ(admission.schedule_retries(0, 20'000, kQuota, kMaxRetryDelay, now), 0ms);

  serve_requests(20'000, 10ms);
  EXPECT_EQ(admission.get_min_remaining_time(kQuota), kMinRemainingTime);
  EXPECT_EQ(update_limit({kQuota}), 10'000);
}

TEST_F(LaneAdmissionTest, LateLaneSendsOnlyWhatItsAnswersJustify) {
  constexpr LaneQuota kPriorQuota = compute_quota(1e6, 0ms);
  serve_requests(10'000, 10ms);
  admission.update_delay(now - 90ms, kPriorQuota);
  EXPECT_EQ(admission.limit_window(kPriorQuota.window), kPriorQuota.window);
  admission.update_delay(now - 110ms, kPriorQuota);
  EXPECT_NEAR(admission.limit_window(kPriorQuota.window), 2500, 50);
}

TEST_F(LaneAdmissionTest, RefusesTheBusySalesFirst) {
  // Sales 1 and 2 each have 45% of the requests, and ten others 1%. A third is admitted.
  for (std::uint64_t index = 0; index < 3000; ++index) {
    std::ignore = admit_request(SaleId(index % 10 == 0 ? 3 + index / 10 % 10 : 1 + index % 2),
                                index % 3 == 0 ? 999 : 1000);
  }
  EXPECT_FALSE(admit_request(1, 1000));
  EXPECT_FALSE(admit_request(2, 1000));
  EXPECT_TRUE(admit_request(3, 1000));
  EXPECT_TRUE(admit_request(100, 1499));
  EXPECT_FALSE(admit_request(101, 1500));
}

TEST_F(LaneAdmissionTest, SchedulesRetriesAtTheGrantedRate) {
  const auto schedule_retries = [this](std::size_t count) {
    return admission.schedule_retries(count, kQuota.max_pending_count, kQuota, kMaxRetryDelay, now);
  };
  EXPECT_EQ(schedule_retries(200), 360ms);
  EXPECT_EQ(schedule_retries(20'000), 1360ms);
  now += 1s;
  EXPECT_EQ(schedule_retries(200), 370ms);
  EXPECT_EQ(schedule_retries(1'000'000), kMaxRetryDelay);
  now += kMaxRetryDelay;
  EXPECT_EQ(schedule_retries(200), 360ms);
}

class TimeoutInferenceTest : public testing::Test {
 public:
  // In each 50 ms of `duration`, `abandoned_count` of 1,000 requests are abandoned after `wait`.
  void run_for(Duration duration, std::size_t abandoned_count = 0, Duration wait = {}) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      inference.record_requests(1000);
      inference.record_departure(wait, abandoned_count);
      inference.update_timeout(now += 50ms);
    }
  }

  TimeoutInference inference;
  TimePoint now;
};

TEST_F(TimeoutInferenceTest, FollowsTheClientsThatLeaveAndThenRecoversSlowly) {
  run_for(100ms, 10, 250ms);
  EXPECT_NEAR(inference.get_timeout() / 1ms, 250, 1);
  run_for(30s);
  EXPECT_NEAR(inference.get_timeout() / 1ms, 500, 2);
  run_for(1h);
  EXPECT_EQ(inference.get_timeout(), kDefaultClientTimeout);
}

TEST_F(TimeoutInferenceTest, IgnoresRareDeparturesAndCancellations) {
  run_for(1s, 9, 250ms);
  run_for(1s, 500, 100ms);
  EXPECT_EQ(inference.get_timeout(), kDefaultClientTimeout);
}

}  // namespace
}  // namespace tallytree
