// The pieces of a shard's snapshot that only disk formats 1 to 5 have.
#pragma once

#include <string>
#include <vector>

#include "protocol/storage/hold_snapshot.h"

namespace tallytree::legacy {

// The next `key_piece_count` pieces are sequences of KeyRecords, without a tag.
struct LedgerHeader {
  SaleId sale_id = 0;
  HashKey hash_key{};
  LedgerIndex logged_block_length = 0;
  std::uint32_t key_piece_count = 0;
};

struct DeliveryWord {
  // Includes what only a leader had recorded, and so differs between replicas.
  std::uint64_t acknowledged = 0;
  std::uint64_t gaps = 0;
  std::uint64_t committed = 0;

  [[nodiscard]] DeliveryMap::Word convert_word() const { return {committed, gaps}; }
};

struct VoidedKey {
  std::string key;
  // Format 1 stored no time.
  std::optional<WallTime> voided_at;
};

// These extend the current ledger. Only format 1 has UntimedVoids, and only formats up to 4 the
// others.
using Blocks = std::vector<Block>;
using DeliveryWords = std::vector<DeliveryWord>;
using UntimedVoids = std::vector<std::string>;
using TimedVoids = std::vector<VoidedKey>;

// Precedes one value, which includes the returns and has no timers.
struct Format2HoldHeader {
  std::uint32_t value_piece_count = 0;
};

// Precedes sequences of Returns, and then a value with everything else.
struct Format4HoldHeader {
  std::uint32_t return_piece_count = 0;
  std::uint32_t value_piece_count = 0;
};

void load_words(const DeliveryWords& words, Ledger& ledger);
void load_voids(const UntimedVoids& voids, Ledger& ledger);
void load_voids(const TimedVoids& voids, Ledger& ledger);
[[nodiscard]] std::unique_ptr<HoldLoader> create_hold_loader(const Format2HoldHeader& header);
[[nodiscard]] std::unique_ptr<HoldLoader> create_hold_loader(const Format4HoldHeader& header);

}  // namespace tallytree::legacy
