#pragma once

#include <optional>
#include <vector>

#include "protocol/shard/state/number_runs.h"
#include "protocol/wire/holds.h"

namespace tallytree {

// One ledger's stream of returns. No operation takes time in proportion to its length, because tens
// of millions of holds can expire together.
class ReturnLog {
 public:
  using Return = NumberEvent;

  // Appends `count` Returns with consecutive numbers and indexes.
  void append_return(const Return& first, SeatCount count = 1);

  // Prefetches most of what a Return of `index` writes.
  void prefetch_return(LedgerIndex index) const {
    events_.get_runs().prefetch_back();
    if (const std::size_t page = index.get_value() / kPageLength;
        page < run_pages_.size() && !run_pages_[page].empty()) {
      prefetch_address(&run_pages_[page][index.get_value() % kPageLength]);
    }
  }
  [[nodiscard]] std::uint64_t get_length() const { return prefix_.length; }
  [[nodiscard]] Return get_return(std::uint64_t offset) const { return events_.get_event(offset); }
  [[nodiscard]] const NumberRuns& get_events() const { return events_; }
  // Returns the time of the first Return of `index`.
  [[nodiscard]] std::optional<WallTime> find_time(LedgerIndex index) const;
  [[nodiscard]] bool has_prefix(const StreamPrefix& prefix) const;
  // Returns the memory that find_time still needs if every index below `length` returns.
  [[nodiscard]] std::uint64_t compute_missing_page_size(LedgerIndex length) const;

 private:
  static constexpr std::size_t kPageLength = 1024;
  static constexpr std::uint64_t kCheckpointInterval = 16'384;

  void add_page(std::size_t page_index);

  NumberRuns events_;
  StreamPrefix prefix_;
  // The prefixes whose lengths are multiples of kCheckpointInterval, from that interval on.
  std::vector<StreamPrefix> checkpoints_;
  // By ledger index, 1 plus the index of the run with its first Return. A page without a Return is
  // empty.
  std::vector<std::vector<std::uint32_t>> run_pages_;
  std::size_t page_count_ = 0;
};

}  // namespace tallytree
