#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <variant>

#include "server/pipeline/client_context.h"
#include "server/pipeline/reply_queue.h"
#include "server/pipeline/request_order.h"

namespace tallytree {

inline ConnectionId get_connection_id(RequestToken token) {
  return static_cast<ConnectionId>(token >> 32U);
}

// Submits one connection's requests to the ClientPort when RequestOrder allows, records the results
// in the connection's ReplyQueue, and enforces their deadlines. Not thread-safe.
class RequestDispatcher {
 public:
  // Schedules `reply_task` whenever a reply, or a part of one, can leave. The references must
  // outlive this object.
  RequestDispatcher(ClientContext& context, ConnectionId connection_id, ReplyQueue& replies,
                    net::DeferredTask& reply_task);

  // The deadlines of the requests that are submitted from now on start at `arrival_time`.
  void set_arrival_time(TimePoint arrival_time) { arrival_time_ = arrival_time; }
  // Applies to the requests that are submitted, or start, from now on.
  void set_client_timeout(ClientTimeout timeout) { client_timeout_ = timeout; }
  [[nodiscard]] ClientTimeout get_client_timeout() const { return client_timeout_; }
  // Tells the port how long the client, which has closed the connection, has waited for its keys.
  void report_departure(Duration backlog_duration);

  // For a request that needs no ClientPort.
  void add_complete_reply(Bytes reply);
  // A single request may wait for flush_requests, which must follow in the same callback.
  void submit_batch(const KeyBatch& batch, const BatchEncoding& encoding);
  void flush_requests() {
    if (!context_.merger.is_empty()) {
      context_.merger.flush(*context_.port);
    }
  }
  // Returns true if `batch` is a single claim and now has the same kOverloaded as the previous
  // request, without a lock, a route or a queued reply of its own. Retries can outnumber the grants
  // many times, and at full cost their refusals would take the CPU time that ends the overload.
  // The call stands for `count` such requests, which differ in their keys at most.
  [[nodiscard]] bool try_repeat_refusal(const KeyBatch& batch, const BatchEncoding& encoding,
                                        std::uint32_t count);
  void submit_operation(Operation operation, OperationEncoder encoder);
  [[nodiscard]] bool has_pending_operation() const { return order_.has_pending_operation(); }
  [[nodiscard]] bool has_delayed_batch() const { return order_.has_delayed_batch(); }
  // Submits the deferred requests that may start. Call from `reply_task`.
  void start_ready_requests();

  // Precondition: the port has not completed the claim. It is then pending unless it was discarded
  // or has expired here, so this rarely needs the cache miss of reading it.
  [[nodiscard]] bool is_claim_awaited(RequestToken token) const {
    const ElementId id = get_element_id(token);
    return has_expired_request_ ? replies_.find_pending_element(id) != nullptr
                                : replies_.contains_element(id);
  }
  // The Nth of `elements` gets results[N]. Returns the elements that were pending.
  ElementMask complete_elements(RequestToken token, ElementMask elements,
                                std::span<const ClaimResult> results);
  // Has no effect if the request is no longer pending.
  void complete_operation(RequestToken token, const OperationResult& result);

  void release_memory();

 private:
  // A token omits the top bit of an ElementId, so that those of a batch are consecutive.
  static constexpr ElementId kTokenMask = ~ElementId{0} >> 1U;

  // The reply `id`, and so every earlier one, must be complete at `time`.
  struct Deadline {
    TimePoint time;
    ReplyId id = 0;
  };

  [[nodiscard]] RequestToken create_token(const ReplyQueue::Reply& reply) const {
    return (RequestToken{connection_id_} << 32U) | (reply.first_element_id & kTokenMask);
  }
  // The result may precede the first element of the queue.
  [[nodiscard]] ElementId get_element_id(RequestToken token) const {
    const ElementId first_id = replies_.get_first_element_id();
    const ElementId base_id = first_id - kTokenMask / 2;
    return base_id + ((static_cast<ElementId>(token) - base_id) & kTokenMask);
  }
  // An encoded batch, or an operation.
  using DeferredRequest = std::variant<Bytes, std::unique_ptr<Operation>>;

  void defer_request(ReplyId id, DeferredRequest request);
  // `batch` is that of `reply`.
  void start_batch(const ReplyQueue::Reply& reply, const KeyBatch& batch);
  void start_operation(const ReplyQueue::Reply& reply, Operation operation);
  // Follows the completion of `count` elements of the batch `id`.
  void record_results(ReplyId id, unsigned count, bool has_success);
  // Gives the reply `id` a deadline here if the port would expire it too late.
  void limit_request(ReplyId id, bool is_deferred);
  void add_deadline(RingQueue<Deadline>& deadlines, ReplyId id, TimePoint time);
  void check_deadlines();
  void expire_request(ReplyId id);

  ClientContext& context_;
  ConnectionId connection_id_;
  ReplyQueue& replies_;
  net::DeferredTask& reply_task_;
  TimePoint arrival_time_;
  RequestOrder order_{replies_};
  boost::unordered_flat_map<ReplyId, DeferredRequest> deferred_requests_;
  // Of the requests that were deferred or have a short timeout. The port expires requests in the
  // order of their submission, which can be too late for these.
  RingQueue<Deadline> request_deadlines_;
  // Of the batches with a success; see ClientLimits::stalled_shard_timeout.
  RingQueue<Deadline> batch_deadlines_;
  net::Timer deadline_timer_;
  ClientTimeout client_timeout_;
  bool has_expired_request_ = false;
};

}  // namespace tallytree
