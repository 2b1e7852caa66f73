#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/node_id.h"
#include "base/pacer.h"
#include "base/timeout_estimator.h"
#include "protocol/tree/message_budget.h"
#include "protocol/tree/quota.h"
#include "protocol/tree/tree_config.h"

namespace tallytree {

// A child's view of its connection to one parent: what the parent offers, whether it answers, and
// when the next frame may leave.
class ParentLink {
 public:
  // `min_timeout` is the lower bound of the measured timeout on an echo.
  ParentLink(NodeId id, Duration min_timeout);

  [[nodiscard]] NodeId get_id() const { return id_; }
  [[nodiscard]] const Service& get_service() const { return service_; }
  [[nodiscard]] bool needs_heartbeats() const { return needs_heartbeats_; }
  [[nodiscard]] std::uint8_t get_leader_wait_percent() const { return leader_wait_percent_; }
  [[nodiscard]] Duration get_granted_interval() const { return granted_interval_; }
  [[nodiscard]] LaneQuota get_quota(LaneIndex lane) const {
    return lane < quotas_.size() ? quotas_[lane] : kInitialQuota;
  }

  [[nodiscard]] Duration get_min_round_trip() const { return min_round_trip_.value_or(0ns); }
  [[nodiscard]] TimePoint get_last_echo_time() const { return last_echo_time_; }
  // Returns when an echo is twice as late as a healthy parent's; kNever if the parent owes none.
  [[nodiscard]] TimePoint get_overdue_time() const;
  // Returns when the parent is left unless it echoes; kNever if it owes no echo.
  [[nodiscard]] TimePoint get_echo_deadline() const;
  [[nodiscard]] bool is_usable(TimePoint now) const {
    return service_.groups != 0 && now < get_echo_deadline();
  }

  // Returns the earliest time for a frame; kNever while disconnected or out of window.
  [[nodiscard]] TimePoint get_send_time() const {
    return is_connected_ && unechoed_send_times_.size() < max_unechoed_count_
               ? pacer_.get_send_time()
               : kNever;
  }
  // Returns when a frame is due even if there is nothing to carry.
  [[nodiscard]] TimePoint get_heartbeat_time(bool is_active, bool has_requests) const;
  // Returns when a frame is due that repeats or withdraws UpHeader::is_seeking_leader.
  [[nodiscard]] TimePoint get_probe_time(bool is_seeking_leader) const;

  void reset_connection(bool is_connected);
  // Lengthens the timeout if `silence` exceeds what a healthy parent needs for an echo.
  void record_silence(Duration silence, TimePoint now);
  // Returns the number of the frame.
  std::uint64_t record_send(bool is_active, Duration interval, TimePoint now);
  void record_header(const DownHeader& header, TimePoint now);
  void record_probe(bool is_seeking_leader) { was_seeking_leader_ = is_seeking_leader; }
  // Returns the records of `update` and of the partial updates before it, once it is complete.
  [[nodiscard]] DirectoryUpdate assemble_update(DirectoryUpdate& update);

 private:
  [[nodiscard]] Duration get_normal_silence() const {
    return min_round_trip_.value_or(0ns) + get_echo_delay(min_timeout_);
  }
  // Precondition: the parent owes an echo.
  [[nodiscard]] TimePoint get_silence_start() const {
    return std::max(unechoed_send_times_.front(), last_echo_time_);
  }

  NodeId id_;
  Duration min_timeout_;
  bool is_connected_ = false;
  bool needs_heartbeats_ = false;
  std::uint8_t leader_wait_percent_ = 0;
  Service service_;
  Duration granted_interval_ = kBackupInterval;
  // By lane.
  std::vector<LaneQuota> quotas_;
  Pacer pacer_;
  std::uint64_t sent_frame_count_ = 0;
  TimePoint last_send_time_;
  TimePoint last_echo_time_;
  // Over the life of the connection.
  std::optional<Duration> min_round_trip_;
  // Of the silence beyond get_normal_silence.
  TimeoutEstimator timeout_;
  bool was_active_ = false;
  bool was_seeking_leader_ = false;
  // kMaxUnechoedFrameCount, plus the frames that are in transit during min_round_trip_.
  std::size_t max_unechoed_count_ = kMaxUnechoedFrameCount;
  boost::circular_buffer<TimePoint> unechoed_send_times_{kMaxUnechoedFrameCount};
  DirectoryUpdate partial_update_;
};

}  // namespace tallytree
