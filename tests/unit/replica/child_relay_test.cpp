#include "protocol/replica/child_relay.h"

#include <gmock/gmock.h>

#include <array>

#include "unit/replica/recording_environment.h"

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::Pair;
using Kind = TunnelFrame::Kind;

constexpr NodeId kSelf{Role::kRoot, 0, 0};
constexpr NodeId kPeer{Role::kRoot, 0, 1};
constexpr NodeId kOtherPeer{Role::kRoot, 0, 2};
constexpr NodeId kChild{Role::kGateway, 0, 7};

class ChildRelayTest : public testing::Test, public DownlinkHandler {
 protected:
  void handle_run(const ReceivedRun& /*run*/, TimePoint /*now*/) override {}
  // Returns the receiver and the kind of each frame since the last call.
  std::vector<std::pair<NodeId, Kind>> take_frames() {
    std::vector<std::pair<NodeId, Kind>> frames;
    for (const auto& [peer, frame] : std::exchange(environment.frames, {})) {
      frames.emplace_back(peer, decode<TunnelFrame>(frame).kind);
    }
    return frames;
  }
  void open_tunnel() {
    relay.flush(detours, now);
    EXPECT_THAT(take_frames(), ElementsAre(Pair(kPeer, Kind::kOpen)));
  }
  void receive_frame(Kind kind, std::uint64_t session, ByteView payload) {
    relay.handle_frame(
        kPeer, {.kind = kind, .remote = kChild, .session = session, .payload = payload}, now);
  }
  [[nodiscard]] bool is_served() const {
    return children.is_child_served(get_tunnel_id(kChild), now);
  }

  RecordingEnvironment environment;
  TunnelTable tunnels{environment};
  Downlink children{tunnels, *this};
  ChildRelay relay{kSelf, environment, tunnels, children};
  TimePoint now{1h};
  const std::array<Detour, 2> detours{{{kChild, kPeer}, {kChild, kOtherPeer}}};
  const Bytes heartbeat = encode(UpHeader{.frame_number = 1, .is_active = true});
};

TEST_F(ChildRelayTest, DiscardsTheSessionWhenTheRelayDisconnects) {
  open_tunnel();
  receive_frame(Kind::kUpData, 1, heartbeat);
  EXPECT_TRUE(is_served());
  relay.handle_disconnect(kPeer);
  take_frames();
  open_tunnel();
  receive_frame(Kind::kUpData, 1, heartbeat);
  EXPECT_FALSE(is_served());
  receive_frame(Kind::kUpData, 2, heartbeat);
  EXPECT_TRUE(is_served());
}

TEST_F(ChildRelayTest, MovesASilentTunnelToAnotherRelay) {
  open_tunnel();
  relay.flush(detours, now + kEchoTimeout);
  EXPECT_THAT(take_frames(), ElementsAre());
  relay.flush(detours, now + 2 * kEchoTimeout);
  EXPECT_THAT(take_frames(), ElementsAre(Pair(kPeer, Kind::kClose), Pair(kOtherPeer, Kind::kOpen)));
}

TEST_F(ChildRelayTest, ClosesAnUnusedTunnel) {
  open_tunnel();
  relay.flush({}, now + 2 * raft::kAbsenceTimeout);
  EXPECT_THAT(take_frames(), ElementsAre(Pair(kPeer, Kind::kClose)));
}

TEST_F(ChildRelayTest, MalformedPayloadClosesOnlyTheTunnel) {
  open_tunnel();
  receive_frame(Kind::kUpData, 1, "x");
  EXPECT_THAT(take_frames(), ElementsAre(Pair(kPeer, Kind::kClose)));
}

TEST_F(ChildRelayTest, FrameOutOfSequenceClosesTheTunnel) {
  open_tunnel();
  receive_frame(Kind::kUpData, 1, heartbeat);
  receive_frame(Kind::kUpData, 1, heartbeat);
  EXPECT_THAT(take_frames(), ElementsAre(Pair(kPeer, Kind::kClose)));
}

TEST_F(ChildRelayTest, RelayPausesTheLeaderWhileTheChildHasABacklog) {
  environment.blocked_peer = kChild;
  receive_frame(Kind::kDownData, 1, "first");
  receive_frame(Kind::kDownData, 1, "second");
  relay.flush({}, now);
  EXPECT_THAT(take_frames(), ElementsAre(Pair(kChild, Kind::kDownData), Pair(kPeer, Kind::kPause),
                                         Pair(kChild, Kind::kDownData)));
  environment.blocked_peer.reset();
  relay.flush({}, now);
  EXPECT_THAT(take_frames(), ElementsAre(Pair(kPeer, Kind::kResume)));
}

TEST_F(ChildRelayTest, PausedTunnelIsNotWritable) {
  open_tunnel();
  receive_frame(Kind::kPause, 1, "");
  EXPECT_FALSE(tunnels.is_writable(get_tunnel_id(kChild)));
  receive_frame(Kind::kResume, 1, "");
  EXPECT_TRUE(tunnels.is_writable(get_tunnel_id(kChild)));
}

TEST_F(ChildRelayTest, ChildCanOnlySendDataToAReplicaOfTheGroup) {
  for (const TunnelFrame& frame : {TunnelFrame{.kind = Kind::kOpen, .remote = kPeer},
                                   {.kind = Kind::kUpData, .remote = kChild},
                                   {.kind = Kind::kUpData, .remote = {Role::kShard, 0, 1}}}) {
    EXPECT_THROW(relay.handle_frame(kChild, frame, now), DecodeError);
  }
}

}  // namespace
}  // namespace tallytree
