#include "protocol/shard/timer_scheduler.h"

#include <algorithm>
#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

// A change of leader loses the service time since the last of these checkpoints.
constexpr int kCheckpointsPerHold = 100;

}  // namespace

void TimerScheduler::advance_clock(bool is_available, TimePoint now) {
  if (is_available && is_available_) {
    // A leader flushes at every heartbeat, so it was not running during a longer interval.
    service_time_ += std::min(now - now_, kMaxScheduleWait);
  }
  is_available_ = is_available;
  now_ = now;
}

void TimerScheduler::update_sale(SaleId sale_id, const SaleTimers& timers) {
  Sale& sale = sales_.try_emplace(sale_id, Sale{service_time_}).first->second;
  due_times_.erase({sale.due_time, sale_id});
  sale.logged_time += service_time_ - sale.pause_time.value_or(service_time_);
  sale.pause_time = timers.is_paused ? std::optional(service_time_) : std::nullopt;
  if (timers.is_paused || (!timers.has_unstarted_timers && !timers.remaining_time)) {
    return;
  }
  // The interval doubles from the start of the term, so even a short term logs half of its time.
  const Duration interval =
      timers.has_unstarted_timers
          ? kOfferEventInterval
          : std::clamp(sale.logged_time, kOfferEventInterval,
                       std::max(kMaxScheduleWait, timers.hold_duration / kCheckpointsPerHold));
  sale.due_time =
      sale.logged_time + std::clamp(timers.remaining_time.value_or(interval), Duration(), interval);
  due_times_.emplace(sale.due_time, sale_id);
}

void TimerScheduler::remove_sale(SaleId sale_id) {
  if (const auto entry = sales_.find(sale_id); entry != sales_.end()) {
    due_times_.erase({entry->second.due_time, sale_id});
    sales_.erase(entry);
  }
}

TimePoint TimerScheduler::get_deadline() const {
  return !is_available_ || due_times_.empty() ? kNever
                                              : now_ + (due_times_.begin()->first - service_time_);
}

std::vector<TimerScheduler::DueSale> TimerScheduler::take_due_sales(std::size_t max_count) {
  std::vector<DueSale> due_sales;
  for (; due_sales.size() < max_count && get_deadline() <= now_;
       due_times_.erase(due_times_.begin())) {
    const SaleId sale_id = due_times_.begin()->second;
    due_sales.push_back(
        {sale_id, service_time_ - std::exchange(sales_.at(sale_id).logged_time, service_time_)});
  }
  return due_sales;
}

}  // namespace tallytree
