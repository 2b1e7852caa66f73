#include "protocol/replica/leader_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

// A leader leaves a machine whose wakeup delay exceeds this multiple of a follower's.
constexpr int kContentionFactor = 3;
constexpr int kCandidacyBackoffFactor = 8;

raft::FollowerFlags encode_flags(const NeighborStatus& status) {
  const std::uint64_t headroom_field =
      status.memory_headroom == UINT64_MAX ? 0 : (status.memory_headroom >> 10U) + 1;
  return (status.reaches_root ? kReachesRoot : 0) | (status.is_memory_full ? kMemoryFull : 0) |
         (headroom_field << kHeadroomShift);
}

Duration get_wakeup_delay(const raft::HostReport& report) {
  return std::chrono::microseconds(report.wakeup_delay_us);
}

// A shard has lost the root only if its gateways reach it.
GroupMask get_lost_groups(const NeighborStatus& status, TimePoint now) {
  if (status.shards != nullptr) {
    return ~status.shards->get_child_groups(now);
  }
  const bool is_cut_off = status.has_lost_root && status.children != nullptr &&
                          status.children->get_root_contact_time() > now - raft::kAbsenceTimeout;
  return is_cut_off ? get_group_bit(kRootGroup) : 0;
}

}  // namespace

bool has_full_follower(const raft::Replica& replica, TimePoint now) {
  raft::FollowerFlags flags = 0;
  for (raft::PeerIndex peer = 0; peer < replica.get_peer_count(); ++peer) {
    flags |= replica.get_follower_flags(peer, now);
  }
  return (flags & kMemoryFull) != 0;
}

std::uint64_t get_follower_headroom(const raft::Replica& replica, TimePoint now) {
  std::uint64_t headroom = UINT64_MAX;
  for (raft::PeerIndex peer = 0; peer < replica.get_peer_count(); ++peer) {
    if (const std::uint64_t field = replica.get_follower_flags(peer, now) >> kHeadroomShift;
        field != 0) {
      headroom = std::min(headroom, field << 10U);
    }
  }
  return headroom;
}

void LeaderPolicy::enable_balancing(const HostMonitor& monitor, TimePoint now) {
  monitor_ = &monitor;
  warmup_end_time_ = now + kWakeupAveragingTime;
}

TimePoint LeaderPolicy::flush(const NeighborStatus& status, TimePoint now) {
  replica_.set_own_flags(encode_flags(status));
  observe_replica(now);
  const CutPolicy::Decision cut = cut_policy_.flush(status, now);
  // A leader is flushed at every heartbeat, so the end of a backoff needs no deadline.
  if (cut.successor && now >= next_cut_transfer_time_) {
    next_cut_transfer_time_ = now + kMinHandoverBackoff;
    start_transfer(cut.successor, "a follower reaches more of the tree", now);
    return kNever;
  }
  if (const auto peer = poll_path_search(status, now); peer && now >= next_transfer_time_) {
    start_limited_transfer(peer, "a follower has a path to a lost group", now);
    return kNever;
  }
  if (is_leader_ && now >= next_transfer_time_ && replace_slow_leader(status, now)) {
    return kNever;
  }
  return std::min(cut.deadline, balance_leadership(status, now));
}

std::optional<raft::PeerIndex> LeaderPolicy::poll_path_search(const NeighborStatus& status,
                                                              TimePoint now) {
  std::optional<raft::PeerIndex> successor;
  for (raft::PeerIndex peer = 0; status.peers != nullptr && peer < replica_.get_peer_count();
       ++peer) {
    if (const GroupMask groups = status.peers->get_indirect_groups(peer);
        groups != 0 && (groups & get_lost_groups(status, now)) != 0 &&
        replica_.find_follower_link_report(peer, now) != nullptr && !status.lacks_quorum(peer)) {
      successor = peer;
    }
  }
  path_search_time_ = successor ? std::min(path_search_time_, now) : kNever;
  return path_search_time_ <= now - raft::kAbsenceTimeout ? successor : std::nullopt;
}

bool LeaderPolicy::replace_slow_leader(const NeighborStatus& status, TimePoint now) {
  const bool has_slow_disk = replica_.is_slow_leader();
  const std::optional<raft::PeerIndex> successor =
      select_fit_successor(status, !has_slow_disk, now);
  if (!successor) {
    return false;
  }
  slow_backoff_ = now < slow_end_time_ + kMaxCandidacyBackoff
                      ? std::min(kCandidacyBackoffFactor * slow_backoff_, kMaxCandidacyBackoff)
                      : kMaxHandoverBackoff;
  slow_end_time_ = now + slow_backoff_;
  bool has_unfit_follower = false;
  for (raft::PeerIndex peer = 0; peer < replica_.get_peer_count(); ++peer) {
    has_unfit_follower = has_unfit_follower || status.is_peer_slow(peer) ||
                         status.lacks_quorum(peer) ||
                         cut_policy_.compute_loss(status, peer, now) > 0;
  }
  // Among equals, the first follower that has the whole log takes over.
  start_limited_transfer(
      has_slow_disk && !has_unfit_follower ? std::nullopt : successor,
      has_slow_disk ? "most followers sync far faster" : "a follower reaches a majority far faster",
      now);
  return true;
}

std::optional<raft::PeerIndex> LeaderPolicy::select_fit_successor(const NeighborStatus& status,
                                                                  bool needs_faster_network,
                                                                  TimePoint now) const {
  std::optional<raft::PeerIndex> successor;
  std::tuple<bool, std::int64_t, std::uint8_t> best_cost;
  for (raft::PeerIndex peer = 0; peer < replica_.get_peer_count(); ++peer) {
    const bool is_faster = status.peers != nullptr && !status.has_log_queue &&
                           !status.is_delay_unexplained && status.peers->is_peer_faster(peer);
    if ((needs_faster_network && (!is_faster || status.is_peer_slow(peer))) ||
        status.lacks_quorum(peer) || lacks_root(replica_, status, peer, now) ||
        replica_.find_follower_link_report(peer, now) == nullptr) {
      continue;
    }
    const std::tuple cost(status.is_peer_slow(peer), cut_policy_.compute_loss(status, peer, now),
                          replica_.get_peer_rank(peer).zone);
    if (!successor || cost < best_cost) {
      best_cost = cost;
      successor = peer;
    }
  }
  return successor;
}

TimePoint LeaderPolicy::balance_leadership(const NeighborStatus& status, TimePoint now) {
  const std::optional<raft::PeerIndex> peer = find_better_host(status, now);
  if (std::exchange(better_host_, peer) != peer) {
    better_host_time_ = now;
  }
  if (!peer) {
    return kNever;
  }
  const TimePoint transfer_time =
      std::max(better_host_time_ + kBalancingDelay, next_transfer_time_);
  if (now < transfer_time) {
    return transfer_time;
  }
  if (!replica_.has_follower_replied(*peer, better_host_time_ + kBalancingDelay / 2) ||
      cut_policy_.compute_loss(status, *peer, now) > 0) {
    return kNever;
  }
  const raft::ReplicaRank rank = replica_.get_peer_rank(*peer);
  const raft::ReplicaRank own_rank = replica_.get_own_rank();
  if (rank.zone < own_rank.zone) {
    // This replica has no fault, so it gets no backoff and remains a candidate.
    is_leader_ = false;
    start_transfer(peer, "a follower is earlier in leader_zones", now);
  } else {
    start_limited_transfer(peer,
                           rank.position < own_rank.position
                               ? "the preferred replica is available"
                               : "a follower's machine is less contended",
                           now);
  }
  return kNever;
}

void LeaderPolicy::observe_replica(TimePoint now) {
  idle_clock_ += now - std::min(idle_start_time_, now);
  idle_start_time_ = replica_.get_applied_index() < replica_.get_last_index() ? kNever : now;
  while (last_index_ < replica_.get_last_index() && idle_pacer_.can_send(idle_clock_)) {
    idle_pacer_.record_send(idle_clock_, kMinIdleEntryInterval);
    ++last_index_;
  }
  if (std::exchange(last_index_, replica_.get_last_index()) < replica_.get_last_index()) {
    busy_time_ = now;
  }
  const bool is_leader = replica_.get_leader_term().has_value();
  if (std::exchange(is_leader_, is_leader) && !is_leader) {
    candidacy_backoff_ =
        now < candidacy_time_ + kMaxCandidacyBackoff
            ? std::min(kCandidacyBackoffFactor * candidacy_backoff_, kMaxCandidacyBackoff)
            : kWakeupAveragingTime;
    candidacy_time_ = now + candidacy_backoff_;
  }
  replica_.set_host_report(now >= std::max(warmup_end_time_, candidacy_time_)
                               ? std::optional(monitor_->get_report())
                               : std::nullopt);
}

std::optional<raft::PeerIndex> LeaderPolicy::find_better_host(const NeighborStatus& status,
                                                              TimePoint now) const {
  if (!is_leader_ || now < warmup_end_time_) {
    return std::nullopt;
  }
  // A handover delays the requests in flight, so during a sale only severe contention causes one.
  // It must also be current, because the average outlasts a burst by more than kBalancingDelay.
  const bool is_idle = now - kBalancingDelay >= busy_time_;
  const raft::HostReport own_report = monitor_->get_report();
  const Duration own_delay = std::min(get_wakeup_delay(own_report),
                                      is_idle ? Duration::max() : monitor_->get_recent_delay());
  const bool is_contended = own_delay >= (is_idle ? kMinWakeupDelay : kSevereWakeupDelay);
  const raft::ReplicaRank own_rank = replica_.get_own_rank();
  std::optional<raft::PeerIndex> successor;
  std::tuple best_cost(own_rank.zone, own_delay / kContentionFactor, std::uint8_t{0});
  for (raft::PeerIndex peer = 0; peer < replica_.get_peer_count(); ++peer) {
    const std::optional<raft::HostReport> report = replica_.get_follower_host_report(peer);
    if (!report || replica_.find_follower_link_report(peer, now) == nullptr ||
        status.is_peer_slow(peer) || status.lacks_quorum(peer)) {
      continue;
    }
    const raft::ReplicaRank rank = replica_.get_peer_rank(peer);
    const Duration delay = get_wakeup_delay(*report);
    // Half of the delay at which the preferred replica would leave again.
    const bool is_return = is_idle && rank.position < own_rank.position &&
                           delay < std::max(kMinWakeupDelay, kContentionFactor * own_delay) / 2;
    // Containers on one machine share its cores and its network.
    const bool is_better_machine =
        report->machine_id != own_report.machine_id && (is_return || is_contended);
    // A round trip between zones delays every claim, so a better zone counts during a sale too.
    const bool is_better_zone = rank.zone < own_rank.zone;
    const std::tuple cost(rank.zone, is_return || is_better_zone ? Duration::min() : delay,
                          rank.position);
    if ((is_better_zone || is_better_machine) && cost < best_cost) {
      best_cost = cost;
      successor = peer;
    }
  }
  return successor;
}

void LeaderPolicy::start_limited_transfer(std::optional<raft::PeerIndex> successor,
                                          const char* reason, TimePoint now) {
  transfer_backoff_ = now < next_transfer_time_ + kMaxHandoverBackoff
                          ? std::min(2 * transfer_backoff_, kMaxHandoverBackoff)
                          : kMinHandoverBackoff;
  next_transfer_time_ = now + transfer_backoff_;
  start_transfer(successor, reason, now);
}

void LeaderPolicy::start_transfer(std::optional<raft::PeerIndex> successor, const char* reason,
                                  TimePoint now) {
  spdlog::warn("handing over the leadership: {}", reason);
  better_host_.reset();
  replica_.transfer_leadership(now, successor);
}

}  // namespace tallytree
