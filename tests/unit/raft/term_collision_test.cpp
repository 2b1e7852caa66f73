// A known issue: after two lost disks in a group of five, only a random step keeps a term unique.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <optional>

#include "scripted_replica.h"

namespace tallytree::raft {
namespace {

// Returns the term in which a replica with an empty disk recovers, or nullopt if it keeps waiting.
// Peer 3 has lost its disk too, and peer 4, which alone may know a later term, is silent. Every
// ScriptedReplica draws the same random numbers, which forces a collision of the steps.
std::optional<Term> recover_without_last_peer() {
  ScriptedReplica node({}, {.replica_count = kMaxReplicaCount});
  const std::uint64_t nonce = node.take_message(3, &Frame::recovery_query).value().nonce;
  node.receive_frame(3, {.recovery_answer = RecoveryAnswer{.nonce = nonce, .is_recovering = true}});
  for (const ReplicaIndex peer : {1, 2}) {
    node.answer_query(peer, 2, {2, 2});
  }
  node.complete_writes();
  const Term term = node.store.get_disk().hard_state.term;
  return term > 2 ? std::optional(term) : std::nullopt;
}

// Expected to fail. With a fix, remove EXPECT_NONFATAL_FAILURE.
TEST(RaftKnownIssue, ReplicaDoesNotRecoverIntoATermThatItHasForgotten) {
  const std::optional<Term> forgotten_term = recover_without_last_peer();
  const std::optional<Term> term = recover_without_last_peer();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(!term || term != forgotten_term), "forgotten_term");
}

}  // namespace
}  // namespace tallytree::raft
