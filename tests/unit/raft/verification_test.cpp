// How the verification of a log passes from one leader to the next.
#include <gtest/gtest.h>

#include "group_fixture.h"
#include "scripted_replica.h"

namespace tallytree::raft {
namespace {

class RaftVerification : public testing::Test {
 protected:
  RaftVerification() {
    start_load(group, 5ms);
    get_leader().set_log_verified(true);
    group.run_for(kHeartbeatInterval);
  }

  Replica& get_leader() { return *group.get_node(leader).process->replica; }

  void restart_replica(ReplicaIndex index) {
    group.kill_replica(index);
    group.start_replica(index);
  }

  // Returns true if the log of the leader's successor is verified.
  bool wait_for_successor(Term term) {
    EXPECT_LT(measure_failover(group, term), 1s);
    leader = group.find_leader().value();
    return get_leader().is_log_verified();
  }

  TestGroup group{1};
  ReplicaIndex leader = initialize_group(group);
};

TEST_F(RaftVerification, PassesThroughFailoversAndToRestartedReplicas) {
  for (int count = 0; count < 4; ++count) {
    const ReplicaIndex failed_leader = leader;
    const Term term = group.get_status(leader).term;
    group.kill_replica(failed_leader);
    EXPECT_TRUE(wait_for_successor(term));
    group.start_replica(failed_leader);
    group.run_for(200ms);
  }
}

TEST_F(RaftVerification, PassesWithTheVoteOfAReplicaThatMissedATerm) {
  for (int count = 0; count < 3; ++count) {
    const Term term = group.get_status(leader).term;
    // The previous leader returns without having heard from this one.
    for (ReplicaIndex index = 0; index < group.get_size(); ++index) {
      group.set_isolated(index, false);
    }
    group.set_isolated(leader, true);
    EXPECT_TRUE(wait_for_successor(term));
    group.run_for(200ms);
  }
}

TEST_F(RaftVerification, DoesNotPassFromALeaderThatHasRevokedIt) {
  get_leader().set_log_verified(false);
  group.run_for(kHeartbeatInterval);
  const Term term = group.get_status(leader).term;
  group.kill_replica(leader);
  EXPECT_FALSE(wait_for_successor(term));
}

TEST_F(RaftVerification, DoesNotPassToALeaderThatRestartedReplicasElect) {
  const Term term = group.get_status(leader).term;
  group.pause_replica(leader);
  for (const ReplicaIndex follower : get_peers(leader)) {
    restart_replica(follower);
  }
  group.run_for(10ms);
  group.resume_replica(leader);
  EXPECT_FALSE(wait_for_successor(term));
}

// Returns the id in the vote of a follower that has received `frame` from its leader.
VerificationId get_id_after(ScriptedReplica& node, const Frame& frame) {
  node.receive_frame(1, frame);
  node.receive_frame(2, {.term = 9, .vote_request = VoteRequest{7, false, {8, 9}}});
  node.complete_writes();
  return node.take_message(2, &Frame::vote_grant).value().verification_id;
}

class RaftVerificationFollower : public testing::Test {
 protected:
  RaftVerificationFollower() { node.recover_unchanged(); }

  ScriptedReplica node{make_disk(2, {1, 2})};
  Frame heartbeat = {.term = 2,
                     .append = Append{.commit_index = 2, .previous = {2, 2}, .verification_id = 5}};
};

TEST_F(RaftVerificationFollower, VotesWithTheIdOfItsLeader) {
  EXPECT_EQ(get_id_after(node, heartbeat), 5);
}

TEST_F(RaftVerificationFollower, TakesNoIdWhileItLacksACommit) {
  heartbeat.append->commit_index = 3;
  EXPECT_EQ(get_id_after(node, heartbeat), 0);
}

TEST_F(RaftVerificationFollower, TakesNoIdFromALeaderThatHasMissedARestart) {
  heartbeat.incarnations = node.incarnations;
  heartbeat.incarnations[0] = {};
  EXPECT_EQ(get_id_after(node, heartbeat), 0);
}

TEST_F(RaftVerificationFollower, LosesItsIdToAnotherLeader) {
  node.receive_frame(1, heartbeat);
  heartbeat.term = 3;
  heartbeat.append->verification_id = 6;
  EXPECT_EQ(get_id_after(node, heartbeat), 0);
}

}  // namespace
}  // namespace tallytree::raft
