#include "base/metrics/exposition.h"

#include <gmock/gmock.h>

#include "base/metrics/process_usage.h"

namespace tallytree::metrics {
namespace {

TEST(HistogramTest, CountsUpperBoundInItsOwnBucket) {
  Histogram histogram;
  for (const std::uint64_t value : {0, 1, 2, 3, 4, 5}) {
    histogram.record_value(value);
  }
  histogram.record_duration(-1s);
  histogram.record_value(std::uint64_t{1} << 50U, 2);
  const auto& counts = histogram.get_bucket_counts();
  EXPECT_THAT(std::vector(counts.begin(), counts.begin() + 5), testing::ElementsAre(3, 1, 2, 1, 0));
  EXPECT_EQ(counts.back(), 2);
  EXPECT_EQ(histogram.get_sum(), 15 + (std::uint64_t{1} << 51U));
}

TEST(ExpositionTest, AccumulatesBucketsOutsideTheRange) {
  Histogram histogram;
  histogram.record_value(1);
  histogram.record_value(8);
  histogram.record_value(991);
  Exposition output;
  output.add_histogram("size", "Sizes.", histogram, {2, 3, 4});
  EXPECT_EQ(output.format_text(),
            "# HELP size Sizes.\n"
            "# TYPE size histogram\n"
            "size_count 3\n"
            "size_sum 250\n"
            "size_bucket{le=\"1\"} 1\n"
            "size_bucket{le=\"2\"} 2\n"
            "size_bucket{le=\"+Inf\"} 3\n");
}

TEST(ExpositionTest, GroupsSamplesAndEscapesLabels) {
  Exposition output;
  output.add_counter("calls_total", "Calls.", 1, {{"name", "a\"\n"}});
  output.add_counter("calls_total", "Calls.", 2, {{"name", "b"}});
  EXPECT_EQ(output.format_text(),
            "# HELP calls_total Calls.\n"
            "# TYPE calls_total counter\n"
            "calls_total{name=\"a\\\"\\n\"} 1\n"
            "calls_total{name=\"b\"} 2\n");
}

TEST(ProcessUsageTest, ReportsCpuTimeAndMemory) {
  const ProcessUsage usage = read_process_usage();
  EXPECT_GT(usage.cpu_seconds, 0);
  EXPECT_GT(usage.resident_bytes, 1 << 20);
}

}  // namespace
}  // namespace tallytree::metrics
