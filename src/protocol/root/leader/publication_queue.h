#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <iterator>
#include <utility>
#include <vector>

#include "protocol/wire/sale.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// Paces the publication of offered positions. Each publication covers every waiting sale, and the
// interval after it grows with their number, which bounds each node's work per second.
class PublicationQueue {
 public:
  void add_sale(SaleId sale_id) { sale_ids_.insert(sale_id); }

  // Once a publication is due, removes every sale and returns those for which has_new_offer holds.
  template <class Predicate>
  [[nodiscard]] std::vector<SaleId> take_due_sales(TimePoint now, Predicate has_new_offer) {
    if (now < get_deadline()) {
      return {};
    }
    std::vector<SaleId> due_sales;
    std::ranges::copy_if(std::exchange(sale_ids_, {}), std::back_inserter(due_sales),
                         has_new_offer);
    if (!due_sales.empty()) {
      next_time_ =
          now + std::max(kOfferEventInterval, std::ssize(due_sales) * kOfferEventIntervalPerSale);
    }
    return due_sales;
  }
  // Returns kNever if no sale waits.
  [[nodiscard]] TimePoint get_deadline() const { return sale_ids_.empty() ? kNever : next_time_; }

 private:
  boost::unordered_flat_set<SaleId> sale_ids_;
  TimePoint next_time_;
};

}  // namespace tallytree
