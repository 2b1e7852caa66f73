// What differs in a group of five. simulation_test.cpp runs random faults on one.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "group_fixture.h"
#include "protocol/wire/codec.h"
#include "scripted_replica.h"

namespace tallytree::raft {
namespace {

constexpr ReplicaConfig kConfig = {.replica_count = kMaxReplicaCount};
constexpr LogPosition kFirstPosition = {1, 1};
constexpr std::uint64_t kSeedCount = 50;

MemoryLogStore::Disk make_disk_of_five() {
  MemoryLogStore::Disk disk = make_disk(1, {1});
  disk.hard_state.incarnations.back() = {1, 0};
  return disk;
}

class RaftFive : public testing::Test {
 protected:
  void recover_replica() {
    for (const ReplicaIndex peer : {1, 2, 4}) {
      EXPECT_EQ(node.get_status().state, RaftState::kRecovering);
      node.answer_query(peer, 1, kFirstPosition);
    }
    node.complete_writes();
  }

  void receive_grant(ReplicaIndex peer, const VoteRequest& request) {
    node.receive_frame(peer, {.term = node.get_status().term,
                              .vote_grant = VoteGrant{request.election_id, request.is_pre_vote}});
  }

  VoteRequest start_candidacy() {
    recover_replica();
    node.run_for(kMaxElectionTimeout + 10ms);
    const VoteRequest request = node.take_message(1, &Frame::vote_request).value();
    for (const ReplicaIndex peer : {1, 1, 2}) {
      EXPECT_EQ(node.get_status().term, 1);
      receive_grant(peer, request);
    }
    node.complete_writes();
    return node.take_message(1, &Frame::vote_request).value();
  }

  void elect_replica() {
    const VoteRequest request = start_candidacy();
    receive_grant(1, request);
    receive_grant(2, request);
    node.complete_writes();
  }

  ScriptedReplica node{make_disk_of_five(), kConfig};
};

TEST_F(RaftFive, RecoversWithThreeAnswers) {
  recover_replica();
  EXPECT_TRUE(node.get_status().is_ready);
  EXPECT_EQ(node.get_status().term, 1);
}

// This replica and replica 4 may have elected replica 3 in term 2, and then lost their disks.
TEST_F(RaftFive, RecoveryFromARecoveringPeerSkipsTheTermsThatOnlyTheSilentPeerMayKnow) {
  // The second query reserves the term.
  for (int query_count = 0; query_count < 2; ++query_count) {
    node.answer_query(1, 1, kFirstPosition);
    node.answer_query(2, 1, kFirstPosition);
    const std::uint64_t nonce = node.take_message(4, &Frame::recovery_query).value().nonce;
    node.receive_frame(4,
                       {.term = 1, .recovery_answer = RecoveryAnswer{nonce, kFirstPosition, true}});
    node.complete_writes();
  }
  EXPECT_TRUE(node.get_status().is_ready);
  EXPECT_FALSE(node.request_vote(1, 2, kFirstPosition));
  EXPECT_TRUE(node.request_vote(1, node.get_status().term + 1, kFirstPosition));
}

TEST_F(RaftFive, CandidateDropsTheVoteOfAProcessThatAnotherVoterKnowsToBeReplaced) {
  const VoteRequest request = start_candidacy();
  receive_grant(4, request);
  node.incarnations[4] = {2, 0};
  receive_grant(3, request);
  receive_grant(3, request);
  node.complete_writes();
  EXPECT_EQ(node.get_status().state, RaftState::kCandidate);

  receive_grant(2, request);
  EXPECT_EQ(node.get_status().state, RaftState::kLeader);
}

TEST_F(RaftFive, CandidateWithdrawsOnlyToElectABetterRival) {
  const VoteRequest request = start_candidacy();
  receive_grant(1, request);
  const auto request_last_vote = [this](ReplicaIndex peer, LogPosition last) {
    node.receive_frame(peer, {.term = 2, .vote_request = VoteRequest{7, false, last, true}});
    node.complete_writes();
    return node.take_message(peer, &Frame::vote_grant).has_value();
  };
  EXPECT_FALSE(request_last_vote(4, kFirstPosition));
  EXPECT_FALSE(node.request_vote(3, 2, {1, 2}));
  EXPECT_TRUE(request_last_vote(3, {1, 2}));

  receive_grant(2, request);
  EXPECT_EQ(node.get_status().state, RaftState::kFollower);
  EXPECT_FALSE(request_last_vote(4, {1, 3}));
}

TEST_F(RaftFive, LeaderDropsTheAcknowledgementOfAProcessThatAnotherFollowerKnowsToBeReplaced) {
  elect_replica();
  node.receive_reply(4, {.match_index = 2});
  node.incarnations[4] = {2, 0};
  node.receive_reply(3, {.match_index = 2});
  EXPECT_EQ(node.get_status().commit_index, 0);

  node.receive_reply(2, {.match_index = 2});
  EXPECT_EQ(node.get_status().commit_index, 2);
}

TEST_F(RaftFive, LeaderWithOneFollowerConfirmsNoReadAndResigns) {
  elect_replica();
  node.receive_reply(1, {.match_index = 2});
  node.receive_reply(2, {.match_index = 2});
  const ReadNumber number = node.replica->request_read();
  node.run_step();
  for (const TimePoint end = node.now + kMaxElectionTimeout + 10ms; node.now < end;) {
    node.receive_reply(1, {.match_index = 2, .read_number = number});
    ASSERT_LT(node.replica->get_confirmed_read(), number);
  }
  EXPECT_NE(node.get_status().state, RaftState::kLeader);
}

TEST_F(RaftFive, LeaderResignsWhenTwoFollowersHaveRestartedTogether) {
  elect_replica();
  node.incarnations[3] = {2, 0};
  node.receive_reply(1, {.match_index = 2});
  EXPECT_EQ(node.get_status().state, RaftState::kLeader);

  node.incarnations[4] = {2, 0};
  node.receive_reply(2, {.match_index = 2});
  EXPECT_NE(node.get_status().state, RaftState::kLeader);
}

TEST_F(RaftFive, ConfirmedTimeNeedsTheClocksOfThreeReplicas) {
  recover_replica();
  node.environment.wall_time = 100;
  node.receive_frame(1, {.term = 1, .clock = {.wall_time = 90}});
  EXPECT_EQ(node.replica->get_clock().get_confirmed_time(node.now), 0);

  node.receive_frame(2, {.term = 1, .clock = {.wall_time = 80}});
  EXPECT_EQ(node.replica->get_clock().get_confirmed_time(node.now), 80);
}

TEST_F(RaftFive, RefusesAFrameOrADiskOfAnotherGroupSize) {
  EXPECT_THROW(node.replica->handle_frame(make_replica_id(1), encode(Frame{}), node.now),
               DecodeError);
  EXPECT_THROW(ScriptedReplica(make_disk(1, {1}), kConfig), std::runtime_error);
  EXPECT_THROW(ScriptedReplica(make_disk_of_five(), {}), std::runtime_error);
}

TEST(RaftFiveFailover, KillTakesOneElectionWhateverTheOrderOfClosesAndLogs) {
  for (std::uint64_t seed = 0; seed < 20 * kSeedCount; ++seed) {
    TestGroup group(seed, kConfig);
    const ReplicaIndex leader = initialize_group(group);
    const Term term = group.get_status(leader).term;
    std::mt19937_64 random(seed);
    start_load(group, 1ms);
    for (const ReplicaIndex follower : group.list_peers(leader)) {
      group.get_node(leader).close_delays.at(follower) = random() % 5 * 100us;
      group.get_node(leader).is_link_cut.at(follower) = random() % 2 == 0;
      group.run_for(random() % 2 * 2ms);
    }
    group.kill_replica(leader);
    EXPECT_LT(measure_failover(group, term), 10ms) << "seed " << seed;
  }
}

TEST(RaftFiveFailover, RestartBesideADeadReplicaStallsAsOneFaultDoes) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    TestGroup group(seed, kConfig);
    const ReplicaIndex leader = initialize_group(group);
    const Term term = group.get_status(leader).term;
    start_load(group, 1ms);
    group.cut_power(group.list_peers(leader).at(seed % kMaxPeerCount));
    group.run_for(10ms + seed * 100us);

    group.kill_replica(leader);
    group.schedule_action(seed * 100us, [&] { group.start_replica(leader); });
    EXPECT_LT(measure_failover(group, term), 10ms) << "seed " << seed;
    group.run_for(100ms);
    EXPECT_TRUE(group.get_status(leader).is_ready) << "seed " << seed;
  }
}

// Stops the leader and a follower, and cuts the link between two of the other three. If
// `has_short_log`, the third lacks the last entry. Returns whether the third is elected.
bool run_election_across_cut(std::uint64_t seed, bool has_short_log) {
  TestGroup group(seed, kConfig);
  const ReplicaIndex leader = initialize_group(group);
  std::vector<ReplicaIndex> peers = group.list_peers(leader);
  std::rotate(peers.begin(), peers.begin() + static_cast<std::ptrdiff_t>(seed % peers.size()),
              peers.end());
  group.kill_replica(peers.at(0));
  group.set_connected(peers.at(1), peers.at(2), false);
  group.set_connected(leader, peers.at(3), !has_short_log);
  group.propose_command(leader, "command");
  group.run_for(100ms);
  group.kill_replica(leader);
  return group.run_until([&] { return group.find_leader() == peers.at(3); }, 1s);
}

TEST(RaftFiveFailover, ElectsTheOnlyReplicaThatReachesAMajority) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    EXPECT_TRUE(run_election_across_cut(seed, false)) << "seed " << seed;
  }
}

// An expected failure; see the known issues in README.md.
TEST(RaftFiveFailover, ElectsTheOnlyReplicaThatReachesAMajorityDespiteItsShortLog) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_election_across_cut(0, true)), "");
}

}  // namespace
}  // namespace tallytree::raft
