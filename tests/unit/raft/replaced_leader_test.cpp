// A leader that was replaced without learning it, and whose followers then get old disks.
#include <gtest/gtest.h>

#include "group_fixture.h"

namespace tallytree::raft {
namespace {

constexpr std::uint64_t kSeedCount = 20;

TEST(RaftSimulation, ReplacedLeaderDoesNotResumeItsTermWithOldDisks) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    TestGroup group(seed);
    const ReplicaIndex leader = initialize_group(group);
    const Term term = group.get_status(leader).term;
    // The backups hold every commit, so the leader cannot tell whether it has had a successor.
    group.pause_replica(leader);
    for (const ReplicaIndex follower : get_peers(leader)) {
      group.kill_replica(follower);
      group.start_replica(follower);
    }
    group.run_for(seed * 1ms);
    group.resume_replica(leader);
    group.request_read(leader);

    ASSERT_TRUE(group.run_until([&group] { return group.is_converged(); }, 10s));
    group.run_for(1s);
    EXPECT_EQ(group.get_confirmed_read_count(), 0) << "seed " << seed;
    EXPECT_GT(group.get_status(group.find_leader().value()).term, term) << "seed " << seed;
  }
}

TEST(RaftReplacedLeader, RollingRestartOfTheFollowersKeepsTheLeader) {
  TestGroup group(1);
  const ReplicaIndex leader = initialize_group(group);
  const Term term = group.get_status(leader).term;
  for (const ReplicaIndex follower : get_peers(leader)) {
    group.kill_replica(follower);
    group.start_replica(follower);
    group.run_for(1s);
  }
  EXPECT_TRUE(group.is_converged());
  EXPECT_EQ(group.get_status(leader).term, term);
}

}  // namespace
}  // namespace tallytree::raft
