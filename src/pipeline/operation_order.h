#pragma once

#include <map>
#include <optional>
#include <string>

#include "pipeline/queues.h"
#include "pipeline/reply_queue.h"

namespace tallytree {

// Makes one connection's operations on a sale wait for its earlier creation or control of that
// sale, which they could otherwise overtake (RFC 9112, section 9.3.2). Not thread-safe.
class OperationOrder {
 public:
  struct HeldOperation {
    ReplyId id;
    ReplyId predecessor_id;
    Operation operation;
  };

  // `replies` must outlive this object.
  explicit OperationOrder(ReplyQueue& replies) : replies_(replies) {}

  // Returns `operation` if it may start now, and otherwise holds it. `id` is its pending reply.
  [[nodiscard]] std::optional<Operation> admit_operation(ReplyId id, Operation operation);
  // Removes and returns the oldest held operation if it may start. Discards those whose replies
  // are no longer pending.
  [[nodiscard]] std::optional<HeldOperation> take_ready_operation();
  // Must be called periodically, to forget completed changes.
  void release_memory();

 private:
  [[nodiscard]] bool is_pending(ReplyId id) const { return replies_.find_pending(id) != nullptr; }

  ReplyQueue& replies_;
  // By sale name, the last CreateSale or ControlSale.
  std::map<std::string, ReplyId> last_change_ids_;
  RingQueue<HeldOperation> held_operations_;
};

}  // namespace tallytree
