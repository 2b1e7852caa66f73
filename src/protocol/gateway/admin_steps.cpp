#include "protocol/gateway/admin_steps.h"

namespace tallytree {
namespace {

OperationResult create_refusal(const Answer& answer) {
  Decoder decoder(answer.body);
  (void)decoder.read<std::uint64_t>();
  if (decoder.is_empty()) {
    return {answer.status};
  }
  const auto conflict = decode<SaleConflict>(decoder.get_remainder());
  return is_valid_conflict(conflict) ? OperationResult{answer.status, conflict}
                                     : OperationResult{Status::kUnavailable};
}

}  // namespace

void send_admin_request(TaskRunner& runner, const TaskPointer& task, const Request& request,
                        const std::function<void()>& retry,
                        const std::function<void(Status)>& finish) {
  runner.send_request(
      task, kRootGroup, request, [&runner, task, retry, finish](const Answer& answer) {
        if (answer.status == Status::kIndeterminate) {
          runner.finish_task(*task, {answer.status});
          return;
        }
        runner.wait_for_directory(
            task, answer, [&runner, task, retry, finish, result = create_refusal(answer)] {
              if (result.status == Status::kVersionConflict) {
                retry();
              } else if (result.status == Status::kOk || result.status == Status::kCreated) {
                finish(result.status);
              } else {
                runner.finish_task(*task, result);
              }
            });
      });
}

void pin_sale(TaskRunner& runner, const TaskPointer& task, SaleId sale_id,
              const TaskRunner::Step& step) {
  send_admin_request(runner, task, PinRequest{sale_id}, step,
                     [step](Status /*status*/) { step(); });
}

void send_to_shards(TaskRunner& runner, const TaskPointer& task, std::uint8_t shard_count,
                    std::span<const Request> requests, const TaskRunner::Step& step) {
  if (requests.empty() || shard_count == 0) {
    return step();
  }
  const auto progress = std::make_shared<std::pair<std::size_t, TaskRunner::Step>>(
      shard_count * requests.size(), step);
  const auto handle_answer = [progress](const Answer& /*answer*/) {
    if (--progress->first == 0) {
      progress->second();
    }
  };
  for (std::uint8_t shard = 0; shard < shard_count; ++shard) {
    for (const Request& request : requests) {
      runner.send_request(task, get_shard_group(shard), request, handle_answer);
    }
  }
}

std::optional<Status> find_tour_refusal(const Task& task, const SaleDirectory& directory,
                                        std::string_view name) {
  if (directory.find_tour_by_name(name) != nullptr) {
    return std::nullopt;
  }
  return task.is_directory_incomplete ? Status::kDataLoss : Status::kUnknownTour;
}

const TourRecord* find_tour_or_finish(TaskRunner& runner, Task& task, std::string_view name) {
  if (const auto refusal = find_tour_refusal(task, runner.get_directory(), name)) {
    runner.finish_task(task, {*refusal});
  }
  return runner.get_directory().find_tour_by_name(name);
}

}  // namespace tallytree
