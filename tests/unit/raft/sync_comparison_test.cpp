#include "protocol/raft/sync_comparison.h"

#include <gtest/gtest.h>

#include <functional>
#include <optional>
#include <random>

namespace tallytree::raft {
namespace {

// Returns the duration of a sync that starts at the argument.
using SyncLatency = std::function<Duration(Duration start)>;

SyncLatency make_constant_latency(Duration latency) {
  return [latency](Duration /*start*/) { return latency; };
}

struct Workload {
  SyncLatency leader;
  SyncLatency first_follower = make_constant_latency(1ms);
  SyncLatency second_follower = make_constant_latency(1ms);
  Duration write_interval = 2ms;
  // The leader's event loop runs only this often.
  Duration poll_interval = 1ms;
};

// Returns when the leader first counts as slow, within 10 s.
std::optional<Duration> find_detection_time(const Workload& workload) {
  struct Disk {
    SyncLatency get_latency;
    LogIndex syncing_index = 0;
    Duration completion_time{};
  };
  std::array<Disk, kDefaultReplicaCount> disks{
      {{workload.first_follower}, {workload.second_follower}, {workload.leader}}};
  SyncComparison comparison({}, TimePoint());
  SyncComparison::SyncedIndexes synced_indexes(disks.size());
  LogIndex last_index = 0;
  for (Duration time{}; time < 10s; time += 1ms) {
    if (time % workload.poll_interval == 0ms) {
      comparison.record_progress(synced_indexes, TimePoint(time));
      if (comparison.is_leader_slow()) {
        return time;
      }
      if (time % workload.write_interval == 0ms) {
        comparison.record_write(++last_index, TimePoint(time));
      }
    }
    for (std::size_t replica = 0; replica < kDefaultReplicaCount; ++replica) {
      Disk& disk = disks.at(replica);
      if (time < disk.completion_time) {
        continue;
      }
      synced_indexes.at(replica) = disk.syncing_index;
      if (disk.syncing_index < last_index) {
        disk.syncing_index = last_index;
        disk.completion_time = time + disk.get_latency(time);
      }
    }
  }
  return std::nullopt;
}

TEST(SyncComparisonTest, DetectsASlowLeaderAtAnyWriteRate) {
  for (const Duration latency : {30ms, 100ms, 250ms, 400ms}) {
    for (const Duration interval : {2ms, 80ms}) {
      const auto time = find_detection_time(
          {.leader = make_constant_latency(latency), .write_interval = interval});
      EXPECT_LT(time.value_or(10s), 400ms) << latency / 1ms << " ms, every " << interval / 1ms;
    }
  }
}

TEST(SyncComparisonTest, DetectsASlowLeaderWhoseBacklogDelaysTheFollowersReplies) {
  // When the third period ends, both followers have just replied late, and the leader's current
  // syncs are not three times as long.
  const auto get_leader_latency = [](Duration start) { return start < 200ms ? 100ms : 25ms; };
  const auto get_follower_latency = [](Duration start) { return start == 219ms ? 19ms : 1ms; };
  const auto time =
      find_detection_time({get_leader_latency, get_follower_latency, get_follower_latency, 1ms});
  EXPECT_EQ(time.value_or(10s) / 1ms, 240);
}

TEST(SyncComparisonTest, ToleratesASmallDifference) {
  EXPECT_FALSE(find_detection_time({.leader = make_constant_latency(5ms)}));
}

TEST(SyncComparisonTest, ToleratesIsolatedSlowSyncs) {
  const auto get_latency = [](Duration start) { return start % 1003ms < 3ms ? 230ms : 1ms; };
  EXPECT_FALSE(find_detection_time({.leader = get_latency}));
}

TEST(SyncComparisonTest, RequiresBothFollowersToBeFast) {
  for (const Duration latency : {100ms, 3'600'000ms}) {
    EXPECT_FALSE(find_detection_time({.leader = make_constant_latency(100ms),
                                      .second_follower = make_constant_latency(latency)}));
  }
}

TEST(SyncComparisonTest, ToleratesThreeSlowDisks) {
  for (const int mean_ms : {30, 100, 400}) {
    std::mt19937 generator(mean_ms);
    const auto draw_latency = [&](Duration /*start*/) -> Duration {
      return std::uniform_int_distribution(1, 2 * mean_ms)(generator) * 1ms;
    };
    EXPECT_FALSE(find_detection_time({draw_latency, draw_latency, draw_latency})) << mean_ms;
  }
}

TEST(SyncComparisonTest, ToleratesAStarvedEventLoop) {
  EXPECT_FALSE(find_detection_time({.leader = make_constant_latency(5ms), .poll_interval = 100ms}));
}

TEST(SyncComparisonTest, ForgetsTheDelayOfAnAbsentFollowerOnceItHasCaughtUp) {
  SyncComparison comparison({}, TimePoint());
  TimePoint now;
  LogIndex last_index = 1;
  comparison.record_progress({1, 1, 1}, now);
  for (; now < TimePoint(3s); now += 2ms) {
    comparison.record_absence(1);
    comparison.record_progress({last_index, 1, last_index}, now);
    comparison.record_write(++last_index, now);
  }
  comparison.record_progress({last_index, last_index, last_index}, now);
  EXPECT_LT(comparison.get_tolerated_delay(1), kMaxElectionTimeout);
}

}  // namespace
}  // namespace tallytree::raft
