#pragma once

#include <optional>

#include "protocol/raft/context.h"
#include "protocol/raft/messages.h"

namespace tallytree::raft {

// The wall time of a Raft group, which no single wrong clock can change. Every frame carries a
// ClockStamp. It echoes the receiver's last one, so the sender's clock was read between two known
// instants of the receiver's monotonic clock, however long either frame was delayed.
//
// Nothing is stored on disk: the effect of a wrong clock ends with the next frame after its
// correction.
class GroupClock {
 public:
  GroupClock(const Environment& environment, std::size_t peer_count)
      : environment_(environment), peers_(peer_count) {}

  [[nodiscard]] ClockStamp create_stamp(PeerIndex peer, TimePoint now) const;
  void handle_stamp(PeerIndex peer, const ClockStamp& stamp, bool is_from_leader, TimePoint now);
  void handle_disconnect(PeerIndex peer) { peers_.at(peer).last_stamp.reset(); }

  // Returns this replica's wall time, or the median of the group's clocks if those two differ by
  // more than kMaxClockSkew. A peer that is down still counts with its last known offset.
  [[nodiscard]] WallTime estimate_time(TimePoint now) const;
  // Returns the median of the group's clocks, however close this replica's is.
  [[nodiscard]] WallTime estimate_median_time(TimePoint now) const {
    return get_median_time(environment_.get_wall_time(), now);
  }
  // Returns the latest time that a majority's clocks can have reached.
  [[nodiscard]] WallTime estimate_max_median_time(TimePoint now) const;
  // Returns the later of estimate_max_median_time and this replica's wall time.
  [[nodiscard]] WallTime estimate_max_time(TimePoint now) const;
  // Returns a time that the clocks of a majority have recently read; 0 if too few peers have
  // recently sent a frame. After a ReadIndex it is as recent as the start of that ReadIndex.
  // Irreversible decisions use this time.
  [[nodiscard]] WallTime get_confirmed_time(TimePoint now) const;
  // Returns the microseconds by which this replica's clock was certainly ahead of the group's when
  // the last frame arrived; negative if it was behind.
  [[nodiscard]] std::int64_t get_skew_us() const { return skew_us_; }

 private:
  // Bounds of a peer's wall time minus this replica's monotonic time, in microseconds.
  struct OffsetRange {
    std::int64_t min_us = 0;
    std::int64_t max_us = 0;

    // Returns the value nearest to `time` that the peer's clock can have at `now`.
    [[nodiscard]] WallTime clamp_time(WallTime time, TimePoint now) const;
  };
  struct Peer {
    // Of the current connection.
    std::optional<ClockStamp> last_stamp;
    TimePoint receive_time;
    std::optional<OffsetRange> offset;
  };

  // A peer whose offset is unknown counts as agreeing with `own_time`.
  [[nodiscard]] WallTime get_median_time(WallTime own_time, TimePoint now) const;

  const Environment& environment_;
  PeerVector<Peer> peers_;
  std::int64_t skew_us_ = 0;
};

}  // namespace tallytree::raft
