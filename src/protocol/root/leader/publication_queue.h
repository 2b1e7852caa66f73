#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "protocol/wire/sale.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// Paces the publication of offered positions. Each publication covers every waiting sale, and the
// interval after it grows with their number, which bounds each node's work per second.
class PublicationQueue {
 public:
  void add_sale(SaleId sale_id) { sale_ids_.insert(sale_id); }
  [[nodiscard]] bool has_sale(SaleId sale_id) const { return sale_ids_.contains(sale_id); }

  // Removes and returns the sales to publish now.
  [[nodiscard]] std::vector<SaleId> take_due_sales(TimePoint now) {
    if (now < get_deadline()) {
      return {};
    }
    std::vector<SaleId> due_sales(sale_ids_.begin(), sale_ids_.end());
    sale_ids_ = {};
    next_time_ =
        now + std::max(kOfferEventInterval, std::ssize(due_sales) * kOfferEventIntervalPerSale);
    return due_sales;
  }
  // Returns kNever if no sale waits.
  [[nodiscard]] TimePoint get_deadline() const { return sale_ids_.empty() ? kNever : next_time_; }

 private:
  boost::unordered_flat_set<SaleId> sale_ids_;
  TimePoint next_time_;
};

}  // namespace tallytree
