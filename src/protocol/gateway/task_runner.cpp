#include "protocol/gateway/task_runner.h"

#include <algorithm>
#include <utility>

#include "protocol/gateway/lane_selection.h"
#include "protocol/gateway/request_source.h"

namespace tallytree {
namespace {

bool is_transient(Status status) {
  return status == Status::kOverloaded || status == Status::kUnavailable;
}

}  // namespace

TaskPointer TaskRunner::start_task(RequestToken token, bool is_claim, TimePoint start_time) {
  ++unfinished_count_;
  advance_time(start_time);
  const TimePoint deadline = start_time + kRequestTimeout - uplink_.get_reply_margin();
  auto task = std::make_shared<Task>(Task{token, is_claim, start_time});
  return tasks_.emplace_hint(tasks_.end(), deadline, std::move(task))->second;
}

void TaskRunner::dismiss_task(Task& task) {
  task.is_finished = true;
  --unfinished_count_;
  page_size_ -= task.page_size;
}

void TaskRunner::finish_task(Task& task, const OperationResult& result) {
  dismiss_task(task);
  const OperationResult& outcome =
      task.fallback_result && is_transient(result.status) ? *task.fallback_result : result;
  visit_bits(task.elements, [&](unsigned index) { complete_element(task, index, outcome); });
}

void TaskRunner::complete_element(const Task& task, unsigned index, const OperationResult& result) {
  const RequestToken token = task.token + index;
  if (task.handle_result) {
    (*task.handle_result)(result);
  } else if (!task.is_claim) {
    client_handler_->complete_operation(token, result);
  } else if (const auto* claim = std::get_if<ClaimResult>(&result.value)) {
    complete_claim_(token, *claim);
  } else {
    complete_claim_(token, {.status = result.status});
  }
}

void TaskRunner::send_request(const TaskPointer& task, GroupIndex group, const Request& request,
                              AnswerStep step) {
  // The client may since have got a refusal from another gateway. This request is newer than that
  // refusal, so the shard's fence would admit it.
  if ((std::holds_alternative<ClaimRequest>(request) ||
       std::holds_alternative<HoldRequest>(request)) &&
      !client_handler_->is_claim_awaited(task->token)) {
    return finish_task(*task, {Status::kUnavailable});
  }
  const Origin origin{.link = kTaskSource,
                      .lane = select_request_lane(group, request, get_directory()),
                      .sequence = next_request_number_++};
  answer_steps_.emplace(origin.sequence, std::pair(task, std::move(step)));
  // A late read has no effect, and newer reads that are merged with it share its deadline. The
  // root needs the true deadline of one that is not urgent.
  const auto* read = std::get_if<ReadRequest>(&request);
  const bool is_read = (read != nullptr && read->is_urgent) ||
                       std::holds_alternative<SyncRequest>(request) ||
                       std::holds_alternative<PageRequest>(request) ||
                       std::holds_alternative<JournalRequest>(request);
  uplink_.submit_request(origin.lane, origin, encode(request), is_read ? now_ : task->start_time);
}

void TaskRunner::wait_for_directory(const TaskPointer& task, const Answer& answer, Step step) {
  directory_steps_.emplace(Decoder(answer.body).read<std::uint64_t>(),
                           std::pair(task, std::move(step)));
}

void TaskRunner::synchronize_directory(const TaskPointer& task, Step step) {
  send_request(task, kRootGroup, SyncRequest{},
               [this, task, next_step = std::move(step)](const Answer& answer) {
                 task->is_directory_incomplete = answer.status == Status::kDataLoss;
                 wait_for_directory(task, answer, next_step);
               });
}

void TaskRunner::reserve_page_size(const TaskPointer& task, std::uint32_t size, Step step) {
  waiting_pages_.insert(task->page_size > 0 ? waiting_pages_.begin() : waiting_pages_.end(),
                        {task, std::min(size, size_limits_.page_step_size), std::move(step)});
  page_size_ -= std::exchange(task->page_size, 0);
}

bool TaskRunner::handle_answer(const Origin& origin, const Answer& answer) {
  const auto entry = answer_steps_.find(origin.sequence);
  const auto [task, step] = std::move(entry->second);
  answer_steps_.erase(entry);
  if (task->is_finished) {
    return false;
  }
  if (is_transient(answer.status)) {
    finish_task(*task, {answer.status});
    return true;
  }
  try {
    step(answer);
  } catch (const DecodeError&) {
    // An exception would leave the lane that calls this with a half-completed slot.
    if (!task->is_finished) {
      finish_task(*task, {Status::kUnavailable});
    }
  }
  return true;
}

void TaskRunner::flush() {
  for (std::size_t count = 0; count < kMaxResumedItemCount && has_ready_step();) {
    const auto [task, step] = std::move(directory_steps_.begin()->second);
    directory_steps_.erase(directory_steps_.begin());
    if (!task->is_finished) {
      count += task->item_count;
      step();
    }
  }
  while (!tasks_.empty() &&
         (tasks_.begin()->second->is_finished || tasks_.begin()->first <= now_)) {
    const TaskPointer task = std::move(tasks_.extract(tasks_.begin()).mapped());
    if (!task->is_finished) {
      finish_task(*task, {Status::kUnavailable});
    }
  }
  while (!directory_steps_.empty() && directory_steps_.begin()->second.first->is_finished) {
    directory_steps_.erase(directory_steps_.begin());
  }
  while (has_ready_page()) {
    const WaitingPage page = std::move(waiting_pages_.front());
    waiting_pages_.pop_front();
    if (!page.task->is_finished) {
      page.task->page_size = page.size;
      page_size_ += page.size;
      page.step();
    }
  }
}

TimePoint TaskRunner::get_deadline() const {
  if (has_ready_step() || has_ready_page()) {
    return now_ + 1ns;
  }
  // The deadlines of a burst are microseconds apart, and share one wakeup.
  return tasks_.empty() ? kNever : std::max(tasks_.begin()->first, now_ + kMinLinkInterval);
}

}  // namespace tallytree
