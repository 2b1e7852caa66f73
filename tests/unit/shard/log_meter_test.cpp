#include "protocol/shard/log_meter.h"

#include <gtest/gtest.h>

#include "protocol/tree/quota.h"

namespace tallytree {
namespace {

constexpr Duration kBaseLatency = 5ms;
// More than twice the base latency, but too short to make a commit late.
constexpr Duration kRoundTrip = 45ms;

class LogMeterTest : public testing::Test {
 protected:
  LogMeterTest() { commit_claim(kBaseLatency); }

  void propose_claim() {
    meter.record_claims(1);
    meter.record_proposal(++last_index, now);
  }
  void apply_entries(Duration latency) {
    now += latency;
    meter.record_commits(last_index, false, now);
  }
  void commit_claim(Duration latency) {
    propose_claim();
    apply_entries(latency);
  }
  DelayCause diagnose_round_trip(Duration round_trip = kRoundTrip) {
    return meter.diagnose_round_trip(round_trip, now);
  }
  // Lets a diagnosis drain the log, and commits its probe after `latency`.
  void run_probe(Duration latency) {
    propose_claim();
    ASSERT_EQ(diagnose_round_trip(), DelayCause::kUnknown);
    ASSERT_EQ(meter.get_start_limit(), 0);
    apply_entries(kRoundTrip);
    ASSERT_EQ(meter.get_start_limit(), 1);
    propose_claim();
    ASSERT_EQ(diagnose_round_trip(), DelayCause::kUnknown);
    apply_entries(latency);
    ASSERT_GT(meter.get_start_limit(), 1);
  }

  LogMeter meter;
  TimePoint now{1h};
  raft::LogIndex last_index = 0;
};

TEST_F(LogMeterTest, FastProbeAttributesARoundTripToTheQueue) {
  run_probe(kBaseLatency);
  EXPECT_EQ(diagnose_round_trip(), DelayCause::kQueue);
  EXPECT_GT(meter.get_start_limit(), 1);
}

TEST_F(LogMeterTest, SlowProbeAttributesARoundTripToTheNetwork) {
  run_probe(kRoundTrip);
  EXPECT_EQ(diagnose_round_trip(), DelayCause::kNetwork);
}

TEST_F(LogMeterTest, OutdatedProbeIsRepeated) {
  run_probe(kBaseLatency);
  now += kTargetDelay;
  run_probe(kRoundTrip);
  EXPECT_EQ(diagnose_round_trip(), DelayCause::kNetwork);
}

TEST_F(LogMeterTest, IdleLogNeedsNoProbe) {
  now += kTargetDelay + 1ms;
  EXPECT_EQ(diagnose_round_trip(), DelayCause::kNetwork);
  EXPECT_GT(meter.get_start_limit(), 1);
}

TEST_F(LogMeterTest, RoundTripThatNoShortQueueExplainsNeedsNoProbe) {
  propose_claim();
  EXPECT_EQ(diagnose_round_trip(2 * kBaseLatency), DelayCause::kNetwork);
  EXPECT_EQ(diagnose_round_trip(kTargetDelay), DelayCause::kNetwork);
  EXPECT_GT(meter.get_start_limit(), 1);
}

}  // namespace
}  // namespace tallytree
