#include "simulation/scheduler.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tallytree::simulation {

void Scheduler::schedule_at(TrueTime time, Action action) { add_event(time).action.swap(action); }

Scheduler::Event& Scheduler::add_event(TrueTime time) {
  time = std::max(time, time_);
  const std::uint64_t period = time / kPeriod;
  if (period == current_period_) {
    push_heap_entry(time, current_events_.size());
  }
  EventList& list =
      period == current_period_ ? current_events_ : get_or_create_list(period % kBucketCount);
  Event& event = list.emplace_back();
  event.time = time;
  return event;
}

Scheduler::EventList& Scheduler::get_or_create_list(std::size_t bucket) {
  std::uint64_t& mask = nonempty_masks_[bucket / kBucketsPerMask];
  const std::uint64_t bit = std::uint64_t{1} << bucket % kBucketsPerMask;
  if ((mask & bit) == 0) {
    mask |= bit;
    if (free_list_indexes_.empty()) {
      free_list_indexes_.push_back(static_cast<std::uint16_t>(lists_.size()));
      lists_.emplace_back();
    }
    list_indexes_[bucket] = free_list_indexes_.back();
    free_list_indexes_.pop_back();
  }
  return lists_[list_indexes_[bucket]];
}

void Scheduler::push_heap_entry(TrueTime time, std::size_t index) {
  const std::uint64_t offset = (time % kPeriod).count();
  heap_.push(offset << 32U | index);
}

void Scheduler::advance_period(std::uint64_t max_period) {
  const std::uint64_t next_period = current_period_ + 1;
  std::uint64_t& mask = nonempty_masks_[next_period % kBucketCount / kBucketsPerMask];
  // The last bucket of the mask ends the search.
  const std::uint64_t candidates = mask | std::uint64_t{1} << (kBucketsPerMask - 1);
  current_period_ = std::min(
      max_period, next_period + std::countr_zero(candidates >> next_period % kBucketsPerMask));
  const std::uint64_t bit = std::uint64_t{1} << current_period_ % kBucketsPerMask;
  if ((mask & bit) == 0) {
    return;
  }
  mask &= ~bit;
  const std::uint16_t list_index = list_indexes_[current_period_ % kBucketCount];
  current_events_.clear();
  current_events_.swap(lists_[list_index]);
  free_list_indexes_.push_back(list_index);
  const TrueTime end_time = static_cast<std::int64_t>(current_period_ + 1) * kPeriod;
  for (std::size_t index = 0; index < current_events_.size(); ++index) {
    Event& event = current_events_[index];
    if (const TrueTime time = event.time; time < end_time) {
      push_heap_entry(time, index);
    } else {
      add_event(time) = std::move(event);
    }
  }
}

void Scheduler::run_first_event() {
  Event& event = current_events_[static_cast<std::uint32_t>(heap_.top())];
  heap_.pop();
  time_ = event.time;
  if (event.timer != nullptr) {
    event.timer->handle_event();
  } else {
    std::exchange(event.action, nullptr)();
  }
}

void Scheduler::run_for(Duration duration) {
  const TrueTime end_time = time_ + duration;
  const std::uint64_t last_period = end_time / kPeriod;
  while (heap_.empty()
             ? current_period_ < last_period
             : current_events_[static_cast<std::uint32_t>(heap_.top())].time <= end_time) {
    if (heap_.empty()) {
      advance_period(last_period);
    } else {
      run_first_event();
    }
  }
  time_ = end_time;
}

bool Scheduler::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TrueTime deadline = time_ + timeout;
  while (!condition()) {
    if (time_ >= deadline) {
      return false;
    }
    run_for(1ms);
  }
  return true;
}

void Timer::set_deadline(TrueTime deadline) {
  deadline_ = std::max(deadline, scheduler_.get_time());
  if (deadline_ < event_time_) {
    event_time_ = deadline_;
    scheduler_.add_event(event_time_).timer = this;
  }
}

void Timer::handle_event() {
  if (scheduler_.get_time() != event_time_) {
    return;
  }
  event_time_ = TrueTime::max();
  if (deadline_ == scheduler_.get_time()) {
    cancel();
    action_();
  } else {
    set_deadline(deadline_);
  }
}

}  // namespace tallytree::simulation
