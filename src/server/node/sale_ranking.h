#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>
#include <vector>

#include "protocol/wire/protocol_node.h"

namespace tallytree {

// Selects the sales that have time series of their own. It compares the counts of consecutive
// scrapes, so a grant does no work for it, and neither does a node that nobody scrapes.
class SaleRanking {
 public:
  static constexpr std::size_t kMaxSaleCount = 100;
  // Calls its argument for each sale, the most recently changed first.
  using SaleSource = std::function<void(const SaleVisitor&)>;

  // Returns up to kMaxSaleCount sales: those with the most recent grants, then those in progress,
  // and then the others. With more sales than that, the result is up to 1 s old.
  [[nodiscard]] const std::vector<SaleSummary>& select_sales(const SaleSource& visit_sales,
                                                             TimePoint now);

 private:
  struct Activity {
    std::uint64_t granted_count = 0;
    // The granted seats, each with a weight that decays exponentially.
    double score = 0;
    TimePoint sample_time;
  };

  std::optional<TimePoint> sample_time_;
  // By sale id.
  boost::unordered_flat_map<std::uint64_t, Activity> activities_;
  std::vector<SaleSummary> selected_sales_;
};

}  // namespace tallytree
