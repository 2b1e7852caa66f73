#pragma once

#include <memory>
#include <optional>

#include "protocol/raft/context.h"
#include "protocol/raft/snapshot_transfer.h"

namespace tallytree::raft {

// Accepts the appends of one term and decides when to answer them.
class Follower {
 public:
  explicit Follower(const Context& context) : context_(context), term_(context.writer.get_term()) {}

  [[nodiscard]] Term get_term() const { return term_; }

  // `append` belongs to this term. Throws DecodeError if it contradicts a committed entry or comes
  // from a second leader.
  void handle_append(PeerIndex peer, const Append& append, TimePoint now);
  // Returns the time at which `peer` is due a reply, or kNever.
  [[nodiscard]] TimePoint get_send_time(PeerIndex peer) const;
  // Precondition: get_send_time(peer) is not kNever.
  [[nodiscard]] AppendReply take_reply();

 private:
  // The upper bounds of the first and of any delay after a snapshot did not fit into memory.
  static constexpr Duration kInitialSnapshotBackoff = 4s;
  static constexpr Duration kMaxSnapshotBackoff = 64s;

  [[nodiscard]] LogIndex get_match_index() const;
  // Returns false if the log lacks the leader's entry `position`.
  [[nodiscard]] bool match_position(LogPosition position) const;
  // Returns true if there is memory for a snapshot. Discards a partial one that exhausts it.
  [[nodiscard]] bool poll_snapshot_admission(TimePoint now);
  void reject_append(const Append& append);
  void receive_snapshot(const Append& append, const SnapshotPart& part);
  void append_entries(const Append& append);

  const Context& context_;
  Term term_;
  std::optional<PeerIndex> leader_;
  LogIndex verified_index_ = 0;  // The log equals the leader's up to here, durable or not.
  LogIndex reported_index_ = 0;
  ReadNumber read_number_ = 0;
  std::optional<Rejection> rejection_;
  TimePoint reply_time_ = kNever;
  std::unique_ptr<SnapshotReceiver> receiver_;
  TimePoint snapshot_retry_time_ = kImmediately;
  Duration max_snapshot_backoff_ = kInitialSnapshotBackoff;
};

}  // namespace tallytree::raft
