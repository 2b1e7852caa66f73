#pragma once

#include <cstddef>
#include <utility>

#include "base/cpu_sampler.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// Bounds the CPU time that a gateway spends on refusing claims while other processes need its core.
// Without the bound, clients that retry at once can take the shards' CPU time and so sustain the
// overload. A gateway that has a core of its own is never limited. Nor is an overload shorter than
// kRequestTimeout, whose refusals would become client timeouts. See journal/plumbing.md.
//
// Each refusal adds a delay to its connection. A connection whose remaining delay reaches
// kMaxRefusalDelay is not read until that ends. Only those above an equal share of the rate wait.
class RefusalLimiter {
 public:
  explicit RefusalLimiter(CpuSampler::UsageReader read_cpu_usage)
      : sampler_(std::move(read_cpu_usage), kMaxQueueDelay) {}

  // Returns the delay for one refusal. The paused connections share the gateway's rate.
  [[nodiscard]] Duration get_refusal_delay(TimePoint now);

  void record_pause() { ++paused_count_; }
  void record_resume() { --paused_count_; }

 private:
  CpuSampler sampler_;
  TimePoint overload_start_time_;
  // 0 while the thread waits for a core no longer than it runs, and near 1 if it mostly waits.
  double contention_ = 0;
  std::size_t paused_count_ = 0;
};

}  // namespace tallytree
