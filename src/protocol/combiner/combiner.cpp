#include "protocol/combiner/combiner.h"

#include <algorithm>
#include <utility>

namespace tallytree {
namespace {

// The origin of a combiner's own requests.
constexpr LinkKey kOwnLink = ~LinkKey{0};

}  // namespace

Combiner::Combiner(const TreeConfig& config, Environment& environment)
    : tracer_(config.id, environment),
      uplink_(config, environment, *this),
      downlink_(environment, *this),
      filter_chunks_(
          [this](LaneIndex lane, ByteView request, TimePoint now) {
            uplink_.submit_request(lane, {.link = kOwnLink, .lane = lane}, request, now);
          },
          [this](const Origin& origin, const Answer& answer) {
            downlink_.send_answer(origin, answer);
          }) {
  uplink_.set_tracer(tracer_);
  downlink_.set_tracer(tracer_);
  downlink_.set_echo_delay(get_echo_delay(config.tuning.get_combiner_timeout()));
}

void Combiner::handle_connect(NodeId peer, TimePoint /*now*/) {
  if (uplink_.is_parent(peer)) {
    uplink_.handle_connect(peer);
  } else {
    downlink_.handle_connect(peer);
  }
}

void Combiner::handle_disconnect(NodeId peer, TimePoint /*now*/) {
  if (uplink_.is_parent(peer)) {
    uplink_.handle_disconnect(peer);
  } else {
    downlink_.handle_disconnect(peer);
  }
}

void Combiner::handle_frame(NodeId peer, ByteView frame, TimePoint now) {
  if (uplink_.is_parent(peer)) {
    uplink_.handle_frame(peer, frame, now);
  } else {
    downlink_.handle_frame(peer, frame, now);
  }
}

TimePoint Combiner::flush(TimePoint now) {
  for (const auto& [lane, receipt] : std::exchange(undelivered_receipts_, {})) {
    uplink_.submit_request(lane, {kOwnLink, lane}, encode(Request(receipt)), now);
  }
  uplink_.set_child_watermark(downlink_.get_watermark());
  downlink_.record_watermark(uplink_.get_watermark());
  uplink_.set_gateway_evidence(downlink_.get_gateway_evidence());
  uplink_.set_grants_subscribed(downlink_.has_grant_subscribers());
  const TimePoint uplink_deadline = uplink_.flush(now, &downlink_.get_demands());
  const SaleDirectory& directory = uplink_.get_directory();
  quotas_.clear();
  uplink_.list_quotas(quotas_);
  const Downlink::Offer offer{
      // A combiner that offers no group is left by its children at once.
      .service = {.groups = is_draining_ ? 0 : uplink_.get_reachable_groups(),
                  .other_groups = uplink_.get_other_groups()},
      .directory = directory.is_synchronized() ? &directory : nullptr,
      .message_rate = kMessageBudget - uplink_.get_message_rate(),
      .quotas = quotas_,
      .grants = &uplink_.get_grants(),
      .needs_heartbeats = uplink_.needs_heartbeats(),
      .leader_wait_percent = uplink_.get_parent_load().leader_wait_percent,
      .batch_schedule = uplink_.get_batch_schedule(now)};
  return std::min({uplink_deadline, downlink_.flush(offer, now), filter_chunks_.flush(now)});
}

void Combiner::begin_drain(TimePoint /*now*/) { is_draining_ = true; }

bool Combiner::is_drained() const {
  return is_draining_ && uplink_.count_pending_requests() == 0 && !downlink_.has_unsent_answers();
}

NodeStatus Combiner::get_status() const {
  NodeStatus status = uplink_.get_status();
  status.is_ready = status.is_ready && !is_draining_;
  status.has_watermark |= downlink_.get_watermark().is_ahead_of({});
  status.claims_received = claims_received_;
  status.filter_memory_size = filter_chunks_.get_memory_size();
  return status;
}

void Combiner::handle_run(const ReceivedRun& run, TimePoint now) {
  claims_received_ += run.count_requests<ClaimRequest>();
  if (run.origin.lane != get_request_lane(kRootGroup) && run.count_requests<FilterRequest>() == 0) {
    tracer_.start_run(run, uplink_.get_next_trace_id(run.origin.lane).sequence);
    uplink_.submit_run(run, now);
    return;
  }
  // Equal reads merge, and filter chunks are cached.
  Origin origin = run.origin;
  for (const ByteView request : run.split_requests()) {
    if (is_receipt_lane(origin.lane) && is_request_of_type<FilterRequest>(request)) {
      filter_chunks_.handle_request(origin, request, now);
    } else if (is_request_of_type<ReadRequest>(request)) {
      // The root times its answer by the deadline, so this start time reproduces the child's.
      const TimePoint start_time = run.deadline - kRequestTimeout + uplink_.get_reply_margin();
      uplink_.submit_request(origin.lane, origin, request, std::min(start_time, now));
    } else {
      uplink_.submit_request(origin.lane, origin, request, now);
    }
    ++origin.sequence;
  }
}

void Combiner::handle_answer(const Origin& origin, ByteView request, const Answer& answer) {
  if (origin.link != kOwnLink) {
    handle_answer_run(origin, 1, answer);
  } else if (is_request_of_type<FilterRequest>(request)) {
    filter_chunks_.handle_answer(request, answer);
  }
}

void Combiner::handle_answer_run(const Origin& origin, std::uint32_t count, const Answer& answer) {
  if (downlink_.is_connected(origin.link)) {
    downlink_.send_answer(origin, answer, count);
    return;
  }
  for (std::uint32_t offset = 0; answer.has_grants() && offset < count; ++offset) {
    handle_unmatched_grant(get_lane_group(origin.lane), answer.get_grant(offset));
  }
}

// A child that has left sends its claims again elsewhere, but one that has failed cannot resend its
// receipts.
bool Combiner::is_abandoned(const Origin& origin) const {
  return is_claim_lane(origin.lane) && !downlink_.is_connected(origin.link);
}

void Combiner::handle_unmatched_grant(GroupIndex group, const Grant& grant) {
  if (grant.delivery_id != kNoReceiptNeeded) {
    undelivered_receipts_.emplace_back(
        get_receipt_lane(group),
        UndeliveredReceipt{grant.sale_id, {grant.first_index, grant.quantity}, grant.delivery_id});
  }
}

}  // namespace tallytree
