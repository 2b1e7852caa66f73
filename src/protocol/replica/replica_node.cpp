#include "protocol/replica/replica_node.h"

#include <algorithm>

namespace tallytree {

ReplicaNode::ReplicaNode(const raft::ReplicaConfig& config, Environment& environment,
                         raft::LogStore& store, raft::StateMachine& state_machine, TimePoint now)
    : id_(config.id),
      tracer_(config.id, environment),
      replica_(config, environment, store, state_machine, now),
      tunnels_(environment),
      combiners_(tunnels_, *this),
      relay_(config.id, environment, tunnels_, combiners_),
      prober_(replica_, environment) {}

void ReplicaNode::request_bootstrap(TimePoint now) {
  replica_.request_bootstrap(now);
  observe_leadership(now);
}

void ReplicaNode::handle_connect(NodeId peer, TimePoint now) {
  if (is_same_group(peer, id_)) {
    prober_.handle_connect(peer, now);
    replica_.handle_connect(peer, now);
    observe_leadership(now);
  } else if (!is_replica(peer)) {
    combiners_.handle_connect(peer);
  }
}

void ReplicaNode::handle_disconnect(NodeId peer, TimePoint now) {
  if (is_same_group(peer, id_)) {
    prober_.handle_disconnect(peer);
    relay_.handle_disconnect(peer);
    replica_.handle_disconnect(peer, now);
    observe_leadership(now);
  } else if (!is_replica(peer)) {
    combiners_.handle_disconnect(peer);
  }
}

void ReplicaNode::handle_frame(NodeId peer, ByteView frame, TimePoint now) {
  if (is_replica(peer) && !replica_.find_peer(peer)) {
    throw DecodeError("a replica accepts no frames from this replica of another group");
  }
  if (is_side_frame<TunnelFrame>(frame)) {
    relay_.handle_frame(peer, decode<TunnelFrame>(frame), now);
  } else if (!is_replica(peer)) {
    combiners_.handle_frame(peer, frame, now);
  } else if (is_side_frame<ProbeFrame>(frame)) {
    prober_.handle_frame(peer, decode<ProbeFrame>(frame), now);
    replica_.set_round_trip(prober_.get_farthest_round_trip());
  } else {
    replica_.handle_frame(peer, frame, now);
    observe_leadership(now);
  }
}

TimePoint ReplicaNode::flush(TimePoint now) {
  replica_.advance_state(now);
  observe_leadership(now);
  tracer_.record_commit(replica_.get_applied_index());
  const TimePoint role_deadline = flush_role(now);
  tracer_.record_proposal(replica_.get_last_index());
  const TimePoint handover_deadline = flush_leader_policy(now);
  const TimePoint raft_deadline = replica_.flush(now);
  // A change of leadership since flush_role is announced by the next call.
  return replica_.get_leader_term() == leader_term_
             ? std::min({role_deadline, handover_deadline, raft_deadline})
             : flush(now);
}

void ReplicaNode::observe_own_incarnation(Incarnation incarnation, TimePoint now) {
  replica_.observe_own_incarnation(incarnation, now);
  observe_leadership(now);
}

void ReplicaNode::begin_drain(TimePoint now) {
  replica_.begin_drain(now);
  observe_leadership(now);
}

NodeStatus ReplicaNode::get_status() const {
  const ReplicaStatus replica = replica_.get_status();
  return {.is_ready = replica.is_ready,
          .replica = replica,
          .has_watermark = combiners_.get_watermark().is_ahead_of({})};
}

TimePoint ReplicaNode::flush_leader_policy(TimePoint now) {
  NeighborStatus status{.children = &combiners_,
                        .is_memory_full = is_memory_full_(),
                        .memory_headroom = memory_headroom_,
                        .peers = &prober_};
  describe_neighbors(status, now);
  prober_.set_heard_groups(status.heard_groups);
  const TimePoint deadline = leader_policy_.flush(status, now);
  std::vector<Detour> detours;
  for (const auto& [child, peer] : leader_policy_.get_cut_policy().list_detours(now)) {
    detours.push_back({child, prober_.get_peer_id(peer)});
  }
  relay_.flush(detours, now);
  bool is_congested = status.has_log_queue;
  for (raft::PeerIndex peer = 0; peer < replica_.get_peer_count(); ++peer) {
    // A follower that replies and is not healthy is catching up.
    is_congested = is_congested || (replica_.has_follower_replied(peer, now - kRecentFrameAge) &&
                                    replica_.find_follower_link_report(peer, now) == nullptr);
  }
  return std::min(deadline, prober_.flush(leader_policy_.was_slow_leader(now), is_congested, now));
}

void ReplicaNode::observe_leadership(TimePoint now) {
  if (replica_.get_leader_term() != leader_term_) {
    leader_term_ = replica_.get_leader_term();
    won_election_count_ += leader_term_ ? 1 : 0;
    tracer_.discard_traces();
    change_leadership(leader_term_, now);
  }
}

}  // namespace tallytree
