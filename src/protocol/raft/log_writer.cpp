#include "protocol/raft/log_writer.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"

namespace tallytree::raft {

LogWriter::LogWriter(LogStore& store, Log& log, HardState hard_state)
    : store_(store),
      log_(log),
      hard_state_(hard_state),
      submitted_index_(log.get_last_index()),
      durable_index_(log.get_last_index()) {}

void LogWriter::set_hard_state(TermAndVote state) {
  TALLYTREE_ASSERT(state.term >= hard_state_.term);
  hard_state_.term = state.term;
  hard_state_.voted_for = state.voted_for;
  next_write_.hard_state = hard_state_;
}

void LogWriter::set_incarnations(const GroupIncarnations& incarnations) {
  hard_state_.incarnations = incarnations;
  next_write_.hard_state = hard_state_;
}

void LogWriter::raise_reserved_term(Term term) {
  if (term > hard_state_.reserved_term) {
    hard_state_.reserved_term = term;
    next_write_.hard_state = hard_state_;
  }
}

void LogWriter::set_log_incomplete(bool is_incomplete) {
  if (std::exchange(hard_state_.is_log_incomplete, is_incomplete) != is_incomplete) {
    next_write_.hard_state = hard_state_;
  }
}

void LogWriter::merge_majority_losses(const MajorityLosses& losses) {
  MajorityLosses& stored = hard_state_.majority_losses;
  const MajorityLosses merged = {std::max(stored.detected_count, losses.detected_count),
                                 std::max(stored.resolved_count, losses.resolved_count)};
  if (std::exchange(stored, merged) != merged) {
    next_write_.hard_state = hard_state_;
  }
}

void LogWriter::append_entry(LogEntry entry) {
  if (entry.index <= submitted_index_) {
    submitted_index_ = entry.index - 1;
    invalidate_after(submitted_index_);
  }
  log_.append_entry(std::move(entry));
}

void LogWriter::install_snapshot(Snapshot snapshot) {
  invalidate_after(log_.get_commit_index());
  log_.reset_to_snapshot({snapshot.last_term, snapshot.last_index});
  submitted_index_ = snapshot.last_index;
  next_write_.installed_snapshot = std::move(snapshot);
}

void LogWriter::invalidate_after(LogIndex index) {
  durable_index_ = std::min(durable_index_, index);
  for (PendingWrite& write : pending_writes_) {
    write.last_index = std::min(write.last_index, index);
  }
}

bool LogWriter::has_unsubmitted_changes() const {
  return next_write_.hard_state || next_write_.installed_snapshot ||
         submitted_index_ < log_.get_last_index();
}

void LogWriter::submit_changes(TimePoint now) {
  if (!has_unsubmitted_changes()) {
    return;
  }
  LogWrite write = std::exchange(next_write_, {});
  write.entries.reserve(log_.get_last_index() - submitted_index_);
  while (submitted_index_ < log_.get_last_index()) {
    write.entries.push_back(log_.get_entry(++submitted_index_));
  }
  write.commit_index = log_.get_commit_index();
  const bool has_hard_state = write.hard_state.has_value();
  const WriteNumber number = store_.submit_write(std::move(write));
  if (has_hard_state) {
    hard_state_write_ = number;
  }
  if (pending_writes_.empty()) {
    progress_time_ = now;
  }
  pending_writes_.push_back({number, submitted_index_, now});
}

void LogWriter::submit_repair(Snapshot snapshot, TimePoint now) {
  TALLYTREE_ASSERT(snapshot.last_index == log_.get_applied_index());
  submitted_index_ = snapshot.last_index;
  next_write_.hard_state = hard_state_;
  next_write_.installed_snapshot = std::move(snapshot);
  next_write_.is_repair = true;
  submit_changes(now);
}

bool LogWriter::has_completed_writes() const {
  // The call also reports a failure of the store's background work, which needs no pending write.
  const WriteNumber durable_write = store_.get_durable_write();
  return !pending_writes_.empty() && pending_writes_.front().number <= durable_write;
}

bool LogWriter::poll_writes(TimePoint now) {
  const WriteNumber previous_write = durable_write_;
  while (has_completed_writes()) {
    durable_write_ = pending_writes_.front().number;
    durable_index_ = pending_writes_.front().last_index;
    last_write_duration_ = now - pending_writes_.front().submit_time;
    pending_writes_.pop_front();
    progress_time_ = now;
  }
  return durable_write_ != previous_write;
}

LogPosition LogWriter::get_durable_position() const {
  return durable_index_ < log_.get_base().index ? LogPosition{} : log_.get_position(durable_index_);
}

bool LogWriter::is_hard_state_durable() const {
  return !next_write_.hard_state && hard_state_write_ <= durable_write_;
}

bool LogWriter::is_stalled(TimePoint now, Duration timeout) const {
  return !pending_writes_.empty() && now - progress_time_ >= timeout;
}

}  // namespace tallytree::raft
