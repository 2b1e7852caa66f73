// Replicas that know that their logs are incomplete, and the detection of a majority of them.
#include <gtest/gtest.h>

#include "group_fixture.h"
#include "scripted_replica.h"

namespace tallytree::raft {
namespace {

constexpr LogPosition kLast = {2, 2};

void answer_without_log(ScriptedReplica& node, ReplicaIndex peer) {
  const std::uint64_t nonce = node.take_message(peer, &Frame::recovery_query).value().nonce;
  node.receive_frame(
      peer, {.recovery_answer = RecoveryAnswer{.nonce = nonce, .is_log_incomplete = true}});
}

bool is_log_incomplete(const ScriptedReplica& node) {
  return node.store.get_disk().hard_state.is_log_incomplete;
}

TEST(RaftMajorityLoss, EmptyDiskStaysIncompleteAcrossARestartDuringItsCatchUp) {
  ScriptedReplica first;
  first.recover_with(2, kLast, kLast);
  first.receive_frame(1, {.term = 2, .append = Append{.entries = {{1, ""}}}});
  first.complete_writes();
  first.complete_writes();
  ASSERT_EQ(first.store.get_disk().get_last_index(), 1);

  ScriptedReplica second(first.store.get_disk());
  second.answer_query(1, 2, kLast);
  answer_without_log(second, 2);
  EXPECT_TRUE(second.replica->has_majority_loss());
}

TEST(RaftMajorityLoss, OneIncompleteLogIsNoLoss) {
  ScriptedReplica node(make_disk(2, {1, 2}));
  node.answer_query(1, 2, kLast);
  answer_without_log(node, 2);
  EXPECT_EQ(node.get_status().state, RaftState::kFollower);
  EXPECT_FALSE(node.replica->has_majority_loss());
}

TEST(RaftMajorityLoss, AnswerFromBeforeTheBootstrapIsNoLoss) {
  ScriptedReplica node;
  answer_without_log(node, 2);
  node.answer_query(1, 2, kLast);
  EXPECT_EQ(node.get_status().state, RaftState::kRecovering);
  node.recover_with(2, kLast, kLast);
  EXPECT_EQ(node.get_status().state, RaftState::kFollower);
  EXPECT_FALSE(node.replica->has_majority_loss());
}

TEST(RaftMajorityLoss, PeerWithALaterIncarnationRevealsAnOldDisk) {
  for (const std::uint64_t known_number : {5, 6}) {
    MemoryLogStore::Disk disk = make_disk(2, {1, 2});
    disk.hard_state.incarnations[0] = {5, 0};
    ScriptedReplica node(disk, {}, ScriptedReplica::Start::kBeforeFirstAnswer);
    node.incarnations[0] = {known_number, 0};
    node.answer_query(1, 2, kLast);
    node.complete_writes();
    EXPECT_EQ(is_log_incomplete(node), known_number > 5);
  }
}

TEST(RaftMajorityLoss, IncarnationIsSentOnlyOnceItIsDurable) {
  ScriptedReplica node(make_disk(2, {1, 2}), {}, ScriptedReplica::Start::kBeforeFirstAnswer);
  node.answer_query(1, 2, kLast);
  node.answer_query(2, 2, kLast);
  EXPECT_FALSE(node.replica->get_incarnation(make_replica_id(0)).is_set());
  node.complete_writes();
  EXPECT_TRUE(node.replica->get_incarnation(make_replica_id(0)).is_set());
}

TEST(RaftMajorityLoss, TwoIncompleteLogsOfFiveWaitForTheSilentPeer) {
  for (const bool has_last_peer_log : {true, false}) {
    const MemoryLogStore::Disk disk = {.hard_state = {.term = 2, .is_log_incomplete = true}};
    ScriptedReplica node(disk, {.replica_count = kMaxReplicaCount});
    node.answer_query(1, 2, kLast);
    node.answer_query(2, 2, kLast);
    answer_without_log(node, 3);
    node.run_for(1s);
    EXPECT_EQ(node.get_status().state, RaftState::kRecovering);

    has_last_peer_log ? node.answer_query(4, 2, {2, 3}) : answer_without_log(node, 4);
    EXPECT_EQ(node.get_status().state, RaftState::kFollower);
    EXPECT_EQ(node.replica->has_majority_loss(), !has_last_peer_log);
  }
}

TEST(RaftMajorityLoss, LeaderResignsWhenItLearnsOfALoss) {
  ScriptedReplica node(make_disk(2, {1, 2}));
  node.recover_unchanged();
  node.establish_leader();
  ASSERT_TRUE(node.replica->get_leader_term());
  node.receive_frame(2, {.majority_losses = {.detected_count = 1}});
  EXPECT_FALSE(node.replica->get_leader_term());
  EXPECT_TRUE(node.replica->has_majority_loss());
}

TEST(RaftMajorityLoss, EveryReplicaStoresALossAndALaterOneCountsAgain) {
  TestGroup group(1);
  const ReplicaIndex survivor = initialize_group(group);
  for (std::uint64_t previous_count = 0, round = 0; round < 2; ++round) {
    for (const ReplicaIndex index : get_peers(survivor)) {
      group.replace_disk(index, {});
    }
    for (const ReplicaIndex index : get_peers(survivor)) {
      group.start_replica(index);
    }
    ASSERT_TRUE(group.run_until([&group] { return group.is_converged(); }, 5s));
    group.run_for(100ms);
    const std::uint64_t count =
        group.get_node(survivor).store.get_disk().hard_state.majority_losses.detected_count;
    EXPECT_GT(count, std::exchange(previous_count, count));
    for (const ReplicaIndex index : get_peers(survivor)) {
      const HardState& state = group.get_node(index).store.get_disk().hard_state;
      EXPECT_EQ(state.majority_losses.detected_count, count);
      EXPECT_FALSE(state.is_log_incomplete);
    }
  }
}

}  // namespace
}  // namespace tallytree::raft
