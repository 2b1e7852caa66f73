// The frame that replicas of one group exchange, in the encoding of codec.h. Every ByteView
// points into the sender's log or the received frame.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/node_id.h"
#include "base/time.h"
#include "protocol/raft/log_store.h"

namespace tallytree::raft {

// Numbers the ReadIndex requests of one process, from 1.
using ReadNumber = std::uint64_t;
// Numbers the appends that a leader sends to one follower in one term, from 1.
using SequenceNumber = std::uint64_t;

// Random. Names one leader's verification of its log, which its successors inherit, or is 0; see
// Replica::set_log_verified.
using VerificationId = std::uint64_t;

// Far above any real term, index or incarnation number, and low enough that arithmetic on them
// cannot overflow.
inline constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 62U;

// Identifies a log entry. Ordered by Raft's "at least as up to date" relation.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;

  friend bool operator==(const LogPosition&, const LogPosition&) = default;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 reports the generated comparison with 0.
  friend std::strong_ordering operator<=>(const LogPosition&, const LogPosition&) = default;
};

struct RecoveryQuery {
  std::uint64_t nonce = 0;
  // The term that the sender will enter, or 0. The receiver stores it before it answers.
  Term reserved_term = 0;
};

struct RecoveryAnswer {
  std::uint64_t nonce = 0;
  LogPosition last;
  // The sender's term is still that of its disk, which may be old.
  bool is_recovering = false;
  // HardState::reserved_term of the sender.
  Term reserved_term = 0;
  // HardState::is_log_incomplete of the sender.
  bool is_log_incomplete = false;
};

struct VoteRequest {
  std::uint64_t election_id = 0;
  bool is_pre_vote = false;
  LogPosition last;
  // One more vote elects the candidate.
  bool lacks_one_vote = false;
  // The sender's timeout on the leader, if its expiry has started this pre-vote.
  std::optional<std::uint32_t> expired_timeout_us;
};

// A refusal has no message.
struct VoteGrant {
  std::uint64_t election_id = 0;
  bool is_pre_vote = false;
  VerificationId verification_id = 0;
};

struct AppendEntry {
  Term term = 0;
  ByteView command;
};

// Consecutive pieces, possibly none, of the snapshot at Append::previous.
struct SnapshotPart {
  // The sequence number of the transfer's first append.
  SequenceNumber transfer_id = 0;
  std::uint64_t total_piece_count = 0;
  std::uint64_t first_piece_index = 0;
  std::vector<ByteView> pieces;
};

// A heartbeat is an append without entries.
struct Append {
  SequenceNumber sequence = 0;
  ReadNumber read_number = 0;
  LogIndex commit_index = 0;
  LogPosition previous;
  std::vector<AppendEntry> entries;
  std::optional<SnapshotPart> snapshot;
  // The next append follows within kLoadedHeartbeatInterval instead of kHeartbeatInterval.
  bool is_loaded = false;
  VerificationId verification_id = 0;
};

struct Rejection {
  SequenceNumber sequence = 0;
  // The index that the leader should use as Append::previous next.
  LogIndex retry_index = 0;
};

struct SnapshotProgress {
  SequenceNumber transfer_id = 0;
  std::uint64_t piece_count = 0;
};

// A replica's machine; see LeaderPolicy.
struct HostReport {
  std::uint64_t machine_id = 0;
  // The moving average of how much later than normal the machine wakes a sleeping thread.
  std::uint32_t wakeup_delay_us = 0;
};

// A follower's links outside its group. Empty on a healthy network.
struct LinkReport {
  // The children that it hears and whose leader does not answer them.
  std::vector<NodeId> seeking_children;
  // The children that it could not hear while it led, and has not heard since.
  std::vector<NodeId> lost_children;
  // It has recently lost a link and regained it.
  bool is_flapping = false;
};

using FollowerFlags = std::uint64_t;

// Cumulative: one reply answers every append received in the term.
struct AppendReply {
  // The follower's log is durable and equal to the leader's up to this index.
  LogIndex match_index = 0;
  ReadNumber read_number = 0;
  // The follower has reached its vote floor and is not draining.
  bool is_electable = false;
  // Opaque to Raft; see Replica::set_own_flags.
  FollowerFlags flags = 0;
  std::optional<Rejection> rejection;
  std::optional<SnapshotProgress> snapshot;
  // The part of its recent time in which the follower waited for a core; see CatchUpPacer.
  std::uint8_t cpu_wait_percent = 0;
  // Opaque to Raft; see Replica::set_host_report.
  std::optional<HostReport> host_report;
  // Opaque to Raft; see Replica::set_link_report.
  LinkReport link_report;
};

// The leader of Frame::term has stepped down.
struct Resignation {
  enum class Action : std::uint8_t { kWait, kStartPreVote, kStartVote };
  Action action = Action::kWait;
};

// The sender's clocks when it sent a frame; see GroupClock.
struct ClockStamp {
  WallTime wall_time = 0;
  // wall_time minus the group's time.
  std::int64_t skew_us = 0;
  // By the sender's monotonic clock.
  std::int64_t send_time_us = 0;
  // The send_time_us of the last frame that the sender has received on this connection.
  std::optional<std::int64_t> echoed_time_us;
};

struct Frame {
  // The sender's current term, durable or not.
  Term term = 0;
  std::optional<RecoveryQuery> recovery_query;
  std::optional<RecoveryAnswer> recovery_answer;
  std::optional<VoteRequest> vote_request;
  std::optional<VoteGrant> vote_grant;
  std::optional<Append> append;
  std::optional<AppendReply> append_reply;
  std::optional<Resignation> resignation;
  // At the sender's index its own incarnation, which is unset until it has stored one. At the
  // others, the highest that it has seen.
  GroupIncarnations incarnations{};
  ClockStamp clock;
  // The size of the sender's group.
  std::uint8_t replica_count = kDefaultReplicaCount;
  MajorityLosses majority_losses;
};

// Throws DecodeError if `bytes` is not a frame or its fields contradict one another.
[[nodiscard]] Frame decode_frame(ByteView bytes);

}  // namespace tallytree::raft
