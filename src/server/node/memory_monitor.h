#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

#include "base/time.h"
#include "io/net/resource_limits.h"

namespace tallytree {

struct MemoryUsage {
  std::uint64_t used_size = 0;
  std::uint64_t budget_size = 0;

  [[nodiscard]] bool is_full() const { return used_size >= budget_size; }
};

// Under RLIMIT_AS or RLIMIT_DATA, makes all threads but the main one share a malloc arena, because
// each arena maps tens of MiB that it does not use. Call it before any other thread starts.
void limit_malloc_arenas();

// Returns what a MemoryMonitor with this argument would report now.
[[nodiscard]] std::uint64_t read_memory_budget(std::uint64_t configured_budget);

// Compares a replica's memory with its budget, on a thread of its own, because reading a cgroup's
// statistics can block. See journal/memory-budget.md. Thread-safe.
class MemoryMonitor {
 public:
  // A `configured_budget` of 0 selects the default, here and below.
  explicit MemoryMonitor(std::uint64_t configured_budget);

  void set_configured_budget(std::uint64_t size) { configured_budget_ = size; }
  [[nodiscard]] MemoryUsage get_usage() const { return {used_size_, budget_size_}; }

 private:
  [[nodiscard]] MemoryUsage read_usage() const;
  void update_usage();
  void monitor_usage(const std::stop_token& stop_token);

  net::MemoryLimits limits_;
  std::atomic<std::uint64_t> configured_budget_;
  std::atomic<std::uint64_t> used_size_ = 0;
  std::atomic<std::uint64_t> budget_size_ = 0;
  // Only update_usage accesses these two.
  TimePoint next_trim_time_;
  bool was_full_ = false;
  std::jthread thread_;
};

}  // namespace tallytree
