#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/bit_mask.h"
#include "protocol/shard/state/chunked_array.h"
#include "protocol/wire/requests.h"

namespace tallytree {

// The DeliveryState of each ledger index, two bits each. Every index starts as kUnconfirmed, and
// kAcknowledged is final.
class DeliveryMap {
 public:
  static constexpr SeatCount kWordBits = 64;

  // Describes 64 consecutive indexes.
  struct Word {
    std::uint64_t acknowledged = 0;
    std::uint64_t gaps = 0;
  };
  struct Counts {
    SeatCount acknowledged = 0;
    SeatCount gaps = 0;
  };

  void prefetch_state(LedgerIndex index) const {
    words_.prefetch_element(index.get_value() / kWordBits);
  }
  [[nodiscard]] DeliveryState get_state(LedgerIndex index) const;
  void set_state(IndexRange range, DeliveryState state) {
    for (LedgerIndex index = range.first_index; index < range.get_end();) {
      const std::size_t word_index = index.get_value() / kWordBits;
      const SeatCount first_bit = index.get_value() % kWordBits;
      const SeatCount count = std::min(range.get_end() - index, kWordBits - first_bit);
      const std::uint64_t mask = create_mask(first_bit, count);
      index += count;
      if (words_.size() <= word_index) [[unlikely]] {
        add_empty_words(word_index + 1);
      }
      words_.update_elements(word_index, 1, [&](const Word& word) {
        const std::uint64_t acknowledged =
            word.acknowledged | (state == DeliveryState::kAcknowledged ? mask : 0);
        const std::uint64_t gaps =
            state == DeliveryState::kGap ? word.gaps | mask : word.gaps & ~mask;
        return count_change(word, {acknowledged, gaps & ~acknowledged});
      });
    }
  }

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

  void append_word(Word word);

 private:
  [[nodiscard]] LedgerIndex find(LedgerIndex begin, bool skips_gaps, std::size_t word_count) const;

  void add_empty_words(std::size_t total_count);
  // Returns `value`.
  Word count_change(const Word& previous, const Word& value) {
    totals_.acknowledged +=
        std::popcount(value.acknowledged) - std::popcount(previous.acknowledged);
    totals_.gaps += std::popcount(value.gaps) - std::popcount(previous.gaps);
    return value;
  }

  Counts totals_;
  ChunkedArray<Word> words_;
};

}  // namespace tallytree
