#include "protocol/shard/holds/commit_prober.h"

#include <gtest/gtest.h>

#include <utility>

namespace tallytree {
namespace {

// The log syncs all of its new entries together, and all other evidence arrives at once.
class CommitProberTest : public testing::Test {
 public:
  // Returns the service time that was not degraded.
  Duration run_leader(Duration duration, Duration sync_latency) {
    const Duration previous_time = get_normal_time();
    for (const TimePoint end = now + duration; now < end; now += 10ms) {
      if (now >= sync_start_time + sync_latency) {
        applied_index = std::exchange(syncing_index, last_index);
        sync_start_time = now;
      }
      prober.record_commits(applied_index, now);
      clock.record_gateway(now, now);
      clock.record_probe(now, now);
      clock.advance_time(now);
      (void)prober.send_probe(now, [this] { return last_index = last_index + 1; });
    }
    return get_normal_time() - previous_time;
  }
  [[nodiscard]] Duration get_normal_time() const {
    return clock.get_service_time() - clock.get_degraded_time();
  }

  ServiceClock clock;
  CommitProber prober{clock};
  TimePoint now;
  TimePoint sync_start_time;
  raft::LogIndex last_index = 0;
  raft::LogIndex syncing_index = 0;
  raft::LogIndex applied_index = 0;
};

TEST_F(CommitProberTest, CountsNoPartOfAStall) {
  run_leader(1s, 0s);
  for (int count = 0; count < 10; ++count) {
    run_leader(5s, 1h);
    run_leader(1s, 0s);
  }
  EXPECT_LE(clock.get_service_time(), 11s);
  EXPECT_GE(get_normal_time(), 9s);
}

TEST_F(CommitProberTest, CountsOnlyTheTimeBetweenStallsBelowTheRequestTimeout) {
  run_leader(1s, 0s);
  for (int count = 0; count < 100; ++count) {
    run_leader(1s, 1h);
    run_leader(500ms, 0s);
  }
  EXPECT_LE(clock.get_service_time(), 51s);
  EXPECT_GE(get_normal_time(), 40s);
}

TEST_F(CommitProberTest, ReportsAStallDuringAnOverloadAsDegraded) {
  run_leader(1s, 0s);
  EXPECT_EQ(run_leader(1s, 1h), 0s);
  clock.record_degradation(now - 500ms);
  EXPECT_LE(run_leader(1s, 0s), 1s);
  EXPECT_GE(clock.get_degraded_time(), 1s);
}

TEST_F(CommitProberTest, CountsTheTimeOfADiskThatIsAlwaysSlow) {
  run_leader(1s, 0s);
  run_leader(3s, 300ms);
  EXPECT_EQ(run_leader(30s, 300ms), 30s);
}

TEST_F(CommitProberTest, BoundsTheEntriesOfAStall) {
  run_leader(600s, 1h);
  EXPECT_LT(last_index, 20);
}

}  // namespace
}  // namespace tallytree
