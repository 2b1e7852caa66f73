// The frames that share a replica's connections with the Raft and tree frames. Each starts with a
// marker that no term or frame number reaches.
#pragma once

#include <cstdint>
#include <optional>

#include "base/node_id.h"
#include "protocol/wire/codec.h"
#include "protocol/wire/frames.h"

namespace tallytree {

// A tunnel connects a leader to a gateway or combiner through a follower, its *relay*.
struct TunnelFrame {
  static constexpr std::uint64_t kMarker = UINT64_MAX;
  enum class Kind : std::uint8_t {
    // From the leader to the child.
    kOpen,
    kClose,
    kDownData,
    // From the child to the leader.
    kUpData,
    // From the relay to the leader: the connection to the child has a backlog, or no longer has.
    kPause,
    kResume,
  };

  std::uint64_t marker = kMarker;
  Kind kind = Kind::kOpen;
  // The end of the tunnel that is not an end of the connection which carries this frame.
  NodeId remote;
  // Random, chosen by the leader.
  std::uint64_t session = 0;
  // With kDownData and kUpData: the number of earlier ones in this direction, and one tree frame.
  std::uint64_t sequence = 0;
  ByteView payload;
};

// How long a replica needs to reach its nearest majority; see PeerProber.
struct QuorumRoundTrip {
  // The upper quartile of the recent probes, without the delays of the replica's own event loop.
  std::uint32_t network_us = 0;
  // Their maximum, with those delays.
  std::uint32_t max_us = 0;
};

// What a replica knows about its own fitness to lead.
struct SpeedReport {
  // Unset until enough probes have returned.
  std::optional<QuorumRoundTrip> round_trip;
  // It has recently handed over because its disk or network was slow.
  bool was_slow_leader = false;
  // The replicas that have recently answered its probes.
  std::uint8_t reached_peer_count = 0;
  // NeighborStatus::heard_groups of this replica, and of the peers with a quorum that it hears.
  GroupMask heard_groups = 0;
  GroupMask peer_heard_groups = 0;
};

// Between any two replicas of a group.
struct ProbeFrame {
  static constexpr std::uint64_t kMarker = UINT64_MAX - 1;

  std::uint64_t marker = kMarker;
  bool is_reply = false;
  // A reply repeats that of its probe.
  std::uint64_t sequence = 0;
  SpeedReport report;
};

template <class Frame>
[[nodiscard]] bool is_side_frame(ByteView frame) {
  return frame.size() >= sizeof(Frame::kMarker) &&
         Decoder(frame).read<std::uint64_t>() == Frame::kMarker;
}

}  // namespace tallytree
