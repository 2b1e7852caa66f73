#include <gtest/gtest.h>

#include "base/node_id.h"
#include "base/pacer.h"

namespace tallytree {
namespace {

TEST(NodeIdTest, ParsesWhatItFormats) {
  for (const char* text : {"root-4", "shard-62-0", "combiner-39", "gateway-799"}) {
    EXPECT_EQ(format_node_id(parse_node_id(text).value_or(NodeId())), text);
  }
}

TEST(NodeIdTest, RejectsOtherText) {
  for (const char* text : {"", "root", "root-5", "shard-1", "shard-63-0", "gateway-01",
                           "gateway--1", "gateway-65536", "gateway-1 ", "Gateway-1"}) {
    EXPECT_FALSE(parse_node_id(text)) << text;
  }
}

TEST(PacerTest, AllowsOneBurstAndThenOneFramePerInterval) {
  Pacer pacer;
  int frame_count = 0;
  const TimePoint start(1h);
  for (TimePoint now = start; now < start + 1s; now += 100us) {
    for (; pacer.can_send(now); ++frame_count) {
      pacer.record_send(now, 10ms);
    }
  }
  EXPECT_EQ(frame_count, 100 + Pacer::kBurstCount - 1);
}

}  // namespace
}  // namespace tallytree
