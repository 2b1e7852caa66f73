#include "protocol/shard/state/delivery_map.h"

#include <bit>

namespace tallytree {
namespace {

constexpr SeatCount kWordBits = DeliveryMap::kWordBits;
constexpr std::uint64_t kAllBits = ~std::uint64_t{0};

std::size_t get_word_index(LedgerIndex index) { return index.get_value() / kWordBits; }
SeatCount get_bit_index(LedgerIndex index) { return index.get_value() % kWordBits; }
std::uint64_t get_mask_from(LedgerIndex index) { return kAllBits << get_bit_index(index); }

}  // namespace

DeliveryState DeliveryMap::get_state(LedgerIndex index) const {
  const Word word = get_word_index(index) < words_.size() ? words_[get_word_index(index)] : Word();
  const std::uint64_t bit = std::uint64_t{1} << get_bit_index(index);
  if ((word.acknowledged & bit) != 0) {
    return DeliveryState::kAcknowledged;
  }
  return (word.gaps & bit) != 0 ? DeliveryState::kGap : DeliveryState::kUnconfirmed;
}

DeliveryMap::Counts DeliveryMap::count_prefix(LedgerIndex end) const {
  Counts counts = totals_;
  std::uint64_t mask = get_mask_from(end);
  for (std::size_t position = get_word_index(end); position < words_.size(); ++position) {
    counts.acknowledged -= std::popcount(words_[position].acknowledged & mask);
    counts.gaps -= std::popcount(words_[position].gaps & mask);
    mask = kAllBits;
  }
  return counts;
}

void DeliveryMap::append_word(Word word) { words_.push_back(count_change({}, word)); }

LedgerIndex DeliveryMap::find(LedgerIndex begin, bool skips_gaps, std::size_t word_count) const {
  LedgerIndex index = begin;
  for (; word_count > 0 && get_word_index(index) < words_.size(); --word_count) {
    const Word word = words_[get_word_index(index)];
    const std::uint64_t matches =
        ~(word.acknowledged | (skips_gaps ? word.gaps : 0)) & get_mask_from(index);
    index -= get_bit_index(index);
    if (matches != 0) {
      return index + std::countr_zero(matches);
    }
    index += kWordBits;
  }
  return index;
}

[[gnu::noinline]] void DeliveryMap::add_empty_words(std::size_t total_count) {
  while (words_.size() < total_count) {
    words_.push_back({});
  }
}

}  // namespace tallytree
