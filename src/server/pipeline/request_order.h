#pragma once

#include <array>
#include <optional>
#include <vector>

#include "server/pipeline/lock_table.h"
#include "server/pipeline/reply_queue.h"

namespace tallytree {

// Decides when each request of one connection may start, so that none overtakes an earlier one and
// changes its outcome or misses its effect (RFC 9112, section 9.3.2). Not thread-safe.
//
// - Different actions on one key run in order.
// - A creation, edit or control of a sale runs in order with every request that names the sale,
//   and with every batch of several sales.
// - A claim waits for the earlier Operations. Otherwise its reply would wait for a read's reply,
//   and that read for the claim's delivery report.
class RequestOrder {
 public:
  // `replies` must outlive this object.
  explicit RequestOrder(ReplyQueue& replies) : replies_(replies) {}

  // `id` is the newest reply. These return false if its request must wait.
  [[nodiscard]] bool admit_batch(ReplyId id, const KeyBatch& batch);
  [[nodiscard]] bool admit_operation(ReplyId id, const Operation& operation);
  // Must be called when a reply becomes complete. If its request is still waiting, every earlier
  // request must have finished.
  void finish_request(ReplyId id);
  // Returns a request that need no longer wait. Its reply may have expired.
  [[nodiscard]] std::optional<ReplyId> take_ready_request();
  [[nodiscard]] bool has_pending_operation() const { return !barrier_ids_.empty(); }
  // Returns true if a batch has ever been queued behind a pending operation.
  [[nodiscard]] bool has_delayed_batch() const { return has_delayed_batch_; }
  // Returns true if a pending operation precedes the queued reply `id`.
  [[nodiscard]] bool has_operation_before(ReplyId id) const {
    const ReplyId first_id = replies_.get_first_id();
    return !barrier_ids_.empty() && barrier_ids_.front() - first_id < id - first_id;
  }
  void release_memory();

 private:
  enum LockKind : std::uint8_t { kSaleLocks, kKeyLocks };

  // Requests take their locks only once some that are pending could conflict, which needs
  // pipelining and different actions. For the locks of sales it needs an exclusive request.
  void lock_request(ReplyId id);
  // Returns nullptr for a request that conflicts only with an exclusive one.
  [[nodiscard]] std::size_t* find_mode_count(const ReplyQueue::Reply& reply);
  // Calls visit(lock, mode) for each such lock of `reply`.
  template <class Visitor>
  void visit_locks(LockKind kind, const ReplyQueue::Reply& reply, const Visitor& visit);
  // If `can_conflict`, takes the missing locks of the requests up to `last_id`.
  void acquire_locks(LockKind kind, ReplyId last_id, bool can_conflict);
  void remove_blocker(ReplyId id);

  ReplyQueue& replies_;
  LockTable locks_;
  // The pending requests, by LockMode of their keys. kExclusive includes changes of a sale.
  std::array<std::size_t, static_cast<std::size_t>(LockMode::kExclusive) + 1> mode_counts_{};
  // The counts that are not 0.
  std::size_t used_mode_count_ = 0;
  // By LockKind: the oldest request that may not have taken those locks.
  std::array<std::optional<ReplyId>, 2> first_unlocked_ids_;
  // Operations and the claims behind them, in order. Invariant: the first is a pending operation.
  RingQueue<ReplyId> barrier_ids_;
  RingQueue<ReplyId> ready_ids_;
  std::vector<ReplyId> next_owners_;
  bool has_delayed_batch_ = false;
};

}  // namespace tallytree
