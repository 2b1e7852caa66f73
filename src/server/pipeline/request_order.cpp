#include "server/pipeline/request_order.h"

#include <utility>

namespace tallytree {
namespace {

// By KeyAction.
constexpr std::array kKeyLockModes = {LockMode::kClaim, LockMode::kConfirm, LockMode::kRelease,
                                      LockMode::kRead};

// The batches of several sales share this lock in one mode, and the changes of any sale in another.
constexpr LockId kEverySaleLock = 0;

}  // namespace

bool RequestOrder::admit_batch(ReplyId id, const KeyBatch& batch) {
  ReplyQueue::Reply& reply = replies_.get_reply(id);
  reply.key_mode = kKeyLockModes.at(static_cast<std::size_t>(batch.action));
  std::string_view sale = batch.elements.front().sale;
  LockId sale_lock = hash_sale_lock(sale);
  reply.sale_lock = batch.elements.front().has_sale_list ? std::nullopt : std::optional(sale_lock);
  ElementId element_id = reply.first_element_id;
  for (const BatchElement& element : batch.elements) {
    if (element.sale.data() != sale.data() || element.sale.size() != sale.size()) {
      sale = element.sale;
      sale_lock = hash_sale_lock(sale);
      reply.sale_lock = reply.sale_lock == sale_lock ? reply.sale_lock : std::nullopt;
    }
    replies_.get_element(element_id++).key_lock = hash_key_lock(sale_lock, element.key);
  }
  has_delayed_batch_ = has_delayed_batch_ || !barrier_ids_.empty();
  if (batch.action == KeyAction::kClaim && !barrier_ids_.empty()) {
    barrier_ids_.append(id);
    ++reply.blocker_count;
  }
  lock_request(id);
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
              hash_key_lock(reply.sale_lock.value_or(0), request.key);
        } else if constexpr (requires { request.actor; }) {
          reply.sale_mode = LockMode::kExclusive;
        }
      },
      operation);
  barrier_ids_.append(id);
  lock_request(id);
  return reply.blocker_count == 0;
}

std::size_t* RequestOrder::find_mode_count(const ReplyQueue::Reply& reply) {
  const auto mode = reply.sale_mode == LockMode::kExclusive ? reply.sale_mode : reply.key_mode;
  return mode ? &mode_counts_[static_cast<std::size_t>(*mode)] : nullptr;
}

void RequestOrder::lock_request(ReplyId id) {
  if (std::size_t* count = find_mode_count(replies_.get_reply(id))) {
    used_mode_count_ += (*count)++ == 0 ? 1 : 0;
  }
  const bool has_exclusive_request =
      mode_counts_[static_cast<std::size_t>(LockMode::kExclusive)] != 0;
  acquire_locks(kSaleLocks, id, has_exclusive_request);
  acquire_locks(kKeyLocks, id, has_exclusive_request || used_mode_count_ > 1);
}

template <class Visitor>
void RequestOrder::visit_locks(LockKind kind, const ReplyQueue::Reply& reply,
                               const Visitor& visit) {
  if (kind == kKeyLocks) {
    for (ElementId index = 0; reply.key_mode && index < reply.element_count; ++index) {
      visit(replies_.get_element(reply.first_element_id + index).key_lock, *reply.key_mode);
    }
    return;
  }
  if (reply.sale_lock) {
    visit(*reply.sale_lock, reply.sale_mode);
  } else if (reply.key_mode) {
    visit(kEverySaleLock, LockMode::kClaim);
  }
  if (reply.sale_mode == LockMode::kExclusive) {
    // The change of a tour has no sale_lock, and waits for the change of any sale.
    visit(kEverySaleLock, reply.sale_lock ? LockMode::kRead : LockMode::kExclusive);
  }
}

void RequestOrder::acquire_locks(LockKind kind, ReplyId last_id, bool can_conflict) {
  std::optional<ReplyId>& first_id = first_unlocked_ids_[kind];
  if (!can_conflict) {
    if (!first_id || !replies_.contains(*first_id)) {
      first_id = first_id ? replies_.get_first_id() : last_id;
    }
    return;
  }
  ReplyId id = std::exchange(first_id, std::nullopt).value_or(last_id);
  for (id = replies_.contains(id) ? id : replies_.get_first_id(); id != last_id + 1; ++id) {
    if (ReplyQueue::Reply* reply = replies_.find_pending(id)) {
      reply->has_locks[kind] = true;
      visit_locks(kind, *reply, [&](LockId lock, LockMode mode) {
        reply->blocker_count += locks_.acquire_lock(lock, mode, id) ? 0 : 1;
      });
    }
  }
}

void RequestOrder::finish_request(ReplyId id) {
  ReplyQueue::Reply& reply = replies_.get_reply(id);
  if (std::size_t* count = find_mode_count(reply)) {
    used_mode_count_ -= --*count == 0 ? 1 : 0;
  }
  for (const LockKind kind : {kSaleLocks, kKeyLocks}) {
    if (reply.has_locks[kind]) {
      visit_locks(kind, reply, [this](LockId lock, LockMode /*mode*/) {
        locks_.release_lock(lock, next_owners_);
      });
    }
  }
  for (const ReplyId owner : next_owners_) {
    remove_blocker(owner);
  }
  next_owners_.clear();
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
