// What a sale's tour changes about a request that names a key.
#pragma once

#include "protocol/gateway/client_port.h"

namespace tallytree {

// Returns the text whose hash selects the shard of `key`. It is empty for kUntaggedKey.
[[nodiscard]] inline std::string_view get_routing_text(const SaleRecord& record,
                                                       std::string_view key) {
  return record.tour_id == 0 ? key : find_customer_tag(key);
}

[[nodiscard]] inline ClaimOptions resolve_options(const SaleRecord& record,
                                                  const BatchElement& claim) {
  return {claim.min_quantity, claim.waitlist.value_or(record.tour_id == 0)};
}

}  // namespace tallytree
