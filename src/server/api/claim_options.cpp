#include "server/api/claim_options.h"

#include "protocol/gateway/sale_list.h"

namespace tallytree {

static_assert(kMaxSaleListCount == 32, "kInvalidSaleList and the documents state this limit");

std::string_view find_sale_list_error(std::string_view text) {
  const auto list = split_sale_list(text);
  return list && is_valid_sale_list(*list) ? "" : kInvalidSaleList;
}

std::string_view find_option_error(const BatchElement& claim) {
  if (claim.min_quantity > claim.quantity) {
    return kInvalidMinQuantity;
  }
  const bool has_several_sales =
      claim.has_sale_list && claim.sale.find(',') != std::string_view::npos;
  return has_several_sales && claim.waitlist.value_or(false)
             ? "waitlist cannot be true in a claim with several sales"
             : "";
}

}  // namespace tallytree
