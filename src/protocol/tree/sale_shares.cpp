#include "protocol/tree/sale_shares.h"

#include <algorithm>
#include <vector>

namespace tallytree {

bool SaleShares::is_quiet(SaleId sale_id) const {
  const auto entry = counts_.find(sale_id);
  return entry == counts_.end() || entry->second < fair_count_;
}

void SaleShares::decay_counts(TimePoint now) {
  if (total_count_ == 0) {
    decay_time_ = start_time_ = now;
  }
  const auto shift = std::min<Duration::rep>((now - decay_time_) / kTargetDelay, 31);
  if (shift <= 0) {
    return;
  }
  decay_time_ = now;
  total_count_ = 0;
  for (auto& [sale_id, count] : counts_) {
    total_count_ += count >>= shift;
  }
  erase_if(counts_, [](const auto& entry) { return entry.second == 0; });
  admitted_count_ >>= shift;
  answer_count_ >>= shift;
  fair_count_ >>= shift;
  next_update_count_ = 0;
}

void SaleShares::update_fair_share() {
  if (total_count_ < next_update_count_) {
    return;
  }
  next_update_count_ = total_count_ + total_count_ / 4 + 1;
  std::vector<std::uint32_t> counts;
  counts.reserve(counts_.size());
  for (const auto& [sale_id, count] : counts_) {
    counts.push_back(count);
  }
  std::ranges::sort(counts);
  // The quiet sales' own admissions must not raise their share, so it follows the answers. When an
  // overload begins every request has been admitted, and yet some sale is not quiet.
  std::size_t capacity = std::max(admitted_count_, answer_count_ * 3 / 4);
  if (decay_time_ - start_time_ < 2 * kTargetDelay) {
    // The answers lag behind the start of an overload, and would make every larger sale busy.
    capacity = std::max(capacity, total_count_ / 4);
  }
  capacity = std::min(capacity, total_count_ * 3 / 4);
  fair_count_ = 0;
  for (std::size_t index = 0; index < counts.size(); capacity -= counts[index++]) {
    fair_count_ = static_cast<std::uint32_t>(capacity / (counts.size() - index));
    if (counts[index] > fair_count_) {
      break;
    }
  }
}

}  // namespace tallytree
