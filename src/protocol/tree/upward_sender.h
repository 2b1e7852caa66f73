#pragma once

#include "protocol/tree/batch_clock.h"
#include "protocol/tree/claim_tracer.h"
#include "protocol/tree/demand_table.h"
#include "protocol/tree/gateway_evidence.h"
#include "protocol/tree/lane_table.h"
#include "protocol/tree/router.h"
#include "protocol/tree/sale_directory.h"

namespace tallytree {

// The sending side of an Uplink: it sends each parent a frame when one is due.
class UpwardSender {
 public:
  // The references must outlive this object.
  UpwardSender(const TreeConfig& config, Environment& environment, Router& router, LaneTable& lanes,
               const SaleDirectory& directory);

  void update_tree(const TreeConfig& config);
  // `totals` describes the lanes. `child_demands` is nullptr on a node that combines none.
  [[nodiscard]] TimePoint flush(const LaneTable::Totals& totals, const DemandTable* child_demands,
                                TimePoint now);

  [[nodiscard]] Duration get_interval(const ParentLink& link) const;
  // Returns the quota of the claim lane `lane`, for which `link` is active.
  [[nodiscard]] LaneQuota get_quota(const ParentLink& link, LaneIndex lane) const {
    return is_pyramid_ ? router_.sum_quotas(lane) : link.get_quota(lane);
  }
  [[nodiscard]] bool is_batching_requests() const { return is_batching_requests_; }
  void set_min_batch_interval(Duration interval) { min_batch_interval_ = interval; }
  void record_answers(TimePoint now) { batch_clock_.record_answers(now); }
  void record_schedule(const Router::Parent& parent, BatchSchedule schedule, TimePoint now);
  [[nodiscard]] BatchSchedule get_batch_schedule(TimePoint now) const {
    return batch_clock_.get_schedule(now);
  }
  void set_tracer(ClaimTracer& tracer) { tracer_ = &tracer; }
  [[nodiscard]] ClaimTracer* get_tracer() const { return tracer_; }

  // While disabled, every link is a backup link.
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }
  void set_gateway_evidence(const GatewayEvidence& evidence) { gateway_evidence_ = evidence; }
  void record_watermark(const Watermark& watermark) { watermark_.merge_watermark(watermark); }
  void set_child_watermark(const Watermark& watermark) { child_watermark_ = watermark; }
  [[nodiscard]] const Watermark& get_watermark() const { return watermark_; }
  // Goes to the parents that are active for the root, with their next frames.
  void set_grant_subscription(std::uint32_t subscription) { grant_subscription_ = subscription; }
  // These go to the active parent with the next frame.
  [[nodiscard]] Bytes& get_outgoing_messages() { return outgoing_messages_; }

 private:
  // Returns the most unanswered requests of `lane`. Only claims are limited, so that nothing else
  // queues behind them.
  [[nodiscard]] std::size_t get_window(const ParentLink& link, const RequestLane& lane) const {
    return is_claim_lane(lane.get_index())
               ? lane.get_admission().limit_window(get_quota(link, lane.get_index()).window)
               : SIZE_MAX;
  }
  [[nodiscard]] bool is_seeking_leader(const Router::Parent& parent) const;
  [[nodiscard]] TimePoint get_frame_time(const Router::Parent& parent, GroupMask pending_groups,
                                         TimePoint batch_time);
  [[nodiscard]] TimePoint get_data_time(const Router::Parent& parent);
  void encode_demands(GroupMask groups, const DemandTable* child_demands);
  // Returns the number of requests in the frame, without receipts.
  std::size_t send_frame(ParentIndex index, const DemandTable* child_demands, TimePoint now);

  Environment& environment_;
  Router& router_;
  LaneTable& lanes_;
  const SaleDirectory& directory_;
  Duration min_interval_{};
  Duration min_batch_interval_{};
  std::uint8_t shard_count_ = 0;
  bool is_pyramid_ = false;
  // A shard replica keeps checking the root while idle, so that LeaderPolicy has a current view.
  bool is_shard_replica_;
  BatchClock batch_clock_;
  ClaimTracer* tracer_ = nullptr;
  bool is_batching_requests_ = false;
  bool is_enabled_ = true;
  GatewayEvidence gateway_evidence_;
  Watermark watermark_;
  Watermark child_watermark_;
  std::uint32_t grant_subscription_ = 0;
  Bytes outgoing_messages_;
  Bytes demands_;
  Bytes frame_;
};

}  // namespace tallytree
