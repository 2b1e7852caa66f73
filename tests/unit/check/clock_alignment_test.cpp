#include "loadtest/check/clock_alignment.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

// The node's clock minus the generator's, and the two directions of the request.
struct Exchange {
  std::int64_t offset = 0;
  std::int64_t request_delay = 0;
  std::int64_t reply_delay = 0;
};

History create_history(const std::vector<Exchange>& exchanges, const std::string& node = "root-0") {
  History history;
  history.claims = {{{.scheduled_at = 10, .sent_at = 20, .completed_at = 30}}};
  history.subscriptions = {{{.ended_at = 50}}};
  NodeUsage usage{node};
  std::int64_t time = -1000;
  for (const auto [offset, request_delay, reply_delay] : exchanges) {
    usage.records.push_back({time,
                             time + request_delay + 7 + reply_delay,
                             {.clock_us = time + request_delay + offset, .handling_us = 7}});
    time += 200'000;
  }
  history.generators = {{.usage = {usage}}};
  return history;
}

TEST(ClockAlignmentTest, RemovesOffsetDespiteSlowRoundTripsUnderLoad) {
  std::vector histories = {
      create_history({{5'000'000, 100, 100}, {5'000'000, 90'000, 100}, {5'000'000, 100, 100}}),
      create_history({{5'104'000, 300, 300}, {5'104'000, 300, 70'000}, {5'104'000, 300, 300}})};
  const ClockAlignment alignment = align_clocks(histories).value_or(ClockAlignment());
  EXPECT_EQ(alignment.max_offset, 104'000);
  EXPECT_NEAR(alignment.uncertainty, 400, 2);
  EXPECT_EQ(histories[0].claims[0][0].sent_at, 20);
  EXPECT_EQ(histories[1].claims[0][0].sent_at, 104'020);
  EXPECT_EQ(histories[1].subscriptions[0][0].ended_at, 104'050);
  EXPECT_EQ(histories[1].subscriptions[0][0].alarm_at, kNoTime);
}

TEST(ClockAlignmentTest, UncertaintyCoversDriftAndTemporaryOffsets) {
  for (const std::size_t changed_count : {1, 10}) {
    std::vector<Exchange> exchanges(20, {0, 100, 100});
    std::vector histories = {create_history(exchanges)};
    std::fill_n(exchanges.begin() + 10, changed_count, Exchange{30'000, 100, 100});
    histories.push_back(create_history(exchanges));
    const ClockAlignment alignment = align_clocks(histories).value_or(ClockAlignment());
    EXPECT_EQ(alignment.max_offset, 15'000);
    EXPECT_NEAR(alignment.uncertainty, 15'200, 2);
  }
}

TEST(ClockAlignmentTest, NeedsOneNodeThatAnsweredEveryGenerator) {
  std::vector histories = {create_history({{}}), create_history({{}}, "root-1")};
  EXPECT_FALSE(align_clocks(histories));
  histories[0].generators[0].usage.push_back(histories[1].generators[0].usage[0]);
  EXPECT_TRUE(align_clocks(histories));
}

}  // namespace
}  // namespace tallytree
