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
      group.propose_command(leader, command);
      group.run_for(1ms);
    }
  }
  [[nodiscard]] bool has_caught_up() const {
    return group.get_status(leader).healthy_replica_count == kDefaultReplicaCount;
  }

  // The minimum rate is 1,000 bytes per ms.
  TestGroup group{1, {.trailing_interval = 12ms, .batch_size = kHeartbeatInterval / 1us}};
  ReplicaIndex leader = initialize_group(group);
  std::array<ReplicaIndex, 2> followers = get_peers(leader);
  Bytes command;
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

}  // namespace
}  // namespace tallytree::raft
