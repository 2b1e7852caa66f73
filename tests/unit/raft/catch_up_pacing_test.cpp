#include <gtest/gtest.h>

#include "group_fixture.h"

namespace tallytree::raft {
namespace {

// A group under load, one of whose followers has just restarted after an outage of 1 s.
struct RecoveringGroup {
  explicit RecoveringGroup(std::size_t bytes_per_ms) {
    group.frame_router = [this, route_frame = group.frame_router](
                             ReplicaIndex from, ReplicaIndex to, const Bytes& frame) {
      sent_size += from == leader && to == followers[0] ? frame.size() : 0;
      route_frame(from, to, frame);
    };
    command.assign(bytes_per_ms, 'x');
    group.kill_replica(followers[0]);
    run_load(1s);
    group.start_replica(followers[0]);
    run_load(50ms);
    sent_size = 0;
  }

  void run_load(Duration duration) {
    for (; duration > 0ms; duration -= 1ms) {
      if (contended_replica) {
        group.get_node(*contended_replica).environment.cpu_usage.waiting_time += 500us;
      }
      group.propose_command(leader, command);
      group.run_for(1ms);
    }
  }
  [[nodiscard]] bool has_caught_up() const {
    return group.get_status(leader).healthy_replica_count == kDefaultReplicaCount;
  }

  // The minimum rate is 1,000 bytes per ms.
  TestGroup group{1,
                  {.trailing_interval = 12ms,
                   .catch_up_interval = 12ms,
                   .batch_size = kHeartbeatInterval / 1us}};
  ReplicaIndex leader = initialize_group(group);
  std::array<ReplicaIndex, 2> followers = get_peers(leader);
  Bytes command;
  std::size_t sent_size = 0;
  // It waits for a core half of the time.
  std::optional<ReplicaIndex> contended_replica;
};

// A group under load whose leader has been sending a snapshot of 20 MB for 400 ms. The log grows by
// 500 bytes per ms, and the maximum rate of a snapshot is 10,000.
struct SnapshotGroup {
  // `add_cpu_usage` describes each ms of the leader and of that follower.
  using UsageModel = std::function<void(CpuUsage& leader, CpuUsage& follower)>;

  explicit SnapshotGroup(UsageModel model) : add_cpu_usage(std::move(model)) {
    group.frame_router = [this, route_frame = group.frame_router](
                             ReplicaIndex from, ReplicaIndex to, const Bytes& frame) {
      sent_size += from == leader && to == follower ? frame.size() : 0;
      route_frame(from, to, frame);
    };
    group.replace_disk(follower, {});
    for (int count = 0; count < 2000; ++count) {
      group.propose_command(leader, Bytes(10'000, 'x'));
      group.run_for(1ms);
    }
    group.run_for(kRetentionTimeout);
    std::ignore = measure_rate(100ms);
    group.start_replica(follower);
    std::ignore = measure_rate(400ms);
  }

  // Runs the load, and returns the bytes per ms for the follower.
  std::size_t measure_rate(Duration duration) {
    sent_size = 0;
    for (Duration time{}; time < duration; time += 1ms) {
      add_cpu_usage(group.get_node(leader).environment.cpu_usage,
                    group.get_node(follower).environment.cpu_usage);
      group.propose_command(leader, Bytes(500, 'x'));
      group.run_for(1ms);
    }
    return sent_size / (duration / 1ms);
  }

  TestGroup group{1,
                  {.catch_up_interval = 12ms,
                   .retained_log_size = 1'000'000,
                   .batch_size = kHeartbeatInterval / 1us}};
  ReplicaIndex leader = initialize_group(group);
  ReplicaIndex follower = get_peers(leader)[0];
  UsageModel add_cpu_usage;
  std::size_t sent_size = 0;
};

TEST(RaftCatchUpPacing, RateExceedsThatOfTheLogByHalf) {
  RecoveringGroup test(2000);
  test.run_load(1s);
  EXPECT_NEAR(test.sent_size, 3'000'000, 200'000);
  EXPECT_FALSE(test.has_caught_up());
  test.run_load(1s);
  EXPECT_TRUE(test.has_caught_up());
}

TEST(RaftCatchUpPacing, SlowLogLeavesTheMinimumRate) {
  RecoveringGroup test(500);
  test.run_load(240ms);
  EXPECT_NEAR(test.sent_size, 240'000, 30'000);
}

TEST(RaftCatchUpPacing, ShortageOfCpuTimeLowersTheMinimumRate) {
  RecoveringGroup test(500);
  test.contended_replica = test.followers[0];
  test.run_load(400ms);
  test.sent_size = 0;
  test.run_load(240ms);
  // 1.5 times the log's rate.
  EXPECT_NEAR(test.sent_size, 180'000, 15'000);
}

TEST(RaftCatchUpPacing, EndsWithTheLoad) {
  RecoveringGroup test(2000);
  EXPECT_TRUE(test.group.run_until([&] { return test.has_caught_up(); }, 150ms));
}

TEST(RaftCatchUpPacing, EndsWhenTheOtherFollowerStalls) {
  RecoveringGroup test(2000);
  test.group.pause_replica(test.followers[1]);
  const std::size_t commit_count = test.group.get_commit_count();
  test.run_load(150ms);
  EXPECT_GT(test.group.get_commit_count(), commit_count + 140);
}

TEST(RaftCatchUpPacing, BothCurrentFollowersGetABurstAtOnce) {
  TestGroup group(1, {.catch_up_interval = 12ms});
  const ReplicaIndex leader = initialize_group(group);
  std::array<std::size_t, kDefaultReplicaCount> sent_sizes{};
  group.frame_router = [&, route_frame = group.frame_router](ReplicaIndex from, ReplicaIndex to,
                                                             const Bytes& frame) {
    sent_sizes.at(to) += from == leader ? frame.size() : 0;
    route_frame(from, to, frame);
  };
  constexpr std::size_t kRoundSize = 200'000;
  constexpr std::size_t kEntryCount = 4;
  for (std::size_t count = 1; count <= 20; ++count) {
    for (std::size_t index = 0; index < kEntryCount; ++index) {
      group.propose_command(leader, Bytes(kRoundSize / kEntryCount, 'x'));
    }
    group.run_for(2 * kRaftInterval);
    for (const ReplicaIndex follower : get_peers(leader)) {
      ASSERT_GT(sent_sizes.at(follower), count * kRoundSize);
    }
  }
}

TEST(RaftSnapshotPacing, SpareCpuTimeRaisesTheRateToItsMaximum) {
  SnapshotGroup test([](CpuUsage& leader, CpuUsage& follower) {
    leader.running_time += 500us;
    follower.running_time += 1ms;
  });
  std::ignore = test.measure_rate(600ms);
  EXPECT_GT(test.measure_rate(500ms), 7000);
}

TEST(RaftSnapshotPacing, ShortageOnEitherMachineLeavesOnlyTheRateThatExceedsTheLog) {
  const std::array<SnapshotGroup::UsageModel, 3> models = {
      [](CpuUsage& leader, CpuUsage& /*follower*/) { leader.running_time += 900us; },
      [](CpuUsage& leader, CpuUsage& /*follower*/) { leader.waiting_time += 300us; },
      [](CpuUsage& /*leader*/, CpuUsage& follower) { follower.waiting_time += 300us; }};
  for (const SnapshotGroup::UsageModel& model : models) {
    SnapshotGroup test(model);
    EXPECT_NEAR(test.measure_rate(1s), 800, 100);
    // Without the load, the transfer has no such limit.
    EXPECT_TRUE(test.group.run_until([&test] { return test.group.is_converged(); }, 4s));
    EXPECT_EQ(test.group.get_state(test.follower).loaded_snapshot_count, 1);
  }
}

}  // namespace
}  // namespace tallytree::raft
