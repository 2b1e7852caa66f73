#include "protocol/gateway/sale_list.h"

#include <algorithm>

namespace tallytree {

std::optional<SaleList> split_sale_list(std::string_view text) {
  std::size_t separator = text.find('/');
  if (separator == std::string_view::npos) {
    return std::nullopt;
  }
  SaleList list{text.substr(0, separator)};
  while (separator != std::string_view::npos) {
    if (list.sales.size() == kMaxSaleListCount) {
      return std::nullopt;
    }
    text.remove_prefix(separator + 1);
    separator = text.find(',');
    list.sales.push_back(text.substr(0, separator));
  }
  return list;
}

bool is_valid_sale_list(const SaleList& list) {
  for (const auto* sale = list.sales.data(); sale != list.sales.data() + list.sales.size();
       ++sale) {
    if (!is_valid_sale_name(*sale) || std::find(list.sales.data(), sale, *sale) != sale) {
      return false;
    }
  }
  return is_valid_sale_name(list.tour);
}

}  // namespace tallytree
