#pragma once

#include <set>
#include <vector>

#include "protocol/wire/sale.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// Paces the publication of offered positions. The sales take turns in the order of their ids, so
// that a sale with constant offers delays no other by more than one turn.
class PublicationQueue {
 public:
  void add_sale(SaleId sale_id) { sale_ids_.insert(sale_id); }

  // Removes and returns the sales to publish now.
  [[nodiscard]] std::vector<SaleId> take_due_sales(TimePoint now) {
    std::vector<SaleId> due_sales;
    if (now < get_deadline()) {
      return due_sales;
    }
    next_time_ = now + kOfferEventInterval;
    do {
      const auto next = sale_ids_.upper_bound(last_sale_id_);
      last_sale_id_ = sale_ids_.extract(next == sale_ids_.end() ? sale_ids_.begin() : next).value();
      due_sales.push_back(last_sale_id_);
    } while (!sale_ids_.empty() &&
             std::ssize(due_sales) < kOfferEventInterval / kOfferEventIntervalPerSale);
    return due_sales;
  }
  // Returns kNever if no sale waits.
  [[nodiscard]] TimePoint get_deadline() const { return sale_ids_.empty() ? kNever : next_time_; }

 private:
  std::set<SaleId> sale_ids_;
  SaleId last_sale_id_ = 0;
  TimePoint next_time_;
};

}  // namespace tallytree
