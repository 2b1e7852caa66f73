#pragma once

#include <span>
#include <vector>

#include "protocol/tree/client_timeout.h"
#include "protocol/tree/grant_table.h"
#include "protocol/tree/outage_tracker.h"
#include "protocol/tree/tunnel_table.h"
#include "protocol/tree/upward_sender.h"

namespace tallytree {

// For one frame, the calls are: answers, then sale changes, then the grant update, then messages.
class UplinkHandler : public AnswerHandler {
 public:
  virtual void handle_sale_change(const SaleRecord& /*record*/) {}
  // For a version that changes only offered_position.
  virtual void handle_offer_change(const SaleRecord& record) { handle_sale_change(record); }
  // Called after the changes of the sales in the same update. `tour` is valid only during the call.
  virtual void handle_tour_change(const TourRecord& /*tour*/) {}
  virtual void handle_grant_update() {}
  virtual void handle_root_messages(ByteView /*messages*/) {}
};

// The upper half of a gateway, combiner or shard replica: it sends requests to its parents, within
// their quotas, and sends them again elsewhere when a parent fails. Resending is safe for every
// request.
class Uplink {
 public:
  Uplink(const TreeConfig& config, Environment& environment, UplinkHandler& handler);

  // See ProtocolNode::update_tree.
  void update_tree(const TreeConfig& config);
  [[nodiscard]] bool is_parent(NodeId peer) const { return router_.find_parent(peer).has_value(); }
  void handle_connect(NodeId parent) { reset_connection(parent, true); }
  void handle_disconnect(NodeId parent);
  void handle_frame(NodeId parent, ByteView frame, TimePoint now);
  // A combiner passes its children's demands.
  [[nodiscard]] TimePoint flush(TimePoint now, const DemandTable* child_demands = nullptr);
  // Returns true while new requests wait for a parent's frame or the deadline of the last flush.
  [[nodiscard]] bool is_batching_requests() const { return sender_.is_batching_requests(); }
  [[nodiscard]] BatchSchedule get_batch_schedule(TimePoint now) const {
    return sender_.get_batch_schedule(now);
  }
  void set_min_batch_interval(Duration interval) { sender_.set_min_batch_interval(interval); }

  // Calls the handler with exactly one answer, which is kOverloaded, at once, if the lane is full.
  void submit_request(LaneIndex lane, const Origin& origin, ByteView request, TimePoint now);
  // Likewise for each request of a child's run in the request lane of a shard.
  void submit_run(const ReceivedRun& run, TimePoint now);
  // Likewise for each of `members` in origin.lane, which is a claim lane of a gateway; see
  // RequestLane::submit_set.
  template <class Factory>
  void submit_set(const Origin& origin, MemberMask members, const Factory& create_request,
                  TimePoint start_time, ClientTimeout timeout);
  // Returns true, and counts `count` refusals, if each shard of the sale would refuse its claims
  // with kOverloaded.
  [[nodiscard]] bool try_refuse_claims(const SaleRecord& record, std::uint32_t count,
                                       ClientTimeout timeout);
  // See TimeoutInference::record_departure.
  void record_departure(Duration wait, std::size_t count) {
    inference_.record_departure(wait, count);
  }
  // Returns true if a claim lane has waited for `duration` without any answer.
  [[nodiscard]] bool has_stalled_lane(Duration duration) const;
  void answer_queued_requests(LaneIndex lane, const LocalAnswerFinder& find_answer) {
    lanes_.get_or_create_lane(lane).answer_queued_requests(find_answer);
  }
  // Returns how much earlier than kRequestTimeout a new request expires. A gateway that was
  // recently late, for lack of a core, reads a request late and will write its reply late too.
  [[nodiscard]] Duration get_reply_margin() const { return reply_margin_.get_timeout(flush_time_); }
  // Returns the delay after which `count` requests that `lane` has refused should retry.
  [[nodiscard]] Duration schedule_retries(LaneIndex lane, std::size_t count);

  // `tracer` outlives this object.
  void set_tracer(ClaimTracer& tracer) { sender_.set_tracer(tracer); }
  [[nodiscard]] TraceId get_next_trace_id(LaneIndex lane) {
    return {lane, lanes_.get_or_create_lane(lane).get_next_sequence()};
  }

  // Sends no frame of its own.
  void set_gateway_evidence(const GatewayEvidence& evidence) {
    sender_.set_gateway_evidence(evidence);
  }
  // Returns DownHeader::needs_heartbeats of any active parent.
  [[nodiscard]] bool needs_heartbeats() const;
  // The next frames include `watermark`, which is what this node's children have seen.
  void set_child_watermark(const Watermark& watermark) { sender_.set_child_watermark(watermark); }
  // Returns what this node has seen in its parents' frames.
  [[nodiscard]] const Watermark& get_watermark() const { return sender_.get_watermark(); }

  // For a shard's link to the root. A follower disables it, so that it takes no budget. Messages go
  // to the active parent; a new session number means that earlier ones may be lost in both
  // directions, and that the unsent ones were discarded.
  void set_enabled(bool is_enabled) { sender_.set_enabled(is_enabled); }
  [[nodiscard]] Bytes& get_outgoing_messages() { return sender_.get_outgoing_messages(); }
  [[nodiscard]] std::uint64_t get_session_number() const { return session_number_; }

  [[nodiscard]] const SaleDirectory& get_directory() const { return directory_; }
  [[nodiscard]] const GrantTable& get_grants() const { return grants_; }
  // Sends no frame of its own.
  void set_grants_subscribed(bool is_subscribed) {
    grants_.set_subscribed(is_subscribed);
    sender_.set_grant_subscription(grants_.get_subscription());
  }
  // Returns true if an active parent owes no echo that is older than half of its timeout.
  [[nodiscard]] bool has_responsive_parent(TimePoint now) const;
  // Returns Service::groups and other_groups of the parents that have recently echoed a frame.
  [[nodiscard]] GroupMask get_heard_groups(TimePoint now) const;
  // These describe the routes as of the last flush.
  [[nodiscard]] GroupMask get_reachable_groups() const { return reachable_groups_; }
  // Returns true if get_status reports readiness and the root is reachable.
  [[nodiscard]] bool is_ready_with_root() const;
  // See Service::other_groups.
  [[nodiscard]] GroupMask get_other_groups() const { return other_groups_; }
  [[nodiscard]] double get_message_rate() const { return message_rate_; }
  // Appends the quotas of each reachable shard, in ascending order.
  void list_quotas(std::vector<QuotaAssignment>& quotas) const;
  [[nodiscard]] ParentLoad get_parent_load() const;
  [[nodiscard]] NodeStatus get_status() const;
  [[nodiscard]] std::size_t count_pending_requests() const {
    return lanes_.sum_lanes().pending_count;
  }

 private:
  void handle_tunnel_frame(NodeId relay, const TunnelFrame& frame, TimePoint now);
  void close_tunnel(NodeId tunnel_id);
  void reset_connection(NodeId parent, bool is_connected);
  // Sends the requests of `groups` that the parent holds again.
  void abandon_parent(ParentIndex index, GroupMask groups);
  void apply_directory_update(ParentLink& link, DirectoryUpdate& update);
  // Returns false if the requests of `lane` get kUnavailable at once.
  [[nodiscard]] bool has_path(LaneIndex lane) const;
  // Returns the status with which `lane` refuses a request, or nullopt.
  [[nodiscard]] std::optional<Status> find_refusal(RequestLane& lane);
  // See LaneAdmission::update_limits.
  [[nodiscard]] LaneAdmission::Limits update_limits(RequestLane& lane, ClientTimeout timeout);
  // `lateness` is the time from the deadline of the last flush to this one.
  void record_lateness(Duration lateness, TimePoint now);
  void refuse_claims_without_path(TimePoint now);
  TimePoint update_routes(bool is_busy, TimePoint now);

  UplinkHandler& handler_;
  SaleDirectory directory_;
  GrantTable grants_;
  bool is_gateway_;
  // In each lane of a gateway.
  std::size_t max_claim_count_ = 0;
  // The groups for which a parent can exist.
  GroupMask routed_groups_ = 0;
  Router router_;
  LaneTable lanes_;
  TunnelTable tunnels_;
  UpwardSender sender_;
  // By lane: the quota from its latest active parent, which stays in force during an outage.
  std::array<LaneQuota, kLaneCount> quotas_;
  // The time and the result of the last flush.
  TimePoint flush_time_;
  TimePoint flush_deadline_ = kNever;
  TimeoutEstimator reply_margin_{0ns, kMaxTimeoutMargin};
  std::uint64_t session_number_ = 0;
  GroupMask reachable_groups_ = 0;
  GroupMask other_groups_ = 0;
  // On a gateway, its failed groups are the running shards to which no parent has a path.
  OutageTracker cuts_;
  double message_rate_ = 0;
  TimeoutInference inference_;
  // For try_refuse_claims. Keys are uniform over the shards, so the lanes count refusals in turn.
  std::uint8_t refusing_shard_ = 0;
};

template <class Factory>
void Uplink::submit_set(const Origin& origin, MemberMask members, const Factory& create_request,
                        TimePoint start_time, ClientTimeout timeout) {
  RequestLane& lane = lanes_.get_or_create_lane(origin.lane);
  if (!has_path(origin.lane)) {
    return handler_.handle_answer_set(origin, members, {Status::kUnavailable});
  }
  const std::size_t count = std::popcount(members);
  inference_.record_requests(timeout ? 0 : count);
  const LaneAdmission::Limits limits = update_limits(lane, timeout);
  const TimePoint deadline =
      start_time + compute_lifetime(timeout, kRequestTimeout - get_reply_margin());
  if (!LaneAdmission::is_congested(lane.get_pending_count() + count, limits.busy,
                                   quotas_[origin.lane])) {
    return lane.submit_set(origin, members, create_request, deadline, start_time);
  }
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only those of `members` are read.
  std::array<SaleId, kMaxRequestRunCount> sale_ids;
  visit_bits(members, [&](unsigned index) { sale_ids[index] = create_request(index).sale_id; });
  const auto [admitted, quiet] =
      lane.get_admission().admit_requests(members, sale_ids, lane.get_pending_count(), limits);
  if (admitted != members) {
    handler_.handle_answer_set(origin, members ^ admitted, {Status::kOverloaded});
  }
  for (const auto& [subset, sale_class] :
       {std::pair(quiet, SaleClass::kQuiet), std::pair(admitted ^ quiet, SaleClass::kBusy)}) {
    if (subset != 0) {
      lane.submit_set(origin, subset, create_request, deadline, start_time, sale_class);
    }
  }
}

}  // namespace tallytree
