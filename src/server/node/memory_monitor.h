#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

#include "base/time.h"
#include "io/net/resource_limits.h"
#include "protocol/raft/memory_account.h"
#include "protocol/replica/state_memory.h"
#include "server/node/budget_latch.h"

namespace tallytree {

struct MemoryUsage {
  // Includes StateMemory::reserved_size. At least the budget while the replica is full.
  std::uint64_t used_size = 0;
  std::uint64_t budget_size = 0;
};

// Under RLIMIT_AS or RLIMIT_DATA, makes all threads but the main one share a malloc arena, because
// each arena maps tens of MiB that it does not use. Call it before any other thread starts.
void limit_malloc_arenas();

// Returns what a MemoryMonitor with this argument would report now.
[[nodiscard]] std::uint64_t read_memory_budget(std::uint64_t configured_budget);

// Compares a replica's memory with its budget, on a thread of its own, because reading a cgroup's
// statistics can block. See journal/memory-budget.md. Thread-safe.
class MemoryMonitor final : public raft::MemoryAccount {
 public:
  // A `configured_budget` of 0 selects the default, here and below. `peer_count` is the number of
  // other shard replicas on this host. Keys are spread evenly, so each reserves as much as this
  // one.
  MemoryMonitor(std::uint64_t configured_budget, std::uint64_t peer_count);

  void set_configured_budget(std::uint64_t size) { configured_budget_ = size; }
  [[nodiscard]] MemoryUsage get_usage() const;
  [[nodiscard]] bool is_full() const { return is_full_; }
  // Returns the unused part of the budget.
  std::uint64_t record_state(const StateMemory& memory);

  // The backlog does not count as used. It takes the memory that a follower needs for a snapshot.
  [[nodiscard]] std::uint64_t get_max_backlog_size() const override { return budget_size_; }
  void set_backlog_size(std::uint64_t size) override { backlog_size_ = size; }
  [[nodiscard]] bool is_nearly_exhausted() const override { return is_nearly_exhausted_; }

 private:
  // Counts the backlog as available instead of used.
  [[nodiscard]] net::MemoryReading read_memory() const;
  void update_usage();
  void monitor_usage(const std::stop_token& stop_token);

  net::MemoryLimits limits_;
  std::atomic<std::uint64_t> configured_budget_;
  std::uint64_t peer_count_;
  std::atomic<std::uint64_t> stored_size_ = 0;
  std::atomic<std::uint64_t> reserved_size_ = 0;
  std::atomic<std::uint64_t> allocated_size_ = 0;
  std::atomic<std::uint64_t> budget_size_ = 0;
  std::atomic<bool> is_full_ = false;
  std::atomic<std::uint64_t> backlog_size_ = 0;
  std::atomic<bool> is_nearly_exhausted_ = false;
  // After the constructor, only thread_ accesses the rest.
  Duration sample_interval_{};
  BudgetLatch latch_;
  // The highest stored_size_ since the last deletion.
  std::uint64_t peak_stored_size_ = 0;
  TimePoint next_trim_time_;
  TimePoint deletion_trim_end_time_;
  std::jthread thread_;
};

}  // namespace tallytree
