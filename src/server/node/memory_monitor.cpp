#include "server/node/memory_monitor.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "base/block_pool.h"

namespace tallytree {
namespace {

// A shard at its planned peak adds 3 MB of keys in this time.
constexpr Duration kSampleInterval = 100ms;
// malloc_trim blocks the main thread's allocations while it runs.
constexpr Duration kTrimInterval = 2s;

// A follower that receives a snapshot holds its state twice. The last fifth is for the log's tail,
// filters, voids and offers, which are not refused.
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

MemoryMonitor::MemoryMonitor(std::uint64_t configured_budget)
    : configured_budget_(configured_budget) {
  update_usage();
  thread_ = std::jthread([this](const std::stop_token& stop_token) { monitor_usage(stop_token); });
}

MemoryUsage MemoryMonitor::read_usage() const {
  const net::MemoryReading reading = limits_.read_memory(get_released_pool_size());
  return {reading.used_size, compute_budget(configured_budget_, reading)};
}

void MemoryMonitor::update_usage() {
  MemoryUsage usage = read_usage();
  // Free heap memory, such as that of a deleted sale, is resident until it is trimmed. It is no
  // reason for a refusal, so only the usage after the trim is published.
  if (const TimePoint now = std::chrono::steady_clock::now();
      usage.is_full() && now >= next_trim_time_) {
    malloc_trim(0);
    next_trim_time_ = now + kTrimInterval;
    usage = read_usage();
  }
  if (std::exchange(was_full_, usage.is_full()) != usage.is_full()) {
    spdlog::warn("{} the memory budget: {} of {} MiB used", was_full_ ? "reached" : "back below",
                 usage.used_size >> 20U, usage.budget_size >> 20U);
  }
  used_size_ = usage.used_size;
  budget_size_ = usage.budget_size;
}

void MemoryMonitor::monitor_usage(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kSampleInterval);
    update_usage();
  }
}

}  // namespace tallytree
