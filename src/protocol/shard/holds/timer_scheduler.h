#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "protocol/shard/holds/service_clock.h"
#include "protocol/wire/sale.h"

namespace tallytree {

// Decides when each sale logs its share of the leader's service time in an AdvanceTimers. Only
// logged service time brings an expiry nearer, so every other time is a deferral, whichever leader
// comes next.
//
// Degraded service time is withheld too. Clients can cause it without end, so a sale withholds at
// most one hold duration of it, and each other second of service time restores a second of that.
// A timer that starts during a degradation gets the part that is already used as an extension.
class TimerScheduler {
 public:
  // A sale's timers as of its last applied AdvanceTimers.
  struct SaleTimers {
    bool is_paused = false;
    bool has_unstarted_timers = false;
    // Until the first running timer ends.
    std::optional<Duration> remaining_time;
    Duration hold_duration{};
    // An offer's timer starts once a gateway reports its event.
    bool awaits_event = false;
    // The last AdvanceTimers could start only some of the timers.
    bool has_backlog = false;
  };
  struct DueSale {
    SaleId sale_id = 0;
    Duration service_time{};
    // Of the timers that start with this AdvanceTimers.
    Duration extension{};
  };

  // `clock` must outlive this object.
  explicit TimerScheduler(const ServiceClock& clock) : clock_(clock) {}

  // Must be called when `timers` change, and when the sale's AdvanceTimers is applied.
  void update_sale(SaleId sale_id, const SaleTimers& timers);
  void remove_sale(SaleId sale_id);
  void prefetch_sale(SaleId sale_id) const {
    if (const auto entry = sales_.find(sale_id); entry != sales_.end()) {
      prefetch_object(entry->second);
    }
  }

  // Returns whether any sale waits for service time, or for a gateway's report.
  [[nodiscard]] bool has_running_timers() const { return running_count_ > 0; }
  [[nodiscard]] bool has_due_sale() const;
  // Returns at most `max_count` sales, longest due first, each with its unlogged service time.
  [[nodiscard]] std::vector<DueSale> take_due_sales(std::size_t max_count);

 private:
  // The times are values of the service time.
  struct Sale {
    // Excludes the sale's pauses and withheld times: it advances by the length of each.
    Duration logged_time{};
    std::optional<Duration> pause_time;
    Duration due_time{};
    bool is_running = false;
    // Whether due_times_ has this sale, at due_time.
    bool is_queued = false;
    // The clock's two times at the last withhold_degraded_time.
    Duration checked_time{};
    Duration degraded_time{};
    Duration withheld_time{};
    // The longest hold duration since the sale last had no timer.
    Duration max_withheld_time{};
    // The longest extension in that period.
    Duration max_extension{};
    // Timers that start before this time are extended.
    Duration degraded_until{};
    // Of the last AdvanceTimers.
    Duration advance_time{};
    bool has_unstarted_timers = false;
    Duration hold_duration{};
  };

  // Postpones `sale` by the degraded time since the last call. The caller updates due_times_.
  void withhold_degraded_time(Sale& sale) const;

  void push_due_time(Duration due_time, SaleId sale_id);
  // Must follow each change of a sale's is_queued or due_time.
  void remove_outdated_times();
  [[nodiscard]] static Duration compute_due_time(const Sale& sale, const SaleTimers& timers);

  const ServiceClock& clock_;
  std::size_t running_count_ = 0;
  boost::unordered_flat_map<SaleId, Sale> sales_;
  // A heap with the earliest time first. An element is outdated unless its sale is queued at that
  // time, which the first never is. Erasing from a tree cost a cache miss per level.
  std::vector<std::pair<Duration, SaleId>> due_times_;
};

}  // namespace tallytree
