// Validates the sale and the options of a claim, for both protocols. Each function returns an error
// message, or an empty string.
#pragma once

#include <string_view>

#include "protocol/gateway/client_port.h"
#include "server/api/errors.h"

namespace tallytree {

[[nodiscard]] std::string_view find_sale_list_error(std::string_view text);

// Sets the sale of a claim to `text`, which is a sale's name or a sale list.
[[nodiscard]] inline std::string_view assign_claim_sale(std::string_view text,
                                                        BatchElement& claim) {
  claim.sale = text;
  if (is_valid_sale_name(text)) [[likely]] {
    return "";
  }
  claim.has_sale_list = true;
  return text.find('/') == std::string_view::npos ? kInvalidSaleName : find_sale_list_error(text);
}

// Checks the options against the other fields of `claim`.
[[nodiscard]] std::string_view find_option_error(const BatchElement& claim);

}  // namespace tallytree
