#pragma once

#include <cstdint>
#include <deque>

#include "wire/requests.h"

namespace tallytree {

// The DeliveryState of each ledger index, two bits each. Every index starts as kUnconfirmed, and
// kAcknowledged is final.
class DeliveryMap {
 public:
  // Describes 64 consecutive indexes.
  struct Word {
    std::uint64_t acknowledged = 0;
    std::uint64_t gaps = 0;
  };
  struct Counts {
    SeatCount acknowledged = 0;
    SeatCount gaps = 0;
  };

  [[nodiscard]] DeliveryState get_state(SeatCount index) const;
  void set_state(IndexRange range, DeliveryState state);

  // Returns the counts of the indexes below `end`. Takes time in proportion to the indexes above.
  [[nodiscard]] Counts count_prefix(SeatCount end) const;
  [[nodiscard]] SeatCount get_gap_count() const { return totals_.gaps; }
  // Return the first such index from `begin` on.
  [[nodiscard]] SeatCount find_unconfirmed(SeatCount begin) const { return find(begin, true); }
  [[nodiscard]] SeatCount find_unacknowledged(SeatCount begin) const { return find(begin, false); }

  [[nodiscard]] const std::deque<Word>& get_words() const { return words_; }
  void append_word(Word word);

 private:
  [[nodiscard]] SeatCount find(SeatCount begin, bool skips_gaps) const;
  void replace_word(Word& word, Word value);

  std::deque<Word> words_;
  Counts totals_;
};

}  // namespace tallytree
