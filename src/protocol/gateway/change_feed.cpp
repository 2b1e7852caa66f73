#include "protocol/gateway/change_feed.h"

#include <utility>

namespace tallytree {

void ChangeFeed::start_read(RequestToken token, ReadChanges operation, TimePoint start_time) {
  const TimePoint wait_deadline = start_time + operation.max_wait;
  start_collection({token, std::move(operation), wait_deadline}, start_time);
}

void ChangeFeed::flush(bool is_draining) {
  const TimePoint now = runner_.get_time();
  if (now < next_check_time_ && (!is_draining || is_idle())) {
    return;
  }
  next_check_time_ = kNever;
  for (Read& read : std::exchange(waiting_reads_, {})) {
    if (is_draining || now >= read.wait_deadline ||
        !client_handler_->is_claim_awaited(read.token)) {
      client_handler_->complete_operation(read.token, {Status::kOk, read.empty_page.value()});
    } else if (read.needs_collection) {
      start_collection(read, now);
    } else {
      schedule_check(read.wait_deadline);
      waiting_reads_.push_back(std::move(read));
    }
  }
  if (!is_idle() && !is_polling_) {
    now >= next_poll_time_ ? start_poll() : schedule_check(next_poll_time_);
  }
}

void ChangeFeed::start_collection(const Read& read, TimePoint start_time) {
  const TaskPointer task = runner_.start_task(read.token, false, start_time);
  task->handle_result = std::make_unique<Task::ResultHandler>(
      [this, read](const OperationResult& result) { handle_page(read, result); });
  collect_change_page(runner_, task, oldest_sales_, read.operation);
}

void ChangeFeed::handle_page(Read read, const OperationResult& result) {
  const auto* page = std::get_if<ChangePage>(&result.value);
  if (page == nullptr && read.empty_page) {
    // The consumer's next request gets the error, if it lasts.
    return client_handler_->complete_operation(read.token, {Status::kOk, *read.empty_page});
  }
  if (page == nullptr || !page->changes.empty() || runner_.get_time() >= read.wait_deadline) {
    return client_handler_->complete_operation(read.token, result);
  }
  read.operation.start = JournalStart::kPosition;
  read.operation.after = page->next_after;
  read.empty_page = *page;
  read.needs_collection = page->has_more;
  schedule_check(page->has_more ? runner_.get_time() + 1ns
                                : std::min(read.wait_deadline,
                                           std::max(next_poll_time_, runner_.get_time() + 1ns)));
  waiting_reads_.push_back(std::move(read));
}

void ChangeFeed::start_poll() {
  is_polling_ = true;
  next_poll_time_ = runner_.get_time() + kChangePollInterval;
  const TaskPointer task = runner_.start_task(0, false, runner_.get_time());
  task->handle_result = std::make_unique<Task::ResultHandler>(
      [this](const OperationResult& result) { handle_poll(result); });
  collect_change_page(runner_, task, oldest_sales_, {.start = JournalStart::kLatest});
}

void ChangeFeed::handle_poll(const OperationResult& result) {
  is_polling_ = false;
  const auto* page = std::get_if<ChangePage>(&result.value);
  for (Read& read : waiting_reads_) {
    read.needs_collection |=
        page == nullptr || page->next_after.positions != read.operation.after.positions;
  }
  schedule_check(runner_.get_time() + 1ns);
}

}  // namespace tallytree
