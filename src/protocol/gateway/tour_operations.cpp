#include "protocol/gateway/tour_operations.h"

#include <algorithm>
#include <utility>

#include "protocol/gateway/admin_steps.h"
#include "protocol/gateway/operations.h"

namespace tallytree {
namespace {

using TourStep = std::function<void(const TourRecord&)>;

void use_current_tour(TaskRunner& runner, const TaskPointer& task, const std::string& name,
                      const TourStep& step) {
  runner.synchronize_directory(task, [&runner, task, name, step] {
    if (const TourRecord* tour = find_tour_or_finish(runner, *task, name)) {
      step(*tour);
    }
  });
}

// Finishes a change that the root has accepted.
void finish_with_tour(TaskRunner& runner, Task& task, std::string_view name, Status status) {
  const TourRecord* tour = runner.get_directory().find_tour_by_name(name);
  // Without a record, the tour has been deleted since.
  runner.finish_task(task, tour == nullptr ? OperationResult{Status::kIndeterminate}
                                           : OperationResult{status, *tour});
}

template <class AdminOperation>
std::function<void()> create_retry(TaskRunner& runner, const TaskPointer& task,
                                   const AdminOperation& operation) {
  return [&runner, task, operation] {
    operation.expected_version ? runner.finish_task(*task, {Status::kVersionConflict})
                               : run_operation(runner, task, operation);
  };
}

// Finishes `task` with a reading of each sale of `tour`. The root serves them with one barrier.
void read_sales(TaskRunner& runner, const TaskPointer& task, const TourRecord& tour,
                bool is_urgent) {
  struct Progress {
    TourReading reading;
    std::size_t missing_count = 0;
  };
  const auto sales = runner.get_directory().list_tour_sales(tour.id);
  const auto progress = std::make_shared<Progress>(Progress{{tour}, sales.size()});
  if (sales.empty()) {
    return runner.finish_task(*task, {Status::kOk, progress->reading});
  }
  const auto handle_answer = [&runner, task, progress](const Answer& answer) {
    OperationResult result = create_read_result(answer);
    if (auto* reading = std::get_if<SaleReading>(&result.value)) {
      progress->reading.sales.push_back(std::move(*reading));
    } else if (result.status != Status::kUnknownSale) {
      return runner.finish_task(*task, result);
    }
    if (--progress->missing_count == 0) {
      runner.finish_task(*task, {Status::kOk, std::move(progress->reading)});
    }
  };
  for (std::size_t index = 0; index < sales.size() && !task->is_finished; ++index) {
    runner.send_request(task, kRootGroup, ReadRequest{sales[index]->id, is_urgent}, handle_answer);
  }
}

// Finishes a control that the root has accepted.
void finish_control(TaskRunner& runner, const TaskPointer& task, TourId tour_id,
                    SaleAction action) {
  const TourRecord* tour = runner.get_directory().find_tour(tour_id);
  if (action == SaleAction::kDelete || tour == nullptr) {
    // kUnknownTour would deny that the action has taken effect.
    return runner.finish_task(
        *task, {action == SaleAction::kDelete ? Status::kOk : Status::kIndeterminate});
  }
  // Only a pause and a resume depend on the shards. The others just lack their counts.
  if (action == SaleAction::kOpen || action == SaleAction::kClose) {
    task->fallback_result = std::make_unique<OperationResult>(OperationResult{Status::kOk, *tour});
  }
  read_sales(runner, task, *tour, true);
}

}  // namespace

void run_operation(TaskRunner& runner, const TaskPointer& task, const CreateTour& operation) {
  runner.synchronize_directory(task, [&runner, task, operation] {
    send_admin_request(
        runner, task,
        CreateTourRequest{operation.tour, operation.settings, operation.actor, operation.hash_key},
        [&runner, task] { runner.finish_task(*task, {Status::kUnavailable}); },
        [&runner, task, name = operation.tour](Status status) {
          finish_with_tour(runner, *task, name, status);
        });
  });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const EditTour& operation) {
  use_current_tour(runner, task, operation.tour, [&runner, task, operation](const auto& tour) {
    send_admin_request(
        runner, task,
        EditTourRequest{tour.id, operation.edit, select_version(operation, tour), operation.actor},
        create_retry(runner, task, operation), [&runner, task, tour](Status status) {
          const Request request = SyncTourRequest{tour.id};
          // The tour may have moved before the edit.
          const TourRecord* edited = runner.get_directory().find_tour(tour.id);
          send_to_shards(runner, task, edited != nullptr ? edited->shard_count : 0, {&request, 1},
                         [&runner, task, name = tour.name, status] {
                           finish_with_tour(runner, *task, name, status);
                         });
        });
  });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const ControlTour& operation) {
  use_current_tour(runner, task, operation.tour, [&runner, task, operation](const auto& tour) {
    const std::uint64_t version = select_version(operation, tour);
    std::vector<Request> preparations;
    if (operation.action == SaleAction::kDelete) {
      // A sale finishes without a new version of its tour, so the root must not be asked before.
      // A new sale does change that version.
      bool has_pending_alarm = false;
      for (const SaleRecord* sale : runner.get_directory().list_tour_sales(tour.id)) {
        if (is_unfinished(*sale)) {
          return runner.finish_task(*task, {Status::kInvalidState});
        }
        has_pending_alarm = has_pending_alarm || is_alarm_pending(*sale);
        preparations.emplace_back(PrepareDeletion{sale->id});
      }
      if (version != tour.version) {
        return runner.finish_task(*task, {Status::kVersionConflict});
      }
      if (has_pending_alarm) {
        const Bytes next_version = encode(runner.get_directory().get_version() + 1);
        return runner.wait_for_directory(task, {.body = next_version}, [&runner, task, operation] {
          run_operation(runner, task, operation);
        });
      }
    }
    send_to_shards(runner, task, tour.shard_count, preparations,
                   [&runner, task, operation, id = tour.id, version] {
                     send_admin_request(
                         runner, task,
                         ControlTourRequest{id, operation.action, version, operation.actor},
                         create_retry(runner, task, operation),
                         [&runner, task, id, action = operation.action](Status /*status*/) {
                           finish_control(runner, task, id, action);
                         });
                   });
  });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const ResolveTour& operation) {
  use_current_tour(runner, task, operation.tour, [&runner, task](const TourRecord& tour) {
    runner.finish_task(*task, {Status::kOk, tour});
  });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const ReadTour& operation) {
  task->item_count += runner.get_directory().get_live_count();
  use_current_tour(runner, task, operation.tour, [&runner, task](const TourRecord& tour) {
    tour.state == TourState::kFailed ? runner.finish_task(*task, {Status::kDataLoss})
                                     : read_sales(runner, task, tour, false);
  });
}

void run_operation(TaskRunner& runner, const TaskPointer& task, const ListTours& /*operation*/) {
  task->item_count += runner.get_directory().get_tours().get_live_count();
  runner.synchronize_directory(task, [&runner, task] {
    std::vector<TourRecord> tours;
    for (const auto& [version, tour] : runner.get_directory().get_tours().get_records()) {
      tours.push_back(*tour);
    }
    std::ranges::sort(tours, {}, &TourRecord::id);
    runner.finish_task(*task, {Status::kOk, std::move(tours)});
  });
}

}  // namespace tallytree
