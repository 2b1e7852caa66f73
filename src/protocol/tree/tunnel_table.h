#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>

#include "protocol/wire/protocol_node.h"
#include "protocol/wire/side_frames.h"

namespace tallytree {

// A tunnel is a link of its own beside the direct one, so each end gives it an id that no node has.
// Returns that id for a tunnel to the child `peer`, or to any leader of the group of `peer`.
[[nodiscard]] inline NodeId get_tunnel_id(NodeId peer) {
  return is_replica(peer) ? NodeId{peer.role, peer.shard, kMaxReplicaCount}
                          : NodeId{peer.role, 1, peer.index};
}
[[nodiscard]] inline bool is_tunnel_id(NodeId id) { return id == get_tunnel_id(id); }

// The tunnels that end at a node. As an Environment it makes them look like connections.
//
// Like a connection, a tunnel delivers a prefix of its frames. An end discards the session when
// its connection to the relay closes, or a frame is out of sequence.
class TunnelTable : public Environment {
 public:
  struct Tunnel {
    NodeId remote;
    NodeId relay;
    std::uint64_t session = 0;
    std::uint64_t sent_count = 0;
    std::uint64_t received_count = 0;
    // These are used only by a leader.
    bool is_paused = false;
    TimePoint receive_time;
    TimePoint service_time;
  };
  // By tunnel id.
  using Tunnels = boost::container::flat_map<NodeId, Tunnel>;

  // `environment` must outlive this object.
  explicit TunnelTable(Environment& environment) : environment_(environment) {}

  [[nodiscard]] Tunnels& get_tunnels() { return tunnels_; }
  // Returns nullptr if `frame`, which has arrived from `relay`, belongs to no open tunnel.
  [[nodiscard]] Tunnel* find_tunnel(NodeId relay, const TunnelFrame& frame);
  // Returns the node at the other end of `link`, which is a node's or an open tunnel's id.
  [[nodiscard]] NodeId get_remote_id(NodeId link) const;
  void send_tunnel_frame(const Tunnel& tunnel, TunnelFrame::Kind kind, ByteView payload = {});

  void send_frame(NodeId peer, ByteView frame) override;
  [[nodiscard]] bool is_writable(NodeId peer) const override;
  [[nodiscard]] WallTime get_wall_time() const override { return environment_.get_wall_time(); }
  [[nodiscard]] SizeLimits get_size_limits() const override {
    return environment_.get_size_limits();
  }
  [[nodiscard]] std::uint64_t generate_random() override { return environment_.generate_random(); }

 private:
  Environment& environment_;
  Tunnels tunnels_;
};

}  // namespace tallytree
