#include "server/node/memory_monitor.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/block_pool.h"

namespace tallytree {
namespace {

// A shard at its planned peak adds 3 MB of keys in this time.
constexpr Duration kSampleInterval = 100ms;
// Applies while another copy of the state would not fit. A snapshot adds 3 MB in this time.
constexpr Duration kScarceSampleInterval = 10ms;
// malloc_trim blocks the main thread's allocations while it runs.
constexpr Duration kTrimInterval = 2s;
// When the state has shrunk by this size, the heap is trimmed for this long, because a snapshot
// that is being written or sent still has the memory.
constexpr std::uint64_t kMinDeletionSize = std::uint64_t{4} << 20U;
constexpr Duration kDeletionTrimDuration = 10s;

// A follower that receives a snapshot holds its state twice. The last fifth is for the log's tail,
// filters and buffers, which are not refused.
std::uint64_t compute_budget(std::uint64_t configured_budget, const net::MemoryReading& reading) {
  return configured_budget != 0 ? configured_budget
                                : (reading.used_size + reading.available_size) / 5 * 2;
}

}  // namespace

void limit_malloc_arenas() {
  if (std::min(net::read_soft_limit(RLIMIT_AS), net::read_soft_limit(RLIMIT_DATA)) !=
      RLIM_INFINITY) {
    mallopt(M_ARENA_MAX, 2);  // NOLINT(concurrency-mt-unsafe)
  }
}

std::uint64_t read_memory_budget(std::uint64_t configured_budget) {
  return compute_budget(configured_budget,
                        net::MemoryLimits().read_memory(get_released_pool_size()));
}

MemoryMonitor::MemoryMonitor(std::uint64_t configured_budget, std::uint64_t peer_count)
    : configured_budget_(configured_budget), peer_count_(peer_count) {
  update_usage();
  thread_ = std::jthread([this](const std::stop_token& stop_token) { monitor_usage(stop_token); });
}

MemoryUsage MemoryMonitor::get_usage() const {
  const std::uint64_t budget_size = budget_size_;
  return {std::max(allocated_size_ + reserved_size_, is_full_ ? budget_size : 0), budget_size};
}

std::uint64_t MemoryMonitor::record_state(const StateMemory& memory) {
  stored_size_ = memory.stored_size;
  reserved_size_ = memory.reserved_size;
  const MemoryUsage usage = get_usage();
  return usage.budget_size - std::min(usage.used_size, usage.budget_size);
}

net::MemoryReading MemoryMonitor::read_memory() const {
  const std::uint64_t previous_backlog_size = backlog_size_;
  const net::MemoryReading reading =
      limits_.read_memory(get_released_pool_size(), {peer_count_, reserved_size_});
  // The backlog can grow or shrink during the reading.
  const std::uint64_t backlog_size =
      std::min(reading.used_size, std::max(previous_backlog_size, backlog_size_.load()));
  return {reading.used_size - backlog_size, reading.available_size + backlog_size};
}

void MemoryMonitor::update_usage() {
  const TimePoint now = std::chrono::steady_clock::now();
  const std::uint64_t stored_size = stored_size_;
  if (stored_size + kMinDeletionSize <= peak_stored_size_) {
    peak_stored_size_ = 0;
    deletion_trim_end_time_ = now + kDeletionTrimDuration;
  }
  peak_stored_size_ = std::max(peak_stored_size_, stored_size);
  net::MemoryReading reading = read_memory();
  // Free heap memory, such as that of a deleted sale, is resident until it is trimmed. It is no
  // reason for a refusal, so only the usage after the trim is published.
  if ((reading.used_size + reserved_size_ >= compute_budget(configured_budget_, reading) ||
       now < deletion_trim_end_time_) &&
      now >= next_trim_time_) {
    malloc_trim(0);
    next_trim_time_ = now + kTrimInterval;
    reading = read_memory();
  }
  const std::uint64_t used_size = reading.used_size + reserved_size_;
  const std::uint64_t budget_size = compute_budget(configured_budget_, reading);
  const bool is_full = latch_.record_sample(used_size, budget_size, now);
  if (is_full_.exchange(is_full) != is_full) {
    spdlog::warn("{} the memory budget: {} of {} MiB used", is_full ? "reached" : "back below",
                 used_size >> 20U, budget_size >> 20U);
  }
  allocated_size_ = reading.used_size;
  budget_size_ = budget_size;
  is_nearly_exhausted_ = reading.available_size < (reading.used_size + reading.available_size) / 10;
  sample_interval_ =
      reading.available_size < reading.used_size ? kScarceSampleInterval : kSampleInterval;
}

void MemoryMonitor::monitor_usage(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(sample_interval_);
    update_usage();
  }
}

}  // namespace tallytree
