#include "protocol/replica/cut_policy.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "unit/raft/scripted_replica.h"

namespace tallytree {
namespace {

constexpr NodeId kCutGateway{Role::kGateway, 0, 0};
constexpr NodeId kServedGateway{Role::kGateway, 0, 1};

class CutPolicyTest : public testing::Test, public DownlinkHandler {
 protected:
  CutPolicyTest() {
    node.recover_unchanged();
    node.establish_leader();
    downlink.handle_connect(kCutGateway);
    downlink.handle_connect(kServedGateway);
  }

  void handle_run(const ReceivedRun& /*run*/, TimePoint /*now*/) override {}
  // Returns the first successor that the policy selects within `duration`.
  std::optional<raft::PeerIndex> run_for(Duration duration) {
    for (const TimePoint end_time = node.now + duration; node.now < end_time;) {
      for (const NodeId gateway : heard_gateways) {
        downlink.handle_frame(gateway, encode(UpHeader{.frame_number = 1, .is_active = true}),
                              node.now);
      }
      node.receive_reply(
          1, {.match_index = 2, .is_electable = true, .flags = flags, .link_report = reports[0]});
      node.receive_reply(2, {.match_index = 2, .is_electable = true, .link_report = reports[1]});
      if (const auto successor =
              policy.flush({.needs_root = needs_root, .children = &downlink}, node.now).successor) {
        return successor;
      }
    }
    return std::nullopt;
  }

  raft::ScriptedReplica node{raft::make_disk(1, {1})};
  Downlink downlink{node.environment, *this};
  CutPolicy policy{*node.replica};
  bool needs_root = false;
  raft::FollowerFlags flags = 0;
  std::vector<NodeId> heard_gateways{kServedGateway};
  std::array<raft::LinkReport, 2> reports{
      {{.seeking_children = {kCutGateway}}, {.seeking_children = {kCutGateway}}}};
};

TEST_F(CutPolicyTest, SkipsAFollowerThatHasLostAnotherGateway) {
  reports[0].lost_children = {kServedGateway};
  EXPECT_EQ(run_for(2 * kHandoverDelay), 1);
}

TEST_F(CutPolicyTest, StaysIfEveryFollowerHasLostAsMany) {
  reports[0].lost_children = reports[1].lost_children = {kServedGateway};
  EXPECT_EQ(run_for(2s), std::nullopt);
}

TEST_F(CutPolicyTest, UsesATunnelWhileNoSuccessorCouldJoinTheRoot) {
  needs_root = true;
  EXPECT_EQ(run_for(2s), std::nullopt);
  EXPECT_EQ(policy.list_detours(node.now).size(), reports.size());
  flags = kReachesRoot;
  EXPECT_TRUE(run_for(kHandoverDelay));
}

TEST_F(CutPolicyTest, IgnoresALostGatewayThatHasStopped) {
  reports[0].lost_children = reports[1].lost_children = {{Role::kGateway, 0, 2}};
  EXPECT_EQ(run_for(2 * kHandoverDelay), 0);
}

TEST_F(CutPolicyTest, FollowsAGatewayThatReachesAMinorityOnlyIfItServesNoOther) {
  reports[0] = {};
  EXPECT_EQ(run_for(2s), std::nullopt);
  heard_gateways.clear();
  EXPECT_EQ(run_for(2s), 1);
}

TEST_F(CutPolicyTest, RepeatedCutsHaveTheSameDelay) {
  for (int count = 0; count < 8; ++count) {
    EXPECT_TRUE(run_for(kRecentFrameAge + 2 * kHandoverDelay));
    reports[0].lost_children = reports[1].lost_children = {kServedGateway};
    EXPECT_FALSE(run_for(raft::kAbsenceTimeout + kRecentFrameAge));
    reports[0].lost_children = reports[1].lost_children = {};
    heard_gateways.push_back(kCutGateway);
    EXPECT_FALSE(run_for(kHandoverDelay));
    heard_gateways.pop_back();
  }
}

TEST_F(CutPolicyTest, PrefersATunnelAfterAShortLoss) {
  EXPECT_TRUE(run_for(2 * kHandoverDelay));
  heard_gateways.push_back(kCutGateway);
  EXPECT_FALSE(run_for(kHandoverDelay));
  heard_gateways.pop_back();
  EXPECT_FALSE(run_for(kRecentFrameAge + 2 * kHandoverDelay));
  EXPECT_EQ(policy.list_detours(node.now).size(), reports.size());
  EXPECT_FALSE(run_for(kFlapDampingPeriod - 2s));
  EXPECT_TRUE(run_for(2s));
}

}  // namespace
}  // namespace tallytree
