#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

#include "protocol/replica/leader_policy.h"

namespace tallytree {

// Measures how late this machine wakes a sleeping thread. The thread is its own, so the node's work
// does not count, while a hypervisor that withholds cores does, even when the machine is idle.
class WakeupMonitor final : public HostMonitor {
 public:
  WakeupMonitor();

  [[nodiscard]] raft::HostReport get_report() const override {
    return {machine_id_, delay_us_.load(std::memory_order_relaxed)};
  }
  [[nodiscard]] Duration get_recent_delay() const override {
    return recent_delay_.load(std::memory_order_relaxed);
  }

 private:
  void measure_wakeups(const std::stop_token& stop_token);

  std::uint64_t machine_id_;
  std::atomic<std::uint32_t> delay_us_ = 0;
  std::atomic<Duration> recent_delay_{};
  std::jthread thread_;
};

}  // namespace tallytree
