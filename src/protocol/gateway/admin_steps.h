// The steps that the admin operations of sales and of tours share.
#pragma once

#include <functional>
#include <span>

#include "protocol/gateway/task_runner.h"

namespace tallytree {

// Sends a request that changes a sale or a tour, and finishes `task` if the root refuses it. Once
// the directory is as new as the answer, calls `retry` after a version conflict and `finish`
// otherwise. The lanes report a conflict only for a request that was sent once, which thus has had
// no effect.
void send_admin_request(TaskRunner& runner, const TaskPointer& task, const Request& request,
                        const std::function<void()>& retry,
                        const std::function<void(Status)>& finish);

// Calls `step` once the directory's record of the sale is no longer movable.
void pin_sale(TaskRunner& runner, const TaskPointer& task, SaleId sale_id,
              const TaskRunner::Step& step);

// Sends each of `requests` to the shards below `shard_count`, and calls `step` after every answer.
void send_to_shards(TaskRunner& runner, const TaskPointer& task, std::uint8_t shard_count,
                    std::span<const Request> requests, const TaskRunner::Step& step);

// Returns the version that the request of `operation` names. `record` is current.
template <class AdminOperation, class Record>
[[nodiscard]] std::uint64_t select_version(const AdminOperation& operation, const Record& record) {
  const std::uint64_t version = operation.expected_version.value_or(record.version);
  // A version that the record has not reached must not become valid while the request is in
  // transit.
  return version <= record.version ? version : 0;
}

// Returns the status of a request for a tour that does not exist. The directory must be
// synchronized.
[[nodiscard]] std::optional<Status> find_tour_refusal(const Task& task,
                                                      const SaleDirectory& directory,
                                                      std::string_view name);
// Returns the tour, or finishes `task` and returns nullptr. The directory must be synchronized.
[[nodiscard]] const TourRecord* find_tour_or_finish(TaskRunner& runner, Task& task,
                                                    std::string_view name);

}  // namespace tallytree
