#include "protocol/tree/parent_link.h"

#include <iterator>
#include <utility>

namespace tallytree {

ParentLink::ParentLink(NodeId id, Duration min_timeout)
    : id_(id),
      min_timeout_(min_timeout),
      timeout_(min_timeout - get_echo_delay(min_timeout),
               kEchoTimeout + kMaxTimeoutMargin - kMaxEchoDelay) {}

TimePoint ParentLink::get_overdue_time() const {
  return unechoed_send_times_.empty()
             ? kNever
             : get_silence_start() + get_normal_silence() + get_echo_delay(min_timeout_);
}

TimePoint ParentLink::get_echo_deadline() const {
  if (unechoed_send_times_.empty()) {
    return kNever;
  }
  // The timeout does not decay during a silence.
  const TimePoint start_time = get_silence_start();
  return start_time + get_normal_silence() + timeout_.get_timeout(start_time);
}

void ParentLink::record_silence(Duration silence, TimePoint now) {
  if (silence > get_normal_silence()) {
    timeout_.record_delay(silence - get_normal_silence(), now);
  }
}

TimePoint ParentLink::get_heartbeat_time(bool is_active, bool has_requests) const {
  if (sent_frame_count_ == 0 || is_active != was_active_) {
    return last_send_time_;
  }
  if (!unechoed_send_times_.empty() || (service_.groups | service_.other_groups) == 0) {
    return kNever;
  }
  if (service_.groups == 0) {
    // A shard replica checks its path to each root replica that could lead.
    return last_send_time_ + kIdleHeartbeatInterval;
  }
  return last_send_time_ +
         (has_requests || needs_heartbeats_ ? kBusyHeartbeatInterval : kIdleHeartbeatInterval);
}

TimePoint ParentLink::get_probe_time(bool is_seeking_leader) const {
  if (!is_seeking_leader) {
    return was_seeking_leader_ ? last_send_time_ : kNever;
  }
  // A silent leader gets the same probes as its followers, so that only a broken path makes them
  // hear more than it does. After a lost packet, the next probe also makes TCP retransmit at once.
  const TimePoint probe_time = last_send_time_ + kBusyHeartbeatInterval;
  return probe_time < get_echo_deadline() ? probe_time : kNever;
}

void ParentLink::reset_connection(bool is_connected) {
  *this = ParentLink(id_, min_timeout_);
  is_connected_ = is_connected;
}

std::uint64_t ParentLink::record_send(bool is_active, Duration interval, TimePoint now) {
  pacer_.record_send(now, interval);
  last_send_time_ = now;
  was_active_ = is_active;
  max_unechoed_count_ =
      kMaxUnechoedFrameCount + static_cast<std::size_t>(min_round_trip_.value_or(0ns) /
                                                        std::max(interval, kMinLinkInterval));
  if (unechoed_send_times_.capacity() < max_unechoed_count_) {
    unechoed_send_times_.set_capacity(max_unechoed_count_);
  }
  unechoed_send_times_.push_back(now);
  return ++sent_frame_count_;
}

void ParentLink::record_header(const DownHeader& header, TimePoint now) {
  if (header.echoed_frame_number > sent_frame_count_) {
    throw DecodeError("echoed_frame_number exceeds the number of frames sent");
  }
  while (unechoed_send_times_.size() > sent_frame_count_ - header.echoed_frame_number) {
    const Duration round_trip = std::min(now - unechoed_send_times_.front(), kTargetDelay);
    min_round_trip_ = std::min(min_round_trip_.value_or(round_trip), round_trip);
    record_silence(now - get_silence_start(), now);
    unechoed_send_times_.pop_front();
    last_echo_time_ = now;
  }
  service_ = header.service;
  needs_heartbeats_ = header.needs_heartbeats;
  leader_wait_percent_ = header.leader_wait_percent;
  granted_interval_ = std::chrono::microseconds(header.interval_us);
  for (Decoder decoder(header.quotas); !decoder.is_empty();) {
    const auto [lane, quota] = decoder.read<QuotaAssignment>();
    if (lane >= kLaneCount || quota.window == 0 || quota.window_ms == 0 ||
        quota.window_ms * 1ms > kMaxQueueDelay) {
      throw DecodeError("quota has an invalid lane, window or window_ms");
    }
    if (lane >= quotas_.size()) {
      quotas_.resize(lane + std::size_t{1}, kInitialQuota);
    }
    quotas_[lane] = extend_quota(quota, min_round_trip_.value_or(0ns));
  }
}

DirectoryUpdate ParentLink::assemble_update(DirectoryUpdate& update) {
  for (TourRecord& tour : update.tours) {
    if (!is_valid_tour(tour)) {
      throw DecodeError("directory update has an invalid tour record");
    }
    partial_update_.tours.push_back(std::move(tour));
  }
  for (SaleRecord& record : update.records) {
    if (!is_valid_record(record)) {
      throw DecodeError("directory update has an invalid sale record");
    }
    partial_update_.records.push_back(std::move(record));
  }
  return update.version ? std::exchange(partial_update_, {}) : DirectoryUpdate();
}

}  // namespace tallytree
