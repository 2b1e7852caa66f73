// What a customer token may request. Only the gateway's copy of the directory decides, so a refusal
// costs the tree nothing.
#pragma once

#include <optional>
#include <string_view>

#include "protocol/gateway/client_port.h"
#include "server/auth/customer_token.h"
#include "server/http/message.h"

namespace tallytree {

// Returns nullopt if `customer` may read the availability of `tour`.
[[nodiscard]] std::optional<http::Problem> find_tour_refusal(const Customer& customer,
                                                             std::string_view tour,
                                                             const ClientPort& port);
// Returns nullopt if `customer` may claim, look up and release `element`.
[[nodiscard]] std::optional<http::Problem> find_key_refusal(const Customer& customer,
                                                            const BatchElement& element,
                                                            const ClientPort& port);

}  // namespace tallytree
