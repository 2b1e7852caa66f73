#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <deque>

#include "base/bit_mask.h"
#include "protocol/wire/sale.h"

namespace tallytree {

// A bitmap of waitlist positions, which leave it in ascending order.
struct PositionSet {
  static constexpr SeatCount kWordBits = 64;

  // Precondition: `position` is not before the result of any remove_run.
  void insert_position(SeatCount position) {
    const std::size_t index = position / kWordBits - first_word_index;
    words.resize(std::max(words.size(), index + 1));
    const std::uint64_t bit = std::uint64_t{1} << (position % kWordBits);
    size += (words[index] & bit) == 0 ? 1 : 0;
    words[index] |= bit;
  }

  // Removes the consecutive positions from `first` on that are before `end`, and returns the one
  // after them. Precondition: the set has no position before `first`.
  SeatCount remove_run(SeatCount first, SeatCount end) {
    SeatCount position = first;
    for (SeatCount count = 1; count > 0 && position < end; position += count) {
      for (; !words.empty() && first_word_index < position / kWordBits; ++first_word_index) {
        words.pop_front();
      }
      if (words.empty()) {
        first_word_index = position / kWordBits;
        break;
      }
      const SeatCount offset = position % kWordBits;
      count = std::min<SeatCount>(std::countr_one(words.front() >> offset), end - position);
      words.front() &= count == 0 ? ~std::uint64_t{0} : ~create_mask(offset, count);
      size -= count;
    }
    return position;
  }

  SeatCount size = 0;
  // words.front() has the positions from first_word_index * kWordBits on.
  SeatCount first_word_index = 0;
  std::deque<std::uint64_t> words;
};

}  // namespace tallytree
