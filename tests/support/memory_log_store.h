#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <stdexcept>
#include <utility>

#include "base/invariant.h"
#include "protocol/raft/log_store.h"

namespace tallytree::raft {

// An in-memory LogStore whose driver decides when writes and compactions complete. It outlives the
// replicas that use it: call `crash` between two of them. Not thread-safe.
class MemoryLogStore final : public LogStore {
 public:
  // The durable contents. A copy is a backup; the default value is an empty disk.
  struct Disk {
    HardState hard_state;
    std::optional<Snapshot> snapshot;
    std::deque<LogEntry> entries;  // Consecutive, from the index after the snapshot.
    LogIndex commit_index = 0;

    [[nodiscard]] LogIndex get_base_index() const { return snapshot ? snapshot->last_index : 0; }
    [[nodiscard]] LogIndex get_last_index() const { return get_base_index() + entries.size(); }
  };

  void replay_log(LogVisitor& visitor) override {
    TALLYTREE_ASSERT(durable_write_ == 0 && pending_writes_.empty());
    if (disk_.snapshot) {
      visitor.begin_snapshot(disk_.snapshot->last_index, disk_.snapshot->last_term);
      for (const SharedBytes& piece : disk_.snapshot->pieces) {
        visitor.visit_snapshot_piece(piece);
      }
      visitor.end_snapshot();
    }
    visitor.visit_write({.hard_state = disk_.hard_state});
    for (const LogEntry& entry : disk_.entries) {
      visitor.visit_write(
          {.entries = {entry}, .commit_index = std::min(entry.index, disk_.commit_index)});
    }
  }

  WriteNumber submit_write(LogWrite write) override {
    if (write.is_repair) {
      TALLYTREE_ASSERT(condition_ == StoreCondition::kDamaged);
      condition_ = StoreCondition::kRepairing;
    }
    pending_writes_.push_back(std::move(write));
    return get_submitted_write();
  }

  [[nodiscard]] WriteNumber get_durable_write() const override {
    if (has_failed_) {
      throw std::runtime_error("the store has failed");
    }
    return durable_write_;
  }
  [[nodiscard]] StoreCondition get_condition() const override { return condition_; }
  [[nodiscard]] std::uint64_t get_repair_count() const override { return repair_count_; }

  void start_compaction(Snapshot snapshot) override {
    TALLYTREE_ASSERT(!compaction_ && snapshot.last_index <= disk_.get_last_index());
    compaction_ = std::move(snapshot);
  }

  [[nodiscard]] bool is_compacting() const override { return compaction_.has_value(); }
  [[nodiscard]] std::uint64_t get_stored_size() const override { return stored_size_; }

  [[nodiscard]] WriteNumber get_submitted_write() const {
    return durable_write_ + pending_writes_.size();
  }
  [[nodiscard]] std::size_t get_pending_write_count() const { return pending_writes_.size(); }

  // Makes the submitted writes up to `last_write` durable.
  void complete_writes(WriteNumber last_write) {
    if (condition_ != StoreCondition::kIntact && !skip_to_repair(last_write)) {
      return;
    }
    for (; durable_write_ < last_write && !pending_writes_.empty(); ++durable_write_) {
      store_write(std::move(pending_writes_.front()));
      pending_writes_.pop_front();
    }
  }
  void complete_all_writes() { complete_writes(get_submitted_write()); }

  // Does nothing unless is_compacting(). A snapshot installed meanwhile takes precedence.
  void complete_compaction() {
    std::optional<Snapshot> snapshot = std::exchange(compaction_, std::nullopt);
    if (snapshot && snapshot->last_index > disk_.get_base_index()) {
      while (!disk_.entries.empty() && disk_.entries.front().index <= snapshot->last_index) {
        disk_.entries.pop_front();
      }
      disk_.snapshot = std::move(snapshot);
      recompute_stored_size();
    }
  }

  // Ends the process. The first `kept_write_count` unsynced writes survive; the other writes and a
  // running compaction are lost. Write numbers start again from 1.
  void crash(std::size_t kept_write_count = 0) {
    complete_writes(durable_write_ + std::min(kept_write_count, pending_writes_.size()));
    pending_writes_.clear();
    compaction_.reset();
    durable_write_ = 0;
    condition_ = StoreCondition::kIntact;
  }

  // Holds every write until a repair, which replaces the durable contents.
  void report_damage() {
    if (condition_ == StoreCondition::kIntact) {
      condition_ = StoreCondition::kDamaged;
    }
  }

  // As after an I/O error in a compaction.
  void report_failure() { has_failed_ = true; }

  [[nodiscard]] const Disk& get_disk() const { return disk_; }

  // Ends the process and replaces the durable contents.
  void restore_disk(Disk disk) {
    crash();
    disk_ = std::move(disk);
    recompute_stored_size();
  }
  void wipe_disk() { restore_disk({}); }

 private:
  static constexpr std::uint64_t kEntryOverhead = 24;

  // Discards the writes before the repair. Returns false unless that is at most `last_write`.
  bool skip_to_repair(WriteNumber last_write) {
    const auto repair = std::ranges::find_if(pending_writes_, &LogWrite::is_repair);
    const WriteNumber previous_write = durable_write_ + (repair - pending_writes_.begin());
    if (repair == pending_writes_.end() || previous_write >= last_write) {
      return false;
    }
    pending_writes_.erase(pending_writes_.begin(), repair);
    durable_write_ = previous_write;
    condition_ = StoreCondition::kIntact;
    ++repair_count_;
    disk_ = {};
    return true;
  }

  void store_write(LogWrite write) {
    disk_.hard_state = write.hard_state.value_or(disk_.hard_state);
    if (write.installed_snapshot) {
      disk_.snapshot = std::move(write.installed_snapshot);
      disk_.entries.clear();
      recompute_stored_size();
    }
    for (LogEntry& entry : write.entries) {
      TALLYTREE_ASSERT(entry.index > std::max(disk_.get_base_index(), disk_.commit_index));
      TALLYTREE_ASSERT(entry.index <= disk_.get_last_index() + 1);
      disk_.entries.resize(entry.index - disk_.get_base_index() - 1);
      stored_size_ += kEntryOverhead + entry.command.view.size();
      disk_.entries.push_back(std::move(entry));
    }
    TALLYTREE_ASSERT(write.commit_index <= disk_.get_last_index());
    disk_.commit_index = std::max(disk_.commit_index, write.commit_index);
  }

  void recompute_stored_size() {
    stored_size_ = 0;
    if (disk_.snapshot) {
      for (const SharedBytes& piece : disk_.snapshot->pieces) {
        stored_size_ += piece.view.size();
      }
    }
    for (const LogEntry& entry : disk_.entries) {
      stored_size_ += kEntryOverhead + entry.command.view.size();
    }
  }

  Disk disk_;
  std::uint64_t stored_size_ = 0;
  std::deque<LogWrite> pending_writes_;
  WriteNumber durable_write_ = 0;
  std::optional<Snapshot> compaction_;
  StoreCondition condition_ = StoreCondition::kIntact;
  std::uint64_t repair_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace tallytree::raft
