// Downloads the rows of many sales. Internal to this directory.
#pragma once

#include <span>

#include "admin/client/ledger_page.h"
#include "loadtest/check/key_text.h"
#include "loadtest/check/ledger.h"

namespace tallytree {

struct RowSource {
  PageRange range;
  // first_seat - 1.
  SeatCount seat_offset = 0;
  // An estimate, by which small ranges share a connection.
  std::uint64_t row_count = 0;
  ExportedLedger* ledger = nullptr;
};

// Appends the rows of each source to its ledger, in the order of `sources`. Throws
// std::runtime_error if a request keeps failing or a page lacks a row.
void download_rows(const ClusterClient& client, const KeyParser& key_parser,
                   std::span<const RowSource> sources);

}  // namespace tallytree
