#include "protocol/filter/filter_builder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/mapped_memory.h"
#include "base/prefetch.h"

namespace tallytree {
namespace {

constexpr std::size_t kPrefetchDistance = 8;

// Returns pseudorandom bits, one per column. They are the same in every process.
std::uint64_t generate_free_row(std::uint64_t row) {
  constexpr std::uint64_t kMultiplier = 0x94D049BB133111EB;
  const std::uint64_t product = (row + 1) * kMultiplier;
  return ((product ^ (product >> 32U)) * kMultiplier) >> 32U;
}

}  // namespace

void FilterBuilder::allocate_equations() {
  if (equations_.empty()) {
    const std::size_t row_count = layout_.get_row_count();
    equations_.reserve(row_count);
    request_huge_pages({reinterpret_cast<char*>(equations_.data()), row_count * sizeof(Word)});
    equations_.resize(row_count);
  }
}

void FilterBuilder::insert_keys(std::span<const std::uint64_t> key_hashes) {
  allocate_equations();
  for (std::size_t index = 0; index < key_hashes.size(); ++index) {
    if (index + kPrefetchDistance < key_hashes.size()) {
      // When most rows are used, an elimination reads several cache lines.
      const std::size_t row = layout_.select_rows(key_hashes[index + kPrefetchDistance]).first_row;
      for (std::size_t offset = 0; offset < WinnerFilter::kWordBitCount / 2;
           offset += kCacheLineSize / sizeof(Word)) {
        prefetch_address(&equations_[row + offset]);
      }
    }
    insert_equation(layout_.select_rows(key_hashes[index]));
  }
}

void FilterBuilder::insert_equation(WinnerFilter::RowSelection equation) {
  auto [row, mask] = equation;
  while (equations_[row] != 0) {
    mask ^= equations_[row];
    if (mask == 0) {
      // The other equations imply this one.
      return;
    }
    const int shift = std::countr_zero(mask);
    row += shift;
    mask >>= shift;
  }
  equations_[row] = mask;
}

Bytes FilterBuilder::solve_equations() {
  allocate_equations();
  const std::vector<Word> equations = std::exchange(equations_, {});
  Bytes blocks(get_filter_size(), 0);
  // By column: the 64 rows that were solved last.
  std::array<Word, WinnerFilter::kColumnCount> windows{};
  for (std::size_t row = equations.size(); row-- > 0;) {
    const Word mask = equations[row];
    const Word free_bits = mask == 0 ? generate_free_row(row) : 0;
    for (std::size_t column = 0; column < windows.size(); ++column) {
      const Word later_rows = windows[column] << 1U;
      const auto set_count = static_cast<Word>(std::popcount(later_rows & mask));
      windows[column] = later_rows | ((set_count ^ (free_bits >> column)) & 1U);
    }
    if (row % WinnerFilter::kWordBitCount == 0) {
      for (std::size_t column = 0; column < windows.size(); ++column) {
        const std::size_t word_index =
            (column * layout_.get_row_count() + row) / WinnerFilter::kWordBitCount;
        std::memcpy(blocks.data() + word_index * sizeof(Word), &windows[column], sizeof(Word));
      }
    }
  }
  return blocks;
}

}  // namespace tallytree
