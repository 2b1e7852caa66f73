// Candidates that cannot win, and the pre-votes that keep a replica from becoming one.
#include <gtest/gtest.h>

#include "scripted_replica.h"

namespace tallytree::raft {
namespace {

constexpr Term kTerm = 2;
constexpr LogPosition kLastPosition = {kTerm, 2};

// Replica 0 as a follower of replica 1.
class RaftElection : public testing::Test {
 protected:
  RaftElection() {
    node.recover_unchanged();
    receive_heartbeat();
  }

  void receive_heartbeat() {
    node.receive_frame(1, {.term = kTerm, .append = Append{.previous = kLastPosition}});
  }
  void receive_pre_vote_request() {
    node.receive_frame(2, {.term = kTerm, .vote_request = VoteRequest{7, true, kLastPosition}});
  }

  ScriptedReplica node{make_disk(kTerm, {1, kTerm})};
};

TEST_F(RaftElection, PausedFollowerGrantsNoPreVoteBeforeItHasReadTheLeadersFrames) {
  node.skip_time(1s);
  receive_pre_vote_request();
  receive_heartbeat();

  EXPECT_EQ(node.get_status().state, RaftState::kFollower);
  for (const Frame& frame : node.sent_frames[2]) {
    EXPECT_FALSE(frame.vote_grant || frame.vote_request);
  }
}

TEST_F(RaftElection, FollowerGrantsAnEarlierPreVoteOnceItLosesTheLeader) {
  node.replica->begin_drain(node.now);
  receive_pre_vote_request();
  EXPECT_FALSE(node.take_message(2, &Frame::vote_grant));

  node.run_for(kMaxElectionTimeout);
  EXPECT_TRUE(node.take_message(2, &Frame::vote_grant));
}

TEST_F(RaftElection, FrameOfTheLeaderCancelsAnUnsentPreVoteGrant) {
  node.environment.has_backlog[2] = true;
  node.replica->begin_drain(node.now);
  node.run_for(kMaxElectionTimeout);
  receive_pre_vote_request();
  receive_heartbeat();

  node.environment.has_backlog[2] = false;
  node.run_step();
  EXPECT_FALSE(node.take_message(2, &Frame::vote_grant));
}

TEST_F(RaftElection, FollowerCampaignsAtOnceWhenACandidateWithAWorseLogEndsTheTerm) {
  node.receive_frame(2, {.term = kTerm + 1, .vote_request = VoteRequest{7, false, {1, 1}}});
  EXPECT_TRUE(node.take_message(1, &Frame::vote_request).value().is_pre_vote);
}

TEST_F(RaftElection, LeaderCampaignsAtOnceWhenACandidateWithAWorseLogEndsTheTerm) {
  node.establish_leader();
  node.receive_frame(2, {.term = node.get_status().term + 1,
                         .vote_request = VoteRequest{7, false, kLastPosition}});
  EXPECT_TRUE(node.take_message(1, &Frame::vote_request).value().is_pre_vote);
}

}  // namespace
}  // namespace tallytree::raft
