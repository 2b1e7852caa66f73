#include "server/pipeline/refusal_limiter.h"

namespace tallytree {
namespace {

// A thread that runs or waits for a core for this share of its time cannot read any faster.
constexpr double kSaturatedFraction = 0.9;

}  // namespace

Duration RefusalLimiter::get_refusal_delay(TimePoint now) {
  if (const auto sample = sampler_.take_sample(now)) {
    const std::chrono::duration<double> running = sample->running_time;
    const std::chrono::duration<double> waiting = sample->waiting_time;
    // The idle time during a pause is not spare.
    const bool has_spare_time = !std::exchange(has_recent_pause_, false) &&
                                running + waiting < kSaturatedFraction * sample->elapsed;
    // Only refusals cause samples, so a long one started before this overload.
    if (has_spare_time || sample->elapsed >= kRequestTimeout) {
      saturation_start_time_ = now;
    }
    const bool is_lasting = now - saturation_start_time_ >= kRequestTimeout;
    contention_ = is_lasting && waiting > running ? (waiting - running) / (waiting + running) : 0;
  }
  return std::chrono::duration_cast<Duration>(kContendedRefusalInterval * contention_) *
         static_cast<Duration::rep>(paused_count_ + 1);
}

void RefusalLimiter::record_close(TimePoint now) {
  saturation_start_time_ = now;
  contention_ = 0;
}

}  // namespace tallytree
