#include "protocol/shard/state/return_log.h"

#include <algorithm>

namespace tallytree {

void ReturnLog::append_return(const Return& first, SeatCount count) {
  // The last run may take the first of these.
  std::size_t run_count = std::max<std::size_t>(events_.get_runs().size(), 1);
  events_.append_events(first, count);
  for (SeatCount offset = 0; offset < count; ++offset) {
    prefix_.append_item((first.number + offset).get_value());
    if (prefix_.length % kCheckpointInterval == 0) {
      checkpoints_.push_back(prefix_);
    }
    run_count += events_.get_first_offset(run_count) < prefix_.length ? 1 : 0;
    const std::size_t index = (first.index + offset).get_value();
    if (index / kPageLength >= run_pages_.size() || run_pages_[index / kPageLength].empty()) {
      add_page(index / kPageLength);
    }
    if (std::uint32_t& entry = run_pages_[index / kPageLength][index % kPageLength]; entry == 0) {
      entry = static_cast<std::uint32_t>(run_count);
    }
  }
}

[[gnu::noinline]] void ReturnLog::add_page(std::size_t page_index) {
  run_pages_.resize(std::max(run_pages_.size(), page_index + 1));
  run_pages_[page_index].resize(kPageLength);
  ++page_count_;
}

std::optional<WallTime> ReturnLog::find_time(LedgerIndex index) const {
  const std::size_t page_index = index.get_value() / kPageLength;
  if (page_index >= run_pages_.size() || run_pages_[page_index].empty()) {
    return std::nullopt;
  }
  const std::uint32_t end = run_pages_[page_index][index.get_value() % kPageLength];
  return end == 0 ? std::nullopt : std::optional(events_.get_runs()[end - 1].first.time);
}

bool ReturnLog::has_prefix(const StreamPrefix& prefix) const {
  const std::uint64_t checkpoint = prefix.length / kCheckpointInterval;
  StreamPrefix own = checkpoint < checkpoints_.size() ? checkpoints_[checkpoint] : prefix_;
  while (own.length > prefix.length) {
    own.remove_last_item(get_return(own.length - 1).number.get_value());
  }
  return own == prefix;
}

std::uint64_t ReturnLog::compute_missing_page_size(LedgerIndex length) const {
  const std::size_t page_count = (length.get_value() + kPageLength - 1) / kPageLength;
  return (page_count - page_count_) * kPageLength * sizeof(std::uint32_t);
}

}  // namespace tallytree
