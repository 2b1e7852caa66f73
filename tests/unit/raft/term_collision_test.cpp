// After two lost disks in a group of five, a replica passes every term that it may have forgotten.
#include <gtest/gtest.h>

#include <algorithm>
#include <optional>

#include "scripted_replica.h"

namespace tallytree::raft {
namespace {

constexpr ReplicaConfig kConfig = {.replica_count = kMaxReplicaCount};
constexpr Term kKnownTerm = 2;

// Answers the pending queries, and returns their reserved_term. Peer 3 has lost its disk too, and
// peer 4, which alone may know a later term, is silent. Only peer 1 has `stored_reservation`.
Term answer_queries(ScriptedReplica& node, Term stored_reservation) {
  Term reserved_term = 0;
  for (const ReplicaIndex peer : {1, 2, 3}) {
    const RecoveryQuery query = node.take_message(peer, &Frame::recovery_query).value();
    reserved_term = query.reserved_term;
    const bool is_lost = peer == 3;
    const RecoveryAnswer answer = {
        .nonce = query.nonce,
        .last = is_lost ? LogPosition() : LogPosition{kKnownTerm, 2},
        .is_recovering = is_lost,
        .reserved_term = std::max(reserved_term, peer == 1 ? stored_reservation : Term())};
    node.receive_frame(peer, {.term = is_lost ? Term() : kKnownTerm, .recovery_answer = answer});
  }
  return reserved_term;
}

// Returns the term in which a replica with an empty disk recovers.
Term recover_without_last_peer(Term stored_reservation) {
  ScriptedReplica node({}, kConfig);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(node.get_status().state, RaftState::kRecovering);
    answer_queries(node, stored_reservation);
    node.complete_writes();
  }
  EXPECT_EQ(node.get_status().state, RaftState::kFollower);
  return node.store.get_disk().hard_state.term;
}

TEST(RaftTermReservation, ReplicaPassesATermThatItHasForgotten) {
  const Term forgotten_term = recover_without_last_peer(0);
  EXPECT_GT(forgotten_term, kKnownTerm + 1'000'000'000);
  EXPECT_GT(recover_without_last_peer(forgotten_term), forgotten_term + 1'000'000'000);
}

TEST(RaftTermReservation, ReplicaEntersItsTermOnlyAfterFourHaveStoredIt) {
  ScriptedReplica node({}, kConfig);
  answer_queries(node, 0);
  node.run_step();
  EXPECT_FALSE(node.take_message(1, &Frame::recovery_query));

  node.complete_writes();
  const Term reserved_term = node.store.get_disk().hard_state.reserved_term;
  EXPECT_GT(reserved_term, kKnownTerm);
  EXPECT_EQ(node.get_status().term, 0);

  EXPECT_EQ(answer_queries(node, 0), reserved_term);
  EXPECT_EQ(node.get_status().term, reserved_term);
}

TEST(RaftTermReservation, PeerStoresAReservationBeforeItAnswers) {
  ScriptedReplica node({}, kConfig);
  node.receive_frame(1, {.recovery_query = RecoveryQuery{.nonce = 7, .reserved_term = 99}});
  EXPECT_FALSE(node.take_message(1, &Frame::recovery_answer));

  node.complete_writes();
  EXPECT_EQ(node.take_message(1, &Frame::recovery_answer).value().reserved_term, 99);
  EXPECT_EQ(node.store.get_disk().hard_state.reserved_term, 99);
  EXPECT_EQ(node.get_status().term, 0);
}

}  // namespace
}  // namespace tallytree::raft
