#include "server/api/tour_documents.h"

#include <algorithm>

namespace tallytree {

CountFields sum_sale_counts(const std::vector<SaleReading>& sales) {
  CountFields sums = {{"sales", sales.size()}};
  using enum SaleState;
  for (const auto& [name, state] :
       {std::pair("scheduled_sales", kScheduled), std::pair("open_sales", kOpen),
        std::pair("paused_sales", kPaused), std::pair("sold_out_sales", kSoldOut),
        std::pair("closed_sales", kClosed)}) {
    const auto has_state = [state = state](const SaleReading& sale) {
      return (sale.state == kSealed ? kOpen : sale.state) == state;
    };
    sums.push_back({name, static_cast<std::uint64_t>(std::ranges::count_if(sales, has_state))});
  }
  for (const std::string_view name :
       {"capacity", "count", "granted", "gaps", "unconfirmed", "remaining", "voided", "held",
        "confirmed", "offered", "waiting", "released", "expired", "added", "returned",
        "positions"}) {
    sums.push_back({name, 0});
  }
  for (const SaleReading& sale : sales) {
    for (const CountField& field : list_count_fields(sale)) {
      if (const auto sum = std::ranges::find(sums, field.name, &CountField::name);
          sum != sums.end()) {
        sum->value += field.value;
      }
    }
  }
  return sums;
}

}  // namespace tallytree
