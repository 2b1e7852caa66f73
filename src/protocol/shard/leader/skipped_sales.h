// A shard's part of best available; see ClaimRequest::skipped_sales.
#pragma once

#include <span>

#include "protocol/shard/leader/sale_table.h"
#include "protocol/wire/key_hasher.h"

namespace tallytree {

// Returns a mask of the `claims` with a skipped sale that is not known to refuse the key for good.
// keys[N] belongs to claims[N], of which there are at most kMaxRequestRunCount. Throws DecodeError.
[[nodiscard]] std::uint64_t find_skip_conflicts(SaleTable& sales,
                                                std::span<const ClaimRequest> claims,
                                                std::span<const HashedKey> keys);

}  // namespace tallytree
