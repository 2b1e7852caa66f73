// All durations are simulated: 0.1 ms for a frame and 1 ms for a sync, unless a test sets others.
#include <gtest/gtest.h>

#include "group_fixture.h"

namespace tallytree::raft {
namespace {

constexpr std::uint64_t kSeedCount = 30;

struct LoadedGroup {
  explicit LoadedGroup(std::uint64_t seed = 1, Duration network_delay = 100us) : group(seed) {
    group.network_delay = network_delay;
    leader = initialize_group(group);
    followers = get_peers(leader);
    term = group.get_status(leader).term;
    start_load(group, 1ms);
    group.run_for(100ms + seed * 1100us);
  }

  // Expects that the leader and the term are unchanged after `duration`, and that commits continue.
  void expect_stable_leader(Duration duration) {
    group.run_for(duration);
    const std::size_t commit_count = group.get_commit_count();
    group.run_for(1s);
    EXPECT_GT(group.get_commit_count(), commit_count);
    EXPECT_EQ(group.find_leader(), leader);
    EXPECT_EQ(group.get_checker().get_election_count(), 1);
  }

  TestGroup group;
  ReplicaIndex leader = 0;
  std::array<ReplicaIndex, 2> followers{};
  Term term = 0;
};

TEST(RaftFailover, KillTakesOneElectionWhateverTheOrderOfClosesAndLogs) {
  for (const Duration skew : {0us, 100us, 1000us, 5000us}) {
    for (const std::size_t late_follower : {0, 1}) {
      for (const std::size_t short_follower : {0, 1, 2}) {
        SCOPED_TRACE(testing::Message() << skew / 1us << " " << late_follower << short_follower);
        LoadedGroup test;
        TestGroup::Node& leader = test.group.get_node(test.leader);
        if (short_follower < test.followers.size()) {
          leader.is_link_cut.at(test.followers.at(short_follower)) = true;
          test.group.run_for(5ms);
        }
        leader.close_delays.at(test.followers.at(late_follower)) = skew;
        test.group.kill_replica(test.leader);

        EXPECT_LT(measure_failover(test.group, test.term), skew + 6ms);
        EXPECT_EQ(test.group.get_status(test.followers[0]).term, test.term + 1);
      }
    }
  }
}

void expect_silent_leader_replaced(LoadedGroup& test, Duration timeout, Duration network_delay) {
  test.group.pause_replica(test.leader);
  const Duration stall = measure_failover(test.group, test.term);
  EXPECT_GT(stall, timeout - 5ms);
  EXPECT_LT(stall, timeout + 8 * network_delay + 10ms);
  EXPECT_EQ(test.group.get_status(test.followers[0]).term, test.term + 1);
}

TEST(RaftFailover, SilentLeaderIsReplacedAfterOneElectionTimeout) {
  for (const Duration network_delay : {100us, 15000us}) {
    for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
      LoadedGroup test(seed, network_delay);
      expect_silent_leader_replaced(test, kMinIdleLeaderTimeout, network_delay);
    }
  }
}

TEST(RaftFailover, SilentLeaderUnderSustainedLoadIsReplacedAfterTheMinimumTimeout) {
  for (const Duration network_delay : {100us, 15000us}) {
    for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
      LoadedGroup test(seed, network_delay);
      test.group.run_for(kLoadOnsetDelay);
      expect_silent_leader_replaced(test, kMinLoadedLeaderTimeout, network_delay);
    }
  }
}

// Lengthens the timeout of `follower` on its leader, but not that of the other follower.
void stall_follower(LoadedGroup& test, ReplicaIndex follower) {
  test.group.run_for(kLoadOnsetDelay);
  test.group.pause_replica(follower);
  test.group.run_for(100ms);
  test.group.resume_replica(follower);
  test.group.run_for(20ms);
}

TEST(RaftFailover, SilentLeaderIsReplacedAfterTheShortestTimeoutOfItsFollowers) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    LoadedGroup test(seed);
    stall_follower(test, test.followers.at(seed % 2));
    expect_silent_leader_replaced(test, kMinLoadedLeaderTimeout + kMinGracePeriod, 100us);
  }
}

TEST(RaftFailover, RepeatedPreVotesOfACutOffFollowerShortenNoTimeout) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    LoadedGroup test(seed);
    stall_follower(test, test.followers[1]);
    auto& is_link_cut = test.group.get_node(test.leader).is_link_cut;
    is_link_cut.at(test.followers[0]) = true;
    test.group.run_for(2 * kMinLoadedLeaderTimeout);
    is_link_cut.at(test.followers[1]) = true;
    test.group.run_for(250ms);
    is_link_cut.at(test.followers[1]) = false;
    test.expect_stable_leader(1s);
  }
}

TEST(RaftFailover, RecurringStallsOfEveryLeaderStopCausingElections) {
  LoadedGroup test;
  for (int count = 0; count < 5; ++count) {
    test.group.run_for(1s);
    const ReplicaIndex leader = test.group.find_leader().value();
    test.group.pause_replica(leader);
    test.group.run_for(70ms);
    test.group.resume_replica(leader);
  }
  EXPECT_EQ(test.group.get_checker().get_election_count(), 2);
}

TEST(RaftFailover, ARealFailureDoesNotLengthenTheNextTimeout) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    LoadedGroup test(seed);
    test.group.pause_replica(test.leader);
    test.group.run_for(2s);
    test.group.resume_replica(test.leader);
    test.group.run_for(1s);
    test.leader = test.group.find_leader().value();
    test.followers = get_peers(test.leader);
    test.term = test.group.get_status(test.leader).term;
    expect_silent_leader_replaced(test, kMinLoadedLeaderTimeout, 100us);
  }
}

TEST(RaftFailover, OneElectionSufficesWithARoundTripAboveTheElectionTimeout) {
  constexpr Duration kRoundTrip = kMaxElectionTimeout + 20ms;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    TestGroup group(seed, {.round_trip = kRoundTrip});
    const ReplicaIndex leader = initialize_group(group);
    const Term term = group.get_status(leader).term;
    group.network_delay = kRoundTrip / 2;
    group.kill_replica(leader);
    group.run_for(3s);
    ASSERT_TRUE(group.find_leader());
    EXPECT_EQ(group.get_status(group.find_leader().value()).term, term + 1);
  }
}

TEST(RaftFailover, TheRanksDecideBetweenEqualLogs) {
  for (const ReplicaIndex expected : {0, 1, 2}) {
    ReplicaConfig config;
    config.ranks.fill({.position = 1});
    config.ranks.at(expected) = {};
    TestGroup group(1, config);
    if (const ReplicaIndex leader = initialize_group(group); leader != expected) {
      group.pause_replica(leader);
      group.run_for(1s);
    }
    EXPECT_EQ(group.find_leader(), expected);
  }
}

TEST(RaftFailover, EndOfTheLoadKeepsTheLeaderAndRestoresTheHeartbeatInterval) {
  TestGroup group(1);
  const ReplicaIndex leader = initialize_group(group);
  for (int count = 0; count < 500; ++count) {
    group.propose_command(leader, "x");
    group.run_for(1ms);
  }
  std::size_t frame_count = 0;
  group.frame_router = [&, route_frame = group.frame_router](ReplicaIndex from, ReplicaIndex to,
                                                             const Bytes& frame) {
    frame_count += to == get_peers(leader)[0] ? 1 : 0;
    route_frame(from, to, frame);
  };
  group.run_for(25 * kHeartbeatInterval);
  EXPECT_LE(frame_count, 25 + 3);
  EXPECT_EQ(group.get_checker().get_election_count(), 1);
}

TEST(RaftFailover, LeaderThatSlowsDownGraduallyKeepsItsTerm) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    LoadedGroup test(seed);
    for (const Duration stall : {100ms, 200ms, 400ms, 400ms}) {
      test.group.pause_replica(test.leader);
      test.group.run_for(stall);
      test.group.resume_replica(test.leader);
      test.group.run_for(20ms);
    }
    test.expect_stable_leader(1s);

    test.group.pause_replica(test.leader);
    EXPECT_LT(measure_failover(test.group, test.term), kMaxElectionTimeout + 11ms);
  }
}

TEST(RaftFailover, LeaderThatCannotReceiveOrSyncIsReplaced) {
  for (const bool is_disk_fault : {false, true}) {
    for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
      LoadedGroup test(seed);
      test.group.set_disk_stalled(test.leader, is_disk_fault);
      for (const ReplicaIndex follower : test.followers) {
        test.group.get_node(follower).is_link_cut.at(test.leader) = !is_disk_fault;
      }
      EXPECT_LT(measure_failover(test.group, test.term), kMaxElectionTimeout + 20ms);
      test.group.run_for(2s);
      EXPECT_EQ(test.group.get_checker().get_election_count(), 2);
    }
  }
}

// Returns the failover time after a stall of an idle leader's disk. Before, `set_fault` has hit a
// follower under load for `fault_time`.
Duration measure_failover_after_follower_fault(
    const std::function<void(TestGroup&, ReplicaIndex, bool)>& set_fault, Duration fault_time) {
  TestGroup group(1, {.trailing_interval = 12ms});
  const ReplicaIndex leader = initialize_group(group);
  set_fault(group, get_peers(leader)[0], true);
  for (Duration time{}; time < fault_time; time += 2ms) {
    group.propose_command(leader, "x");
    group.run_for(2ms);
  }
  set_fault(group, get_peers(leader)[0], false);
  group.run_for(3s);
  group.set_disk_stalled(leader, true);
  group.propose_command(leader, "x");
  return measure_failover(group, group.get_status(leader).term);
}

TEST(RaftFailover, EarlierPauseOfAFollowerDoesNotDelayAResignation) {
  const auto set_paused = [](TestGroup& group, ReplicaIndex index, bool is_paused) {
    is_paused ? group.pause_replica(index) : group.resume_replica(index);
  };
  for (const Duration time : {100ms, 280ms, 500ms, 1500ms}) {
    EXPECT_LT(measure_failover_after_follower_fault(set_paused, time), kMaxElectionTimeout + 50ms)
        << time / 1ms;
  }
}

TEST(RaftFailover, EarlierStallOfAFollowersDiskDoesNotDelayAResignation) {
  for (const Duration time : {500ms, 1500ms, 5000ms}) {
    EXPECT_LT(measure_failover_after_follower_fault(&TestGroup::set_disk_stalled, time),
              kMaxElectionTimeout + 50ms)
        << time / 1ms;
  }
}

TEST(RaftFailover, SlowSuccessorCommitsItsFirstCommandAndLaterLeavesTheLeadToAFastQuorum) {
  constexpr Duration kSyncDelay = 500ms;
  TestGroup group(1);
  const ReplicaIndex old_leader = initialize_group(group);
  const auto peers = get_peers(old_leader);
  // With equal logs, the lower index wins.
  const ReplicaIndex slow = std::ranges::min(peers);
  const Term term = group.get_status(old_leader).term;
  group.get_node(slow).sync_delay = kSyncDelay;
  group.pause_replica(old_leader);
  EXPECT_LT(measure_failover(group, term), kMaxElectionTimeout + 2 * kSyncDelay);
  group.propose_command(slow, "x");
  group.run_for(kSyncDelay + 10ms);
  EXPECT_EQ(group.find_leader(), slow);

  group.get_node(slow).is_link_cut.at(old_leader) = true;
  group.get_node(old_leader).is_link_cut.at(slow) = true;
  group.resume_replica(old_leader);
  group.run_for(kRequestTimeout);
  group.propose_command(slow, "x");
  group.run_for(2 * kSyncDelay);
  EXPECT_NE(group.find_leader().value_or(slow), slow);
}

TEST(RaftFailover, FollowerThatAnswersButStoresNothingIsNotHealthy) {
  TestGroup group(1);
  const ReplicaIndex leader = initialize_group(group);
  group.set_disk_stalled(get_peers(leader)[0], true);
  group.propose_command(leader, "x");
  group.run_for(kAbsenceTimeout / 2);
  EXPECT_EQ(group.get_status(leader).healthy_replica_count, kDefaultReplicaCount);
  group.run_for(kAbsenceTimeout);
  EXPECT_EQ(group.get_status(leader).healthy_replica_count, kDefaultReplicaCount - 1);
  group.set_disk_stalled(get_peers(leader)[0], false);
  group.run_for(kMaxElectionTimeout);
  EXPECT_EQ(group.get_status(leader).healthy_replica_count, kDefaultReplicaCount);
}

TEST(RaftFailover, TrailingFollowerGetsFewerFramesAndTakesOverTheQuorum) {
  for (const std::size_t paused_follower : {0, 1}) {
    TestGroup group(1, {.trailing_interval = 12ms});
    const ReplicaIndex leader = initialize_group(group);
    std::size_t frame_count = 0;
    group.frame_router = [&, route_frame = group.frame_router](ReplicaIndex from, ReplicaIndex to,
                                                               const Bytes& frame) {
      frame_count += from == leader ? 1 : 0;
      route_frame(from, to, frame);
    };
    start_load(group, 2ms);
    for (int step = 0; step < 1000; ++step) {
      group.run_for(1ms);
      ASSERT_EQ(group.get_status(leader).healthy_replica_count, kDefaultReplicaCount);
    }
    EXPECT_LT(frame_count, 700);  // 500 for each follower if neither trails.

    group.pause_replica(get_peers(leader).at(paused_follower));
    const std::size_t commit_count = group.get_commit_count();
    group.run_for(20ms);
    EXPECT_GE(group.get_commit_count(), commit_count + 9);
  }
}

TEST(RaftFailover, DrainTransfersLeadership) {
  LoadedGroup test;
  test.group.begin_drain(test.leader);
  const Replica& replica = *test.group.get_node(test.leader).process->replica;
  EXPECT_FALSE(replica.get_leader_term());
  EXPECT_FALSE(replica.is_drained());

  EXPECT_LT(measure_failover(test.group, test.term), 10ms);
  EXPECT_TRUE(test.group.run_until([&] { return replica.is_drained(); }, 5ms));
}

TEST(RaftFailover, TransferredLeadershipCanReturn) {
  LoadedGroup test;
  test.group.kill_replica(test.followers[0]);
  for (const ReplicaIndex successor : {test.followers[1], test.leader}) {
    const ReplicaIndex leader = test.group.find_leader().value();
    const Term term = test.group.get_status(leader).term;
    test.group.transfer_leadership(leader);
    EXPECT_LT(measure_failover(test.group, term), 15ms);
    EXPECT_EQ(test.group.find_leader(), successor);
    test.group.run_for(20ms);
  }
}

TEST(RaftFailover, RepeatedTransfersReachEveryReplica) {
  TestGroup group(1);
  const ReplicaIndex first_leader = initialize_group(group);
  for (ReplicaIndex count = 1; count <= kDefaultReplicaCount; ++count) {
    group.transfer_leadership(group.find_leader().value());
    group.run_for(100ms);
    EXPECT_EQ(group.find_leader(), (first_leader + count) % kDefaultReplicaCount);
  }
}

TEST(RaftFailover, TransferWithoutAHealthyFollowerHasNoEffect) {
  LoadedGroup test;
  test.group.kill_replica(test.followers[0]);
  test.group.begin_drain(test.followers[1]);
  test.group.run_for(10ms);
  test.group.transfer_leadership(test.leader);
  test.expect_stable_leader(1s);
}

TEST(RaftFailover, DrainingLeaderVotesForItsOnlyFollower) {
  LoadedGroup test;
  test.group.kill_replica(test.followers[0]);
  test.group.begin_drain(test.leader);
  EXPECT_LT(measure_failover(test.group, test.term), 10ms);
  EXPECT_EQ(test.group.find_leader(), test.followers[1]);
}

TEST(RaftFailover, DrainEndsWithoutASuccessor) {
  LoadedGroup test;
  test.group.begin_drain(test.followers[0]);
  EXPECT_TRUE(test.group.get_node(test.followers[0]).process->replica->is_drained());
  test.group.kill_replica(test.followers[1]);
  test.group.run_for(10ms);

  test.group.begin_drain(test.leader);
  test.group.run_for(kMaxElectionTimeout + 10ms);

  EXPECT_TRUE(test.group.get_node(test.leader).process->replica->is_drained());
  EXPECT_EQ(test.group.get_status(test.leader).state, RaftState::kFollower);
}

TEST(RaftStability, OneWayCutOfAnyLinkKeepsTheLeader) {
  for (ReplicaIndex from = 0; from < kDefaultReplicaCount; ++from) {
    for (const ReplicaIndex to : get_peers(from)) {
      LoadedGroup test(from, 15ms);
      test.group.get_node(from).is_link_cut.at(to) = true;
      test.expect_stable_leader(2s);
      test.group.get_node(from).is_link_cut.at(to) = false;
      test.expect_stable_leader(1s);
    }
  }
}

TEST(RaftStability, ClosedConnectionToOneFollowerKeepsTheLeader) {
  LoadedGroup test;
  test.group.set_connected(test.followers[0], test.leader, false);
  test.group.set_connected(test.leader, test.followers[0], false);
  test.expect_stable_leader(2s);
}

TEST(RaftStability, PauseOfTheWholeMachineKeepsTheLeader) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    LoadedGroup test(seed);
    for (ReplicaIndex index = 0; index < kDefaultReplicaCount; ++index) {
      test.group.pause_replica(index);
      test.group.schedule_action(500ms + (index + seed) % kDefaultReplicaCount * 20ms,
                                 [&test, index] { test.group.resume_replica(index); });
    }
    test.expect_stable_leader(1s);
  }
}

TEST(RaftStability, StallOfAllDisksKeepsTheLeader) {
  LoadedGroup test;
  for (const bool is_stalled : {true, false}) {
    for (ReplicaIndex index = 0; index < kDefaultReplicaCount; ++index) {
      test.group.set_disk_stalled(index, is_stalled);
    }
    test.group.run_for(1s);
  }
  test.expect_stable_leader(0s);
}

TEST(RaftStability, ElectsAndCommitsWithSyncsLongerThanTheElectionTimeout) {
  for (const Duration other_sync_delay : {1ms, 500ms}) {
    LoadedGroup test;
    test.group.get_node(test.followers[0]).sync_delay = 500ms;
    test.group.get_node(test.followers[1]).sync_delay = other_sync_delay;
    test.group.kill_replica(test.leader);
    test.group.run_for(10s);
    const std::size_t commit_count = test.group.get_commit_count();
    test.group.run_for(2s);
    EXPECT_GT(test.group.get_commit_count(), commit_count);
  }
}

TEST(RaftStability, RestartWaitsForAReplicaThatIsDown) {
  LoadedGroup test;
  for (const ReplicaIndex follower : test.followers) {
    test.group.kill_replica(follower);
  }
  test.group.start_replica(test.followers[0]);
  test.group.run_for(2s);
  EXPECT_FALSE(test.group.find_leader());

  test.group.start_replica(test.followers[1]);
  EXPECT_LT(measure_failover(test.group, test.term), 1s);
}

}  // namespace
}  // namespace tallytree::raft
