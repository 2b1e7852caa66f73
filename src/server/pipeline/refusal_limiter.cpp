#include "server/pipeline/refusal_limiter.h"

#include "protocol/wire/timing.h"

namespace tallytree {

Duration RefusalLimiter::get_refusal_delay(TimePoint now) {
  if (now - sample_time_ >= kMaxQueueDelay) {
    sample_contention(now);
  }
  return std::chrono::duration_cast<Duration>(kContendedRefusalInterval * contention_) *
         static_cast<Duration::rep>(paused_count_ + 1);
}

void RefusalLimiter::sample_contention(TimePoint now) {
  // Only refusals cause samples, so an old one is from before this overload.
  const bool is_recent = now - std::exchange(sample_time_, now) < kRequestTimeout;
  const CpuUsage previous = std::exchange(sampled_usage_, read_cpu_usage_());
  const std::chrono::duration<double> running = sampled_usage_.running_time - previous.running_time;
  const std::chrono::duration<double> waiting = sampled_usage_.waiting_time - previous.waiting_time;
  contention_ = is_recent && waiting > running ? (waiting - running) / (waiting + running) : 0;
}

}  // namespace tallytree
