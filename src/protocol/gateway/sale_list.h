// A *sale list* names 1 to kMaxSaleListCount sales of one tour, as TOUR/SALE,SALE,... It is never a
// valid sale name.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <string_view>

#include "protocol/wire/sale.h"

namespace tallytree {

inline constexpr std::size_t kMaxSaleListCount = 32;
inline constexpr std::size_t kMaxSaleListSize = (kMaxSaleListCount + 1) * (kMaxSaleNameSize + 1);

// Refers to the text that it was split from.
struct SaleList {
  std::string_view tour;
  boost::container::static_vector<std::string_view, kMaxSaleListCount> sales;
};

// Returns nullopt if `text` has no tour or too many sales. Does not check the names.
[[nodiscard]] std::optional<SaleList> split_sale_list(std::string_view text);
// Returns true if every name is valid and no sale is repeated.
[[nodiscard]] bool is_valid_sale_list(const SaleList& list);

}  // namespace tallytree
