#include "protocol/tree/batch_clock.h"

#include <algorithm>
#include <utility>

namespace tallytree {
namespace {

// The interval is at least this multiple of a wakeup's wait for a core.
constexpr int kCpuWaitFactor = 12;
// More batches than this per round trip cost more CPU time than they save in waiting.
constexpr int kMaxBatchesPerRoundTrip = 4;
// The weight of a new round trip in their moving average is the inverse of this.
constexpr int kRoundTripSmoothing = 4;

}  // namespace

TimePoint BatchClock::get_send_time(bool awaits_answers) const {
  const bool waits_for_answers = is_busy_ && awaits_answers && !is_released_;
  return std::max(pacer_.get_send_time(),
                  waits_for_answers ? batch_time_ + interval_ * 3 / 2 : TimePoint::min());
}

void BatchClock::record_batch(std::size_t request_count, Duration granted_interval, TimePoint now) {
  sample_cpu_wait(now);
  // The round trips before an idle period say nothing about the next one.
  if (batch_time_ != TimePoint() && now - batch_time_ > kMaxQueueDelay) {
    mean_round_trip_ = {};
  }
  const Duration cost_interval =
      std::max(kCpuWaitFactor * mean_cpu_wait_, mean_round_trip_ / kMaxBatchesPerRoundTrip);
  interval_ = std::max(granted_interval, std::min(cost_interval, kMaxBatchInterval));
  // A heartbeat carries requests ahead of the pacer, and charging it would accumulate a debt.
  if (pacer_.can_send(now)) {
    pacer_.record_send(now, interval_);
  }
  is_busy_ = request_count > 1 || now - batch_time_ < 2 * interval_;
  batch_time_ = now;
  is_released_ = false;
}

void BatchClock::record_round_trip(Duration round_trip) {
  mean_round_trip_ += (std::min(round_trip, kTargetDelay) - mean_round_trip_) / kRoundTripSmoothing;
  // One fast round trip proves that the saturation has ended.
  mean_round_trip_ = std::min(mean_round_trip_, round_trip);
}

void BatchClock::record_answers(TimePoint now) {
  is_released_ = is_released_ || now - batch_time_ >= interval_ / 2;
}

void BatchClock::sample_cpu_wait(TimePoint now) {
  if (now - sample_time_ < kCpuSampleInterval) {
    return;
  }
  const Duration elapsed = now - std::exchange(sample_time_, now);
  const CpuUsage previous = std::exchange(sampled_usage_, environment_.read_cpu_usage());
  // The first sample would cover the start of the process.
  if (previous.wait_count > 0 && sampled_usage_.wait_count > previous.wait_count) {
    const Duration wait =
        (sampled_usage_.waiting_time - previous.waiting_time) /
        static_cast<Duration::rep>(sampled_usage_.wait_count - previous.wait_count);
    mean_cpu_wait_ += (std::min(wait, kMaxBatchInterval) - mean_cpu_wait_) *
                      std::min(elapsed, kCpuAveragingTime).count() / kCpuAveragingTime.count();
  }
}

}  // namespace tallytree
