#pragma once

#include <cstdint>
#include <deque>

#include "base/mapped_arena.h"
#include "protocol/raft/messages.h"
#include "protocol/raft/state_machine.h"

namespace tallytree::raft {

// Returns the bytes that `entry` counts for in every size limit.
[[nodiscard]] inline std::uint64_t get_entry_size(const LogEntry& entry) {
  return entry.command.view.size() + sizeof(LogEntry);
}

// The in-memory tail of the log: the entries after `base`.
// Invariant: base.index <= applied_index <= commit_index <= last.index.
class Log {
 public:
  [[nodiscard]] LogPosition get_base() const { return base_; }
  [[nodiscard]] LogPosition get_last() const { return get_position(get_last_index()); }
  [[nodiscard]] LogIndex get_last_index() const { return base_.index + entries_.size(); }
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] LogIndex get_applied_index() const { return applied_index_; }
  // Returns how often append_entry has replaced entries.
  [[nodiscard]] std::uint64_t get_truncation_count() const { return truncation_count_; }
  // Returns the bytes of the entries that only a lagging follower still needs.
  [[nodiscard]] std::uint64_t get_backlog_size() const { return arena_size_; }
  // Precondition: base.index <= index <= last.index.
  [[nodiscard]] LogPosition get_position(LogIndex index) const;
  // Precondition: base.index < index <= last.index.
  [[nodiscard]] const LogEntry& get_entry(LogIndex index) const;
  // `position` is from the current leader's log, so it matches any discarded, committed entry.
  [[nodiscard]] bool contains(LogPosition position) const;

  // Replaces the entries from entry.index on.
  // Precondition: commit_index < entry.index <= last.index + 1.
  void append_entry(LogEntry entry);
  // Removes the entries after `index`. Precondition: commit_index <= index <= last.index.
  void truncate_after(LogIndex index);
  // Discards every entry. The state machine holds the snapshot at `base`.
  void reset_to_snapshot(LogPosition base);
  // Ignores an `index` below the commit index. Precondition: index <= last.index.
  void raise_commit_index(LogIndex index);
  // Applies committed entries up to `max_index`, and stops once they total `max_size` bytes.
  void apply_entries(StateMachine& state_machine, LogIndex max_index, std::uint64_t max_size);
  // Discards applied entries up to `max_index` while they exceed `retained_size` bytes or the
  // entry count that goes with it. One call frees at most a few MiB.
  void discard_entries(LogIndex max_index, std::uint64_t retained_size);
  [[nodiscard]] Snapshot create_snapshot(const StateMachine& state_machine) const;

 private:
  // Moves the oldest commands out of the heap while it has more than `max_size` bytes of them.
  void move_entries_to_arena(std::uint64_t max_size);

  LogPosition base_;
  std::deque<LogEntry> entries_;
  LogIndex commit_index_ = 0;
  LogIndex applied_index_ = 0;
  std::uint64_t truncation_count_ = 0;
  std::uint64_t applied_size_ = 0;  // Of the applied entries in entries_.
  // Holds the commands of the first entries, which only a lagging follower still needs.
  MappedArena arena_;
  std::size_t arena_entry_count_ = 0;
  std::uint64_t arena_size_ = 0;
};

}  // namespace tallytree::raft
