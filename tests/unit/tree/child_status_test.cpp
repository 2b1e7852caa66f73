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

  TimePoint now{1h};
  CpuEnvironment environment;
  Downlink downlink{environment, *this};
};

TEST_F(ChildStatusTest, GatewaySeeksUntilItIsSilent) {
  connect_child({Role::kGateway, 0, 0}, false);
  connect_child({Role::kGateway, 0, 1}, true);
  EXPECT_EQ(downlink.get_child_status(now).seeking, 0b10);
  EXPECT_EQ(downlink.get_child_status(now).silent, 0);
  EXPECT_EQ(downlink.get_child_status(now + kRecentFrameAge).seeking, 0);
  EXPECT_EQ(downlink.get_child_status(now + kRecentFrameAge).silent, 0b11);
}

TEST_F(ChildStatusTest, UnknownChildIsSilentOnceItHasHadTimeToConnect) {
  EXPECT_EQ(downlink.get_child_status(now + kWatermarkTimeout - 1ms).silent, 0);
  now += kWatermarkTimeout;
  connect_child({Role::kGateway, 0, 0}, false);
  EXPECT_EQ(downlink.get_child_status(now).silent, kAllChildren - 1);
}

TEST_F(ChildStatusTest, OnlyAMajorityOfCombinersSeeks) {
  connect_child({Role::kCombiner, 0, 0}, true);
  connect_child({Role::kCombiner, 0, 1}, false);
  EXPECT_EQ(downlink.get_child_status(now).seeking, 0);
  connect_child({Role::kCombiner, 0, 2}, true);
  EXPECT_EQ(downlink.get_child_status(now).seeking, 0b101);
}

}  // namespace
}  // namespace tallytree
