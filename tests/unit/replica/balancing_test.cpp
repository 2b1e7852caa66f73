#include <gtest/gtest.h>

#include "protocol/replica/leader_policy.h"
#include "unit/raft/scripted_replica.h"

namespace tallytree {
namespace {

using raft::HostReport;
using raft::ReplicaIndex;

constexpr ReplicaIndex kNoSuccessor = 0;

// Replica 0 leads, on machine 0.
class BalancingTest : public testing::Test, protected HostMonitor {
 protected:
  BalancingTest() {
    node.recover_unchanged();
    node.establish_leader();
  }

  [[nodiscard]] HostReport get_report() const override { return {0, own_delay_us}; }
  [[nodiscard]] Duration get_recent_delay() const override {
    return node.now < contention_end_time ? own_delay_us * 1us : 0us;
  }

  // Returns the replica that gets the leadership within `duration`, or kNoSuccessor.
  ReplicaIndex run_leader(std::optional<raft::PeerIndex> preferred_peer, Duration duration = 7s) {
    for (std::size_t index = 0; index < kDefaultReplicaCount; ++index) {
      ranks.at(index).position = index == (preferred_peer ? *preferred_peer + 1 : 0) ? 0 : 1;
    }
    node.replica->set_ranks(ranks);
    policy.enable_balancing(*this, node.now);
    for (const TimePoint end = node.now + duration; node.now < end;) {
      for (const ReplicaIndex peer : {1, 2}) {
        const bool is_electable = peer == 1 || is_group_healthy;
        node.receive_reply(peer, {.match_index = node.replica->get_last_index(),
                                  .is_electable = is_electable,
                                  .host_report = reports[peer]});
      }
      std::ignore = policy.flush({}, node.now);
      if (node.now >= busy_time && node.replica->get_leader_term()) {
        node.replica->propose_command("claims");
        node.replica->propose_command("block");
      }
      std::ignore = policy.flush({}, node.now);
      node.run_for(commit_latency);
      node.complete_writes();
      for (const ReplicaIndex peer : {1, 2}) {
        const auto resignation = node.take_message(peer, &raft::Frame::resignation);
        if (resignation && resignation->action == raft::Resignation::Action::kStartVote) {
          return peer;
        }
      }
    }
    EXPECT_TRUE(node.replica->get_leader_term());
    return kNoSuccessor;
  }

  // Returns true if the replica, as a follower `delay` from now, offers its machine to the leader.
  bool is_candidate_after(Duration delay) {
    node.skip_time(delay);
    std::ignore = policy.flush({}, node.now);
    node.receive_frame(1, {.term = 9, .append = raft::Append{.sequence = 1}});
    node.complete_writes();
    node.run_step();
    return node.take_message(1, &raft::Frame::append_reply).value().host_report.has_value();
  }

  raft::ScriptedReplica node{raft::make_disk(1, {1})};
  LeaderPolicy policy{*node.replica};
  raft::GroupRanks ranks{};
  std::uint32_t own_delay_us = 0;
  TimePoint contention_end_time = kNever;
  std::array<std::optional<HostReport>, kDefaultReplicaCount> reports = {
      std::nullopt, HostReport{.machine_id = 1}, HostReport{.machine_id = 2}};
  // From then on the log grows by two entries per step.
  TimePoint busy_time = kNever;
  Duration commit_latency = kMinIdleEntryInterval;
  bool is_group_healthy = true;
};

TEST_F(BalancingTest, ReturnsToThePreferredReplicaOnceTheDelaysAreMeasured) {
  EXPECT_EQ(run_leader(1, kWakeupAveragingTime - 100ms), kNoSuccessor);
  EXPECT_EQ(run_leader(1), 2);
}

TEST_F(BalancingTest, ThePreferredReplicaStays) {
  own_delay_us = 70;
  EXPECT_EQ(run_leader(std::nullopt), kNoSuccessor);
}

TEST_F(BalancingTest, DoesNotReturnToAMoreContendedMachine) {
  reports[2]->wakeup_delay_us = 50;
  EXPECT_EQ(run_leader(1), kNoSuccessor);
  own_delay_us = 50;
  EXPECT_EQ(run_leader(1), 2);
}

TEST_F(BalancingTest, LeavesAContendedMachineForTheLeastContendedOne) {
  own_delay_us = 300;
  reports[1]->wakeup_delay_us = reports[2]->wakeup_delay_us = 110;
  EXPECT_EQ(run_leader(std::nullopt), kNoSuccessor);
  reports[1]->wakeup_delay_us = 90;
  reports[2]->wakeup_delay_us = 20;
  EXPECT_EQ(run_leader(std::nullopt), 2);
}

TEST_F(BalancingTest, ABusyLeaderMovesOnlyUnderSevereContention) {
  busy_time = node.now;
  own_delay_us = 900;
  EXPECT_EQ(run_leader(0), kNoSuccessor);
  own_delay_us = 1100;
  EXPECT_EQ(run_leader(0), 1);
}

TEST_F(BalancingTest, ABusyLeaderStaysOnceTheContentionHasEnded) {
  busy_time = node.now;
  own_delay_us = 3000;
  contention_end_time = node.now + kWakeupAveragingTime + kBalancingDelay / 2;
  EXPECT_EQ(run_leader(0), kNoSuccessor);
}

TEST_F(BalancingTest, ALeaderWithConsecutiveSlowCommitsIsBusy) {
  busy_time = node.now;
  commit_latency = 5 * kMinIdleEntryInterval;
  EXPECT_EQ(run_leader(0), kNoSuccessor);
}

TEST_F(BalancingTest, DoesNotMoveAtTheStartOfABurst) {
  busy_time = node.now + kWakeupAveragingTime + kBalancingDelay - 150ms;
  EXPECT_EQ(run_leader(0), kNoSuccessor);
}

TEST_F(BalancingTest, IgnoresFollowersOnItsOwnMachineAndThoseWithoutAReport) {
  own_delay_us = 5000;
  reports[1]->machine_id = 0;
  reports[2].reset();
  EXPECT_EQ(run_leader(0), kNoSuccessor);
}

TEST_F(BalancingTest, WhileAFollowerCatchesUpOnlyTheOtherIsACandidate) {
  is_group_healthy = false;
  EXPECT_EQ(run_leader(1), kNoSuccessor);
  busy_time = node.now;
  own_delay_us = 1100;
  EXPECT_EQ(run_leader(1), 1);
}

TEST_F(BalancingTest, ABusyLeaderMovesToTheFirstZoneAndRemainsACandidate) {
  busy_time = node.now;
  ranks = {{{.zone = 2}, {.zone = 1}, {.zone = 0}}};
  EXPECT_EQ(run_leader(1), 2);
  EXPECT_TRUE(is_candidate_after(0s));
}

TEST_F(BalancingTest, MovesToTheSecondZoneWhileTheFirstCatchesUp) {
  busy_time = node.now;
  is_group_healthy = false;
  ranks = {{{.zone = 2}, {.zone = 1}, {.zone = 0}}};
  EXPECT_EQ(run_leader(1), 1);
}

TEST_F(BalancingTest, AContendedLeaderStaysInItsZone) {
  own_delay_us = 5000;
  ranks = {{{.zone = 0}, {.zone = 1}, {.zone = 0}}};
  reports[2]->wakeup_delay_us = 4000;
  EXPECT_EQ(run_leader(std::nullopt), kNoSuccessor);
  reports[2]->wakeup_delay_us = 1000;
  EXPECT_EQ(run_leader(std::nullopt), 2);
}

TEST_F(BalancingTest, AFormerLeaderIsNoCandidateDuringItsBackoff) {
  ASSERT_EQ(run_leader(std::nullopt), kNoSuccessor);
  ASSERT_TRUE(node.replica->transfer_leadership(node.now));
  EXPECT_FALSE(is_candidate_after(0s));
  EXPECT_FALSE(is_candidate_after(kWakeupAveragingTime - 1s));
  EXPECT_TRUE(is_candidate_after(1s));
}

}  // namespace
}  // namespace tallytree
