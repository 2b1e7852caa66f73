#pragma once

#include <array>
#include <deque>
#include <initializer_list>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/raft/replica.h"
#include "recording_state_machine.h"
#include "support/memory_log_store.h"
#include "test_environment.h"

namespace tallytree::raft {

// Returns a disk in `term` whose entries have `entry_terms` and non-empty commands.
[[nodiscard]] MemoryLogStore::Disk make_disk(Term term, std::initializer_list<Term> entry_terms);

// Replica 0, whose peers and whose syncs are driven by the test, one step at a time. The methods
// that recover or elect it are for a group of three.
class ScriptedReplica {
 public:
  enum class Start : std::uint8_t { kWithIncarnation, kBeforeFirstAnswer };

  // kWithIncarnation answers the first query and syncs the incarnation that the replica chooses.
  explicit ScriptedReplica(MemoryLogStore::Disk disk = {}, const ReplicaConfig& config = {},
                           Start start = Start::kWithIncarnation);

  // Each step takes one frame interval, so pacing delays nothing.
  void run_step();
  void run_for(Duration duration);
  // Advances the clock without calling the replica, as a process pause does.
  void skip_time(Duration duration) { now += duration; }
  // Sets frame.incarnations to `incarnations`, unless any of them is set.
  void receive_frame(ReplicaIndex peer, Frame frame);
  void complete_writes();

  // Removes the frames sent to `peer` and returns the last value of `field` in them.
  template <class T>
  [[nodiscard]] std::optional<T> take_message(ReplicaIndex peer, std::optional<T> Frame::*field) {
    std::optional<T> message;
    for (const Frame& frame : std::exchange(sent_frames.at(peer), {})) {
      message = frame.*field ? frame.*field : message;
    }
    return message;
  }

  // Answers the last recovery query sent to `peer`.
  void answer_query(ReplicaIndex peer, Term term, LogPosition last);
  // Answers both queries and completes the resulting write.
  void recover_with(Term term, LogPosition first_answer, LogPosition second_answer);
  // Recovers with answers equal to the replica's own state.
  void recover_unchanged();
  // Waits for a pre-vote, grants it from peer 1 and returns the vote request.
  VoteRequest start_candidacy();
  // Elects the replica with peer 1's vote. Its barrier is submitted and not durable.
  void elect_replica();
  // Elects the replica and commits its barrier with peer 1.
  void establish_leader();
  // Returns true if the replica grants `peer` a vote once its writes are complete.
  [[nodiscard]] bool request_vote(ReplicaIndex peer, Term term, LogPosition last);
  void receive_reply(ReplicaIndex peer, const AppendReply& reply);

  [[nodiscard]] ReplicaStatus get_status() const { return replica->get_status(); }

  TimePoint now;
  // What the peers have seen.
  GroupIncarnations incarnations{};
  TestEnvironment environment{1};
  MemoryLogStore store;
  RecordingStateMachine state_machine;
  std::unique_ptr<Replica> replica;
  std::array<std::vector<Frame>, kMaxReplicaCount> sent_frames;

 private:
  std::deque<Bytes> frame_storage_;  // The views in sent_frames point into it.
  Duration frame_interval_;
};

}  // namespace tallytree::raft
