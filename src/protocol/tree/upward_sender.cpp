#include "protocol/tree/upward_sender.h"

#include <algorithm>
#include <utility>

namespace tallytree {
namespace {

constexpr GroupMask kShardGroups = ~GroupMask{1};

Duration get_min_interval(const TreeConfig& config) {
  if (is_replica(config.id)) {
    return std::max(get_report_interval(config.shard_count), config.tuning.commit_interval);
  }
  if (config.parents.empty()) {
    // More frequent frames would only wait for the same commit.
    return std::max(get_min_parent_interval(config.shard_count + std::size_t{1}),
                    config.tuning.commit_interval);
  }
  return get_min_parent_interval(config.routing == Routing::kPyramid ? config.parents.size() : 1);
}

std::uint16_t compute_age_ms(TimePoint time, TimePoint now) {
  const Duration age = now - std::clamp(time, now - kUnknownGatewayAge * 1ms, now);
  return static_cast<std::uint16_t>(std::chrono::ceil<std::chrono::milliseconds>(age).count());
}

}  // namespace

UpwardSender::UpwardSender(const TreeConfig& config, Environment& environment, Router& router,
                           LaneTable& lanes, const SaleDirectory& directory)
    : environment_(environment),
      router_(router),
      lanes_(lanes),
      directory_(directory),
      is_shard_replica_(is_replica(config.id)),
      batch_clock_(config.id.role) {
  update_tree(config);
}

void UpwardSender::update_tree(const TreeConfig& config) {
  min_interval_ = get_min_interval(config);
  shard_count_ = config.shard_count;
  is_pyramid_ = config.routing == Routing::kPyramid && !config.parents.empty();
}

TimePoint UpwardSender::flush(const LaneTable::Totals& totals, const DemandTable* child_demands,
                              TimePoint now) {
  const auto parents = router_.get_parents();
  const bool awaits_answers = (totals.sent_groups & router_.get_offered_groups()) != 0;
  const TimePoint batch_time = batch_clock_.get_send_time(awaits_answers);
  // In a pyramid, the first active parent in this order whose pacer allows it gets the requests.
  const std::size_t start =
      is_pyramid_ && totals.pending_count > 0 ? environment_.generate_random() % parents.size() : 0;
  std::size_t batch_size = 0;
  Duration granted_interval{};
  for (std::size_t offset = 0; offset < parents.size(); ++offset) {
    const auto index = static_cast<ParentIndex>((start + offset) % parents.size());
    const Router::Parent& parent = parents[index];
    while (get_frame_time(parent, totals.pending_groups, batch_time) <= now &&
           environment_.is_writable(parent.link.get_id())) {
      const std::size_t count = send_frame(index, child_demands, now);
      if (count > 0 && (parent.active_groups & kShardGroups) != 0) {
        batch_size += count;
        granted_interval = std::max(granted_interval, get_interval(parent.link));
      }
    }
  }
  if (batch_size > 0) {
    // Batches stay a tenth below the granted rate, so that their answers never wait for a pacer.
    batch_clock_.record_batch(batch_size, std::max(granted_interval, min_batch_interval_) * 11 / 10,
                              now);
  }
  const TimePoint next_batch_time = batch_clock_.get_send_time(awaits_answers || batch_size > 0);
  is_batching_requests_ = now < next_batch_time;
  TimePoint deadline = is_batching_requests_ ? next_batch_time : kNever;
  for (const Router::Parent& parent : parents) {
    // A frame that is due and was not sent waits for its connection, unless the batch has just
    // moved the clock.
    const TimePoint frame_time = get_frame_time(parent, totals.pending_groups, next_batch_time);
    for (const TimePoint time : {frame_time, parent.link.get_echo_deadline()}) {
      deadline = std::min(deadline, time > now ? time : kNever);
    }
  }
  return deadline;
}

void UpwardSender::record_schedule(const Router::Parent& parent, BatchSchedule schedule,
                                   TimePoint now) {
  // A pyramid's requests go to whichever parent is ready.
  if (!is_pyramid_ && parent.link.get_id().role == Role::kCombiner &&
      (parent.active_groups & kShardGroups) != 0) {
    batch_clock_.record_parent_schedule(schedule, parent.link.get_min_round_trip(), now);
  }
}

Duration UpwardSender::get_interval(const ParentLink& link) const {
  return std::max(min_interval_, link.get_granted_interval());
}

bool UpwardSender::is_seeking_leader(const Router::Parent& parent) const {
  const NodeId id = parent.link.get_id();
  return is_enabled_ && is_replica(id) &&
         (router_.get_sought_groups() & get_group_bit(get_replica_group(id))) != 0;
}

TimePoint UpwardSender::get_frame_time(const Router::Parent& parent, GroupMask pending_groups,
                                       TimePoint batch_time) {
  const ParentLink& link = parent.link;
  // A busy node also checks its idle link to the root, so that one cut moves all leaders at once.
  const bool is_waiting = is_shard_replica_ || (parent.outstanding_groups & pending_groups) != 0 ||
                          (parent.active_groups != 0 && pending_groups != 0);
  TimePoint time =
      std::min(link.get_heartbeat_time(parent.active_groups != 0 && is_enabled_, is_waiting),
               link.get_probe_time(is_seeking_leader(parent)));
  if (parent.active_groups != 0) {
    const bool is_in_batch = (parent.active_groups & kShardGroups) != 0;
    time = std::min(time, std::max(get_data_time(parent), is_in_batch ? batch_time : TimePoint()));
  }
  return std::max(time, link.get_send_time());
}

TimePoint UpwardSender::get_data_time(const Router::Parent& parent) {
  TimePoint time = outgoing_messages_.empty() ? kNever : TimePoint();
  lanes_.visit_lanes(parent.active_groups, [&](const RequestLane& lane) {
    TimePoint lane_time = lane.get_ready_time(get_window(parent.link, lane));
    // Receipts wait for a frame that carries requests.
    if (lane_time != kNever && is_receipt_lane(lane.get_index())) {
      lane_time += get_interval(parent.link);
    }
    time = std::min(time, lane_time);
  });
  return time;
}

void UpwardSender::encode_demands(GroupMask groups, const DemandTable* child_demands) {
  demands_.clear();
  lanes_.visit_lanes(groups, [&](RequestLane& lane) {
    if (!is_claim_lane(lane.get_index())) {
      return;
    }
    const std::uint64_t total = std::max<std::uint64_t>(
        lane.get_pending_count() + lane.get_admission().get_recent_refusal_count(),
        child_demands == nullptr ? 0 : child_demands->get_total(lane.get_index()));
    // The parents' demands add up at the shard.
    const std::uint64_t parent_count =
        is_pyramid_ ? router_.count_active_parents(get_lane_group(lane.get_index())) : 1;
    if (const std::uint64_t count = (total + parent_count - 1) / parent_count; count > 0) {
      append_encoded(demands_,
                     LaneDemand{lane.get_index(), static_cast<std::uint32_t>(
                                                      std::min<std::uint64_t>(count, UINT32_MAX))});
    }
  });
}

std::size_t UpwardSender::send_frame(ParentIndex index, const DemandTable* child_demands,
                                     TimePoint now) {
  Router::Parent& parent = router_.get_parents()[index];
  ParentLink& link = parent.link;
  const bool is_active = parent.active_groups != 0 && is_enabled_;
  encode_demands(parent.active_groups, child_demands);
  Watermark watermark = watermark_;
  watermark.merge_watermark(child_watermark_);
  const UpHeader header{
      .frame_number = link.record_send(is_active, get_interval(link), now),
      .directory_version = directory_.get_version(),
      .min_interval_us = static_cast<std::uint32_t>(min_interval_ / 1us),
      .batch_interval_us = static_cast<std::uint32_t>(batch_clock_.get_interval() / 1us),
      .is_active = is_active,
      .is_seeking_leader = is_seeking_leader(parent),
      .shard_count = shard_count_,
      .gateway_age_ms = compute_age_ms(gateway_evidence_.ready_time, now),
      .throttle_age_ms = compute_age_ms(gateway_evidence_.throttle_time, now),
      .gateway_directory_version = gateway_evidence_.directory_version,
      .watermark = watermark,
      .grant_subscription = (parent.active_groups & ~kShardGroups) != 0 ? grant_subscription_ : 0,
      .demands = demands_,
      .messages = parent.active_groups != 0 ? ByteView(outgoing_messages_) : ByteView(),
      .traces = tracer_ != nullptr ? tracer_->list_unsent_ids(parent.active_groups, lanes_) : ""};
  link.record_probe(header.is_seeking_leader);
  frame_.clear();
  append_encoded(frame_, header);
  std::size_t request_count = 0;
  if (parent.active_groups != 0) {
    parent.outstanding_groups |= parent.active_groups;
    outgoing_messages_.clear();
    lanes_.visit_lanes(parent.active_groups, [&](RequestLane& lane) {
      // Each lane adds about 1 MiB at most. The remaining lanes make the next frame due.
      if (frame_.size() >= kMaxFrameSize / 2) {
        return;
      }
      const LaneIndex lane_index = lane.get_index();
      const std::size_t count = lane.append_unsent(frame_, parent.key, get_window(link, lane), now);
      request_count += is_receipt_lane(lane_index) ? 0 : count;
    });
  }
  environment_.send_frame(link.get_id(), frame_);
  return request_count;
}

}  // namespace tallytree
