#pragma once

#include <cstddef>
#include <utility>

#include "base/cpu_sampler.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// Bounds the CPU time that a gateway spends on refusing claims while other processes need its core.
// Without the bound, clients that retry at once can take the shards' CPU time and so sustain the
// overload. The limit leaves claims unread, so it starts only after the gateway has had no spare
// time for kRequestTimeout, when its refusals are late anyway. It ends if a client does not wait. A
// gateway with a core of its own is never limited. See journal/bug-gateway-stops-reading.md.
//
// Each refusal adds a delay to its connection. A connection whose remaining delay reaches
// kMaxRefusalDelay is not read until that ends. Only those above an equal share of the rate wait.
class RefusalLimiter {
 public:
  explicit RefusalLimiter(CpuSampler::UsageReader read_cpu_usage)
      : sampler_(std::move(read_cpu_usage), kMaxQueueDelay) {}

  // Returns the delay for one refusal. The paused connections share the gateway's rate.
  [[nodiscard]] Duration get_refusal_delay(TimePoint now);

  void record_pause() {
    ++paused_count_;
    has_recent_pause_ = true;
  }
  void record_resume() { --paused_count_; }
  // Ends the limit, because a connection that it has paused is closed. Timeouts lose the seats in
  // flight and bring every unread claim back, which costs more than refusing them.
  void record_close(TimePoint now);

 private:
  CpuSampler sampler_;
  TimePoint saturation_start_time_;
  // 0 while the thread waits for a core no longer than it runs, and near 1 if it mostly waits.
  double contention_ = 0;
  std::size_t paused_count_ = 0;
  // Since the last sample.
  bool has_recent_pause_ = false;
};

}  // namespace tallytree
