#include "server/pipeline/refusal_limiter.h"

namespace tallytree {

Duration RefusalLimiter::get_refusal_delay(TimePoint now) {
  if (const auto sample = sampler_.take_sample(now)) {
    // Only refusals cause samples, so a long one started before this overload.
    if (sample->elapsed >= kRequestTimeout) {
      overload_start_time_ = now;
    }
    const bool is_lasting = now - overload_start_time_ >= kRequestTimeout;
    const std::chrono::duration<double> running = sample->running_time;
    const std::chrono::duration<double> waiting = sample->waiting_time;
    contention_ = is_lasting && waiting > running ? (waiting - running) / (waiting + running) : 0;
  }
  return std::chrono::duration_cast<Duration>(kContendedRefusalInterval * contention_) *
         static_cast<Duration::rep>(paused_count_ + 1);
}

}  // namespace tallytree
