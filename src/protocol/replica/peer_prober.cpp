#include "protocol/replica/peer_prober.h"

#include <algorithm>
#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

constexpr Duration kProbeInterval = kIdleHeartbeatInterval / 2;
// While a reply is awaited, a timer with this interval measures the event loop's own delays.
constexpr Duration kLatenessCheckInterval = raft::kHeartbeatInterval / 4;
// A round trip is far slower than another if it exceeds this percentage of it by kSlowMargin.
constexpr int kSlowPercent = 150;
constexpr Duration kSlowMargin = raft::kHeartbeatInterval;

bool is_far_slower(const SpeedReport& report, const SpeedReport& other,
                   std::uint32_t QuorumRoundTrip::*other_delay) {
  return report.round_trip && other.round_trip &&
         report.round_trip->network_us * 1us >
             (*other.round_trip).*other_delay * 1us * kSlowPercent / 100 + kSlowMargin;
}

std::uint32_t select_microseconds(std::vector<Duration>& delays, std::size_t rank) {
  std::ranges::sort(delays);
  return static_cast<std::uint32_t>(std::min(delays.at(rank), raft::kAbsenceTimeout) / 1us);
}

}  // namespace

void PeerProber::handle_connect(NodeId peer, TimePoint now) {
  if (const auto index = replica_.find_peer(peer)) {
    peers_.at(*index).id = peer;
    peers_.at(*index).min_delay.reset();
    peers_.at(*index).probe_time = now + kProbeInterval;
  }
}

void PeerProber::handle_disconnect(NodeId peer) {
  if (const auto index = replica_.find_peer(peer)) {
    peers_.at(*index).probe_time = kNever;
    peers_.at(*index).is_awaited = false;
  }
}

void PeerProber::handle_frame(NodeId peer, const ProbeFrame& frame, TimePoint now) {
  Peer& state = peers_.at(replica_.find_peer(peer).value());
  state.report = frame.report;
  if (!frame.is_reply) {
    environment_.send_frame(
        peer,
        encode(ProbeFrame{.is_reply = true, .sequence = frame.sequence, .report = own_report_}));
    return;
  }
  if (frame.sequence != state.sequence || !std::exchange(state.is_awaited, false)) {
    return;
  }
  record_lateness(now);
  const Duration delay = now - state.probe_time;
  // A queue outlasts its cause.
  const bool was_congested = congestion_time_ > state.probe_time - kMaxQueueDelay;
  state.samples.push_back(
      {was_congested ? Duration() : std::max(delay - state.lateness, Duration()), delay});
  state.min_delay = std::min(state.min_delay.value_or(kMaxTimeoutMargin), delay);
  state.reply_time = now;
  state.probe_time = std::max(now, state.probe_time + kProbeInterval);
  own_report_.round_trip = compute_round_trip(now);
}

TimePoint PeerProber::flush(bool was_slow_leader, bool is_congested, TimePoint now) {
  if (is_congested && std::exchange(congestion_time_, now) <= now - kProbeInterval) {
    // A queue that grows slowly has already delayed the earlier probes.
    for (Peer& peer : peers_) {
      for (Sample& sample : peer.samples) {
        sample.network_delay = {};
      }
    }
    own_report_.round_trip = compute_round_trip(now);
  }
  own_report_.was_slow_leader = was_slow_leader;
  own_report_.reached_peer_count = 0;
  own_report_.peer_heard_groups = 0;
  for (raft::PeerIndex peer = 0; peer < peers_.size(); ++peer) {
    if (peers_[peer].reply_time > now - kMinOutageDelay) {
      ++own_report_.reached_peer_count;
      own_report_.peer_heard_groups |= lacks_quorum(peer) ? 0 : peers_[peer].report.heard_groups;
    }
  }
  record_lateness(now);
  deadline_ = kNever;
  for (Peer& peer : peers_) {
    if (peer.is_awaited && now >= peer.probe_time + raft::kAbsenceTimeout) {
      peer.is_awaited = false;
      peer.probe_time = now;
    }
    if (!peer.is_awaited && now >= peer.probe_time) {
      peer.is_awaited = true;
      peer.lateness = now - peer.probe_time;
      environment_.send_frame(
          peer.id, encode(ProbeFrame{.sequence = ++peer.sequence, .report = own_report_}));
    }
    if (!peer.is_awaited) {
      deadline_ = std::min(deadline_, peer.probe_time);
    } else if (now < peer.probe_time + kMinOutageDelay) {
      deadline_ = std::min(deadline_, now + kLatenessCheckInterval);
    }
  }
  return deadline_;
}

Duration PeerProber::get_farthest_round_trip() const {
  return std::ranges::max_element(peers_, {}, &Peer::min_delay)->min_delay.value_or(0ns);
}

bool PeerProber::is_peer_faster(raft::PeerIndex peer) const {
  return is_far_slower(own_report_, peers_.at(peer).report, &QuorumRoundTrip::max_us);
}

std::optional<Duration> PeerProber::find_slow_round_trip() const {
  for (raft::PeerIndex peer = 0; own_report_.round_trip && peer < peers_.size(); ++peer) {
    if (is_peer_faster(peer)) {
      return own_report_.round_trip->network_us * 1us;
    }
  }
  return std::nullopt;
}

bool PeerProber::has_slower_network(raft::PeerIndex peer) const {
  return is_far_slower(peers_.at(peer).report, own_report_, &QuorumRoundTrip::network_us);
}

bool PeerProber::is_peer_slow(raft::PeerIndex peer) const {
  return peers_.at(peer).report.was_slow_leader || has_slower_network(peer);
}

void PeerProber::record_lateness(TimePoint now) {
  if (now > deadline_) {
    for (Peer& peer : peers_) {
      peer.lateness += now - deadline_;
    }
    deadline_ = now;
  }
}

std::optional<QuorumRoundTrip> PeerProber::compute_round_trip(TimePoint now) const {
  std::vector<Duration> quartiles;
  std::vector<Duration> maximums;
  for (const Peer& peer : peers_) {
    if (peer.samples.size() < kSampleCount / 2 || peer.reply_time < now - raft::kAbsenceTimeout) {
      continue;
    }
    std::vector<Duration> delays;
    Duration maximum{};
    for (const Sample& sample : peer.samples) {
      delays.push_back(sample.network_delay);
      maximum = std::max(maximum, sample.total_delay);
    }
    std::ranges::sort(delays);
    quartiles.push_back(delays.at(delays.size() - kSampleCount / 4));
    maximums.push_back(maximum);
  }
  // With this replica, half of its peers are a majority.
  const std::size_t rank = peers_.size() / 2 - 1;
  if (quartiles.size() <= rank) {
    return std::nullopt;
  }
  return QuorumRoundTrip{select_microseconds(quartiles, rank), select_microseconds(maximums, rank)};
}

}  // namespace tallytree
