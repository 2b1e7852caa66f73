#include "protocol/shard/rate_controller.h"

#include <gtest/gtest.h>

#include <deque>

#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

constexpr LaneQuota kCpuQuota = compute_quota(1e6, 0ms);

// A leader with a CPU cost per claim and a log with a bandwidth and a latency, below gateways that
// keep to its quota.
class RateControllerTest : public testing::Test {
 public:
  // Returns the claims that committed per second.
  double run_for(Duration duration, std::size_t offered_rate) {
    std::size_t committed_count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      for (; !entries.empty() && entries.front().commit_time <= now; entries.pop_front()) {
        committed_count += entries.front().count;
        uncommitted_count -= entries.front().count;
        ++inputs.applied_index;
      }
      inputs.waiting_count = uncommitted_count + unassigned_count;
      controller.update_quota(inputs, now);
      admit_claims(offered_rate / 1000);
      start_claims();
    }
    return static_cast<double>(committed_count) / Seconds(duration).count();
  }

  void admit_claims(std::size_t count) {
    const std::size_t limit = controller.get_quota().max_pending_count;
    const std::size_t room = limit - std::min(limit, uncommitted_count);
    queued_count += count;
    refused_count += queued_count - std::min(queued_count, room);
    queued_count = std::min(queued_count, room);
  }

  void start_claims() {
    const std::size_t window = controller.get_quota().window;
    const std::size_t count =
        std::min({queued_count, window - std::min(window, uncommitted_count),
                  controller.get_start_limit(), static_cast<std::size_t>(1ms / claim_cost)});
    if (count > 0) {
      const auto signed_count = static_cast<Duration::rep>(count);
      log_idle_time = std::max(log_idle_time, now) + Duration(1s) * signed_count / log_bandwidth;
      entries.push_back({log_idle_time + log_latency, count});
      queued_count -= count;
      uncommitted_count += count;
      environment.usage.running_time += claim_cost * signed_count;
      controller.record_claims(count);
    }
    controller.record_proposal(inputs.applied_index + entries.size(), now);
  }

  struct Entry {
    TimePoint commit_time;
    std::size_t count = 0;
  };

  Duration claim_cost = 1us;
  Duration::rep log_bandwidth = 2'000'000;
  Duration log_latency = 2ms;

  CpuEnvironment environment;
  RateController controller{environment};
  RateController::Inputs inputs;
  TimePoint now{1s};
  TimePoint log_idle_time;
  std::deque<Entry> entries;
  std::size_t queued_count = 0;
  std::size_t uncommitted_count = 0;
  // Committed claims that wait for the root.
  std::size_t unassigned_count = 0;
  std::size_t refused_count = 0;
};

TEST_F(RateControllerTest, StepInDemandIsServedWithoutARefusal) {
  run_for(2s, 1000);
  EXPECT_NEAR(controller.get_quota().max_pending_count, kCpuQuota.max_pending_count, 5000);
  EXPECT_NEAR(run_for(1s, 900'000), 900'000, 9000);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(RateControllerTest, ClaimNeedsTimeForTwoCommitsAndTheWayDown) {
  log_latency = 140ms;
  run_for(3s, 1000);
  EXPECT_NEAR(controller.get_min_remaining_time(now) / 1ms, (2 * log_latency + kMaxEchoDelay) / 1ms,
              4);
}

TEST_F(RateControllerTest, RateFollowsAStepInTheCpuCost) {
  run_for(1s, 2'000'000);
  claim_cost = 10us;
  run_for(1s, 2'000'000);
  EXPECT_NEAR(controller.get_cpu_rate(), 100'000, 1000);
  claim_cost = 1us;
  run_for(1s, 2'000'000);
  EXPECT_NEAR(controller.get_cpu_rate(), 1'000'000, 10'000);
}

TEST_F(RateControllerTest, OutageLeavesTheCpuRate) {
  claim_cost = 10us;
  run_for(1s, 100'000);
  log_idle_time = now + 1h;
  run_for(2s, 100'000);
  EXPECT_NEAR(controller.get_cpu_rate(), 100'000, 1000);
}

// While the children's parts of a full window vary, a few claims still arrive.
TEST_F(RateControllerTest, FewClaimsDuringAStallOfTheRootLeaveTheCpuRate) {
  claim_cost = 10us;
  run_for(1s, 100'000);
  unassigned_count = controller.get_quota().window;
  run_for(500ms, 1000);
  EXPECT_NEAR(controller.get_cpu_rate(), 100'000, 1000);
}

// It starts a burst in one of its turns, and handles the commits and answers in the next.
TEST_F(RateControllerTest, StarvedLeaderMeasuresItsMeanRateAndNotThatOfItsBursts) {
  inputs.waiting_count = 10'000;
  for (int turn = 0; turn < 100; ++turn) {
    controller.record_claims(turn % 2 == 0 ? 10'000 : 0);
    environment.usage.running_time += 2ms;
    environment.usage.waiting_time += 48ms;
    now += 50ms;
    controller.update_quota(inputs, now);
  }
  EXPECT_NEAR(controller.get_cpu_rate(), 100'000, 30'000);
}

TEST_F(RateControllerTest, RateFollowsAStepInTheLogBandwidth) {
  run_for(1s, 1'000'000);
  log_bandwidth = 200'000;
  run_for(1s, 1'000'000);
  for (int second = 0; second < 20; ++second) {
    EXPECT_NEAR(run_for(1s, 1'000'000), 200'000, 4000);
    EXPECT_NEAR(controller.get_quota().window, 30'000, 3000);
    EXPECT_NEAR(controller.get_quota().max_pending_count, 70'000, 7000);
  }
  log_bandwidth = 2'000'000;
  run_for(500ms, 1'000'000);
  EXPECT_NEAR(run_for(1s, 1'000'000), 1'000'000, 10'000);
}

TEST_F(RateControllerTest, StandingQueueInADistantLogLimitsTheRateWithinASecond) {
  log_latency = 70ms;
  log_bandwidth = 20'000;
  run_for(2s, 13'000);
  run_for(1s, 40'000);
  EXPECT_NEAR(controller.get_quota().max_pending_count, 7000, 700);
}

// On long links, the claims that the limit admits do not fill the log.
TEST_F(RateControllerTest, RateLimitLastsWhileTheDemandExceedsIt) {
  log_bandwidth = 200'000;
  inputs.demand = 100'000;
  run_for(2s, 1'000'000);
  run_for(3s, 100'000);
  EXPECT_NEAR(controller.get_quota().max_pending_count, 70'000, 7000);
  inputs.demand = 1000;
  run_for(500ms, 100'000);
  EXPECT_NEAR(controller.get_quota().max_pending_count, kCpuQuota.max_pending_count, 5000);
}

TEST_F(RateControllerTest, FirstBurstPutsNoLongQueueIntoASlowLog) {
  log_bandwidth = 20'000;
  run_for(1s, 1000);
  run_for(100ms, 1'000'000);
  EXPECT_LT(log_idle_time - now, kTargetDelay);
}

TEST_F(RateControllerTest, NewLeaderStartsAtTheRateThatItsLogHasJustHad) {
  for (std::uint64_t step = 0; step < 2000; ++step) {
    now += 1ms;
    controller.observe_log(1000 * step, now);
  }
  controller.start_term();
  EXPECT_NEAR(controller.get_start_limit(), 100'000, 5000);

  controller.observe_log(1'999'000, now + 5s);
  controller.start_term();
  EXPECT_EQ(controller.get_start_limit(), kMinWindow);
}

TEST_F(RateControllerTest, FirstQuotaOfALeaderCoversTheRateThatItApplied) {
  for (std::uint64_t step = 0; step < 5000; ++step) {
    controller.observe_log(1500 * step, now += 1ms);
  }
  controller.start_term();
  EXPECT_NEAR(controller.get_cpu_rate(), 2'500'000, 10'000);
}

TEST_F(RateControllerTest, ReplayedClaimsAreNoEvidenceOfARate) {
  controller.observe_log(10'000'000, now);
  controller.observe_log(10'000'000, now + 1ms);
  controller.start_term();
  EXPECT_EQ(controller.get_start_limit(), kMinWindow);
}

TEST_F(RateControllerTest, OneSlowSyncCausesNoRefusal) {
  run_for(1s, 100'000);
  log_idle_time = now + 400ms;
  EXPECT_NEAR(run_for(2s, 100'000), 100'000, 1000);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(RateControllerTest, StallAtALowLoadDoesNotLimitTheNextBurst) {
  log_latency = 10ms;
  run_for(1s, 1000);
  log_idle_time = now + 300ms;
  run_for(330ms, 1000);
  run_for(100ms, 700'000);
  EXPECT_GE(run_for(200ms, 700'000), 700'000);
  run_for(1s, 700'000);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(RateControllerTest, StepInTheCommitLatencyKeepsTheRate) {
  for (const Duration latency : {2ms, 160ms, 360ms, 2ms}) {
    log_latency = latency;
    run_for(2s, 950'000);
    EXPECT_NEAR(run_for(1s, 950'000), 950'000, 50'000) << latency / 1ms;
    EXPECT_GT(controller.get_quota().window_ms * 1ms, latency);
  }
  EXPECT_NEAR(controller.get_quota().window_ms, kTargetDelay / 1ms, 10);
}

TEST_F(RateControllerTest, StepInTheRootLatencyLengthensTheWindow) {
  run_for(1s, 700'000);
  const LaneQuota previous_quota = controller.get_quota();
  inputs.root_latency = 100ms;
  run_for(1s, 700'000);
  EXPECT_NEAR(controller.get_quota().window, previous_quota.window + 100'000, 2000);
  EXPECT_NEAR(controller.get_quota().max_pending_count, previous_quota.max_pending_count, 2000);
}

}  // namespace
}  // namespace tallytree
