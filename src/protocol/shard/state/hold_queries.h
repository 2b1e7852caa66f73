// What lookups and seat pages show of a ledger with holds.
#pragma once

#include "protocol/shard/state/ledger.h"

namespace tallytree {

[[nodiscard]] HoldStatus get_initial_status(SeatNumber number, bool has_expiry);
// Each `index` is in the ledger's allocated prefix.
[[nodiscard]] HoldStatus get_hold_status(const Ledger& ledger, LedgerIndex index);
// Returns nullopt for a position without an offer, and in a sale without hold_seconds.
[[nodiscard]] std::optional<WallTime> find_expiry_time(const Ledger& ledger, LedgerIndex index);
[[nodiscard]] ClaimState describe_claim(const Ledger& ledger, const KeyRecord& record);

// These two require a HoldLedger. The first describes the row of a first grant or of a position.
[[nodiscard]] HoldDetails describe_row(const Ledger& ledger, LedgerIndex index);
// `part` has the first grants that answer `request`. Adds the offers, and moves the end of `part`
// back to where it reaches a limit of `request`.
void add_offer_rows(const Ledger& ledger, const PageRequest& request, PagePart& part);

}  // namespace tallytree
