#include "io/net/traffic_meter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

namespace tallytree::net {
namespace {

constexpr TimePoint kStart = TimePoint(1h);

TEST(TrafficMeterTest, CountsBurstAcrossSecondBoundary) {
  TrafficMeter meter;
  for (int index = 0; index < 10; ++index) {
    meter.record_sent(kStart + 900ms);
    meter.record_sent_size(100);
  }
  for (int index = 0; index < 5; ++index) {
    meter.record_received(8, kStart + 1800ms);
  }
  meter.record_sent(kStart + 24h);
  meter.record_sent_size(100);
  EXPECT_EQ(meter.get_peak_rate(), 15);
  EXPECT_EQ(meter.get_sent().frame_count, 11);
  EXPECT_EQ(meter.get_received().frame_sizes.get_sum(), 40);
}

TEST(TrafficMeterTest, PeakLiesBetweenExactWindowsOf1000And1001Milliseconds) {
  struct ExactWindow {
    void record_frame(TimePoint now) {
      times.push_back(now);
      while (times.front() < now - length) {
        times.pop_front();
      }
      peak_count = std::max(peak_count, times.size());
    }
    Duration length;
    std::deque<TimePoint> times;
    std::size_t peak_count = 0;
  };
  ExactWindow lower{1000ms};
  ExactWindow upper{1001ms};
  TrafficMeter meter;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  TimePoint now = kStart;
  for (int index = 0; index < 200'000; ++index) {
    now += random() % 5000 == 0 ? random() % 3000 * 1ms : random() % 400 * 1us;
    meter.record_sent(now);
    lower.record_frame(now);
    upper.record_frame(now);
    ASSERT_GE(meter.get_peak_rate(), lower.peak_count);
    ASSERT_LE(meter.get_peak_rate(), upper.peak_count);
  }
}

}  // namespace
}  // namespace tallytree::net
