#include "server/pipeline/request_dispatcher.h"

#include <algorithm>

namespace tallytree {
namespace {

// Bounds how often expire_held_requests scans the reply queue.
constexpr Duration kMinExpiryInterval = 10ms;

}  // namespace

RequestDispatcher::RequestDispatcher(ClientContext& context, ConnectionId connection_id,
                                     ReplyQueue& replies, net::DeferredTask& reply_task)
    : context_(context),
      connection_id_(connection_id),
      replies_(replies),
      reply_task_(reply_task),
      hold_timer_(context.loop, [this] { expire_held_requests(); }) {}

void RequestDispatcher::add_complete_reply(Bytes reply) {
  replies_.add_text(std::move(reply));
  ++context_.in_flight_count;
  reply_task_.schedule();
}

void RequestDispatcher::submit_claim(std::string_view sale, std::string_view key, Quantity quantity,
                                     const ClaimEncoding& encoding) {
  const TimePoint now = context_.loop.get_now();
  const ReplyId id = replies_.add_claim(encoding, sale, now);
  ++context_.in_flight_count;
  if (held_claims_.empty() && !replies_.has_operation_before(id)) {
    context_.port->submit_claim(create_request_token(connection_id_, id), sale, key, quantity, now);
    return;
  }
  start_hold_timeout(id);
  held_claims_.append({id, quantity, static_cast<std::uint8_t>(sale.size()),
                       static_cast<std::uint8_t>(key.size())});
  held_claim_bytes_.append(sale);
  held_claim_bytes_.append(key);
}

void RequestDispatcher::submit_operation(Operation operation, OperationEncoder encoder) {
  const ReplyId id = replies_.add_operation(std::move(encoder));
  ++context_.in_flight_count;
  if (auto admitted = operation_order_.admit_operation(id, std::move(operation))) {
    context_.port->submit_operation(create_request_token(connection_id_, id), *std::move(admitted),
                                    context_.loop.get_now());
  } else {
    start_hold_timeout(id);
  }
}

void RequestDispatcher::release_held_requests() {
  while (auto ready = operation_order_.take_ready_operation()) {
    context_.port->submit_operation(create_request_token(connection_id_, ready->id),
                                    std::move(ready->operation),
                                    replies_.find_pending(ready->id)->arrival_time);
  }
  release_held_claims();
}

void RequestDispatcher::release_held_claims() {
  while (!held_claims_.empty()) {
    const HeldClaim claim = held_claims_.front();
    const bool is_pending = replies_.find_pending(claim.id) != nullptr;
    if (is_pending && replies_.has_operation_before(claim.id)) {
      return;
    }
    held_claims_.pop_front();
    const ByteView sale = held_claim_bytes_.take(claim.sale_size);
    const ByteView key = held_claim_bytes_.take(claim.key_size);
    if (is_pending) {
      context_.port->submit_claim(create_request_token(connection_id_, claim.id), sale, key,
                                  claim.quantity, replies_.find_pending(claim.id)->arrival_time);
    }
  }
}

TimePoint RequestDispatcher::get_hold_deadline(const ReplyQueue::Reply& reply) const {
  return reply.arrival_time + context_.limits.request_timeout - context_.port->get_reply_margin();
}

void RequestDispatcher::start_hold_timeout(ReplyId id) {
  ReplyQueue::Reply& reply = *replies_.find_pending(id);
  reply.was_held = true;
  reply.arrival_time = context_.loop.get_now();
  if (hold_timer_.get_deadline() == kNever) {
    hold_timer_.set_deadline(get_hold_deadline(reply));
  }
}

// The port completes requests in the order of their submission, which can be late for a held one.
void RequestDispatcher::expire_held_requests() {
  const TimePoint now = context_.loop.get_now();
  for (ReplyId id = replies_.get_first_id(); id != replies_.get_next_id(); ++id) {
    const ReplyQueue::Reply* reply = replies_.find_pending(id);
    if (reply == nullptr || !reply->was_held) {
      continue;
    }
    const TimePoint deadline = get_hold_deadline(*reply);
    if (deadline > now) {
      hold_timer_.set_deadline(std::max(deadline, now + kMinExpiryInterval));
      return;
    }
    if (reply->is_claim()) {
      has_expired_claim_ = true;
      complete_claim(id, {.status = Status::kUnavailable});
    } else {
      complete_operation(id, {Status::kUnavailable});
    }
  }
}

bool RequestDispatcher::complete_claim(ReplyId id, const ClaimResult& result) {
  ReplyQueue::Reply* reply = replies_.find_pending(id);
  if (reply == nullptr) {
    return false;
  }
  replies_.complete_claim(*reply, result);
  ++context_.statistics.claim_counts[static_cast<std::size_t>(result.status)];
  context_.statistics.claim_latency.record_duration(context_.loop.get_now() - reply->arrival_time);
  reply_task_.schedule();
  return true;
}

void RequestDispatcher::complete_operation(ReplyId id, const OperationResult& result) {
  if (replies_.find_pending(id) != nullptr) {
    replies_.complete_operation(id, result);
    reply_task_.schedule();
  }
}

void RequestDispatcher::release_memory() {
  held_claims_.release_memory();
  held_claim_bytes_.release_memory();
  operation_order_.release_memory();
}

}  // namespace tallytree
