#include "protocol/tree/tunnel_table.h"

namespace tallytree {

TunnelTable::Tunnel* TunnelTable::find_tunnel(NodeId relay, const TunnelFrame& frame) {
  const auto entry = tunnels_.find(get_tunnel_id(frame.remote));
  return entry != tunnels_.end() && entry->second.relay == relay &&
                 entry->second.session == frame.session
             ? &entry->second
             : nullptr;
}

NodeId TunnelTable::get_remote_id(NodeId link) const {
  const auto entry = tunnels_.find(link);
  return entry == tunnels_.end() ? link : entry->second.remote;
}

void TunnelTable::send_tunnel_frame(const Tunnel& tunnel, TunnelFrame::Kind kind,
                                    ByteView payload) {
  environment_.send_frame(tunnel.relay, encode(TunnelFrame{.kind = kind,
                                                           .remote = tunnel.remote,
                                                           .session = tunnel.session,
                                                           .sequence = tunnel.sent_count,
                                                           .payload = payload}));
}

void TunnelTable::send_frame(NodeId peer, ByteView frame) {
  if (!is_tunnel_id(peer)) {
    environment_.send_frame(peer, frame);
  } else if (const auto entry = tunnels_.find(peer); entry != tunnels_.end()) {
    send_tunnel_frame(entry->second,
                      is_replica(peer) ? TunnelFrame::Kind::kUpData : TunnelFrame::Kind::kDownData,
                      frame);
    ++entry->second.sent_count;
  }
}

bool TunnelTable::is_writable(NodeId peer) const {
  if (!is_tunnel_id(peer)) {
    return environment_.is_writable(peer);
  }
  const auto entry = tunnels_.find(peer);
  return entry == tunnels_.end() ||
         (!entry->second.is_paused && environment_.is_writable(entry->second.relay));
}

}  // namespace tallytree
