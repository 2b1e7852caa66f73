#include "server/api/customer_scope.h"

#include "protocol/gateway/sale_list.h"
#include "server/api/errors.h"

namespace tallytree {
namespace {

http::Problem create_refusal(std::string_view detail) { return {403, "forbidden", detail}; }

}  // namespace

std::optional<http::Problem> find_tour_refusal(const Customer& customer, std::string_view tour,
                                               const ClientPort& port) {
  if (tour != customer.tour) {
    return create_refusal("the tour is not the customer token's aud");
  }
  if (!port.is_directory_synchronized()) {
    return describe_error(Status::kUnavailable).problem;
  }
  if (port.find_tour(tour) == nullptr) {
    return create_refusal("this gateway knows no tour with the name in the customer token's aud");
  }
  return std::nullopt;
}

std::optional<http::Problem> find_key_refusal(const Customer& customer, const BatchElement& element,
                                              const ClientPort& port) {
  if (find_customer_tag(element.key) != customer.tag) {
    return create_refusal("the key must start with the customer token's sub in braces");
  }
  const SaleList list = element.has_sale_list ? split_sale_list(element.sale).value()
                                              : SaleList{customer.tour, {element.sale}};
  if (const auto refusal = find_tour_refusal(customer, list.tour, port)) {
    return refusal;
  }
  if (port.find_tour(list.tour)->settings.max_per_customer == 0) {
    return create_refusal("a customer token needs a tour with max_per_customer");
  }
  for (const std::string_view name : list.sales) {
    const SaleRecord* sale = port.find_sale(name);
    if (sale == nullptr || sale->state == SaleState::kDeleted || sale->tour != list.tour) {
      return create_refusal("this gateway knows no such sale in the customer token's tour");
    }
    if (sale->settings.hold_seconds == 0) {
      return create_refusal("a customer token needs a sale with hold_seconds");
    }
  }
  return std::nullopt;
}

}  // namespace tallytree
