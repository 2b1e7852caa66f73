#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/raft/context.h"

namespace tallytree::raft {

// The leader's side of one snapshot transfer: a sliding window over the pieces, with go-back-N.
class SnapshotSender {
 public:
  // `config` must outlive this object.
  SnapshotSender(const ReplicaConfig& config, Snapshot snapshot, SequenceNumber transfer_id);

  [[nodiscard]] LogPosition get_position() const {
    return {snapshot_.last_term, snapshot_.last_index};
  }
  [[nodiscard]] std::uint64_t get_size() const { return offsets_.back(); }
  // Returns the time at which more pieces may be sent, or kNever.
  [[nodiscard]] TimePoint get_send_time() const;
  // Returns the next pieces; none before get_send_time() or without `has_budget`.
  [[nodiscard]] SnapshotPart take_part(bool has_budget, TimePoint now);
  // With `is_rejected`, resends every piece that `progress` does not cover.
  void handle_progress(const std::optional<SnapshotProgress>& progress, bool is_rejected);

 private:
  const ReplicaConfig& config_;
  Snapshot snapshot_;
  SequenceNumber transfer_id_;
  std::vector<std::uint64_t> offsets_;  // offsets_[i] is the size of the first i pieces.
  std::uint64_t acknowledged_count_ = 0;
  std::uint64_t sent_count_ = 0;
  TimePoint send_time_ = kImmediately;
};

// The follower's side. It loads each piece on arrival and changes the state machine only in
// `finish_snapshot`.
class SnapshotReceiver {
 public:
  SnapshotReceiver(StateMachine& state_machine, LogPosition position, const SnapshotPart& part);

  [[nodiscard]] SnapshotProgress get_progress() const { return {transfer_id_, piece_count_}; }
  [[nodiscard]] bool is_complete() const { return piece_count_ == total_piece_count_; }
  // Returns false if a piece before `part` is missing. Throws DecodeError if `position` or `part`
  // contradicts the first part, or if the loader does.
  [[nodiscard]] bool add_part(LogPosition position, const SnapshotPart& part);
  // Replaces the state machine's state, and returns a snapshot that shares its memory.
  // Precondition: is_complete().
  [[nodiscard]] Snapshot finish_snapshot();

 private:
  const StateMachine& state_machine_;
  std::unique_ptr<SnapshotLoader> loader_;
  LogPosition position_;
  SequenceNumber transfer_id_;
  std::uint64_t total_piece_count_;
  std::uint64_t piece_count_ = 0;
};

}  // namespace tallytree::raft
