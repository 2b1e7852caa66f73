// Compares the change feed of one sale with its export, which check_history compares with the
// clients' replies.
#pragma once

#include <span>
#include <string_view>

#include "loadtest/check/check_result.h"
#include "loadtest/check/ledger.h"
#include "protocol/wire/change_feed.h"

namespace tallytree {

// One seat of a change, or the first position of a change without seats.
struct FeedRow {
  KeyId key;
  // From 1, or the number of the position.
  SeatNumber number = 0;
  ChangeType type = ChangeType::kGranted;
  // With kGranted and kOffered.
  bool has_expiry = false;
  // False if the export may have preceded this change.
  bool is_before_export = true;
};

// `rows` are in the order of the feed, and include every change up to the end of the export.
void check_feed_rows(std::string_view sale, std::span<FeedRow> rows, const ExportedLedger& ledger,
                     CheckResult& result);

}  // namespace tallytree
