#include "protocol/raft/group_clock.h"

#include <gtest/gtest.h>

#include "protocol/wire/timing.h"

namespace tallytree::raft {
namespace {

constexpr WallTime kStartTime = 1'800'000'000'000'000;
constexpr std::int64_t kYearUs = 365 * 24h / 1us;

class GroupClockTest : public testing::Test {
 public:
  struct Host final : Environment {
    explicit Host(const TimePoint& time) : now(time) {}
    void send_frame(NodeId /*peer*/, ByteView /*frame*/) override {}
    [[nodiscard]] bool is_writable(NodeId /*peer*/) const override { return true; }
    [[nodiscard]] WallTime get_wall_time() const override {
      return kStartTime + now.time_since_epoch() / 1us + error_us;
    }
    [[nodiscard]] std::uint64_t generate_random() override { return 0; }

    const TimePoint& now;
    std::int64_t error_us = 0;
    GroupClock clock{*this, kDefaultReplicaCount - 1};
  };

  // One append and its reply, which takes `reply_delay`.
  void exchange_frames(PeerIndex peer, Duration reply_delay = 0ms) {
    GroupClock& follower = followers.at(peer).clock;
    follower.handle_stamp(0, leader.clock.create_stamp(peer, now), true, now);
    const ClockStamp reply = follower.create_stamp(0, now);
    now += reply_delay;
    leader.clock.handle_stamp(peer, reply, false, now);
  }
  void run_heartbeats() {
    for (const PeerIndex peer : {0, 1, 0, 1}) {
      exchange_frames(peer);
    }
  }
  [[nodiscard]] WallTime get_true_time() const { return kStartTime + now.time_since_epoch() / 1us; }

  TimePoint now;
  Host leader{now};
  std::array<Host, kDefaultReplicaCount - 1> followers{Host(now), Host(now)};
};

TEST_F(GroupClockTest, OverrulesAndReportsAnyOneWrongClock) {
  for (Host* wrong_host : {&leader, &followers.front(), &followers.back()}) {
    for (const std::int64_t error_us : {kYearUs, -kYearUs, std::int64_t{0}}) {
      wrong_host->error_us = error_us;
      run_heartbeats();
      EXPECT_EQ(leader.clock.estimate_time(now), get_true_time());
      EXPECT_EQ(leader.clock.get_confirmed_time(now), get_true_time());
      for (const Host* host : {&leader, &followers.front(), &followers.back()}) {
        EXPECT_EQ(host->clock.get_skew_us(), host->error_us);
      }
    }
  }
}

TEST_F(GroupClockTest, ConfirmsTheMajoritysTimeWhileTheLeaderIsSlightlyBehind) {
  leader.error_us = -kMaxClockSkew / 1us / 2;
  run_heartbeats();
  EXPECT_EQ(leader.clock.get_confirmed_time(now), get_true_time());
  EXPECT_EQ(leader.clock.estimate_median_time(now), get_true_time());
  exchange_frames(0, 5s);
  exchange_frames(1, 5s);
  EXPECT_EQ(leader.clock.estimate_max_time(now), get_true_time());
}

TEST_F(GroupClockTest, OverrulesAJumpBeforeTheNextFrame) {
  run_heartbeats();
  now += 10ms;
  leader.error_us = kYearUs;
  EXPECT_EQ(leader.clock.estimate_time(now), get_true_time());
  EXPECT_EQ(leader.clock.get_confirmed_time(now), kStartTime);
}

TEST_F(GroupClockTest, DoesNotMistakeDelayedFramesForSkew) {
  exchange_frames(0, 5s);
  exchange_frames(1, 5s);
  EXPECT_EQ(leader.clock.estimate_time(now), get_true_time());
  EXPECT_EQ(leader.clock.get_skew_us(), 0);
}

TEST_F(GroupClockTest, UsesTheOffsetOfADisconnectedPeerOnlyForTheEstimate) {
  run_heartbeats();
  leader.clock.handle_disconnect(1);
  now += 1h;
  followers.front().error_us = -kYearUs;
  exchange_frames(0);
  EXPECT_EQ(leader.clock.estimate_time(now), get_true_time());
  EXPECT_EQ(leader.clock.get_confirmed_time(now), get_true_time() - kYearUs);
}

TEST_F(GroupClockTest, DoesNotConfirmWithAnOldReading) {
  followers.back().error_us = kYearUs;
  run_heartbeats();
  now += 2s;
  leader.error_us = kYearUs;
  exchange_frames(0);
  EXPECT_EQ(leader.clock.get_confirmed_time(now), get_true_time());
}

}  // namespace
}  // namespace tallytree::raft
