#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/shard/state/chunked_array.h"
#include "protocol/wire/requests.h"

namespace tallytree {

// The DeliveryState of each ledger index, three bits each. Every index starts as kUnconfirmed, and
// kAcknowledged is final.
class DeliveryMap {
 public:
  static constexpr SeatCount kWordBits = 64;

  // Describes 64 consecutive indexes.
  struct Word {
    std::uint64_t acknowledged = 0;
    std::uint64_t gaps = 0;
    // The acknowledgements that are committed; a leader records them earlier.
    std::uint64_t committed = 0;
  };
  struct Counts {
    SeatCount acknowledged = 0;
    SeatCount gaps = 0;
  };

  // Calls visit(word_index, mask) for each Word that has indexes of `range`.
  template <class Visitor>
  static void visit_masks(IndexRange range, Visitor&& visit) {
    for (LedgerIndex index = range.first_index; index < range.get_end();) {
      const SeatCount first_bit = index.get_value() % kWordBits;
      const SeatCount count = std::min(range.get_end() - index, kWordBits - first_bit);
      visit(index.get_value() / kWordBits, ~std::uint64_t{0} >> (kWordBits - count) << first_bit);
      index += count;
    }
  }

  // Nearly every receipt is for a recent index.
  void prefetch_last_word() const { words_.prefetch_back(); }
  [[nodiscard]] DeliveryState get_state(LedgerIndex index) const;
  void set_state(IndexRange range, DeliveryState state);
  void commit_acknowledgements(std::size_t word_index, std::uint64_t mask) {
    update_word(word_index, mask, DeliveryState::kAcknowledged, true);
  }
  [[nodiscard]] bool has_committed_acknowledgement(LedgerIndex index) const;

  // Returns the counts of the indexes below `end`. Takes time in proportion to the indexes above.
  [[nodiscard]] Counts count_prefix(LedgerIndex end) const;
  [[nodiscard]] SeatCount get_gap_count() const { return totals_.gaps; }
  // Return the first such index from `begin` on. The second examines at most `word_count` words,
  // and may then return the index that follows them.
  [[nodiscard]] LedgerIndex find_unconfirmed(LedgerIndex begin) const {
    return find(begin, true, words_.size());
  }
  [[nodiscard]] LedgerIndex find_unacknowledged(LedgerIndex begin,
                                                std::size_t word_count = SIZE_MAX) const {
    return find(begin, false, word_count);
  }

  [[nodiscard]] const ChunkedArray<Word>& get_words() const { return words_; }
  [[nodiscard]] std::size_t get_uncommitted_word_count() const { return uncommitted_count_; }
  void append_word(Word word);

 private:
  [[nodiscard]] LedgerIndex find(LedgerIndex begin, bool skips_gaps, std::size_t word_count) const;
  void update_word(std::size_t word_index, std::uint64_t mask, DeliveryState state,
                   bool is_committed);
  void replace_word(std::size_t word_index, Word value);

  ChunkedArray<Word> words_;
  Counts totals_;
  // The words with an acknowledgement that is not committed.
  std::size_t uncommitted_count_ = 0;
};

}  // namespace tallytree
