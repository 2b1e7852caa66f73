#pragma once

#include <cstdint>
#include <optional>

#include "protocol/wire/requests.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// The bound on the filters at one gateway, and so on those of one sale: 23 million seats.
inline constexpr std::size_t kFilterBudgetSize = std::size_t{40} << 20U;

// Returns, by shard, the ledger lengths that the sale's filters cover; empty if it has none. Before
// the seal those are the first grants, which decide only the claims that skip the waitlist.
[[nodiscard]] inline const std::vector<LedgerIndex>& get_filter_lengths(const SaleRecord& record) {
  return is_sealed(record.state) ? record.final_lengths : record.seat_lengths;
}

// A homogeneous ribbon filter (Dillinger and Walzer, 2021) of the keys that start below one shard's
// final ledger length. It is a bit matrix, stored column by column. A key selects some of 64
// consecutive rows, and a winner's rows have even parity in every column. There are no false
// negatives, and each column halves the false positives, so a prefix of the bytes is a filter too.
// Its size depends only on the final length and its bytes only on the set of keys, so chunks from
// different leaders fit together.
// journal/filter-transfer.md has the alternatives.
class WinnerFilter {
 public:
  using Word = std::uint64_t;
  static constexpr std::size_t kWordBitCount = 64;
  // A false positive also delays about 50 later replies of a pipelined connection. With 0.012%,
  // that leaves the p99 latency of sold_out to the gateway.
  static constexpr std::size_t kColumnCount = 13;
  // The unit of a transfer.
  static constexpr std::size_t kBlockSize = 64;
  static constexpr std::uint32_t kMaxChunkBlockCount = 1024;

  // Bit N of `mask` selects the row first_row + N. Bit 0 is set.
  struct RowSelection {
    std::size_t first_row = 0;
    Word mask = 0;
  };

  // `blocks` is a prefix of the filter's blocks, and outlives this object. A filter without blocks
  // excludes no key.
  explicit WinnerFilter(LedgerIndex final_length, ByteView blocks = {});

  [[nodiscard]] static std::uint32_t compute_block_count(LedgerIndex final_length);
  // Returns the size of all filters of a sale, in bytes.
  [[nodiscard]] static std::size_t compute_sale_size(const SaleRecord& record);
  // Returns the blocks in the body of `answer`, or nullopt unless it is the intact chunk that
  // `request` names.
  [[nodiscard]] static std::optional<ByteView> verify_chunk(const FilterRequest& request,
                                                            const Answer& answer);

  [[nodiscard]] std::uint32_t get_loaded_block_count() const {
    return static_cast<std::uint32_t>(blocks_.size() / kBlockSize);
  }
  [[nodiscard]] std::uint32_t get_missing_block_count() const {
    return block_count_ - get_loaded_block_count();
  }
  [[nodiscard]] std::size_t get_row_count() const { return column_word_count_ * kWordBitCount; }

  // `key_hash` is hash_claim_key of the sale's hash key and the key. Returns true only if the
  // loaded blocks prove that the key is no winner.
  [[nodiscard]] bool excludes_key(std::uint64_t key_hash) const;
  // Prefetches the words that decide most calls of excludes_key.
  void prefetch_key(std::uint64_t key_hash) const;
  [[nodiscard]] RowSelection select_rows(std::uint64_t key_hash) const;

  // Returns the body of the answer to `request`, or nullopt if it names blocks that are not loaded.
  [[nodiscard]] std::optional<Bytes> encode_chunk(const FilterRequest& request) const;

 private:
  std::size_t column_word_count_;
  std::uint32_t block_count_;
  ByteView blocks_;
};

}  // namespace tallytree
