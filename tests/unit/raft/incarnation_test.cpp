// One scenario for each clause of "Incarnations" in docs/replication.md.
#include <gtest/gtest.h>

#include "scripted_replica.h"

namespace tallytree::raft {
namespace {

constexpr Incarnation kLaterIncarnation = {100, 0};

Frame make_heartbeat(Term term, LogPosition previous) {
  return {.term = term, .append = Append{.sequence = 1, .previous = previous}};
}

class RaftIncarnation : public testing::Test {
 protected:
  // Returns what the peers have seen, with `incarnation` for the replica `index`.
  [[nodiscard]] GroupIncarnations replace_incarnation(ReplicaIndex index,
                                                      Incarnation incarnation) const {
    GroupIncarnations incarnations = node.incarnations;
    incarnations.at(index) = incarnation;
    return incarnations;
  }

  ScriptedReplica node{make_disk(1, {1})};
};

TEST(RaftIncarnationChoice, ExceedsBothAnswersAndIgnoresAClockThatIsBehind) {
  ScriptedReplica node({}, {}, ScriptedReplica::Start::kBeforeFirstAnswer);
  node.environment.wall_time = 3;
  node.incarnations[0] = {7, 0};
  node.answer_query(1, 0, {});
  node.incarnations[0] = {5, 0};
  node.answer_query(2, 0, {});
  node.complete_writes();

  EXPECT_EQ(node.replica->get_incarnation(make_replica_id(0)).number, 8);
  EXPECT_EQ(node.get_status().state, RaftState::kRecovering);
}

TEST(RaftIncarnationChoice, StartingReplicaAnswersOnlyStartingPeers) {
  ScriptedReplica node({}, {}, ScriptedReplica::Start::kBeforeFirstAnswer);
  node.receive_frame(1, {.recovery_query = RecoveryQuery{42}});
  node.complete_writes();
  EXPECT_FALSE(node.take_message(1, &Frame::recovery_answer));

  node.incarnations[2] = {};
  node.receive_frame(2, {.recovery_query = RecoveryQuery{42}});
  EXPECT_TRUE(node.take_message(2, &Frame::recovery_answer));
}

TEST_F(RaftIncarnation, AnswersOnlyAfterTheQueriersIncarnationIsDurable) {
  node.recover_unchanged();
  node.incarnations[1] = kLaterIncarnation;
  node.receive_frame(1, {.recovery_query = RecoveryQuery{42}});
  node.run_for(kHeartbeatInterval);
  EXPECT_FALSE(node.take_message(1, &Frame::recovery_answer));

  node.complete_writes();
  EXPECT_TRUE(node.take_message(1, &Frame::recovery_answer));
  EXPECT_EQ(node.store.get_disk().hard_state.incarnations, node.incarnations);
}

TEST_F(RaftIncarnation, IgnoresASupersededProcessAndTellsItSo) {
  node.recover_unchanged();
  node.receive_frame(2, {.incarnations = replace_incarnation(1, kLaterIncarnation)});

  node.receive_frame(1, make_heartbeat(5, {1, 1}));

  EXPECT_EQ(node.get_status().term, 1);
  EXPECT_FALSE(node.sent_frames[1].back().append_reply);
  EXPECT_EQ(node.sent_frames[1].back().incarnations[1], kLaterIncarnation);
}

TEST_F(RaftIncarnation, DropsTheMatchIndexOfASupersededProcess) {
  node.recover_unchanged();
  node.establish_leader();
  const LogIndex index = node.replica->propose_command("x");
  node.run_step();
  node.receive_reply(1, {.match_index = index});

  node.receive_frame(1, {.incarnations = replace_incarnation(1, kLaterIncarnation)});
  node.complete_writes();

  EXPECT_LT(node.get_status().commit_index, index);
}

TEST_F(RaftIncarnation, DropsTheVoteOfASupersededProcess) {
  node.recover_unchanged();
  const std::uint64_t id = node.start_candidacy().election_id;
  node.receive_frame(1, {.term = 2, .vote_grant = VoteGrant{id, false}});

  node.receive_frame(1, {.incarnations = replace_incarnation(1, kLaterIncarnation)});
  node.complete_writes();

  EXPECT_EQ(node.get_status().state, RaftState::kCandidate);
}

TEST_F(RaftIncarnation, QueriesAgainIfOneAnswerSupersedesTheOthersSender) {
  node.answer_query(1, 1, {1, 1});
  node.incarnations[1] = kLaterIncarnation;
  node.answer_query(2, 1, {1, 1});
  EXPECT_EQ(node.get_status().state, RaftState::kRecovering);

  node.recover_unchanged();
  EXPECT_TRUE(node.get_status().is_ready);
  EXPECT_EQ(node.store.get_disk().hard_state.incarnations, node.incarnations);
}

TEST_F(RaftIncarnation, FencedLeaderDisconnectsAndStaysSilent) {
  node.recover_unchanged();
  node.establish_leader();

  node.receive_frame(1, {.incarnations = replace_incarnation(0, kLaterIncarnation)});
  node.receive_frame(2, {.recovery_query = RecoveryQuery{42}});
  node.run_for(1s);

  EXPECT_EQ(node.get_status().state, RaftState::kFenced);
  EXPECT_FALSE(node.get_status().is_ready);
  EXPECT_FALSE(node.replica->get_leader_term());
  EXPECT_TRUE(node.environment.are_connections_closed);
  EXPECT_TRUE(node.sent_frames[1].empty() && node.sent_frames[2].empty());
}

}  // namespace
}  // namespace tallytree::raft
