#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "protocol/raft/log.h"

namespace tallytree::raft {

// The part of the hard state that elections change.
struct TermAndVote {
  Term term = 0;
  std::optional<std::uint8_t> voted_for;
};

// Changes the hard state and the log, collects the changes into writes, and tracks which of them
// are durable. `store` and `log` must outlive it.
class LogWriter {
 public:
  // `log` and `hard_state` are the result of replaying `store`.
  LogWriter(LogStore& store, Log& log, HardState hard_state);

  [[nodiscard]] const HardState& get_hard_state() const { return hard_state_; }
  [[nodiscard]] Term get_term() const { return hard_state_.term; }
  void set_hard_state(TermAndVote state);
  void set_incarnations(const GroupIncarnations& incarnations);
  // Ignores a `term` at or below HardState::reserved_term.
  void raise_reserved_term(Term term);
  void set_log_incomplete(bool is_incomplete);
  // Raises each stored count to the one in `losses`.
  void merge_majority_losses(const MajorityLosses& losses);
  // As Log::append_entry.
  void append_entry(LogEntry entry);
  // Replaces the log. The state machine has already loaded `snapshot`.
  void install_snapshot(Snapshot snapshot);

  [[nodiscard]] bool has_unsubmitted_changes() const;
  // Submits all changes as one write, if there are any.
  void submit_changes(TimePoint now);
  // Submits the hard state, `snapshot` and every later entry as a repair of the store.
  void submit_repair(Snapshot snapshot, TimePoint now);
  // Processes completed writes. Returns true if there were any.
  bool poll_writes(TimePoint now);
  [[nodiscard]] bool has_completed_writes() const;

  [[nodiscard]] LogIndex get_submitted_index() const { return submitted_index_; }
  // The store holds the in-memory log up to this index.
  [[nodiscard]] LogIndex get_durable_index() const { return durable_index_; }
  // Returns the empty position while an installed snapshot is not durable.
  [[nodiscard]] LogPosition get_durable_position() const;
  // True implies that every change made before the hard state's last one is durable too.
  [[nodiscard]] bool is_hard_state_durable() const;
  // Returns the time that the last completed write took from its submission.
  [[nodiscard]] Duration get_last_write_duration() const { return last_write_duration_; }
  // Returns true if writes are pending and none has completed for `timeout`.
  [[nodiscard]] bool is_stalled(TimePoint now, Duration timeout) const;

 private:
  struct PendingWrite {
    WriteNumber number = 0;
    LogIndex last_index = 0;
    TimePoint submit_time;
  };

  // Records that the entries after `index` in the store no longer equal those in memory.
  void invalidate_after(LogIndex index);

  LogStore& store_;
  Log& log_;
  HardState hard_state_;
  LogWrite next_write_;  // Its entries and commit_index are set on submission.
  std::deque<PendingWrite> pending_writes_;
  WriteNumber hard_state_write_ = 0;
  WriteNumber durable_write_ = 0;
  LogIndex submitted_index_;
  LogIndex durable_index_;
  TimePoint progress_time_;
  Duration last_write_duration_{};
};

}  // namespace tallytree::raft
