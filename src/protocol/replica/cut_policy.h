#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/raft/replica.h"
#include "protocol/replica/peer_prober.h"
#include "protocol/tree/downlink.h"

namespace tallytree {

// The bits of AppendReply::flags.
inline constexpr raft::FollowerFlags kReachesRoot = 1;
inline constexpr raft::FollowerFlags kMemoryFull = 2;
// The bits from this one on are NeighborStatus::memory_headroom in KiB, rounded up, or 0 without a
// budget.
inline constexpr unsigned kHeadroomShift = 8;

// The state of a replica outside its Raft group: mainly its links.
struct NeighborStatus {
  // On a shard replica, whose leader serves nobody until it has joined the root.
  bool needs_root = false;
  // On a shard replica: the root leader has just answered, or has stopped answering.
  bool reaches_root = false;
  bool has_lost_root = false;
  // The combiners or gateways, and on the root also the shard replicas. Either may be nullptr.
  const Downlink* children = nullptr;
  const Downlink* shards = nullptr;
  // This replica is at its memory budget.
  bool is_memory_full = false;
  // The unused part of a shard replica's budget.
  std::uint64_t memory_headroom = UINT64_MAX;
  // On a shard's leader: its entries queue for the disks or for the links to its followers.
  bool has_log_queue = false;
  // On a shard's leader: a probe of its log has yet to show why its round trips are slow.
  bool is_delay_unexplained = false;
  // The groups that this replica could connect to its own as a leader. On the root, those are the
  // shards that seek a leader at this replica. On a shard it is the root, while this replica hears
  // one that leads or could win an election.
  GroupMask heard_groups = 0;
  // May be nullptr.
  const PeerProber* peers = nullptr;

  [[nodiscard]] bool lacks_quorum(raft::PeerIndex peer) const {
    return peers != nullptr && peers->lacks_quorum(peer);
  }
  [[nodiscard]] bool is_peer_slow(raft::PeerIndex peer) const {
    return peers != nullptr && peers->is_peer_slow(peer);
  }
};

// Returns true on a shard if the follower `peer` could not join the root, and so would serve
// nobody.
[[nodiscard]] inline bool lacks_root(const raft::Replica& replica, const NeighborStatus& status,
                                     raft::PeerIndex peer, TimePoint now) {
  return status.needs_root && (replica.get_follower_flags(peer, now) & kReachesRoot) == 0;
}

// Selects the follower that would serve more neighbors than this leader: its children, and on a
// shard the root. A replica reports the children that it has lost as a leader until it hears them
// again, so successive handovers end at the best replica. See journal/bug-handover-policy.md.
class CutPolicy {
 public:
  struct Decision {
    std::optional<raft::PeerIndex> successor;
    // When the decision can change without a frame.
    TimePoint deadline = kNever;
  };

  explicit CutPolicy(raft::Replica& replica) : replica_(replica) {}

  // Also sets the replica's LinkReport.
  [[nodiscard]] Decision flush(const NeighborStatus& status, TimePoint now);
  // Returns each gateway or combiner that this leader has lost, with each follower that hears it.
  [[nodiscard]] std::vector<std::pair<NodeId, raft::PeerIndex>> list_detours(TimePoint now) const;
  // Returns the weight of the neighbors that this leader serves and that `peer` has lost.
  [[nodiscard]] std::int64_t compute_loss(const NeighborStatus& status, raft::PeerIndex peer,
                                          TimePoint now) const;

 private:
  // By PeerIndex: since when that follower has heard a neighbor that this leader has not, or
  // kNever.
  using StartTimes = raft::PeerVector<TimePoint>;

  void update_own_report(const NeighborStatus& status, TimePoint now);
  void update_cuts(const NeighborStatus& status, TimePoint now);
  [[nodiscard]] bool is_group_flapping(TimePoint now) const;
  // Returns true if `peer` has reported the cut for `delay`.
  [[nodiscard]] bool is_confirmed(const StartTimes& cut, raft::PeerIndex peer, Duration delay,
                                  TimePoint now) const;
  [[nodiscard]] bool reaches_majority(const StartTimes& cut, Duration delay, TimePoint now) const;
  // Returns the weight of the neighbors that `peer` would serve and that this leader has lost.
  // If `is_damped`, a tunnel is preferred to a handover.
  [[nodiscard]] std::int64_t compute_gain(const NeighborStatus& status, raft::PeerIndex peer,
                                          bool is_damped, TimePoint now) const;
  [[nodiscard]] std::optional<raft::PeerIndex> select_successor(const NeighborStatus& status,
                                                                TimePoint now) const;

  raft::Replica& replica_;
  // By neighbor. Empty unless this replica leads.
  boost::container::flat_map<NodeId, StartTimes> cuts_;
  // With the time of each loss.
  boost::container::flat_map<NodeId, TimePoint> lost_children_;
  // Whether this replica is cut off from the root, and when it last became so as a leader.
  bool is_root_cut_ = false;
  TimePoint root_cut_time_ = TimePoint::min();
  // When a child was last heard soon after its loss, the root was cut off repeatedly, or a peer's
  // network was slow.
  TimePoint flap_time_ = TimePoint::min();
  // By PeerIndex: when that follower's reply was last overdue.
  raft::PeerVector<TimePoint> overdue_times_ =
      raft::PeerVector<TimePoint>(replica_.get_peer_count(), TimePoint::min());
};

}  // namespace tallytree
