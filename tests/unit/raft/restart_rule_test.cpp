// One scenario for each clause of the restart rule in docs/replication.md.
#include <gtest/gtest.h>

#include "scripted_replica.h"

namespace tallytree::raft {
namespace {

Frame make_append(Term term, LogPosition previous, std::vector<AppendEntry> entries) {
  return {.term = term,
          .append = Append{.sequence = 1, .previous = previous, .entries = std::move(entries)}};
}

TEST(RaftRestartRule, RecoveringReplicaOnlyAnswersQueries) {
  ScriptedReplica node(make_disk(2, {1, 2}));
  const WriteNumber incarnation_write = node.store.get_submitted_write();

  node.receive_frame(1, make_append(2, {2, 2}, {{2, "x"}}));
  EXPECT_FALSE(node.take_message(1, &Frame::append_reply));
  EXPECT_FALSE(node.request_vote(1, 5, {4, 9}));
  node.run_for(1s);
  EXPECT_FALSE(node.take_message(1, &Frame::vote_request));
  EXPECT_EQ(node.store.get_submitted_write(), incarnation_write);

  node.receive_frame(1, {.recovery_query = RecoveryQuery{42}});
  const RecoveryAnswer answer = node.take_message(1, &Frame::recovery_answer).value();
  EXPECT_EQ(answer.nonce, 42);
  EXPECT_EQ(answer.last, (LogPosition{2, 2}));
}

TEST(RaftRestartRule, NeedsAnswersFromBothPeers) {
  ScriptedReplica node(make_disk(2, {1, 2}));
  node.answer_query(1, 2, {2, 2});
  node.run_for(1s);
  EXPECT_EQ(node.get_status().state, RaftState::kRecovering);

  node.answer_query(2, 2, {2, 2});
  EXPECT_EQ(node.get_status().state, RaftState::kFollower);
}

TEST(RaftRestartRule, IgnoresAnswersWithAnotherNonce) {
  ScriptedReplica node;
  const std::uint64_t nonce = node.take_message(1, &Frame::recovery_query).value().nonce;
  for (const ReplicaIndex peer : get_peers(0)) {
    node.receive_frame(peer, {.recovery_answer = RecoveryAnswer{.nonce = nonce + 1}});
  }
  EXPECT_EQ(node.get_status().state, RaftState::kRecovering);
}

TEST(RaftRestartRule, AnswerIncludesUnsyncedEntries) {
  ScriptedReplica node(make_disk(1, {1}));
  node.recover_unchanged();
  node.establish_leader();
  const LogIndex index = node.replica->propose_command("x");

  node.receive_frame(2, {.recovery_query = RecoveryQuery{42}});

  EXPECT_LT(node.store.get_disk().get_last_index(), index);
  EXPECT_EQ(node.take_message(2, &Frame::recovery_answer).value().last.index, index);
}

TEST(RaftRestartRule, PersistsTheHighestTermWithItsVoteSpent) {
  ScriptedReplica node(make_disk(2, {1, 2}));
  node.answer_query(1, 7, {2, 2});
  node.answer_query(2, 4, {2, 2});
  EXPECT_FALSE(node.get_status().is_ready);
  node.complete_writes();

  EXPECT_TRUE(node.get_status().is_ready);
  EXPECT_EQ(node.store.get_disk().hard_state.term, 7);
  EXPECT_FALSE(node.request_vote(1, 7, {2, 2}));
  EXPECT_TRUE(node.request_vote(1, 8, {2, 2}));
}

TEST(RaftRestartRule, DoesNotCampaignBelowTheFloor) {
  ScriptedReplica node(make_disk(2, {1, 2}));
  node.recover_with(2, {2, 3}, {1, 1});
  node.run_for(1s);
  EXPECT_FALSE(node.take_message(2, &Frame::vote_request));
}

TEST(RaftRestartRule, MiddleReplicaVotesOnlyForALogAtTheFloor) {
  ScriptedReplica node(make_disk(2, {1, 2}));
  node.recover_with(2, {2, 4}, {1, 1});
  EXPECT_FALSE(node.request_vote(2, 3, {2, 3}));
  EXPECT_TRUE(node.request_vote(1, 4, {2, 4}));
}

TEST(RaftRestartRule, ReplicaBehindBothAnswersDoesNotVote) {
  ScriptedReplica node(make_disk(2, {1}));
  node.recover_with(2, {2, 3}, {2, 2});
  EXPECT_FALSE(node.request_vote(1, 3, {2, 3}));

  node.receive_frame(1, make_append(3, {1, 1}, {{2, "x"}}));
  EXPECT_TRUE(node.request_vote(1, 4, {2, 3}));
}

TEST(RaftRestartRule, IsReadyWhenTheDurableLogReachesTheFloor) {
  ScriptedReplica node;
  node.recover_with(2, {2, 2}, {2, 2});
  node.receive_frame(1, make_append(2, {}, {{1, ""}, {2, "x"}}));
  EXPECT_FALSE(node.get_status().is_ready);
  EXPECT_FALSE(node.get_status().is_initialized);

  node.complete_writes();
  EXPECT_TRUE(node.get_status().is_initialized);
  // The disk was empty, and still has is_log_incomplete.
  EXPECT_FALSE(node.get_status().is_ready);

  node.complete_writes();
  EXPECT_TRUE(node.get_status().is_ready);
  EXPECT_FALSE(node.store.get_disk().hard_state.is_log_incomplete);
}

TEST(RaftRestartRule, RepeatedQueryReplacesTheFloor) {
  ScriptedReplica node(make_disk(2, {1, 2}));
  node.recover_with(2, {2, 3}, {1, 1});
  EXPECT_FALSE(node.get_status().is_ready);

  // Peer 1 has lost its unsynced entries, so the first floor is unreachable.
  node.run_for(kMaxElectionTimeout);
  node.recover_with(2, {1, 1}, {1, 1});
  EXPECT_TRUE(node.get_status().is_ready);
}

TEST(RaftRestartRule, SlowDiskBecomesReadyWhileTheFloorRises) {
  ScriptedReplica node(make_disk(2, {1}));
  node.recover_with(2, {2, 2}, {2, 2});
  node.receive_frame(1, make_append(2, {1, 1}, {{2, "x"}}));
  node.run_for(kMaxElectionTimeout);

  node.recover_with(2, {2, 50}, {2, 50});

  EXPECT_TRUE(node.get_status().is_ready);
}

TEST(RaftRestartRule, IgnoresAVoteWithAnotherElectionId) {
  ScriptedReplica node(make_disk(2, {1}));
  node.recover_unchanged();
  const std::uint64_t id = node.start_candidacy().election_id;
  node.complete_writes();

  node.receive_frame(1, {.term = 3, .vote_grant = VoteGrant{id + 1, false}});
  EXPECT_EQ(node.get_status().state, RaftState::kCandidate);

  node.receive_frame(1, {.term = 3, .vote_grant = VoteGrant{id, false}});
  EXPECT_EQ(node.get_status().state, RaftState::kLeader);
}

class RaftRestartRuleLeader : public testing::Test {
 protected:
  RaftRestartRuleLeader() {
    node.recover_unchanged();
    node.establish_leader();
    index = node.replica->propose_command("x");
    node.run_step();
  }

  ScriptedReplica node{make_disk(1, {1})};
  LogIndex index = 0;
};

TEST_F(RaftRestartRuleLeader, ReplicatesBeforeItsSyncAndCommitsAfterIt) {
  EXPECT_EQ(node.take_message(1, &Frame::append).value().entries.size(), 1);
  node.receive_reply(1, {.match_index = index});
  node.receive_reply(2, {.match_index = index});
  EXPECT_LT(node.get_status().commit_index, index);

  node.complete_writes();
  EXPECT_EQ(node.get_status().commit_index, index);
}

TEST_F(RaftRestartRuleLeader, StepsDownWhenItsSyncStalls) {
  const TimePoint start_time = node.now;
  while (node.replica->get_leader_term() && node.now < start_time + 1s) {
    node.receive_reply(1, {.match_index = node.replica->get_last_index()});
  }
  EXPECT_GE(node.now - start_time, kMinElectionTimeout);
  EXPECT_LE(node.now - start_time, kMaxElectionTimeout + 10ms);
  EXPECT_TRUE(node.take_message(1, &Frame::resignation));
}

TEST_F(RaftRestartRuleLeader, RejectionLowersTheMatchIndex) {
  node.receive_reply(1, {.match_index = index});
  node.run_for(kHeartbeatInterval);
  const Append heartbeat = node.take_message(1, &Frame::append).value();
  EXPECT_EQ(heartbeat.previous, (LogPosition{2, index}));

  node.receive_reply(1, {.rejection = Rejection{heartbeat.sequence, 0}});
  EXPECT_EQ(node.take_message(1, &Frame::append).value().entries.size(), index.get_value());
  node.complete_writes();
  EXPECT_LT(node.get_status().commit_index, index);
}

TEST(RaftRestartRule, HeartbeatRevealsLostEntries) {
  ScriptedReplica node(make_disk(2, {1}));
  node.recover_with(2, {2, 5}, {2, 5});
  node.receive_frame(1, make_append(2, {2, 5}, {}));
  EXPECT_EQ(node.take_message(1, &Frame::append_reply).value().rejection.value().retry_index, 1);
}

}  // namespace
}  // namespace tallytree::raft
