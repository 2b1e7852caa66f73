#include "protocol/tree/parent_link.h"

#include <iterator>
#include <utility>

namespace tallytree {

TimePoint ParentLink::get_heartbeat_time(bool is_active, bool has_requests) const {
  if (sent_frame_count_ == 0 || is_active != was_active_) {
    return last_send_time_;
  }
  if (!unechoed_send_times_.empty() || service_.groups == 0) {
    return kNever;
  }
  return last_send_time_ +
         (has_requests || needs_heartbeats_ ? kBusyHeartbeatInterval : kIdleHeartbeatInterval);
}

TimePoint ParentLink::get_probe_time(bool is_seeking_leader) const {
  if (!is_seeking_leader) {
    return was_seeking_leader_ ? last_send_time_ : kNever;
  }
  return unechoed_send_times_.empty() ? last_send_time_ + kBusyHeartbeatInterval : kNever;
}

void ParentLink::reset_connection(bool is_connected) {
  *this = ParentLink(id_);
  is_connected_ = is_connected;
}

std::uint64_t ParentLink::record_send(bool is_active, Duration interval, TimePoint now) {
  pacer_.record_send(now, interval);
  last_send_time_ = now;
  was_active_ = is_active;
  unechoed_send_times_.push_back(now);
  return ++sent_frame_count_;
}

void ParentLink::record_header(const DownHeader& header, TimePoint now) {
  if (header.echoed_frame_number > sent_frame_count_) {
    throw DecodeError("echoed_frame_number exceeds the number of frames sent");
  }
  while (unechoed_send_times_.size() > sent_frame_count_ - header.echoed_frame_number) {
    echo_margin_.record_delay(now - get_silence_start(), now);
    min_round_trip_ = std::min(min_round_trip_, now - unechoed_send_times_.front());
    unechoed_send_times_.pop_front();
    last_echo_time_ = now;
    is_suspected_ = false;
  }
  service_ = header.service;
  needs_heartbeats_ = header.needs_heartbeats;
  granted_interval_ = std::chrono::microseconds(header.interval_us);
  for (Decoder decoder(header.quotas); !decoder.is_empty();) {
    const auto [group, quota] = decoder.read<GroupQuota>();
    if (group >= kLaneCount / 2 || quota.window == 0 || quota.window_ms == 0 ||
        quota.window_ms * 1ms > kMaxQueueDelay) {
      throw DecodeError("quota has an invalid group, window or window_ms");
    }
    if (group >= quotas_.size()) {
      quotas_.resize(group + std::size_t{1}, kInitialQuota);
    }
    quotas_[group] = extend_quota(quota, min_round_trip_);
  }
}

std::vector<SaleRecord> ParentLink::assemble_update(DirectoryUpdate& update) {
  for (SaleRecord& record : update.records) {
    if (!is_valid_record(record)) {
      throw DecodeError("directory update has an invalid sale record");
    }
    partial_records_.push_back(std::move(record));
  }
  return update.version ? std::exchange(partial_records_, {}) : std::vector<SaleRecord>();
}

}  // namespace tallytree
