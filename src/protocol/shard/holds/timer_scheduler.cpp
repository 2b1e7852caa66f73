#include "protocol/shard/holds/timer_scheduler.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

// A change of leader loses the service time since the last of these checkpoints.
constexpr int kCheckpointsPerHold = 100;
// Beyond this many due times per sale, all outdated ones are removed at once.
constexpr std::size_t kMaxTimesPerSale = 4;

// Returns the time between two starts of a busy sale's timers, by which each can end late.
Duration compute_start_interval(Duration hold_duration) {
  return std::clamp(hold_duration / 1000, kOfferEventInterval, kMaxServiceGap / 2);
}

}  // namespace

void TimerScheduler::update_sale(SaleId sale_id, const SaleTimers& timers) {
  const Duration service_time = clock_.get_service_time();
  Sale& sale =
      sales_.try_emplace(sale_id, Sale{.logged_time = service_time, .advance_time = service_time})
          .first->second;
  const std::optional<Duration> queued_time =
      sale.is_queued ? std::optional(sale.due_time) : std::nullopt;
  withhold_degraded_time(sale);
  if (!timers.has_unstarted_timers && !timers.remaining_time) {
    sale.withheld_time = sale.max_withheld_time = sale.max_extension = {};
  }
  // An edit of hold_seconds leaves the running timers as they are.
  sale.max_withheld_time = std::max({sale.max_withheld_time, timers.hold_duration,
                                     timers.remaining_time.value_or(0ns) - sale.max_extension});
  sale.hold_duration = timers.hold_duration;
  sale.has_unstarted_timers = timers.has_unstarted_timers;
  if (timers.is_paused) {
    sale.pause_time = sale.pause_time.value_or(service_time);
  } else if (const auto pause_time = std::exchange(sale.pause_time, std::nullopt)) {
    // The pending time is a part of the pause too.
    sale.logged_time += service_time + clock_.get_pending_time() - *pause_time;
  }
  running_count_ -= sale.is_running ? 1 : 0;
  const bool has_timers = timers.has_unstarted_timers || timers.remaining_time;
  sale.is_running = !timers.is_paused && (has_timers || timers.awaits_event);
  running_count_ += sale.is_running ? 1 : 0;
  sale.is_queued = sale.is_running && has_timers;
  if (sale.is_queued) {
    sale.due_time = compute_due_time(sale, timers);
  }
  if (sale.is_queued && queued_time != sale.due_time) {
    push_due_time(sale.due_time, sale_id);
  }
  remove_outdated_times();
}

void TimerScheduler::push_due_time(Duration due_time, SaleId sale_id) {
  due_times_.emplace_back(due_time, sale_id);
  std::ranges::push_heap(due_times_, std::greater());
}

void TimerScheduler::remove_outdated_times() {
  if (due_times_.size() > kMaxTimesPerSale * sales_.size()) {
    due_times_.clear();
    for (const auto& [sale_id, sale] : sales_) {
      if (sale.is_queued) {
        push_due_time(sale.due_time, sale_id);
      }
    }
  }
  for (; !due_times_.empty(); due_times_.pop_back()) {
    const auto [due_time, sale_id] = due_times_.front();
    if (const auto entry = sales_.find(sale_id);
        entry != sales_.end() && entry->second.is_queued && entry->second.due_time == due_time) {
      return;
    }
    std::ranges::pop_heap(due_times_, std::greater());
  }
}

Duration TimerScheduler::compute_due_time(const Sale& sale, const SaleTimers& timers) {
  // A first timer starts at once, as does a backlog. The interval between checkpoints doubles from
  // the start of the term, so even a short term logs half of its time.
  const Duration interval =
      timers.has_unstarted_timers
          ? (timers.remaining_time && !timers.has_backlog
                 ? compute_start_interval(timers.hold_duration)
                 : Duration())
          : std::clamp(sale.logged_time, kOfferEventInterval,
                       std::max(kMaxScheduleWait, timers.hold_duration / kCheckpointsPerHold));
  const Duration due_time =
      sale.logged_time + std::clamp(timers.remaining_time.value_or(interval), Duration(), interval);
  // Timers also start in withheld time, which their extension would otherwise count again.
  return timers.has_unstarted_timers
             ? std::clamp(sale.advance_time + interval, sale.logged_time, due_time)
             : due_time;
}

void TimerScheduler::remove_sale(SaleId sale_id) {
  if (const auto entry = sales_.find(sale_id); entry != sales_.end()) {
    running_count_ -= entry->second.is_running ? 1 : 0;
    sales_.erase(entry);
    remove_outdated_times();
  }
}

bool TimerScheduler::has_due_sale() const {
  return !due_times_.empty() && due_times_.front().first <= clock_.get_service_time();
}

std::vector<TimerScheduler::DueSale> TimerScheduler::take_due_sales(std::size_t max_count) {
  const Duration service_time = clock_.get_service_time();
  std::vector<DueSale> due_sales;
  for (std::size_t count = 0; count < max_count && has_due_sale(); ++count) {
    const SaleId sale_id = due_times_.front().second;
    std::ranges::pop_heap(due_times_, std::greater());
    due_times_.pop_back();
    Sale& sale = sales_.at(sale_id);
    withhold_degraded_time(sale);
    if ((sale.has_unstarted_timers ? sale.logged_time : sale.due_time) > service_time) {
      push_due_time(sale.due_time, sale_id);
    } else {
      const Duration extension = service_time < sale.degraded_until
                                     ? std::min(sale.withheld_time, sale.hold_duration)
                                     : Duration();
      sale.is_queued = false;
      sale.advance_time = service_time;
      sale.max_extension = std::max(sale.max_extension, extension);
      due_sales.push_back(
          {sale_id, service_time - std::exchange(sale.logged_time, service_time), extension});
    }
    remove_outdated_times();
  }
  return due_sales;
}

void TimerScheduler::withhold_degraded_time(Sale& sale) const {
  const Duration service_time = clock_.get_service_time();
  const Duration elapsed = service_time - std::exchange(sale.checked_time, service_time);
  const Duration degraded =
      clock_.get_degraded_time() - std::exchange(sale.degraded_time, clock_.get_degraded_time());
  if (!sale.is_running) {
    return;
  }
  if (degraded > 0ns) {
    // The demand of an overload fluctuates around the window.
    sale.degraded_until = service_time + kRequestTimeout;
  }
  sale.withheld_time = std::max(sale.withheld_time - (elapsed - degraded), 0ns);
  const Duration withheld = std::min(degraded, sale.max_withheld_time - sale.withheld_time);
  sale.withheld_time += withheld;
  sale.logged_time += withheld;
  sale.due_time += withheld;
}

}  // namespace tallytree
