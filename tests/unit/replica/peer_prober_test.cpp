#include "protocol/replica/peer_prober.h"

#include <gtest/gtest.h>

#include <map>
#include <tuple>

#include "unit/raft/scripted_replica.h"
#include "unit/replica/recording_environment.h"

namespace tallytree {
namespace {

class PeerProberTest : public testing::Test {
 protected:
  // Both peers report `peer_round_trip`. This replica handles events once per `step`.
  void run_probes(Duration round_trip, Duration peer_round_trip, Duration step = 1ms) {
    const auto peer_us = static_cast<std::uint32_t>(peer_round_trip / 1us);
    for (const std::uint16_t index : {1, 2}) {
      prober.handle_connect({Role::kRoot, 0, index}, now);
    }
    std::multimap<TimePoint, std::pair<NodeId, std::uint64_t>> replies;
    for (const TimePoint end_time = now + 10s; now < end_time; now += step) {
      for (; !replies.empty() && replies.begin()->first <= now; replies.erase(replies.begin())) {
        const auto [peer, sequence] = replies.begin()->second;
        prober.handle_frame(
            peer,
            {.is_reply = true, .sequence = sequence, .report = {QuorumRoundTrip{peer_us, peer_us}}},
            now);
      }
      EXPECT_GT(prober.flush(false, is_congested, now), now);
      for (const auto& [peer, frame] : std::exchange(environment.frames, {})) {
        replies.emplace(now + round_trip, std::pair(peer, decode<ProbeFrame>(frame).sequence));
      }
    }
  }

  raft::ScriptedReplica node{raft::make_disk(1, {1})};
  RecordingEnvironment environment;
  PeerProber prober{*node.replica, environment};
  TimePoint now{1h};
  bool is_congested = false;
};

TEST_F(PeerProberTest, FindsAFasterPeer) {
  run_probes(140ms, 1ms);
  EXPECT_TRUE(prober.is_peer_faster(0));
  EXPECT_FALSE(prober.is_peer_slow(0));
}

TEST_F(PeerProberTest, FindsASlowPeer) {
  run_probes(1ms, 140ms);
  EXPECT_TRUE(prober.has_slower_network(0));
  EXPECT_TRUE(prober.is_peer_slow(0));
  EXPECT_FALSE(prober.is_peer_faster(0));
}

TEST_F(PeerProberTest, PrefersNobodyIfAllLinksAreSlow) {
  run_probes(140ms, 100ms);
  EXPECT_FALSE(prober.is_peer_faster(0));
  EXPECT_FALSE(prober.is_peer_slow(0));
}

TEST_F(PeerProberTest, FindsAFasterPeerAmongDistantRegions) {
  run_probes(170ms, 70ms);
  EXPECT_TRUE(prober.is_peer_faster(0));
  EXPECT_EQ(prober.get_farthest_round_trip(), 170ms);
}

TEST_F(PeerProberTest, OwnTrafficIsNoSlowNetwork) {
  is_congested = true;
  run_probes(140ms, 1ms);
  EXPECT_FALSE(prober.is_peer_faster(0));
}

TEST_F(PeerProberTest, CongestionExplainsTheEarlierProbesToo) {
  run_probes(140ms, 1ms);
  std::ignore = prober.flush(false, true, now);
  EXPECT_FALSE(prober.is_peer_faster(0));
}

TEST_F(PeerProberTest, BusyEventLoopIsNoSlowNetwork) {
  run_probes(1ms, 1ms, 140ms);
  EXPECT_FALSE(prober.is_peer_faster(0));
}

}  // namespace
}  // namespace tallytree
