#pragma once

#include <bit>
#include <cstdint>

namespace tallytree {

// Calls visit(index) for each set bit of `mask`, in ascending order.
template <class Visitor>
void visit_bits(std::uint64_t mask, Visitor&& visit) {
  for (; mask != 0; mask &= mask - 1) {
    visit(static_cast<unsigned>(std::countr_zero(mask)));
  }
}

// Returns `mask` without its `count` lowest set bits.
[[nodiscard]] inline std::uint64_t clear_lowest_bits(std::uint64_t mask, unsigned count) {
  for (; count > 0; --count) {
    mask &= mask - 1;
  }
  return mask;
}

// Returns `count` consecutive bits from `first` on. Precondition: 0 < count <= 64 - first.
[[nodiscard]] inline std::uint64_t create_mask(unsigned first, unsigned count) {
  return ~std::uint64_t{0} >> (64 - count) << first;
}

// Calls visit(first, count) for each range of consecutive set bits.
template <class Visitor>
void visit_ranges(std::uint64_t mask, Visitor&& visit) {
  while (mask != 0) {
    const unsigned first = std::countr_zero(mask);
    const unsigned count = std::countr_one(mask >> first);
    mask &= ~create_mask(first, count);
    visit(first, count);
  }
}

}  // namespace tallytree
