#pragma once

#include <array>
#include <cstdint>

#include "base/metrics/histogram.h"
#include "base/time.h"

namespace tallytree::net {

// Totals for one direction. Sizes include the length prefix and exclude TLS overhead.
struct TrafficTotals {
  std::uint64_t frame_count = 0;
  metrics::Histogram frame_sizes;
};

// Counts a node's frames, and the most that it sent plus received in any second. Not thread-safe.
// Precondition: `now` never decreases between calls.
class TrafficMeter {
 public:
  // A sent frame's size is known only once it is packed, which may be later.
  void record_sent(TimePoint now) { record_frame(sent_, now); }
  void record_sent_size(std::size_t size) { sent_.frame_sizes.record_value(size); }
  void record_received(std::size_t size, TimePoint now) {
    record_frame(received_, now);
    received_.frame_sizes.record_value(size);
  }

  [[nodiscard]] const TrafficTotals& get_sent() const { return sent_; }
  [[nodiscard]] const TrafficTotals& get_received() const { return received_; }
  // Never underestimates: the window is between 1000 and 1001 ms long.
  [[nodiscard]] std::uint64_t get_peak_rate() const { return peak_count_; }

 private:
  static constexpr std::int64_t kBucketCount = 1001;

  void record_frame(TrafficTotals& totals, TimePoint now);

  TrafficTotals sent_;
  TrafficTotals received_;
  // A ring of frame counts per millisecond, which ends at `last_millisecond_`.
  std::array<std::uint32_t, kBucketCount> buckets_{};
  std::int64_t last_millisecond_ = 0;
  std::uint64_t window_count_ = 0;
  std::uint64_t peak_count_ = 0;
};

}  // namespace tallytree::net
