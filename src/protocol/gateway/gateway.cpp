#include "protocol/gateway/gateway.h"

#include <algorithm>
#include <functional>

#include "base/invariant.h"
#include "protocol/gateway/request_source.h"

namespace tallytree {

Gateway::Gateway(const TreeConfig& config, Environment& environment,
                 const FilterLimits& filter_limits)
    : tracer_(config.id, environment),
      uplink_(config, environment, *this),
      receipts_(uplink_),
      tasks_(uplink_),
      filters_(
          [this](LaneIndex lane, ByteView request, TimePoint now) {
            uplink_.submit_request(lane, {.link = kReceiptSource, .lane = lane}, request, now);
          },
          filter_limits, std::bind_front(&Environment::map_shared_memory, &environment)) {
  uplink_.set_tracer(tracer_);
}

void Gateway::set_client_handler(ClientHandler& handler) {
  client_handler_ = &handler;
  tasks_.set_client_handler(handler);
}

void Gateway::handle_connect(NodeId peer, TimePoint /*now*/) {
  if (uplink_.is_parent(peer)) {
    uplink_.handle_connect(peer);
  }
}

void Gateway::handle_disconnect(NodeId peer, TimePoint /*now*/) {
  if (uplink_.is_parent(peer)) {
    uplink_.handle_disconnect(peer);
  }
}

void Gateway::handle_frame(NodeId peer, ByteView frame, TimePoint now) {
  if (!uplink_.is_parent(peer)) {
    throw DecodeError("a gateway accepts frames from its parents only");
  }
  tasks_.advance_time(now);
  uplink_.handle_frame(peer, frame, now);
}

TimePoint Gateway::flush(TimePoint now) {
  route_buffered_claims();
  tasks_.advance_time(now);
  if (!is_draining_) {
    filters_.flush(now);
  }
  filter_queued_claims();
  tasks_.flush();
  receipts_.flush(now);
  uplink_.set_grants_subscribed(client_handler_->needs_grants());
  const TimePoint uplink_deadline = uplink_.flush(now);
  fail_pending_claims(outages_.update_groups(uplink_.get_reachable_groups(), now));
  return std::min({uplink_deadline, tasks_.get_deadline(), receipts_.get_deadline(),
                   is_draining_ ? kNever : filters_.get_deadline(now)});
}

void Gateway::begin_drain(TimePoint /*now*/) { is_draining_ = true; }

bool Gateway::is_drained() const {
  return is_draining_ && buffered_claims_.is_empty() && tasks_.is_idle() && receipts_.is_empty() &&
         uplink_.count_pending_requests() == 0;
}

NodeStatus Gateway::get_status() const {
  NodeStatus status = uplink_.get_status();
  status.is_ready = status.is_ready && !is_draining_;
  status.claims_received = claims_received_;
  status.filtered_claim_count = filters_.get_refusal_count();
  status.filter_memory_size = filters_.get_memory_size();
  return status;
}

template <class T>
ByteView Gateway::encode_request(const T& request) {
  const std::size_t size = get_encoded_size(kVariantTag<Request, T>, request);
  TALLYTREE_ASSERT(size <= request_.size());
  write_encoded(request_.data(), kVariantTag<Request, T>, request);
  return {request_.data(), size};
}

void Gateway::submit_batch(RequestToken first_token, const KeyBatch& batch, TimePoint start_time) {
  const std::size_t claim_count = batch.action == KeyAction::kClaim ? batch.elements.size() : 0;
  claims_received_ += claim_count;
  const BatchElement& first = batch.elements.front();
  if (claim_count != 1 || !buffered_claims_.try_add_claim(
                              {first_token, batch.sale, first.key, first.quantity, start_time})) {
    route_batch(first_token, batch, start_time);
  } else if (buffered_claims_.is_full()) {
    route_buffered_claims();
  }
}

void Gateway::route_buffered_claims() {
  buffered_claims_.drain_claims(uplink_.get_directory(), [this](const ClientClaim& claim) {
    const BatchElement element{claim.key, claim.quantity};
    route_batch(claim.token, {KeyAction::kClaim, claim.sale, {&element, 1}}, claim.arrival_time);
  });
}

void Gateway::route_batch(RequestToken token, const KeyBatch& batch, TimePoint start_time) {
  const SaleRecord* record = find_sale(batch.sale);
  for (const BatchElement& element : batch.elements) {
    if (record == nullptr) {
      start_unresolved_request(tasks_, token, start_time, batch.action, std::string(batch.sale),
                               element);
    } else if (batch.action == KeyAction::kClaim) {
      route_claim(token, *record, element, start_time);
    } else {
      route_key_request(token, *record, batch.action, element, start_time);
    }
    ++token;
  }
}

void Gateway::route_key_request(RequestToken token, const SaleRecord& record, KeyAction action,
                                const BatchElement& element, TimePoint start_time) {
  if (record.state == SaleState::kDeleted) {
    client_handler_->complete_operation(token, {Status::kUnknownSale});
    return;
  }
  const LaneIndex lane = get_request_lane(select_key_group(record, element.key));
  const ByteView request = action == KeyAction::kLookUp
                               ? encode_request(LookupRequest{record.id, element.key})
                               : encode_request(HoldRequest{record.id, get_hold_action(action),
                                                            element.key, element.expires_at});
  uplink_.submit_request(lane, {.link = kOperationSource, .lane = lane, .sequence = token}, request,
                         start_time);
}

void Gateway::route_claim(RequestToken token, const SaleRecord& record, const BatchElement& element,
                          TimePoint start_time) {
  const std::string_view key = element.key;
  const Quantity quantity = element.quantity;
  if (const auto refusal = find_claim_refusal(record, quantity)) {
    client_handler_->complete_claim(token, {.status = *refusal});
    return;
  }
  // The alarm alone decides nothing: the key may belong to a winner who retries.
  const std::uint64_t key_hash = hash_claim_key(record.hash_key, key);
  if (const auto refusal = filters_.find_refusal(record, key_hash)) {
    client_handler_->complete_claim(token, {.status = *refusal});
    return;
  }
  const std::uint8_t shard = select_shard(key_hash, record.shard_count);
  if (should_fail_fast(record.id, shard)) {
    client_handler_->complete_claim(token, {.status = Status::kUnavailable});
    return;
  }
  const LaneIndex lane = get_request_lane(get_shard_group(shard));
  const ByteView request =
      encode_request(ClaimRequest{record.id, quantity, key, record.opening_count});
  const Origin origin{.link = create_claim_link(start_time),
                      .lane = lane,
                      .is_traced = tracer_.sample_claim(),
                      .sequence = token};
  if (origin.is_traced) {
    tracer_.start_claim(origin, uplink_.get_next_trace_id(lane));
  }
  uplink_.submit_request(lane, origin, request, start_time);
}

void Gateway::submit_operation(RequestToken token, Operation operation, TimePoint start_time) {
  route_buffered_claims();
  tasks_.advance_time(start_time);
  // Reads can be as frequent as claims, and one of a known sale has a single step.
  const auto* read = std::get_if<ReadSale>(&operation);
  const SaleRecord* record = read == nullptr ? nullptr : find_sale(read->sale);
  if (record != nullptr && record->state != SaleState::kDeleted) {
    const LaneIndex lane = get_request_lane(kRootGroup);
    const ByteView request = encode_request(ReadRequest{record->id});
    uplink_.submit_request(lane, {.link = kOperationSource, .lane = lane, .sequence = token},
                           request, tasks_.get_time());
    return;
  }
  start_operation(tasks_, token, start_time, operation);
}

void Gateway::report_delivery(const Delivery& delivery, bool is_written) {
  receipts_.add_delivery(delivery, is_written);
}

const SaleRecord* Gateway::find_sale(std::string_view name) const {
  return uplink_.get_directory().find_by_name(name);
}

void Gateway::handle_answer(const Origin& origin, ByteView request, const Answer& answer) {
  const GroupIndex group = get_lane_group(origin.lane);
  const LinkKey source = get_request_source(origin);
  if (origin.is_traced) {
    tracer_.finish_claim(origin, answer.status == Status::kGranted, tasks_.get_time());
  }
  if (source == kClaimSource && answer.status == Status::kVersionConflict) {
    resubmit_claim(tasks_, origin.sequence, get_claim_start_time(origin, tasks_.get_time()), group,
                   std::get<ClaimRequest>(decode<Request>(request)));
  } else if (source == kClaimSource && answer.status == Status::kOverloaded) {
    const auto wait_ms = static_cast<std::uint16_t>(uplink_.estimate_wait(origin.lane) / 1ms);
    client_handler_->complete_claim(origin.sequence,
                                    {.status = answer.status, .retry_after_ms = wait_ms});
  } else if (source == kClaimSource) {
    client_handler_->complete_claim(origin.sequence, create_claim_result(group, answer));
  } else if (source == kOperationSource && group == kRootGroup) {
    client_handler_->complete_operation(origin.sequence, create_read_result(answer));
  } else if (source == kOperationSource) {
    client_handler_->complete_operation(origin.sequence, create_key_result(group, answer));
  } else if (is_request_of_type<FilterRequest>(request)) {
    filters_.handle_answer(request, answer);
  } else if (source == kReceiptSource) {
    receipts_.handle_answer(origin, request, answer);
  } else if (!tasks_.handle_answer(origin, answer) && answer.grant) {
    handle_unmatched_grant(group, *answer.grant);
  }
}

std::optional<Status> Gateway::find_filter_refusal(const ClaimRequest& claim) {
  const SaleRecord* record = uplink_.get_directory().find_by_id(claim.sale_id);
  if (record == nullptr || !is_sealed(record->state)) {
    return std::nullopt;
  }
  return filters_.find_refusal(*record, hash_claim_key(record->hash_key, claim.key));
}

void Gateway::filter_queued_claims() {
  const auto find_refusal = [this](const Origin& origin,
                                   ByteView request) -> std::optional<Status> {
    if (get_request_source(origin) != kClaimSource) {
      return std::nullopt;
    }
    return find_filter_refusal(std::get<ClaimRequest>(decode<Request>(request)));
  };
  visit_groups(filters_.take_updated_groups(), [&](GroupIndex group) {
    uplink_.answer_queued_requests(get_request_lane(group), find_refusal);
  });
}

bool Gateway::should_fail_fast(SaleId sale_id, std::uint8_t shard) const {
  return filters_.is_refusing_most_claims() &&
         (outages_.get_failed_groups() & get_group_bit(get_shard_group(shard))) != 0 &&
         filters_.has_whole_filter(sale_id, shard);
}

void Gateway::fail_pending_claims(GroupMask groups) {
  if (!filters_.is_refusing_most_claims()) {
    return;
  }
  visit_groups(groups & ~get_group_bit(kRootGroup), [this](GroupIndex group) {
    const auto shard = static_cast<std::uint8_t>(group - get_shard_group(0));
    const auto find_failure = [this, shard](const Origin& origin,
                                            ByteView request) -> std::optional<Status> {
      if (get_request_source(origin) != kClaimSource) {
        return std::nullopt;
      }
      const auto claim = std::get<ClaimRequest>(decode<Request>(request));
      if (!filters_.has_whole_filter(claim.sale_id, shard)) {
        return std::nullopt;
      }
      return find_filter_refusal(claim).value_or(Status::kUnavailable);
    };
    uplink_.answer_queued_requests(get_request_lane(group), find_failure, true);
  });
}

void Gateway::handle_unmatched_grant(GroupIndex group, const Grant& grant) {
  receipts_.add_delivery(create_claim_result(group, {Status::kGranted, grant}).delivery, false);
}

bool Gateway::is_abandoned(const Origin& origin) const {
  return get_request_source(origin) == kClaimSource &&
         !client_handler_->is_claim_awaited(origin.sequence);
}

void Gateway::handle_sale_change(const SaleRecord& record) {
  filters_.handle_sale_change(record);
  client_handler_->handle_sale_change(record);
}

}  // namespace tallytree
