#include "server/pipeline/request_order.h"

#include <array>
#include <utility>

namespace tallytree {
namespace {

// By KeyAction.
constexpr std::array kKeyLockModes = {LockMode::kClaim, LockMode::kConfirm, LockMode::kRelease,
                                      LockMode::kRead};

}  // namespace

bool RequestOrder::admit_batch(ReplyId id, const KeyBatch& batch) {
  ReplyQueue::Reply& reply = replies_.get_reply(id);
  reply.sale_lock = hash_sale_lock(batch.sale);
  reply.key_mode = kKeyLockModes.at(static_cast<std::size_t>(batch.action));
  ElementId element_id = reply.first_element_id;
  for (const BatchElement& element : batch.elements) {
    replies_.get_element(element_id++).key_lock = hash_key_lock(reply.sale_lock, element.key);
  }
  if (batch.action == KeyAction::kClaim && !barrier_ids_.empty()) {
    barrier_ids_.append(id);
    ++reply.blocker_count;
  }
  lock_request(id, batch.action != KeyAction::kClaim);
  return reply.blocker_count == 0;
}

bool RequestOrder::admit_operation(ReplyId id, const Operation& operation) {
  ReplyQueue::Reply& reply = replies_.get_reply(id);
  std::visit(
      [&](const auto& request) {
        if constexpr (requires { request.sale; }) {
          reply.sale_lock = hash_sale_lock(request.sale);
        }
        if constexpr (requires { request.key; }) {
          reply.key_mode = LockMode::kExclusive;
          replies_.get_element(reply.first_element_id).key_lock =
              hash_key_lock(reply.sale_lock, request.key);
        } else if constexpr (requires { request.actor; }) {
          reply.sale_mode = LockMode::kExclusive;
        }
      },
      operation);
  barrier_ids_.append(id);
  lock_request(id, reply.key_mode || reply.sale_mode == LockMode::kExclusive);
  return reply.blocker_count == 0;
}

void RequestOrder::lock_request(ReplyId id, bool can_conflict) {
  replies_.get_reply(id).can_conflict = can_conflict;
  conflicting_count_ += can_conflict ? 1 : 0;
  ReplyId next_id = std::exchange(first_unlocked_id_, std::nullopt).value_or(id);
  next_id = replies_.contains(next_id) ? next_id : replies_.get_first_id();
  if (conflicting_count_ == 0) {
    first_unlocked_id_ = next_id;
    return;
  }
  for (; next_id != id + 1; ++next_id) {
    acquire_locks(next_id);
  }
}

void RequestOrder::acquire_locks(ReplyId id) {
  ReplyQueue::Reply* reply = replies_.find_pending(id);
  if (reply == nullptr) {
    return;
  }
  reply->has_locks = true;
  reply->blocker_count += locks_.acquire_lock(reply->sale_lock, reply->sale_mode, id) ? 0 : 1;
  if (const auto mode = reply->key_mode) {
    for (ElementId offset = 0; offset < reply->element_count; ++offset) {
      const LockId lock = replies_.get_element(reply->first_element_id + offset).key_lock;
      reply->blocker_count += locks_.acquire_lock(lock, *mode, id) ? 0 : 1;
    }
  }
}

void RequestOrder::finish_request(ReplyId id) {
  const ReplyQueue::Reply& reply = replies_.get_reply(id);
  if (reply.has_locks) {
    conflicting_count_ -= reply.can_conflict ? 1 : 0;
    locks_.release_lock(reply.sale_lock, next_owners_);
    for (ElementId offset = 0; reply.key_mode && offset < reply.element_count; ++offset) {
      locks_.release_lock(replies_.get_element(reply.first_element_id + offset).key_lock,
                          next_owners_);
    }
    for (const ReplyId owner : next_owners_) {
      remove_blocker(owner);
    }
    next_owners_.clear();
  }
  for (; !barrier_ids_.empty(); barrier_ids_.pop_front()) {
    if (const ReplyQueue::Reply* first = replies_.find_pending(barrier_ids_.front())) {
      if (!first->is_batch()) {
        break;
      }
      remove_blocker(barrier_ids_.front());
    }
  }
}

void RequestOrder::remove_blocker(ReplyId id) {
  if (--replies_.get_reply(id).blocker_count == 0) {
    ready_ids_.append(id);
  }
}

std::optional<ReplyId> RequestOrder::take_ready_request() {
  if (ready_ids_.empty()) {
    return std::nullopt;
  }
  const ReplyId id = ready_ids_.front();
  ready_ids_.pop_front();
  return id;
}

void RequestOrder::release_memory() {
  locks_.release_memory();
  barrier_ids_.release_memory();
  ready_ids_.release_memory();
  next_owners_.shrink_to_fit();
}

}  // namespace tallytree
