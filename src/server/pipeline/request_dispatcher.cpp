#include "server/pipeline/request_dispatcher.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "protocol/wire/codec.h"

namespace tallytree {
namespace {

// Bounds how often check_deadlines scans the reply queue.
constexpr Duration kMinExpiryInterval = 10ms;
// For the entries of a deferred request in deferred_requests_, request_deadlines_ and RequestOrder,
// with the spare capacity of these containers.
constexpr std::size_t kDeferralOverheadSize = 256;

}  // namespace

RequestDispatcher::RequestDispatcher(ClientContext& context, ConnectionId connection_id,
                                     ReplyQueue& replies, net::DeferredTask& reply_task)
    : context_(context),
      connection_id_(connection_id),
      replies_(replies),
      reply_task_(reply_task),
      deadline_timer_(context.loop, [this] { check_deadlines(); }) {}

void RequestDispatcher::add_complete_reply(Bytes reply) {
  replies_.add_text(std::move(reply));
  ++context_.in_flight_count;
  reply_task_.schedule();
}

void RequestDispatcher::submit_batch(const KeyBatch& batch, const BatchEncoding& encoding) {
  const ReplyId id = replies_.add_batch(batch, encoding, arrival_time_);
  context_.in_flight_count += batch.elements.size();
  const bool is_admitted = order_.admit_batch(id, batch);
  limit_request(id, !is_admitted);
  if (is_admitted) {
    return start_batch(replies_.get_reply(id), batch);
  }
  Bytes copy;
  for (const BatchElement& element : batch.elements) {
    append_encoded(copy, element);
  }
  defer_request(id, std::move(copy));
}

void RequestDispatcher::start_batch(const ReplyQueue::Reply& reply, const KeyBatch& batch) {
  if (reply.encoding.is_list) {
    flush_requests();
    context_.port->submit_batch(create_token(reply),
                                {batch.action, batch.elements, true, client_timeout_},
                                reply.arrival_time);
  } else {
    context_.merger.add_request(*context_.port, create_token(reply), batch.action,
                                batch.elements.front(), reply.arrival_time, client_timeout_);
  }
}

void RequestDispatcher::start_operation(const ReplyQueue::Reply& reply, Operation operation) {
  flush_requests();
  context_.port->submit_operation(create_token(reply), std::move(operation), reply.arrival_time);
}

bool RequestDispatcher::try_repeat_refusal(const KeyBatch& batch, const BatchEncoding& encoding,
                                           std::uint32_t count) {
  if (batch.action != KeyAction::kClaim || !replies_.ends_with_refusal(encoding) ||
      !context_.port->try_refuse_claim({batch.action, batch.elements, false, client_timeout_},
                                       count)) {
    return false;
  }
  replies_.repeat_last_refusal(count);
  context_.in_flight_count += count;
  context_.statistics.claim_counts[static_cast<std::size_t>(Status::kOverloaded)] += count;
  context_.statistics.claim_latency.record_duration(Duration::zero(), count);
  return true;
}

void RequestDispatcher::submit_operation(Operation operation, OperationEncoder encoder) {
  const ReplyId id = replies_.add_operation(std::move(encoder), arrival_time_);
  ++context_.in_flight_count;
  replies_.charge_request(replies_.get_reply(id), sizeof(Operation) + sizeof(ReplyQueue::Text));
  const bool is_admitted = order_.admit_operation(id, operation);
  limit_request(id, !is_admitted);
  if (is_admitted) {
    start_operation(replies_.get_reply(id), std::move(operation));
  } else {
    defer_request(id, std::make_unique<Operation>(std::move(operation)));
  }
}

void RequestDispatcher::defer_request(ReplyId id, DeferredRequest request) {
  replies_.charge_request(replies_.get_reply(id), kDeferralOverheadSize);
  deferred_requests_.emplace(id, std::move(request));
}

void RequestDispatcher::limit_request(ReplyId id, bool is_deferred) {
  if (is_deferred || is_short_timeout(client_timeout_)) {
    const Duration lifetime = compute_lifetime(
        client_timeout_, context_.limits.request_timeout - context_.port->get_reply_margin());
    add_deadline(request_deadlines_, id, replies_.get_reply(id).arrival_time + lifetime);
  }
}

void RequestDispatcher::report_departure(Duration backlog_duration) {
  if (client_timeout_ || replies_.get_count() == 0 || !replies_.get_head().is_batch()) {
    return;
  }
  context_.port->report_departure(
      context_.loop.get_now() - replies_.get_head().arrival_time + backlog_duration,
      replies_.get_count());
}

void RequestDispatcher::start_ready_requests() {
  while (const auto id = order_.take_ready_request()) {
    const DeferredRequest request = std::move(deferred_requests_.at(*id));
    deferred_requests_.erase(*id);
    const ReplyQueue::Reply* reply = replies_.find_pending(*id);
    if (reply == nullptr) {
      continue;
    }
    if (const auto* operation = std::get_if<std::unique_ptr<Operation>>(&request)) {
      start_operation(*reply, std::move(**operation));
      continue;
    }
    Decoder decoder(std::get<Bytes>(request));
    boost::container::small_vector<BatchElement, 1> elements;
    while (!decoder.is_empty()) {
      elements.push_back(decoder.read<BatchElement>());
    }
    start_batch(*reply, {reply->action, {elements.data(), elements.size()}});
  }
  flush_requests();
}

ElementMask RequestDispatcher::complete_elements(RequestToken token, ElementMask elements,
                                                 std::span<const ClaimResult> results) {
  const ElementId first_id = get_element_id(token);
  replies_.prefetch_elements(first_id, elements);
  ElementMask pending_elements = elements;
  // The elements of reply_id that this call has completed.
  ReplyId reply_id = 0;
  unsigned count = 0;
  bool has_success = false;
  const ClaimResult* result = results.data();
  for (; elements != 0; elements &= elements - 1, ++result) {
    const unsigned index = std::countr_zero(elements);
    ReplyQueue::Element* element = replies_.find_pending_element(first_id + index);
    if (element == nullptr) {
      pending_elements ^= create_mask(index, 1);
      continue;
    }
    if (element->reply_id != reply_id && count != 0) {
      record_results(reply_id, std::exchange(count, 0), std::exchange(has_success, false));
    }
    reply_id = element->reply_id;
    ++count;
    has_success |= has_number(*result);
    element->result.claim = *result;
    element->result.state = nullptr;
    element->is_pending = false;
    if (replies_.get_reply(reply_id).is_claim()) {
      ++context_.statistics.claim_counts[static_cast<std::size_t>(result->status)];
    }
  }
  if (count != 0) {
    record_results(reply_id, count, has_success);
  }
  return pending_elements;
}

void RequestDispatcher::complete_operation(RequestToken token, const OperationResult& result) {
  ReplyQueue::Element* element = replies_.find_pending_element(get_element_id(token));
  if (element == nullptr) {
    return;
  }
  const ReplyId id = element->reply_id;
  ReplyQueue::Reply& reply = replies_.get_reply(id);
  if (!reply.is_batch()) {
    replies_.complete_operation(id, result);
    order_.finish_request(id);
    reply_task_.schedule();
    return;
  }
  if (const auto* state = std::get_if<ClaimState>(&result.value)) {
    element->result = {{result.status}, &replies_.store_state(reply, *state)};
    element->is_pending = false;
    return record_results(id, 1, true);
  }
  const auto* claim = std::get_if<ClaimResult>(&result.value);
  const ClaimResult claim_result = claim != nullptr ? *claim : ClaimResult{result.status};
  complete_elements(token, 1, {&claim_result, 1});
}

void RequestDispatcher::record_results(ReplyId id, unsigned count, bool has_success) {
  ReplyQueue::Reply& reply = replies_.get_reply(id);
  if (reply.encoding.is_list && !reply.has_success && has_success) {
    add_deadline(
        batch_deadlines_, id,
        context_.loop.get_now() + context_.limits.stalled_shard_timeout - kMinExpiryInterval);
  }
  replies_.record_results(id, count, has_success);
  if (reply.pending_count != 0) {
    if (reply.encoding.is_incremental) {
      reply_task_.schedule();
    }
    return;
  }
  if (reply.is_claim()) {
    context_.statistics.claim_latency.record_duration(context_.loop.get_now() - reply.arrival_time,
                                                      reply.element_count);
  }
  order_.finish_request(id);
  reply_task_.schedule();
}

void RequestDispatcher::add_deadline(RingQueue<Deadline>& deadlines, ReplyId id, TimePoint time) {
  while (!deadlines.empty() && !replies_.contains(deadlines.front().id)) {
    deadlines.pop_front();
  }
  deadlines.append({time, id});
  if (time < deadline_timer_.get_deadline()) {
    deadline_timer_.set_deadline(time);
  }
}

void RequestDispatcher::check_deadlines() {
  const TimePoint now = context_.loop.get_now();
  const ReplyId first_id = replies_.get_first_id();
  ReplyId expired_count = 0;
  TimePoint next_time = kNever;
  for (RingQueue<Deadline>* deadlines : {&request_deadlines_, &batch_deadlines_}) {
    for (std::size_t index = 0; index < deadlines->size(); ++index) {
      const auto [time, id] = (*deadlines)[index];
      if (!replies_.contains(id)) {
        continue;
      }
      if (time > now) {
        next_time = std::min(next_time, time);
        break;
      }
      const bool is_batch = deadlines == &batch_deadlines_;
      if (is_batch && !context_.port->has_stalled_shard(context_.limits.stalled_shard_timeout -
                                                        2 * kMinExpiryInterval)) {
        next_time = now;
        break;
      }
      // A batch of claims never follows a pending operation, and no other batch makes one fail.
      if (is_batch && order_.has_operation_before(id)) {
        next_time = now;
      } else {
        expired_count = std::max(expired_count, id - first_id + 1);
      }
    }
    while (!deadlines->empty() && (!replies_.contains(deadlines->front().id) ||
                                   deadlines->front().id - first_id < expired_count)) {
      deadlines->pop_front();
    }
  }
  if (next_time != kNever) {
    deadline_timer_.set_deadline(std::max(next_time, now + kMinExpiryInterval));
  }
  for (ReplyId offset = 0; offset < expired_count; ++offset) {
    expire_request(first_id + offset);
  }
}

void RequestDispatcher::expire_request(ReplyId id) {
  const ReplyQueue::Reply* reply = replies_.find_pending(id);
  if (reply == nullptr) {
    return;
  }
  has_expired_request_ = true;
  const RequestToken first_token = create_token(*reply);
  const std::size_t element_count = reply->element_count;
  for (std::size_t index = 0; index < element_count; ++index) {
    complete_operation(first_token + index, {Status::kUnavailable});
  }
}

void RequestDispatcher::release_memory() {
  if (deferred_requests_.empty()) {
    deferred_requests_.rehash(0);
  }
  request_deadlines_.release_memory();
  batch_deadlines_.release_memory();
  order_.release_memory();
}

}  // namespace tallytree
