#include "io/net/traffic_meter.h"

#include <algorithm>
#include <utility>

namespace tallytree::net {

void TrafficMeter::record_frame(TrafficTotals& totals, TimePoint now) {
  ++totals.frame_count;

  const std::int64_t millisecond = now.time_since_epoch() / 1ms;
  last_millisecond_ = std::max(last_millisecond_, millisecond - kBucketCount);
  while (last_millisecond_ < millisecond) {
    window_count_ -= std::exchange(buckets_[++last_millisecond_ % kBucketCount], 0);
  }
  ++buckets_[millisecond % kBucketCount];
  peak_count_ = std::max(peak_count_, ++window_count_);
}

}  // namespace tallytree::net
