#include "pipeline/operation_order.h"

#include <utility>

namespace tallytree {
namespace {

const std::string* find_sale_name(const ListSales& /*operation*/) { return nullptr; }

template <class SaleOperation>
const std::string* find_sale_name(const SaleOperation& operation) {
  return &operation.sale;
}

}  // namespace

std::optional<Operation> OperationOrder::admit_operation(ReplyId id, Operation operation) {
  const std::string* sale =
      std::visit([](const auto& alternative) { return find_sale_name(alternative); }, operation);
  if (sale == nullptr) {
    return operation;
  }
  const auto last_change = last_change_ids_.find(*sale);
  const bool must_wait = last_change != last_change_ids_.end() && is_pending(last_change->second);
  const ReplyId predecessor_id = must_wait ? last_change->second : id;
  if (std::holds_alternative<CreateSale>(operation) ||
      std::holds_alternative<ControlSale>(operation)) {
    last_change_ids_[*sale] = id;
  }
  if (!must_wait) {
    return operation;
  }
  held_operations_.append({id, predecessor_id, std::move(operation)});
  return std::nullopt;
}

std::optional<OperationOrder::HeldOperation> OperationOrder::take_ready_operation() {
  while (!held_operations_.empty() && !is_pending(held_operations_.front().id)) {
    held_operations_.pop_front();
  }
  if (held_operations_.empty() || is_pending(held_operations_.front().predecessor_id)) {
    return std::nullopt;
  }
  HeldOperation ready = std::move(held_operations_.front());
  held_operations_.pop_front();
  return ready;
}

void OperationOrder::release_memory() {
  std::erase_if(last_change_ids_, [this](const auto& entry) { return !is_pending(entry.second); });
  held_operations_.release_memory();
}

}  // namespace tallytree
