// One scenario for each of five safety bugs that another Raft library had; journal/own-raft.md
// lists them.
#include <gtest/gtest.h>

#include "scripted_replica.h"

namespace tallytree::raft {
namespace {

TEST(RaftKnownBugs, LeaderDoesNotCommitAnOldTermByCounting) {
  ScriptedReplica node(make_disk(3, {1, 2}));
  node.recover_unchanged();
  node.elect_replica();
  node.complete_writes();

  node.receive_reply(1, {.match_index = 2});
  EXPECT_EQ(node.get_status().commit_index, 0);

  node.receive_reply(1, {.match_index = 3});
  EXPECT_EQ(node.get_status().commit_index, 3);
}

TEST(RaftKnownBugs, FollowerAcknowledgesOnlyMatchedEntries) {
  ScriptedReplica node(make_disk(2, {1, 2, 2}));
  node.recover_unchanged();

  node.receive_frame(1, {.term = 4, .append = Append{.sequence = 1, .previous = {1, 1}}});
  EXPECT_EQ(node.take_message(1, &Frame::append_reply).value().match_index, 1);

  node.receive_frame(1, {.term = 4, .append = Append{.sequence = 2, .previous = {3, 3}}});
  const AppendReply reply = node.take_message(1, &Frame::append_reply).value();
  EXPECT_EQ(reply.match_index, 1);
  EXPECT_TRUE(reply.rejection);
}

TEST(RaftKnownBugs, FollowerCommitsOnlyMatchedEntries) {
  ScriptedReplica node(make_disk(2, {1, 2, 2}));
  node.recover_unchanged();

  node.receive_frame(1, {.term = 4, .append = Append{.commit_index = 3, .previous = {1, 1}}});

  EXPECT_EQ(node.get_status().commit_index, 1);
  EXPECT_EQ(node.state_machine.entries.size(), 1);
}

TEST(RaftKnownBugs, VoteIsSentOnlyWhenDurable) {
  ScriptedReplica node(make_disk(2, {1}));
  node.recover_unchanged();

  node.receive_frame(1, {.term = 3, .vote_request = VoteRequest{7, false, {1, 1}}});
  EXPECT_FALSE(node.take_message(1, &Frame::vote_grant));

  node.complete_writes();
  EXPECT_EQ(node.take_message(1, &Frame::vote_grant).value().election_id, 7);
  EXPECT_EQ(node.store.get_disk().hard_state.voted_for, 1);
}

TEST(RaftKnownBugs, CandidateWinsOnlyWhenItsOwnStateIsDurable) {
  ScriptedReplica node(make_disk(2, {1}));
  node.recover_unchanged();

  const std::uint64_t id = node.start_candidacy().election_id;
  node.receive_frame(1, {.term = 3, .vote_grant = VoteGrant{id, false}});
  EXPECT_EQ(node.get_status().state, RaftState::kCandidate);

  node.complete_writes();
  EXPECT_EQ(node.get_status().state, RaftState::kLeader);
}

TEST(RaftKnownBugs, LeaderServesOnlyAfterItsBarrier) {
  ScriptedReplica node(make_disk(2, {1, 2}));
  node.recover_unchanged();
  node.elect_replica();
  node.complete_writes();
  EXPECT_FALSE(node.replica->get_leader_term());

  const Append barrier = node.take_message(1, &Frame::append).value();
  ASSERT_EQ(barrier.entries.size(), 1);
  EXPECT_EQ(barrier.entries[0].term, 3);

  node.receive_reply(1, {.match_index = 3});
  EXPECT_EQ(node.replica->get_leader_term(), 3);
  EXPECT_EQ(node.state_machine.entries.size(), 2);
}

}  // namespace
}  // namespace tallytree::raft
