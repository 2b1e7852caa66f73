#pragma once

#include "protocol/filter/filter_fetcher.h"
#include "protocol/gateway/best_available.h"
#include "protocol/gateway/change_feed.h"
#include "protocol/gateway/client_port.h"
#include "protocol/gateway/operations.h"
#include "protocol/gateway/receipt_queue.h"
#include "protocol/tree/outage_tracker.h"
#include "protocol/tree/uplink.h"

namespace tallytree {

// A leaf of the tree: it sends each claim to the shard that its key selects, returns a receipt for
// each delivered seat, and raises the alarm. The driver calls flush after ClientPort calls too.
class Gateway final : public ProtocolNode, public ClientPort, private UplinkHandler {
 public:
  Gateway(const TreeConfig& config, Environment& environment,
          const FilterLimits& filter_limits = {});

  // Must be called before any other method. `handler` outlives this object.
  void set_client_handler(ClientHandler& handler);

  void handle_connect(NodeId peer, TimePoint now) override;
  void handle_disconnect(NodeId peer, TimePoint now) override;
  void handle_frame(NodeId peer, ByteView frame, TimePoint now) override;
  [[nodiscard]] TimePoint flush(TimePoint now) override;
  [[nodiscard]] bool can_defer_clients() const override {
    return uplink_.is_batching_requests() && !filters_.is_refusing_most_claims();
  }
  [[nodiscard]] ParentLoad get_parent_load() const override { return uplink_.get_parent_load(); }
  void set_min_batch_interval(Duration interval) override {
    uplink_.set_min_batch_interval(interval);
  }
  void update_tree(const TreeConfig& config) override {
    shard_count_ = config.shard_count;
    uplink_.update_tree(config);
  }
  void begin_drain(TimePoint now) override;
  [[nodiscard]] bool is_drained() const override;
  [[nodiscard]] NodeStatus get_status() const override;
  [[nodiscard]] const TraceLog* get_trace_log() const override { return &tracer_.get_log(); }

  void submit_batch(RequestToken first_token, const KeyBatch& batch, TimePoint start_time) override;
  [[nodiscard]] bool try_refuse_claim(const KeyBatch& batch, std::uint32_t claim_count) override;
  void report_departure(Duration wait, std::size_t count) override {
    uplink_.record_departure(wait, count);
  }

  [[nodiscard]] bool has_stalled_shard(Duration duration) const override {
    return uplink_.has_stalled_lane(duration);
  }
  void submit_operation(RequestToken token, Operation operation, TimePoint start_time) override;
  void report_delivery(const Delivery& delivery, bool is_written) override;
  [[nodiscard]] const SaleRecord* find_sale(std::string_view name) const override;
  [[nodiscard]] const TourRecord* find_tour(std::string_view name) const override {
    return uplink_.get_directory().find_tour_by_name(name);
  }
  [[nodiscard]] bool is_directory_synchronized() const override {
    return uplink_.get_directory().is_synchronized();
  }
  void visit_sales(const std::function<void(const SaleRecord&)>& visit) const override {
    for (const auto& [version, record] : uplink_.get_directory().get_records()) {
      visit(*record);
    }
  }
  [[nodiscard]] const GrantTable* find_grants() const override {
    return uplink_.get_grants().is_synchronized() ? &uplink_.get_grants() : nullptr;
  }
  [[nodiscard]] Duration get_reply_margin() const override { return uplink_.get_reply_margin(); }

 private:
  // Sets the GatewayEvidence of the next frames.
  void update_evidence(TimePoint now);
  // Adds one set of requests to each lane that the selected elements need, or answers them here.
  // Precondition: `batch` has at most kMaxRequestRunCount elements.
  void route_elements(RequestToken token, ElementMask selection, const KeyBatch& batch,
                      TimePoint start_time);
  // Bit N of `members` selects batch.elements[N] and records[N], and bit 0 is set.
  void submit_members(Origin origin, MemberMask members, std::span<const SaleRecord* const> records,
                      const KeyBatch& batch, TimePoint start_time);
  // Bit N of `elements` gets statuses[N].
  void refuse_elements(RequestToken token, ElementMask elements, KeyAction action,
                       std::span<const Status> statuses);
  // Returns the result of `count` requests in `lane` that get `status` without a grant.
  [[nodiscard]] ClaimResult create_refusal(LaneIndex lane, Status status, unsigned count);
  // Completes the members of a set of lookups, confirmations or releases.
  void complete_key_requests(const Origin& origin, MemberMask members, const Answer& answer);
  void handle_answer(const Origin& origin, ByteView request, const Answer& answer) override;
  void handle_answer_set(const Origin& origin, MemberMask members, const Answer& answer) override;
  void handle_failed_claim(GroupIndex group, ByteView request) override;
  void handle_unmatched_grant(GroupIndex group, const Grant& grant) override;
  [[nodiscard]] bool is_abandoned(const Origin& origin) const override;
  void handle_sale_change(const SaleRecord& record) override;
  void handle_offer_change(const SaleRecord& record) override {
    client_handler_->handle_offer_change(record);
  }
  void handle_grant_update() override { client_handler_->handle_grant_update(); }
  [[nodiscard]] std::optional<Status> find_filter_refusal(const ClaimRequest& claim);
  // Applies the filters to the claims that were queued or sent before a chunk of their shard
  // arrived. Replies keep their order, so one claim at a slow shard delays its whole connection.
  void filter_queued_claims();
  // Refuses the pending claims of `groups`, whose outage has just begun, if their sale's filter is
  // complete. Replies keep their order, so they would delay the filter's answers on their
  // connections. Those that were sent before the filter arrived get its answer, if it has one.
  void fail_pending_claims(GroupMask groups);

  Environment& environment_;
  // Of the configuration. Below combiners, a sale can have more.
  std::uint8_t shard_count_;
  ClientHandler* client_handler_ = nullptr;
  ClaimTracer tracer_;
  Uplink uplink_;
  ReceiptQueue receipts_;
  TaskRunner tasks_;
  FilterFetcher filters_;
  BestAvailable best_available_;
  ChangeFeed changes_{tasks_};
  OutageTracker outages_;
  bool is_draining_ = false;
  TimePoint throttle_time_ = TimePoint::min();
  std::uint64_t claims_received_ = 0;
};

}  // namespace tallytree
