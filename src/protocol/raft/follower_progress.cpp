#include "protocol/raft/follower_progress.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/raft/leader_timeout.h"
#include "protocol/wire/codec.h"
#include "protocol/wire/timing.h"

namespace tallytree::raft {

FollowerProgress::FollowerProgress(const Context& context)
    : context_(context), sent_index_(context.writer.get_submitted_index()) {}

bool FollowerProgress::is_healthy(TimePoint now) const {
  const bool is_trailing_by_design =
      !has_backlog_ && now - context_.config.trailing_interval < trailing_time_;
  const bool is_stalled = !in_flight_appends_.empty() && now - progress_time_ >= kAbsenceTimeout;
  return reply_time_ && now - *reply_time_ < kMaxElectionTimeout && is_electable_ &&
         match_index_ > 0 && !is_stalled &&
         (sent_index_ >= context_.log.get_commit_index() || is_trailing_by_design);
}

std::optional<LogIndex> FollowerProgress::get_required_index(TimePoint now) const {
  // A match index of 0 is unknown.
  const bool needs_snapshot = match_index_ > 0 && match_index_ < context_.log.get_base().index;
  if (!reply_time_ && (now >= retention_deadline_.value_or(kNever) || needs_snapshot)) {
    return std::nullopt;
  }
  return sender_ ? sender_->get_position().index : match_index_;
}

void FollowerProgress::handle_disconnect() {
  reply_time_.reset();
  sender_.reset();
}

void FollowerProgress::handle_replacement() {
  handle_disconnect();
  match_index_ = 0;
  acknowledged_read_ = 0;
  is_restarting_ = true;
}

void FollowerProgress::advance_state(TimePoint now) {
  if (reply_time_ || !retention_deadline_) {
    retention_deadline_ = reply_time_.value_or(now) + kRetentionTimeout;
  }
  if (reply_time_ && now - *reply_time_ >= kAbsenceTimeout) {
    handle_disconnect();
  }
  if (sender_ && sender_->get_position().index < context_.log.get_base().index) {
    sender_.reset();
  }
}

void FollowerProgress::handle_reply(const AppendReply& reply, TimePoint now) {
  if (reply.match_index > context_.writer.get_submitted_index() || reply.read_number > sent_read_) {
    throw DecodeError("append reply has a match_index or read_number that was never sent");
  }
  reply_time_ = now;
  is_restarting_ = false;
  is_electable_ = reply.is_electable;
  flags_ = reply.flags;
  host_report_ = reply.host_report;
  link_report_ = reply.link_report;
  catch_up_pacer_.set_follower_wait_percent(reply.cpu_wait_percent);
  acknowledged_read_ = std::max(acknowledged_read_, reply.read_number);

  const bool is_rejected = reply.rejection && reply.rejection->sequence >= rewind_sequence_;
  if (sender_) {
    sender_->handle_progress(reply.snapshot, is_rejected);
  }
  if (is_rejected) {
    handle_rejection(*reply.rejection);
  }
  match_index_ = std::max(match_index_, reply.match_index);
  sent_index_ = std::max(sent_index_, match_index_);
  while (!in_flight_appends_.empty() && in_flight_appends_.front().last_index <= match_index_) {
    in_flight_size_ -= in_flight_appends_.front().size;
    in_flight_appends_.pop_front();
    progress_time_ = now;
  }

  if (sender_ && match_index_ >= sender_->get_position().index) {
    sender_.reset();
  } else if (!sender_ && is_rejected && sent_index_ < context_.log.get_base().index) {
    sender_.emplace(context_.config, context_.log.create_snapshot(context_.state_machine),
                    next_sequence_);
    snapshot_size_ = sender_->get_size();
    spdlog::info("{}: sending a snapshot at index {} to a follower at index {}",
                 format_node_id(context_.config.id), sender_->get_position().index, sent_index_);
  }
}

void FollowerProgress::handle_rejection(const Rejection& rejection) {
  sent_index_ = std::min(rejection.retry_index, context_.writer.get_submitted_index());
  // The follower may have lost acknowledged entries with its disk.
  match_index_ = std::min(match_index_, sent_index_);
  rewind_sequence_ = next_sequence_;
  in_flight_appends_.clear();
  in_flight_size_ = 0;
  heartbeat_time_ = kImmediately;
}

bool FollowerProgress::can_send_entries() const {
  // window_size suffices for a round trip of about kHeartbeatInterval.
  const ReplicaConfig& config = context_.config;
  const auto window_count = static_cast<std::uint64_t>(1 + config.round_trip / kHeartbeatInterval);
  return !sender_ && sent_index_ >= context_.log.get_base().index &&
         sent_index_ < context_.writer.get_submitted_index() &&
         in_flight_size_ < window_count * config.window_size;
}

TimePoint FollowerProgress::get_send_time(ReadNumber read_number, bool is_trailing) const {
  if (can_send_entries() || read_number > sent_read_) {
    return is_trailing ? std::min(trailing_time_, heartbeat_time_) : kImmediately;
  }
  return std::min(heartbeat_time_,
                  sender_ ? std::max(sender_->get_send_time(), part_time_) : kNever);
}

Append FollowerProgress::take_append(ReadNumber read_number, bool is_loaded, bool is_spare,
                                     TimePoint now) {
  const Log& log = context_.log;
  heartbeat_time_ = now + get_heartbeat_interval(is_loaded);
  sent_read_ = read_number;
  Append append = {.sequence = next_sequence_++,
                   .read_number = read_number,
                   .commit_index = log.get_commit_index(),
                   .is_loaded = is_loaded};
  catch_up_pacer_.renew_budget(
      sender_ ? CatchUpPacer::Content::kSnapshot : CatchUpPacer::Content::kEntries, now);
  if (sender_) {
    const bool has_budget = !is_spare || catch_up_pacer_.get_send_time() <= now;
    append.previous = sender_->get_position();
    append.snapshot = sender_->take_part(has_budget, now);
    if (is_spare) {
      catch_up_pacer_.record_part(*append.snapshot);
    }
    part_time_ = is_spare ? catch_up_pacer_.get_send_time() : kImmediately;
    return append;
  }
  // A follower behind the base rejects it, and only that rejection starts a snapshot.
  append.previous = log.get_position(std::max(sent_index_, log.get_base().index));
  if (can_send_entries()) {
    progress_time_ = in_flight_appends_.empty() ? now : progress_time_;
    // The budget follows the log's earlier rate, so a burst would make a current follower lag.
    const std::uint64_t max_size = is_spare && has_backlog_ ? catch_up_pacer_.get_max_frame_size()
                                                            : context_.config.batch_size;
    catch_up_pacer_.record_entries(add_entries(append, max_size));
    has_backlog_ = sent_index_ < context_.writer.get_submitted_index();
    const TimePoint backlog_time = is_spare ? catch_up_pacer_.get_send_time() : kImmediately;
    trailing_time_ = has_backlog_ ? backlog_time : now + context_.config.trailing_interval;
  }
  return append;
}

std::uint64_t FollowerProgress::add_entries(Append& append, std::uint64_t max_size) {
  std::uint64_t size = 0;
  while (sent_index_ < context_.writer.get_submitted_index() && size < max_size) {
    const LogEntry& entry = context_.log.get_entry(++sent_index_);
    append.entries.push_back({entry.term, entry.command.view});
    size += get_entry_size(entry);
  }
  in_flight_appends_.push_back({sent_index_, size});
  in_flight_size_ += size;
  return size;
}

}  // namespace tallytree::raft
