#include "protocol/raft/group_clock.h"

#include <algorithm>

#include "protocol/wire/codec.h"
#include "protocol/wire/timing.h"

namespace tallytree::raft {
namespace {

// 9,000 years. A sum of a few such values does not overflow.
constexpr std::int64_t kMaxMagnitudeUs = std::int64_t{1} << 58U;

bool is_within_limit(std::int64_t time_us, std::int64_t limit_us = kMaxMagnitudeUs) {
  return time_us >= -limit_us && time_us <= limit_us;
}

std::int64_t convert_to_microseconds(TimePoint time) { return time.time_since_epoch() / 1us; }

WallTime get_median(WallTime own_time, const PeerVector<WallTime>& peer_times) {
  const std::size_t half_count = peer_times.size() / 2;
  return std::clamp(own_time, select_reached_value(peer_times, half_count + 1),
                    select_reached_value(peer_times, half_count));
}

}  // namespace

WallTime GroupClock::OffsetRange::clamp_time(WallTime time, TimePoint now) const {
  const std::int64_t now_us = convert_to_microseconds(now);
  return std::clamp(time, now_us + min_us, now_us + max_us);
}

ClockStamp GroupClock::create_stamp(PeerIndex peer, TimePoint now) const {
  const std::optional<ClockStamp>& last_stamp = peers_.at(peer).last_stamp;
  return {.wall_time = environment_.get_wall_time(),
          .skew_us = skew_us_,
          .send_time_us = convert_to_microseconds(now),
          .echoed_time_us = last_stamp ? std::optional(last_stamp->send_time_us) : std::nullopt};
}

void GroupClock::handle_stamp(PeerIndex peer, const ClockStamp& stamp, bool is_from_leader,
                              TimePoint now) {
  if (!is_within_limit(stamp.wall_time) || !is_within_limit(stamp.echoed_time_us.value_or(0)) ||
      !is_within_limit(stamp.skew_us, 4 * kMaxMagnitudeUs)) {
    throw DecodeError("Raft frame has a clock stamp that is out of range");
  }
  Peer& sender = peers_.at(peer);
  sender.last_stamp = stamp;
  sender.receive_time = now;
  const std::int64_t now_us = convert_to_microseconds(now);
  if (!stamp.echoed_time_us || *stamp.echoed_time_us > now_us) {
    return;
  }
  const OffsetRange offset{stamp.wall_time - now_us, stamp.wall_time - *stamp.echoed_time_us};
  sender.offset = offset;
  // A follower hears only its leader, whose clock minus its skew is the group's.
  const WallTime own_time = environment_.get_wall_time();
  skew_us_ = is_from_leader
                 ? own_time + stamp.skew_us - offset.clamp_time(own_time + stamp.skew_us, now)
                 : own_time - get_median_time(own_time, now);
}

WallTime GroupClock::estimate_time(TimePoint now) const {
  const WallTime own_time = environment_.get_wall_time();
  const WallTime median_time = get_median_time(own_time, now);
  return is_within_limit(own_time - median_time, kMaxClockSkew / 1us) ? own_time : median_time;
}

WallTime GroupClock::estimate_max_time(TimePoint now) const {
  return std::max(environment_.get_wall_time(), estimate_max_median_time(now));
}

WallTime GroupClock::estimate_max_median_time(TimePoint now) const {
  const WallTime own_time = environment_.get_wall_time();
  PeerVector<WallTime> readings;
  for (const Peer& peer : peers_) {
    readings.push_back(peer.offset ? convert_to_microseconds(now) + peer.offset->max_us : own_time);
  }
  return get_median(own_time, readings);
}

WallTime GroupClock::get_confirmed_time(TimePoint now) const {
  PeerVector<WallTime> readings;
  for (const Peer& peer : peers_) {
    const bool is_recent = peer.last_stamp && now - peer.receive_time <= kMaxClockSkew;
    readings.push_back(is_recent ? peer.last_stamp->wall_time : 0);
  }
  return get_median(environment_.get_wall_time(), readings);
}

WallTime GroupClock::get_median_time(WallTime own_time, TimePoint now) const {
  PeerVector<WallTime> readings;
  for (const Peer& peer : peers_) {
    readings.push_back(peer.offset ? peer.offset->clamp_time(own_time, now) : own_time);
  }
  return get_median(own_time, readings);
}

}  // namespace tallytree::raft
