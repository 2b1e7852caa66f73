#pragma once

#include <boost/circular_buffer.hpp>
#include <cstddef>
#include <optional>
#include <vector>

#include "protocol/raft/replica.h"
#include "protocol/wire/side_frames.h"

namespace tallytree {

// Measures the round trip to each replica of the group, and exchanges SpeedReports. Raft's frames
// cannot tell a leader behind a slow link from a group whose links are all slow, because followers
// send each other none. See journal/bug-slow-network-leader.md.
class PeerProber {
 public:
  // The references must outlive this object.
  PeerProber(const raft::Replica& replica, Environment& environment)
      : replica_(replica), environment_(environment), peers_(replica.get_peer_count()) {}

  // Both ignore a `peer` outside the group.
  void handle_connect(NodeId peer, TimePoint now);
  void handle_disconnect(NodeId peer);
  // Precondition: `peer` is another replica of the group.
  void handle_frame(NodeId peer, const ProbeFrame& frame, TimePoint now);
  void set_heard_groups(GroupMask groups) { own_report_.heard_groups = groups; }
  // `is_congested` says that this replica's own traffic may fill its links, as any leader's would.
  // Returns the time of the next required call.
  [[nodiscard]] TimePoint flush(bool was_slow_leader, bool is_congested, TimePoint now);

  // Precondition: `peer` has connected.
  [[nodiscard]] NodeId get_peer_id(raft::PeerIndex peer) const { return peers_.at(peer).id; }
  // Returns the round trip to the farthest peer, without any queue.
  [[nodiscard]] Duration get_farthest_round_trip() const;
  // Returns true if this replica could win an election.
  [[nodiscard]] bool has_quorum() const {
    return 2 * std::size_t{own_report_.reached_peer_count} >= peers_.size();
  }
  // Returns the groups that this replica does not hear, and that `peer` hears, or else only
  // replicas that `peer` hears and that this replica does not.
  [[nodiscard]] GroupMask get_indirect_groups(raft::PeerIndex peer) const {
    const SpeedReport& report = peers_.at(peer).report;
    return (report.heard_groups | (report.peer_heard_groups & ~own_report_.peer_heard_groups)) &
           ~own_report_.heard_groups;
  }
  // Returns true if `peer` could not win an election. A count of 0 precedes its first probes.
  [[nodiscard]] bool lacks_quorum(raft::PeerIndex peer) const {
    const std::size_t count = peers_.at(peer).report.reached_peer_count;
    return count > 0 && 2 * count < peers_.size();
  }
  // Returns true if `peer` reaches a majority far sooner than this replica does.
  [[nodiscard]] bool is_peer_faster(raft::PeerIndex peer) const;
  // Returns this replica's round trip to a majority, if is_peer_faster is true for any peer.
  [[nodiscard]] std::optional<Duration> find_slow_round_trip() const;
  // Returns true for the opposite of is_peer_faster. That only prevents handovers, so it needs less
  // evidence.
  [[nodiscard]] bool has_slower_network(raft::PeerIndex peer) const;
  // Also returns true if `peer` reports was_slow_leader.
  [[nodiscard]] bool is_peer_slow(raft::PeerIndex peer) const;

 private:
  static constexpr std::size_t kSampleCount = 16;

  struct Sample {
    Duration network_delay{};
    Duration total_delay{};
  };
  struct Peer {
    NodeId id;
    // When the next probe is due, or the unanswered one was. kNever while disconnected.
    TimePoint probe_time = kNever;
    bool is_awaited = false;
    std::uint64_t sequence = 0;
    // The sum of this replica's own lateness since probe_time.
    Duration lateness{};
    TimePoint reply_time = TimePoint::min();
    boost::circular_buffer<Sample> samples{kSampleCount};
    // Over the life of the last connection.
    std::optional<Duration> min_delay;
    SpeedReport report;
  };

  void record_lateness(TimePoint now);
  [[nodiscard]] std::optional<QuorumRoundTrip> compute_round_trip(TimePoint now) const;

  const raft::Replica& replica_;
  Environment& environment_;
  // By PeerIndex.
  std::vector<Peer> peers_;
  SpeedReport own_report_;
  TimePoint congestion_time_ = TimePoint::min();
  // The result of the last flush, or the time up to which lateness is recorded.
  TimePoint deadline_ = kNever;
};

}  // namespace tallytree
