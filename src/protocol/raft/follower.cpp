#include "protocol/raft/follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/wire/codec.h"
#include "protocol/wire/timing.h"

namespace tallytree::raft {

void Follower::handle_append(PeerIndex peer, const Append& append, TimePoint now) {
  if (leader_.value_or(peer) != peer) {
    throw DecodeError("append comes from a second leader of its term");
  }
  if (!leader_) {
    leader_ = peer;
    spdlog::info("{}: follower of replica {} in term {}", format_node_id(context_.config.id),
                 get_replica_index(context_.config, peer), term_);
  }
  // The reply to entries waits for their sync, but at most max_delay, so that a slow disk neither
  // looks like silence nor delays a ReadIndex.
  const Duration max_delay =
      append.read_number > read_number_ ? kMaxReadReplyDelay : kHeartbeatInterval;
  reply_time_ = std::min(reply_time_, append.entries.empty() ? now : now + max_delay);
  read_number_ = std::max(read_number_, append.read_number);

  if (match_position(append.previous)) {
    append_entries(append);
  } else if (!poll_snapshot_admission(now)) {
    // Without a rejection the leader starts no snapshot, and repeats no piece.
    rejection_.reset();
  } else if (append.snapshot) {
    receive_snapshot(append, *append.snapshot);
  } else {
    reject_append(append);
  }
}

bool Follower::match_position(LogPosition position) const {
  const bool is_match = context_.log.contains(position);
  if (!is_match && position.index <= context_.log.get_commit_index()) {
    throw DecodeError("append conflicts with a committed entry");
  }
  return is_match;
}

bool Follower::poll_snapshot_admission(TimePoint now) {
  const MemoryAccount* memory = context_.config.memory_account;
  if (receiver_ && memory != nullptr && memory->is_nearly_exhausted()) {
    // The delay is random, so that the replicas of one host then load their snapshots in turn.
    const Duration delay(context_.environment.generate_random() %
                         static_cast<std::uint64_t>(max_snapshot_backoff_.count()));
    snapshot_retry_time_ = now + delay;
    max_snapshot_backoff_ = std::min(2 * max_snapshot_backoff_, kMaxSnapshotBackoff);
    receiver_.reset();
    spdlog::warn("{}: discarded a partial snapshot for lack of memory; retrying in {} ms",
                 format_node_id(context_.config.id), delay / 1ms);
  }
  // A snapshot stays in memory until the disk has stored it.
  const bool has_unstored_snapshot =
      context_.writer.get_durable_index() < context_.log.get_base().index;
  return !has_unstored_snapshot && now >= snapshot_retry_time_;
}

void Follower::reject_append(const Append& append) {
  // The uncommitted suffix is short, so a conflict resends all of it instead of searching it.
  const Log& log = context_.log;
  const bool is_conflict = append.previous.index <= log.get_last_index();
  rejection_ = {append.sequence, is_conflict ? log.get_commit_index() : log.get_last_index()};
  reply_time_ = kImmediately;
}

void Follower::receive_snapshot(const Append& append, const SnapshotPart& part) {
  if (receiver_ && part.transfer_id < receiver_->get_progress().transfer_id) {
    return;
  }
  // Held locally, so that an exception discards the partly loaded state.
  std::unique_ptr<SnapshotReceiver> receiver = std::move(receiver_);
  if (!receiver || part.transfer_id > receiver->get_progress().transfer_id) {
    receiver = std::make_unique<SnapshotReceiver>(context_.state_machine, append.previous, part);
  }
  if (!receiver->add_part(append.previous, part)) {
    reject_append(append);
  }
  if (!receiver->is_complete()) {
    receiver_ = std::move(receiver);
    return;
  }
  context_.writer.install_snapshot(receiver->finish_snapshot());
  verified_index_ = append.previous.index;
  rejection_.reset();
  spdlog::info("{}: installed a snapshot at index {}", format_node_id(context_.config.id),
               append.previous.index);
}

void Follower::append_entries(const Append& append) {
  LogIndex index = append.previous.index;
  for (const AppendEntry& entry : append.entries) {
    if (!match_position({entry.term, ++index})) {
      context_.writer.append_entry({index, entry.term, share_bytes(Bytes(entry.command))});
    }
  }
  verified_index_ = std::min(std::max(verified_index_, index), context_.log.get_last_index());
  // Entries after verified_index_ may come from another leader.
  context_.log.raise_commit_index(std::min(append.commit_index, verified_index_));
  if (rejection_ && rejection_->sequence < append.sequence) {
    rejection_.reset();
  }
  if (receiver_ && receiver_->get_progress().transfer_id < append.sequence) {
    receiver_.reset();
  }
}

LogIndex Follower::get_match_index() const {
  return std::min(verified_index_, context_.writer.get_durable_index());
}

TimePoint Follower::get_send_time(PeerIndex peer) const {
  if (leader_ != peer) {
    return kNever;
  }
  return get_match_index() > reported_index_ ? kImmediately : reply_time_;
}

AppendReply Follower::take_reply() {
  reported_index_ = get_match_index();
  reply_time_ = kNever;
  return {.match_index = reported_index_,
          .read_number = read_number_,
          .rejection = std::exchange(rejection_, std::nullopt),
          .snapshot = receiver_ ? std::optional(receiver_->get_progress()) : std::nullopt,
          .cpu_wait_percent = context_.cpu_meter.get_wait_percent()};
}

}  // namespace tallytree::raft
