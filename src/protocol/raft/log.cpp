#include "protocol/raft/log.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"

namespace tallytree::raft {
namespace {

// The shared_ptr control block with its string, and malloc's overhead for the command.
constexpr std::uint64_t kEntryAllocationSize = 88;
// A retained size allows one entry for each kRetainedSizePerEntry bytes. Small entries would
// otherwise take hours to fill it, and cover far more time than a follower needs.
constexpr std::uint64_t kRetainedSizePerEntry = 4096;
constexpr std::uint64_t kMinRetainedEntryCount = 4096;
// Freeing more at once would stall the event loop.
constexpr std::uint64_t kMaxDiscardSize = std::uint64_t{8} << 20U;
// The heap holds this much more than the retained size, so that a short lag causes no copying.
constexpr std::uint64_t kHeapSlackSize = std::uint64_t{4} << 20U;

std::uint64_t estimate_memory_size(const LogEntry& entry) {
  return get_entry_size(entry) + kEntryAllocationSize;
}

}  // namespace

LogPosition Log::get_position(LogIndex index) const {
  return index == base_.index ? base_ : LogPosition{get_entry(index).term, index};
}

const LogEntry& Log::get_entry(LogIndex index) const {
  TALLYTREE_ASSERT(index > base_.index && index <= get_last_index());
  return entries_[index - base_.index - 1];
}

bool Log::contains(LogPosition position) const {
  return position.index < base_.index ||
         (position.index <= get_last_index() && get_position(position.index) == position);
}

void Log::append_entry(LogEntry entry) {
  truncate_after(entry.index - 1);
  entries_.push_back(std::move(entry));
}

void Log::truncate_after(LogIndex index) {
  TALLYTREE_ASSERT(index >= commit_index_ && index <= get_last_index());
  truncation_count_ += index < get_last_index() ? 1 : 0;
  entries_.resize(index - base_.index);
}

void Log::reset_to_snapshot(LogPosition base) {
  TALLYTREE_ASSERT(base.index >= commit_index_);
  base_ = base;
  entries_.clear();
  commit_index_ = base.index;
  applied_index_ = base.index;
  applied_size_ = 0;
  arena_entry_count_ = 0;
  arena_size_ = 0;
}

void Log::raise_commit_index(LogIndex index) {
  TALLYTREE_ASSERT(index <= get_last_index());
  commit_index_ = std::max(commit_index_, index);
}

void Log::apply_entries(StateMachine& state_machine, LogIndex max_index, std::uint64_t max_size) {
  const std::uint64_t initial_size = applied_size_;
  while (applied_index_ < std::min(commit_index_, max_index) &&
         applied_size_ - initial_size < max_size) {
    const LogEntry& entry = get_entry(applied_index_ + 1);
    if (!entry.command.view.empty()) {
      state_machine.apply_entry(entry);
    }
    ++applied_index_;
    applied_size_ += estimate_memory_size(entry);
  }
}

void Log::discard_entries(LogIndex max_index, std::uint64_t retained_size) {
  const std::uint64_t retained_count =
      std::max(kMinRetainedEntryCount, retained_size / kRetainedSizePerEntry);
  const std::uint64_t initial_size = applied_size_;
  while ((applied_size_ > retained_size || applied_index_ - base_.index > retained_count) &&
         base_.index < max_index) {
    if (initial_size - applied_size_ >= kMaxDiscardSize) {
      return;
    }
    const LogEntry& entry = entries_.front();
    base_ = {entry.term, entry.index};
    applied_size_ -= estimate_memory_size(entry);
    if (arena_entry_count_ > 0) {
      --arena_entry_count_;
      arena_size_ -= estimate_memory_size(entry);
    }
    entries_.pop_front();
  }
  move_entries_to_arena(retained_size + kHeapSlackSize);
}

void Log::move_entries_to_arena(std::uint64_t max_size) {
  while (applied_size_ - arena_size_ > max_size) {
    LogEntry& entry = entries_[arena_entry_count_++];
    entry.command = arena_.copy_bytes(entry.command.view);
    arena_size_ += estimate_memory_size(entry);
  }
}

Snapshot Log::create_snapshot(const StateMachine& state_machine) const {
  return {applied_index_, get_position(applied_index_).term, state_machine.create_snapshot()};
}

}  // namespace tallytree::raft
