#include <gtest/gtest.h>

#include "group_fixture.h"

namespace tallytree::raft {
namespace {

bool wait_for_convergence(TestGroup& group) {
  return group.run_until([&group] { return group.is_converged(); }, 5s);
}

void request_bootstrap_everywhere(TestGroup& group) {
  for (ReplicaIndex index = 0; index < kDefaultReplicaCount; ++index) {
    group.request_bootstrap(index);
  }
}

// Returns the leader of a group that has one command on all three disks.
ReplicaIndex store_command(TestGroup& group) {
  const ReplicaIndex leader = initialize_group(group);
  group.propose_command(leader, "first history");
  group.run_for(100ms);
  return leader;
}

TEST(RaftBootstrap, EmptyDisksNeverFormAGroupByThemselves) {
  TestGroup group(1);
  group.run_for(10s);
  for (ReplicaIndex index = 0; index < kDefaultReplicaCount; ++index) {
    EXPECT_EQ(group.get_status(index).term, 0);
    EXPECT_FALSE(group.get_status(index).is_initialized);
  }
}

TEST(RaftBootstrap, RequestToAnySubsetCreatesTheGroup) {
  for (unsigned subset = 1; subset < 8; ++subset) {
    TestGroup group(subset);
    group.run_for(10ms);
    for (ReplicaIndex index = 0; index < kDefaultReplicaCount; ++index) {
      if ((subset >> index & 1U) != 0) {
        group.request_bootstrap(index);
      }
    }
    EXPECT_TRUE(wait_for_convergence(group)) << subset;
  }
}

TEST(RaftBootstrap, WaitsForAllThreeReplicas) {
  TestGroup group(1);
  group.run_for(10ms);
  group.kill_replica(2);
  request_bootstrap_everywhere(group);
  group.run_for(2s);
  EXPECT_FALSE(group.get_status(0).is_initialized);

  group.start_replica(2);
  EXPECT_TRUE(wait_for_convergence(group));
}

TEST(RaftBootstrap, CanBeRepeatedAfterAPowerCutAtAnyStep) {
  for (Duration delay = 0us; delay < 8ms; delay += 100us) {
    TestGroup group(1);
    request_bootstrap_everywhere(group);
    group.run_for(delay);
    for (ReplicaIndex index = 0; index < kDefaultReplicaCount; ++index) {
      group.cut_power(index, index);
    }
    for (ReplicaIndex index = 0; index < kDefaultReplicaCount; ++index) {
      group.start_replica(index);
    }
    request_bootstrap_everywhere(group);
    EXPECT_TRUE(wait_for_convergence(group)) << delay / 1us;
  }
}

TEST(RaftBootstrap, RepeatedRequestChangesNothing) {
  TestGroup group(1);
  const ReplicaIndex leader = store_command(group);
  const ReplicaStatus status = group.get_status(leader);
  request_bootstrap_everywhere(group);
  group.run_for(1s);
  EXPECT_EQ(group.get_status(leader).term, status.term);
  EXPECT_EQ(group.get_status(leader).commit_index, status.commit_index);
}

TEST(RaftBootstrap, TwoEmptyDisksDoNotFormASecondHistory) {
  TestGroup group(1);
  const ReplicaIndex survivor = store_command(group);
  group.kill_replica(survivor);
  for (const ReplicaIndex index : get_peers(survivor)) {
    group.replace_disk(index, {});
  }
  for (const ReplicaIndex index : get_peers(survivor)) {
    group.start_replica(index);
  }
  request_bootstrap_everywhere(group);
  group.run_for(2s);
  EXPECT_FALSE(group.find_leader());

  group.start_replica(survivor);
  request_bootstrap_everywhere(group);
  ASSERT_TRUE(wait_for_convergence(group));
  EXPECT_EQ(group.get_state(get_peers(survivor)[0]).entries.at(0).command, "first history");
}

TEST(RaftBootstrap, WipedReplicaDoesNotElectOneThatMissedTheHistory) {
  TestGroup group(1);
  const ReplicaIndex leader = initialize_group(group);
  const auto [wiped, lagging] = get_peers(leader);
  group.get_node(leader).is_link_cut.at(lagging) = true;
  group.propose_command(leader, "first history");
  group.run_for(10ms);
  ASSERT_EQ(group.get_commit_count(), 1);

  group.replace_disk(wiped, {});
  group.start_replica(wiped);
  group.request_bootstrap(wiped);
  ASSERT_TRUE(group.run_until(
      [&group, index = wiped] { return group.get_status(index).state == RaftState::kFollower; },
      1s));
  group.set_isolated(leader, true);
  group.run_for(3s);
  EXPECT_FALSE(group.find_leader());

  group.set_isolated(leader, false);
  EXPECT_TRUE(wait_for_convergence(group));
}

}  // namespace
}  // namespace tallytree::raft
