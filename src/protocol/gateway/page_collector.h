#pragma once

#include <memory>

#include "protocol/gateway/task_runner.h"

namespace tallytree {

// The request for one page, and its access to the root and the shards. See TaskRunner.
class PageTask {
 public:
  virtual ~PageTask() = default;

  // `request` is a ReadRequest or a PageRequest. Calls `step` after this call has returned.
  virtual void send_request(GroupIndex group, const Request& request,
                            TaskRunner::AnswerStep step) = 0;
  virtual void reserve_page_size(std::uint32_t size, TaskRunner::Step step) = 0;
  virtual void finish_task(const OperationResult& result) = 0;
  // Returns what reserve_page_size has reserved.
  [[nodiscard]] virtual std::uint32_t get_page_size() const = 0;
  [[nodiscard]] virtual Duration get_age() const = 0;
  [[nodiscard]] virtual SizeLimits get_size_limits() const = 0;
};

// Finishes `task` with the SeatPage for `operation`, merged from the ledgers of all shards.
void collect_seat_page(std::shared_ptr<PageTask> task, const SaleRecord& record,
                       const ListSeats& operation);
void collect_seat_page(TaskRunner& runner, const TaskPointer& task, const SaleRecord& record,
                       const ListSeats& operation);

}  // namespace tallytree
