#include "protocol/replica/cut_policy.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

// On a shard, this id stands for the root's leader.
constexpr NodeId kRootNeighbor{Role::kRoot, 0, 0};
// No claim is granted without the link between a shard and the root, so it outweighs all others.
constexpr std::int64_t kReplicaWeight = std::int64_t{1} << 16U;

std::int64_t get_weight(NodeId neighbor) { return is_replica(neighbor) ? kReplicaWeight : 1; }

const Downlink* find_downlink(const NeighborStatus& status, NodeId child) {
  return is_replica(child) ? status.shards : status.children;
}

bool is_child_silent(const NeighborStatus& status, NodeId child, TimePoint now) {
  const Downlink* downlink = find_downlink(status, child);
  return downlink != nullptr && downlink->is_child_silent(child, now);
}

}  // namespace

CutPolicy::Decision CutPolicy::flush(const NeighborStatus& status, TimePoint now) {
  update_cuts(status, now);
  update_own_report(status, now);
  if (cuts_.empty()) {
    return {};
  }
  Decision decision{.successor = select_successor(status, now)};
  for (const auto& [neighbor, cut] : cuts_) {
    for (const TimePoint start_time : cut) {
      for (const Duration delay : {kHandoverDelay, kDampedHandoverDelay}) {
        if (start_time > now - delay && start_time != kNever) {
          decision.deadline = std::min(decision.deadline, start_time + delay);
        }
      }
    }
  }
  return decision;
}

std::vector<std::pair<NodeId, raft::PeerIndex>> CutPolicy::list_detours(TimePoint now) const {
  std::vector<std::pair<NodeId, raft::PeerIndex>> detours;
  for (const auto& [neighbor, cut] : cuts_) {
    for (raft::PeerIndex peer = 0; peer < cut.size(); ++peer) {
      if (!is_replica(neighbor) && is_confirmed(cut, peer, kHandoverDelay, now)) {
        detours.emplace_back(neighbor, peer);
      }
    }
  }
  return detours;
}

// A stalled child sends no probes, and a stalled leader finds them when it resumes. Only a broken
// path lets a follower hear a neighbor that the leader does not.
void CutPolicy::update_cuts(const NeighborStatus& status, TimePoint now) {
  const auto previous_cuts = std::exchange(cuts_, {});
  is_root_cut_ = is_root_cut_ && status.has_lost_root;
  if (!replica_.get_leader_term()) {
    return;
  }
  for (raft::PeerIndex peer = 0; peer < replica_.get_peer_count(); ++peer) {
    if (!replica_.has_follower_replied(peer, now - kRecentFrameAge)) {
      overdue_times_[peer] = now;
    }
    const raft::LinkReport* report = replica_.find_follower_link_report(peer, now);
    if (report == nullptr) {
      continue;
    }
    const auto record_cut = [&](NodeId neighbor) -> const StartTimes& {
      const auto previous = previous_cuts.find(neighbor);
      StartTimes& cut =
          cuts_.try_emplace(neighbor, replica_.get_peer_count(), kNever).first->second;
      cut[peer] = previous == previous_cuts.end() ? now : std::min(previous->second[peer], now);
      return cut;
    };
    if (status.has_lost_root && (replica_.get_follower_flags(peer, now) & kReachesRoot) != 0 &&
        is_confirmed(record_cut(kRootNeighbor), peer, kHandoverDelay, now) &&
        !std::exchange(is_root_cut_, true)) {
      // The root also returns when it moves, so only a repeated cut counts as a flap.
      flap_time_ = std::exchange(root_cut_time_, now) > now - kFlapDampingPeriod ? now : flap_time_;
    }
    for (const NodeId child : report->seeking_children) {
      if (is_child_silent(status, child, now) &&
          is_confirmed(record_cut(child), peer, kHandoverDelay, now)) {
        lost_children_.try_emplace(child, now);
      }
    }
  }
}

void CutPolicy::update_own_report(const NeighborStatus& status, TimePoint now) {
  raft::LinkReport report;
  for (const Downlink* downlink : {status.children, status.shards}) {
    if (downlink != nullptr) {
      downlink->list_seeking_children(report.seeking_children, now);
    }
  }
  for (auto child = lost_children_.begin(); child != lost_children_.end();) {
    if (is_child_silent(status, child->first, now)) {
      report.lost_children.push_back(child++->first);
    } else {
      flap_time_ = child->second > now - raft::kAbsenceTimeout ? now : flap_time_;
      child = lost_children_.erase(child);
    }
  }
  // Packet loss on a replica's host shows in the probes long before a child is lost.
  for (raft::PeerIndex peer = 0; peer < replica_.get_peer_count(); ++peer) {
    if (status.peers != nullptr && status.peers->has_slower_network(peer)) {
      flap_time_ = now;
    }
  }
  report.is_flapping = flap_time_ > now - kFlapDampingPeriod;
  replica_.set_link_report(std::move(report));
}

// One retransmission timeout looks like a cut. Packet loss differs in that its links soon return.
bool CutPolicy::is_group_flapping(TimePoint now) const {
  bool is_flapping = flap_time_ > now - kFlapDampingPeriod;
  for (raft::PeerIndex peer = 0; peer < replica_.get_peer_count(); ++peer) {
    const raft::LinkReport* report = replica_.find_follower_link_report(peer, now);
    is_flapping = is_flapping || (report != nullptr && report->is_flapping);
  }
  return is_flapping;
}

bool CutPolicy::is_confirmed(const StartTimes& cut, raft::PeerIndex peer, Duration delay,
                             TimePoint now) const {
  // The report of a stalled follower may precede a failure that it shares with this leader.
  return cut[peer] <= now - delay &&
         replica_.has_follower_replied(peer, cut[peer] + delay - kHandoverDelay / 2);
}

bool CutPolicy::reaches_majority(const StartTimes& cut, Duration delay, TimePoint now) const {
  std::size_t count = 0;
  for (raft::PeerIndex peer = 0; peer < replica_.get_peer_count(); ++peer) {
    // A follower without a report may be on the child's side of the cut.
    const bool has_report = replica_.find_follower_link_report(peer, now) != nullptr &&
                            replica_.has_follower_replied(peer, now - delay);
    count += !has_report || is_confirmed(cut, peer, delay, now) ? 1 : 0;
  }
  return 2 * count > cut.size() + 1;
}

std::int64_t CutPolicy::compute_gain(const NeighborStatus& status, raft::PeerIndex peer,
                                     bool is_damped, TimePoint now) const {
  const Duration delay = is_damped ? kDampedHandoverDelay : kHandoverDelay;
  std::int64_t gain = 0;
  std::int64_t minority_count = 0;
  for (const auto& [neighbor, cut] : cuts_) {
    if (!is_confirmed(cut, peer, delay, now)) {
      continue;
    }
    if (is_replica(neighbor) || (!is_damped && reaches_majority(cut, delay, now))) {
      gain += get_weight(neighbor);
    } else {
      ++minority_count;
    }
  }
  // A follower that alone hears a child may share a bad host with it, and so lose all the others.
  const bool counts_minority =
      minority_count > 0 && minority_count > status.children->count_served_children(now);
  return gain + (counts_minority ? minority_count : 0);
}

std::int64_t CutPolicy::compute_loss(const NeighborStatus& status, raft::PeerIndex peer,
                                     TimePoint now) const {
  std::int64_t loss = lacks_root(replica_, status, peer, now) ? kReplicaWeight : 0;
  if (const raft::LinkReport* report = replica_.find_follower_link_report(peer, now)) {
    for (const NodeId child : report->lost_children) {
      const Downlink* downlink = find_downlink(status, child);
      if (downlink != nullptr && downlink->is_child_served(child, now) &&
          !lost_children_.contains(child)) {
        loss += get_weight(child);
      }
    }
  }
  return loss;
}

std::optional<raft::PeerIndex> CutPolicy::select_successor(const NeighborStatus& status,
                                                           TimePoint now) const {
  const bool is_flapping = is_group_flapping(now);
  std::optional<raft::PeerIndex> successor;
  std::tuple<std::int64_t, bool, bool, bool> best_rank;
  for (raft::PeerIndex peer = 0; peer < replica_.get_peer_count(); ++peer) {
    const raft::LinkReport* report = replica_.find_follower_link_report(peer, now);
    const bool is_slow = status.is_peer_slow(peer);
    const std::int64_t advantage =
        compute_gain(status, peer, is_flapping || is_slow, now) - compute_loss(status, peer, now);
    if (report == nullptr || advantage <= 0 || status.lacks_quorum(peer)) {
      continue;
    }
    const bool is_punctual = overdue_times_[peer] < now - raft::kAbsenceTimeout;
    if (const std::tuple rank(advantage, !is_slow, is_punctual, !report->is_flapping);
        rank > best_rank) {
      best_rank = rank;
      successor = peer;
    }
  }
  return successor;
}

}  // namespace tallytree
