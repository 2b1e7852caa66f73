#pragma once

#include <memory>

#include "protocol/shard/state/chunked_array.h"
#include "protocol/wire/root_messages.h"

namespace tallytree {

// The ClaimOptions of each key of one ledger. Consecutive keys with equal options share a run, and
// a ledger whose keys all have the default options has none.
//
// The root sees only counts, so a block can give a key what its options exclude: a position, or
// fewer seats than its min_quantity. The key is then *declined*: its indexes return when the block
// is applied, and it is treated like a key that never gets a block.
class OptionRuns {
 public:
  // Stored in snapshots. A run ends where the next one starts.
  struct Run {
    LedgerIndex first_index = 0;
    ClaimOptions options;
    // Of each key of the run if its min_quantity exceeds 1, and otherwise 0.
    Quantity quantity = 0;
  };

  // Returns nullptr if there is no run.
  [[nodiscard]] const ChunkedArray<Run>* find_runs() const { return runs_.get(); }
  [[nodiscard]] ClaimOptions find_options(LedgerIndex index) const {
    return find_run(index).options;
  }
  // `index` is the first of a key, and in `block`.
  [[nodiscard]] bool is_declined(const Block& block, LedgerIndex index) const {
    // Of the blocks with seats, only that with the sale's last seat ends inside a key.
    return is_position_number(block.first_seat)
               ? !find_options(index).waitlist
               : block.range.get_end() - index < find_options(index).min_quantity;
  }
  // Returns the seats of the declined key of a block with seats, or an empty range.
  [[nodiscard]] IndexRange find_declined_seats(const Block& block) const {
    const LedgerIndex end = block.range.get_end();
    const Run run = has_min_quantity_ ? find_run(end - 1) : Run();
    const SeatCount count = run.quantity == 0 ? 0 : (end - run.first_index) % run.quantity;
    return {end - count, count < run.options.min_quantity ? count : 0};
  }

  // Precondition: `range` follows those of the earlier calls.
  void add_key(IndexRange range, ClaimOptions options) {
    const auto quantity = static_cast<Quantity>(options.min_quantity > 1 ? range.count : 0);
    if (options != last_run_.options || quantity != last_run_.quantity) {
      add_run({range.first_index, options, quantity});
    }
  }
  [[gnu::noinline]] void add_run(const Run& run) {
    if (!runs_) {
      runs_ = std::make_unique<ChunkedArray<Run>>();
    }
    has_min_quantity_ = has_min_quantity_ || run.quantity != 0;
    runs_->push_back(last_run_ = run);
  }

 private:
  [[nodiscard]] Run find_run(LedgerIndex index) const {
    if (index >= last_run_.first_index) {
      return last_run_;
    }
    // The keys that get their blocks and answers are near the end.
    const std::size_t run_count = runs_->find_partition_point(
        runs_->size() - 1, [index](const Run& run) { return run.first_index <= index; });
    return run_count == 0 ? Run() : (*runs_)[run_count - 1];
  }

  Run last_run_;
  // Whether any run has a min_quantity above 1.
  bool has_min_quantity_ = false;
  std::unique_ptr<ChunkedArray<Run>> runs_;
};

}  // namespace tallytree
