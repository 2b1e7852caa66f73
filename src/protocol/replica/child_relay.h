#pragma once

#include <boost/container/flat_map.hpp>
#include <span>

#include "protocol/tree/downlink.h"
#include "protocol/tree/tunnel_table.h"

namespace tallytree {

// A child that the leader has lost, and a follower that hears it.
struct Detour {
  NodeId child;
  NodeId relay;
};

// A replica's part in tunnels. A leader opens one to each child that only a follower reaches, and
// a follower forwards the frames without reading them. See journal/bug-two-cuts-withhold-alarm.md.
class ChildRelay {
 public:
  // `children` sends through `tunnels`. The references must outlive this object.
  ChildRelay(NodeId id, Environment& environment, TunnelTable& tunnels, Downlink& children)
      : id_(id), environment_(environment), tunnels_(tunnels), children_(children) {}

  void handle_disconnect(NodeId peer);
  // `peer` is a child or a replica of this group. Throws DecodeError.
  void handle_frame(NodeId peer, TunnelFrame frame, TimePoint now);
  // Needs no deadline, because a replica is flushed at every heartbeat.
  void flush(std::span<const Detour> detours, TimePoint now);

 private:
  void forward_frame(NodeId sender, TunnelFrame frame);
  void receive_frame(NodeId relay, const TunnelFrame& frame, TimePoint now);
  void open_tunnel(const Detour& detour, TimePoint now);
  // Closes each tunnel for which predicate(tunnel) returns true.
  template <class Predicate>
  void close_tunnels(const Predicate& predicate);

  NodeId id_;
  Environment& environment_;
  TunnelTable& tunnels_;
  Downlink& children_;
  // The tunnels that this relay has paused, by child. `relay` is the leader's id.
  TunnelTable::Tunnels paused_tunnels_;
};

}  // namespace tallytree
