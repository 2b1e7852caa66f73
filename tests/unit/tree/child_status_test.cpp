#include <gtest/gtest.h>

#include "cpu_environment.h"
#include "protocol/tree/downlink.h"

namespace tallytree {
namespace {

class ChildStatusTest : public testing::Test, public DownlinkHandler {
 protected:
  ChildStatusTest() { std::ignore = downlink.flush({.message_rate = kMessageBudget}, now); }

  void handle_run(const ReceivedRun& /*run*/, TimePoint /*now*/) override {}
  void connect_child(NodeId child, bool is_seeking_leader) {
    downlink.handle_connect(child);
    downlink.handle_frame(
        child, encode(UpHeader{.frame_number = 1, .is_seeking_leader = is_seeking_leader}), now);
  }
  [[nodiscard]] std::vector<NodeId> list_seeking_children() const {
    std::vector<NodeId> children;
    downlink.list_seeking_children(children, now);
    return children;
  }

  TimePoint now{1h};
  CpuEnvironment environment;
  Downlink downlink{environment, *this};
};

TEST_F(ChildStatusTest, GatewaySeeksUntilItIsSilent) {
  const NodeId gateway{Role::kGateway, 0, 1};
  connect_child({Role::kGateway, 0, 0}, false);
  connect_child(gateway, true);
  EXPECT_EQ(list_seeking_children(), std::vector{gateway});
  EXPECT_FALSE(downlink.is_child_silent(gateway, now));
  now += kRecentFrameAge;
  EXPECT_TRUE(list_seeking_children().empty());
  EXPECT_TRUE(downlink.is_child_silent(gateway, now));
}

TEST_F(ChildStatusTest, UnknownChildIsSilentOnceItHasHadTimeToConnect) {
  EXPECT_FALSE(downlink.is_child_silent({Role::kGateway, 0, 1}, now + kWatermarkTimeout - 1ms));
  now += kWatermarkTimeout;
  connect_child({Role::kGateway, 0, 0}, false);
  for (std::uint16_t index = 0; index < 200; ++index) {
    EXPECT_EQ(downlink.is_child_silent({Role::kGateway, 0, index}, now), index != 0) << index;
  }
}

TEST_F(ChildStatusTest, WatermarkCoversOnlyTheConnectedChildren) {
  for (const std::uint16_t index : {0, 1}) {
    const NodeId gateway{Role::kGateway, 0, index};
    downlink.handle_connect(gateway);
    downlink.handle_frame(
        gateway, encode(UpHeader{.frame_number = 1, .watermark = {.cut_count = 5U + index}}), now);
  }
  EXPECT_EQ(downlink.get_watermark().cut_count, 6);
  downlink.handle_disconnect({Role::kGateway, 0, 1});
  EXPECT_EQ(downlink.get_watermark().cut_count, 5);
}

// The backup parent of its gateways may be on the leader's side of the cut.
TEST_F(ChildStatusTest, OneCombinerSeeks) {
  connect_child({Role::kCombiner, 0, 0}, true);
  connect_child({Role::kCombiner, 0, 1}, false);
  connect_child({Role::kCombiner, 0, 2}, false);
  EXPECT_EQ(list_seeking_children(), (std::vector<NodeId>{{Role::kCombiner, 0, 0}}));
}

}  // namespace
}  // namespace tallytree
