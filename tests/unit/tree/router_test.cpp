#include "protocol/tree/router.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

constexpr GroupMask kAllGroups = 0b111;

class RouterTest : public testing::Test {
 public:
  RouterTest() { connect_parents(Role::kCombiner, 2, kAllGroups); }

  void connect_parents(Role role, std::uint16_t count, GroupMask groups) {
    std::vector<NodeId> parents;
    for (std::uint16_t index = 0; index < count; ++index) {
      parents.push_back({role, 0, index});
    }
    router = Router(Routing::kTree, parents, kEchoTimeout);
    for (Router::Parent& parent : router.get_parents()) {
      parent.link.reset_connection(true);
      parent.link.record_header({.service = {.groups = groups}}, now);
    }
  }
  Router::Parent& get_parent(std::size_t index) { return router.get_parents()[index]; }
  ParentLink& get_link(std::size_t index) { return get_parent(index).link; }
  // Returns the index of the parent that is active for `group` after `elapsed`, or -1.
  int select_after(Duration elapsed, GroupIndex group = kRootGroup) {
    now += elapsed;
    router.select_parents(true, now);
    for (std::size_t index = 0; index < router.get_parents().size(); ++index) {
      if ((get_parent(index).active_groups & get_group_bit(group)) != 0) {
        return static_cast<int>(index);
      }
    }
    return -1;
  }

  Router router{Routing::kTree, {}, kEchoTimeout};
  TimePoint now{1h};
};

TEST_F(RouterTest, LeavesASilentParentAndReturnsOnceItIsStable) {
  EXPECT_EQ(select_after(0s), 0);
  get_link(0).record_send(true, 1ms, now);
  get_parent(0).outstanding_groups = kAllGroups;
  EXPECT_EQ(select_after(kEchoTimeout - 1ms), 0);
  EXPECT_EQ(get_parent(0).failed_groups, 0);
  EXPECT_EQ(select_after(1ms), 1);
  EXPECT_EQ(get_parent(0).failed_groups, kAllGroups);
  get_link(0).record_header({.echoed_frame_number = 1, .service = {.groups = kAllGroups}}, now);
  EXPECT_EQ(select_after(1ms), 1);
  EXPECT_EQ(select_after(kReturnDelay), 0);
  EXPECT_EQ(get_parent(1).active_groups, 0);
}

TEST_F(RouterTest, SeeksALeaderWhoseEchoIsOverdueWithoutLeavingIt) {
  connect_parents(Role::kRoot, 1, 1);
  get_link(0).record_send(true, 1ms, now);
  EXPECT_EQ(router.select_parents(true, now), now + 2 * kMaxEchoDelay);
  EXPECT_EQ(router.get_sought_groups(), 0);
  EXPECT_EQ(select_after(2 * kMaxEchoDelay), 0);
  EXPECT_EQ(router.get_sought_groups(), 1);
  get_link(0).record_header({.echoed_frame_number = 1, .service = {.groups = 1}}, now);
  EXPECT_EQ(select_after(0s), 0);
  EXPECT_EQ(router.get_sought_groups(), 0);
}

TEST_F(RouterTest, SeeksNoLeaderWhileItMayBeReconnecting) {
  connect_parents(Role::kRoot, 1, 1);
  EXPECT_EQ(select_after(0s), 0);
  get_link(0).reset_connection(false);
  EXPECT_EQ(select_after(1s), -1);
  EXPECT_EQ(router.select_parents(true, now), now + kEchoTimeout);
  EXPECT_EQ(router.get_sought_groups() & 1, 0);
  EXPECT_EQ(select_after(kEchoTimeout), -1);
  EXPECT_EQ(router.get_sought_groups() & 1, 1);
}

TEST_F(RouterTest, ProbesASilentLeaderUntilItsTimeout) {
  get_link(0).record_send(true, 1ms, now);
  EXPECT_EQ(get_link(0).get_probe_time(true), now + kBusyHeartbeatInterval);
  get_link(0).record_send(true, 1ms, now + kEchoTimeout - 1ms);
  EXPECT_EQ(get_link(0).get_probe_time(true), kNever);
}

TEST_F(RouterTest, WaitsLongerForAParentThatWasRecentlySlow) {
  get_link(0).record_send(true, 1ms, now);
  get_link(0).record_header({.echoed_frame_number = 1, .service = {.groups = kAllGroups}}, now);
  get_link(0).record_send(true, 1ms, now);
  EXPECT_EQ(select_after(kEchoTimeout - 1ms), 0);
  get_link(0).record_header({.echoed_frame_number = 2, .service = {.groups = kAllGroups}}, now);
  get_link(0).record_send(true, 1ms, now);
  EXPECT_EQ(select_after(kEchoTimeout + kMaxTimeoutMargin - 1ms), 0);
  EXPECT_EQ(select_after(1ms), 1);
}

TEST_F(RouterTest, AddsTheRoundTripOfADistantParentToItsTimeout) {
  get_link(0).record_send(true, 1ms, now);
  EXPECT_EQ(select_after(70ms), 0);
  get_link(0).record_header({.echoed_frame_number = 1, .service = {.groups = kAllGroups}}, now);
  get_link(0).record_send(true, 1ms, now);
  EXPECT_EQ(select_after(70ms + kEchoTimeout - 1ms), 0);
  EXPECT_EQ(select_after(1ms), 1);
}

TEST_F(RouterTest, AddsTheRoundTripOfADistantParentToItsWindow) {
  get_link(0).record_send(true, 1ms, now);
  const Bytes quotas = encode(QuotaAssignment{1, compute_quota(20'000, 0ms)});
  get_link(0).record_header({.echoed_frame_number = 1, .quotas = quotas}, now + 50ms);
  EXPECT_EQ(get_link(0).get_quota(1).window, 4000);
}

TEST_F(RouterTest, MovesOnlyTheGroupThatAParentAloneHasLost) {
  EXPECT_EQ(select_after(0s, 1), 0);
  get_link(0).record_header({.service = {.groups = 0b101}}, now);
  EXPECT_EQ(select_after(1ms, 1), 0);
  EXPECT_EQ(select_after(kRerouteDelay, 1), 1);
  EXPECT_EQ(select_after(0s, 2), 0);
}

TEST_F(RouterTest, UsesBothParentsWhenEachHasLostAnotherShard) {
  get_link(0).record_header({.service = {.groups = 0b101}}, now);
  get_link(1).record_header({.service = {.groups = 0b011}}, now);
  EXPECT_EQ(select_after(0s, 1), 1);
  EXPECT_EQ(select_after(0s, 2), 0);
}

TEST_F(RouterTest, StaysWhenEveryParentHasLostTheSameGroup) {
  get_link(0).record_header({.service = {.groups = 0b101}}, now);
  get_link(1).record_header({.service = {.groups = 0b101}}, now);
  EXPECT_EQ(select_after(0s, 1), 0);
  EXPECT_EQ(select_after(10s, 1), 0);
}

TEST_F(RouterTest, FollowsTheHighestTermAtOnce) {
  connect_parents(Role::kRoot, kDefaultReplicaCount, 0);
  EXPECT_EQ(select_after(0s), -1);
  get_link(0).record_header({.service = {1, 5}}, now);
  EXPECT_EQ(select_after(0s), 0);
  get_link(1).record_header({.service = {1, 6}}, now);
  EXPECT_EQ(select_after(0s), 1);
}

TEST_F(RouterTest, LinkSendsOneFramePerIntervalAfterABurst) {
  for (int count = 0; count < Pacer::kBurstCount; ++count) {
    EXPECT_LE(get_link(0).get_send_time(), now);
    get_link(0).record_send(true, 10ms, now);
  }
  EXPECT_EQ(get_link(0).get_send_time(), now + 10ms);
}

TEST(MessageBudgetTest, KeepsEveryDivisionWithinTheRate) {
  for (const std::size_t active_count : {0, 1, 20, 800}) {
    for (const std::size_t backup_count : {0, 20, 800}) {
      const LinkShare share = divide_among_children(12'000, active_count, backup_count);
      EXPECT_LE(active_count * get_link_rate(share.active_interval) +
                    backup_count * get_link_rate(share.backup_interval),
                12'001);
    }
  }
}

}  // namespace
}  // namespace tallytree
