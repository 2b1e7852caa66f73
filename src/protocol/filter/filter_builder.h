#pragma once

#include <span>
#include <vector>

#include "protocol/filter/winner_filter.h"

namespace tallytree {

// Builds a WinnerFilter by Gaussian elimination. The equations are homogeneous, so every set of
// keys has a solution. The constructor allocates nothing.
class FilterBuilder {
 public:
  explicit FilterBuilder(LedgerIndex final_length) : layout_(final_length) {}

  // Each hash is as in WinnerFilter::excludes_key. The cache misses of one call overlap.
  void insert_keys(std::span<const std::uint64_t> key_hashes);
  // Returns the blocks of the filter of the inserted keys, and frees the equations.
  [[nodiscard]] Bytes solve_equations();

  // Returns the peak, which is 9 bytes per seat beside the filter. Thread-safe.
  [[nodiscard]] std::size_t get_memory_size() const {
    return layout_.get_row_count() * sizeof(Word) + get_filter_size();
  }

 private:
  using Word = WinnerFilter::Word;

  [[nodiscard]] std::size_t get_filter_size() const {
    return layout_.get_missing_block_count() * WinnerFilter::kBlockSize;
  }
  void allocate_equations();
  void insert_equation(WinnerFilter::RowSelection equation);

  // Has no blocks.
  WinnerFilter layout_;
  // By row: the mask of the equation that starts there, or 0 if the row is free.
  std::vector<Word> equations_;
};

}  // namespace tallytree
