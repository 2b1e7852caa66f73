// A replica rewrites a damaged store from memory. The SafetyChecker verifies after every step that
// the rewritten disks hold every committed entry and term.
#include <gtest/gtest.h>

#include "fault_injector.h"
#include "group_fixture.h"

namespace tallytree::raft {
namespace {

TEST(RaftStoreRepair, ReplicaIsNotReadyAndCommitsNothingUntilItsRepairIsDurable) {
  TestGroup group(1);
  const ReplicaIndex leader = initialize_group(group);
  for (ReplicaIndex index = 0; index < kDefaultReplicaCount; ++index) {
    group.set_disk_stalled(index, true);
    group.get_node(index).store.report_damage();
  }
  const std::size_t commit_count = group.get_commit_count();
  group.propose_command(leader, "command");
  group.run_for(100ms);
  EXPECT_EQ(group.get_commit_count(), commit_count);
  for (ReplicaIndex index = 0; index < kDefaultReplicaCount; ++index) {
    EXPECT_FALSE(group.get_status(index).is_ready);
    group.set_disk_stalled(index, false);
  }
  group.run_for(100ms);
  EXPECT_EQ(group.get_commit_count(), commit_count + 1);
  EXPECT_TRUE(group.is_converged());
}

TEST(RaftStoreRepair, KeepsEveryCommitUnderRandomFaults) {
  std::uint64_t repair_count = 0;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    TestGroup group(seed, {.retained_log_size = 2000, .compaction_slack_size = 2000});
    initialize_group(group);
    start_load(group, 5ms);
    FaultInjector injector(group, random, draw_fault_mix(random));
    for (int step = 0; step < 50; ++step) {
      group.run_for(random.draw_duration(200ms));
      if (const ReplicaIndex index = random.draw_below(kDefaultReplicaCount);
          group.is_running(index)) {
        group.get_node(index).store.report_damage();
      }
    }
    injector.stop_faults();
    const std::size_t commit_count = group.get_commit_count();
    ASSERT_TRUE(group.run_until([&] { return group.get_commit_count() > commit_count + 10; }, 30s));
    repair_count += group.get_node(0).store.get_repair_count();
  }
  EXPECT_GT(repair_count, 500);
}

TEST(RaftStoreFailure, EndsAnIdleReplica) {
  TestGroup group(1);
  const ReplicaIndex follower = get_peers(initialize_group(group))[0];
  group.run_for(1s);
  group.get_node(follower).store.report_failure();
  EXPECT_THROW(group.run_for(2 * kHeartbeatInterval), std::runtime_error);
}

}  // namespace
}  // namespace tallytree::raft
