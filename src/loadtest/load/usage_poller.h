#pragma once

#include <future>
#include <span>
#include <vector>

#include "loadtest/load/run_context.h"

namespace tallytree {

// Requests /v1/usage of each node about five times a second, from a thread of its own and over
// connections that stay open. A node that does not answer has no records.
class UsagePoller {
 public:
  // `run` and `nodes` must outlive this object.
  UsagePoller(RunContext& run, std::span<const PolledNode> nodes);
  UsagePoller(const UsagePoller&) = delete;
  UsagePoller& operator=(const UsagePoller&) = delete;
  ~UsagePoller() { is_stopping_ = true; }

  // Polls each node once more, and returns all records with their times on `clock`. Call it once.
  [[nodiscard]] std::vector<NodeUsage> finish_polling(RunClock clock);

 private:
  std::atomic<bool> is_stopping_ = false;
  std::future<std::vector<NodeUsage>> result_;
};

}  // namespace tallytree
