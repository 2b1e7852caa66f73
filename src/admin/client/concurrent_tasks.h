#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <future>
#include <vector>

namespace tallytree {

// Calls task(index) for each index below `task_count` on up to `max_thread_count` threads, of which
// the caller's is one. Rethrows an exception of a task once all threads have ended.
template <typename Task>
void run_concurrently(std::size_t task_count, std::size_t max_thread_count, const Task& task) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> threads;
  while (threads.size() < std::min(task_count, max_thread_count)) {
    threads.push_back(std::async(threads.empty() ? std::launch::deferred : std::launch::async, [&] {
      for (std::size_t index = next_index++; index < task_count; index = next_index++) {
        task(index);
      }
    }));
  }
  for (std::future<void>& thread : threads) {
    thread.get();
  }
}

}  // namespace tallytree
