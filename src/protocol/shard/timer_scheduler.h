#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/wire/sale.h"

namespace tallytree {

// Measures one shard leader's *service time*, in which customers can act on their holds and offers,
// and decides when each sale logs its share in an AdvanceTimers. Only logged service time brings an
// expiry nearer, so every other time is a deferral, whichever leader comes next.
class TimerScheduler {
 public:
  // A sale's timers as of its last applied AdvanceTimers.
  struct SaleTimers {
    bool is_paused = false;
    bool has_unstarted_timers = false;
    // Until the first running timer ends.
    std::optional<Duration> remaining_time;
    Duration hold_duration{};
  };
  struct DueSale {
    SaleId sale_id = 0;
    Duration service_time{};
  };

  // Must be called at each flush of the leader. `is_available` says whether customers can act.
  void advance_clock(bool is_available, TimePoint now);
  // Must be called when `timers` change, and when the sale's AdvanceTimers is applied.
  void update_sale(SaleId sale_id, const SaleTimers& timers);
  void remove_sale(SaleId sale_id);

  [[nodiscard]] TimePoint get_deadline() const;
  // Returns at most `max_count` sales, longest due first, each with its unlogged service time.
  [[nodiscard]] std::vector<DueSale> take_due_sales(std::size_t max_count);

 private:
  // The times are values of service_time_.
  struct Sale {
    // Excludes the sale's pauses: it advances by the length of each.
    Duration logged_time{};
    std::optional<Duration> pause_time;
    Duration due_time{};
  };

  Duration service_time_{};
  TimePoint now_;
  bool is_available_ = false;
  std::map<SaleId, Sale> sales_;
  std::set<std::pair<Duration, SaleId>> due_times_;
};

}  // namespace tallytree
