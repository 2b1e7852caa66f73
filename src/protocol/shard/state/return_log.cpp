#include "protocol/shard/state/return_log.h"

#include <algorithm>

namespace tallytree {

void ReturnLog::append_return(const Return& item) {
  events_.append_event(item);
  prefix_.append_item(item.number.get_value());
  if (prefix_.length % kCheckpointInterval == 0) {
    checkpoints_.push_back(prefix_);
  }
  const std::size_t index = item.index.get_value();
  run_pages_.resize(std::max(run_pages_.size(), index / kPageLength + 1));
  std::vector<std::uint32_t>& page = run_pages_[index / kPageLength];
  page_count_ += page.empty() ? 1 : 0;
  page.resize(kPageLength);
  if (page[index % kPageLength] == 0) {
    page[index % kPageLength] = static_cast<std::uint32_t>(events_.get_runs().size());
  }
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
