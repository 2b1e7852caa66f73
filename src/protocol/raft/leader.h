#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/pacer.h"
#include "base/timeout_estimator.h"
#include "protocol/raft/follower_progress.h"
#include "protocol/raft/silence_timer.h"
#include "protocol/raft/sync_comparison.h"

namespace tallytree::raft {

// Replication, commitment and ReadIndex for one term. Work advances in paced rounds: a round
// submits one write with the new entries, and releases them and the new reads for sending.
class Leader {
 public:
  // Appends the term's no-op barrier. Read numbers continue after `last_read`.
  Leader(const Context& context, ReadNumber last_read, TimePoint now);

  // Returns true once the barrier, and so every entry of an earlier term, is applied.
  [[nodiscard]] bool is_established() const;
  [[nodiscard]] ReadNumber get_confirmed_read() const { return confirmed_read_; }
  [[nodiscard]] bool has_slow_disk() const { return sync_comparison_.is_leader_slow(); }
  // Two followers with old disks can recover from each other and from this leader, and so forget
  // that they elected its successor. One cannot, by the restart rule.
  [[nodiscard]] bool has_concurrent_restarts() const;
  [[nodiscard]] const FollowerProgress& get_follower(PeerIndex peer) const;
  [[nodiscard]] FollowerProgress& get_follower(PeerIndex peer) { return followers_.at(peer); }
  // Returns a healthy follower that has the whole log.
  [[nodiscard]] std::optional<PeerIndex> find_successor(std::optional<PeerIndex> required_peer,
                                                        TimePoint now) const;

  LogIndex append_command(Bytes command);
  [[nodiscard]] ReadNumber request_read();
  void handle_reply(PeerIndex peer, const AppendReply& reply, TimePoint now);
  void update_commit_index();
  // Called after entries were applied.
  void confirm_reads();
  // Discards applied entries beyond the tail, except a bounded amount for followers that lag.
  void discard_entries(std::uint64_t snapshot_size_estimate, TimePoint now);
  // Runs the timers. Returns the reason to step down, or nullptr.
  [[nodiscard]] const char* poll_failure(TimePoint now);
  [[nodiscard]] TimePoint get_poll_time() const;

  // Starts a round if there is new work and pacing allows it.
  void start_round(TimePoint now);
  [[nodiscard]] TimePoint get_send_time(PeerIndex peer) const;
  // Returns false if enough other followers for a quorum are ahead of `peer`.
  [[nodiscard]] bool is_in_quorum(PeerIndex peer) const;
  [[nodiscard]] Append take_append(PeerIndex peer, TimePoint now);

 private:
  struct PendingRead {
    ReadNumber number = 0;
    LogIndex commit_index = 0;
  };

  [[nodiscard]] TimePoint get_round_time() const;
  // Returns the highest result of `get_value` that enough followers for a quorum reach.
  template <class Value>
  [[nodiscard]] Value get_quorum_value(Value (FollowerProgress::*get_value)() const) const;
  [[nodiscard]] LogIndex get_quorum_match_index() const;
  // Appends an empty entry if a command has long waited for this replica's disk, and the followers
  // have no other write by which SyncComparison could judge theirs.
  void probe_follower_disks(TimePoint now);
  [[nodiscard]] Duration get_tolerated_stall() const;

  const Context& context_;
  std::vector<FollowerProgress> followers_;
  LogIndex last_command_index_ = 0;
  LogIndex barrier_index_;
  Pacer round_pacer_;
  LogIndex observed_commit_index_ = 0;
  TimePoint commit_time_ = kImmediately;  // When observed_commit_index_ last changed.
  TimePoint last_round_time_;
  // The first of the rounds that have followed one another within kHeartbeatInterval.
  TimePoint load_start_;
  std::deque<PendingRead> pending_reads_;
  ReadNumber started_read_;
  ReadNumber confirmed_read_;
  SilenceTimer quorum_timer_;
  TimeoutEstimator quorum_margin_{Duration(), kMaxTimeoutMargin};
  // The last reply of each follower, and the time since which enough for a quorum have replied.
  PeerVector<TimePoint> reply_times_;
  TimePoint quorum_time_;
  SilenceTimer sync_timer_;
  TimePoint stall_start_;
  LogIndex polled_durable_index_ = 0;
  TimePoint term_start_time_;
  // Among this replica's writes from its own vote on.
  Duration shortest_write_duration_ = Duration::max();
  SyncComparison sync_comparison_;
};

}  // namespace tallytree::raft
