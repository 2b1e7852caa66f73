#include "protocol/replica/child_relay.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {

using Kind = TunnelFrame::Kind;
using Tunnel = TunnelTable::Tunnel;

template <class Predicate>
void ChildRelay::close_tunnels(const Predicate& predicate) {
  TunnelTable::Tunnels& tunnels = tunnels_.get_tunnels();
  for (auto entry = tunnels.begin(); entry != tunnels.end();) {
    if (predicate(entry->second)) {
      tunnels_.send_tunnel_frame(entry->second, Kind::kClose);
      children_.handle_disconnect(entry->first);
      entry = tunnels.erase(entry);
    } else {
      ++entry;
    }
  }
}

void ChildRelay::handle_disconnect(NodeId peer) {
  close_tunnels([peer](const Tunnel& tunnel) { return tunnel.relay == peer; });
}

void ChildRelay::handle_frame(NodeId peer, TunnelFrame frame, TimePoint now) {
  const bool is_valid = !is_tunnel_id(frame.remote) &&
                        (is_replica(peer) ? !is_replica(frame.remote) && frame.kind <= Kind::kResume
                                          : is_same_group(frame.remote, id_) &&
                                                frame.remote != id_ && frame.kind == Kind::kUpData);
  if (!is_valid) {
    throw DecodeError("tunnel frame has a kind or remote that its sender may not use");
  }
  if (is_replica(peer) && frame.kind >= Kind::kUpData) {
    receive_frame(peer, frame, now);
  } else {
    forward_frame(peer, frame);
  }
}

// Upwards, kMaxUnechoedFrameCount bounds the backlog.
void ChildRelay::forward_frame(NodeId sender, TunnelFrame frame) {
  const NodeId receiver = std::exchange(frame.remote, sender);
  environment_.send_frame(receiver, encode(frame));
  if (frame.kind == Kind::kDownData && !environment_.is_writable(receiver)) {
    Tunnel& tunnel = paused_tunnels_[receiver];
    if (!tunnel.is_paused || tunnel.session != frame.session) {
      tunnel = {.remote = receiver, .relay = sender, .session = frame.session, .is_paused = true};
      tunnels_.send_tunnel_frame(tunnel, Kind::kPause);
    }
  }
}

void ChildRelay::receive_frame(NodeId relay, const TunnelFrame& frame, TimePoint now) {
  Tunnel* tunnel = tunnels_.find_tunnel(relay, frame);
  if (tunnel == nullptr) {
    return;
  }
  if (frame.kind != Kind::kUpData) {
    tunnel->is_paused = frame.kind == Kind::kPause;
    return;
  }
  tunnel->receive_time = now;
  try {
    if (frame.sequence != tunnel->received_count++) {
      throw DecodeError("tunnel frame is out of sequence");
    }
    children_.handle_frame(get_tunnel_id(tunnel->remote), frame.payload, now);
  } catch (const DecodeError& error) {
    // The connection to the relay carries the log, and is not at fault.
    spdlog::warn("closing the tunnel to {}: {}", format_node_id(tunnel->remote), error.what());
    close_tunnels([&frame](const Tunnel& other) { return other.session == frame.session; });
  }
}

void ChildRelay::flush(std::span<const Detour> detours, TimePoint now) {
  for (auto entry = paused_tunnels_.begin(); entry != paused_tunnels_.end();) {
    if (environment_.is_writable(entry->first)) {
      tunnels_.send_tunnel_frame(entry->second, Kind::kResume);
      entry = paused_tunnels_.erase(entry);
    } else {
      ++entry;
    }
  }
  for (auto& [tunnel_id, tunnel] : tunnels_.get_tunnels()) {
    tunnel.service_time = children_.is_child_served(tunnel_id, now) ? now : tunnel.service_time;
  }
  close_tunnels(
      [now](const Tunnel& tunnel) { return tunnel.service_time < now - raft::kAbsenceTimeout; });
  for (const Detour& detour : detours) {
    open_tunnel(detour, now);
  }
}

void ChildRelay::open_tunnel(const Detour& detour, TimePoint now) {
  const NodeId tunnel_id = get_tunnel_id(detour.child);
  TunnelTable::Tunnels& tunnels = tunnels_.get_tunnels();
  if (const auto entry = tunnels.find(tunnel_id); entry != tunnels.end()) {
    // A child that seeks its leader probes a working tunnel too. Another relay is tried first.
    const Duration timeout = kEchoTimeout * (entry->second.relay == detour.relay ? 3 : 2);
    if (entry->second.receive_time > now - timeout) {
      return;
    }
    close_tunnels([&detour](const Tunnel& tunnel) { return tunnel.remote == detour.child; });
  }
  spdlog::info("serving {} through {}", format_node_id(detour.child), format_node_id(detour.relay));
  const Tunnel& tunnel = tunnels[tunnel_id] = {.remote = detour.child,
                                               .relay = detour.relay,
                                               .session = environment_.generate_random(),
                                               .receive_time = now,
                                               .service_time = now};
  children_.handle_connect(tunnel_id);
  tunnels_.send_tunnel_frame(tunnel, Kind::kOpen);
}

}  // namespace tallytree
