#include "protocol/shard/leader/receipt_merger.h"

#include <algorithm>

namespace tallytree {
namespace {

// A longer receipt shares few of its masks with others, and they take more space than its range.
constexpr SeatCount kMaxMergedSeatCount = 4 * DeliveryMap::kWordBits;

}  // namespace

void ReceiptMerger::add_receipt(const WrittenReceipt& receipt) {
  added_seat_count_ += receipt.range.count;
  if (receipt.range.count > kMaxMergedSeatCount) {
    long_receipts_.push_back(receipt);
    return;
  }
  DeliveryMap::visit_masks(receipt.range, [&](std::uint32_t word_index, std::uint64_t mask) {
    masks_[{receipt.sale_id, word_index}] |= mask;
  });
}

void ReceiptMerger::add_uncommitted_receipts(SaleId sale_id, const DeliveryMap& deliveries) {
  const ChunkedArray<DeliveryMap::Word>& words = deliveries.get_words();
  // They are mostly among the last words.
  auto word_index = static_cast<std::uint32_t>(words.size());
  for (std::size_t count = deliveries.get_uncommitted_word_count(); count > 0;) {
    const DeliveryMap::Word word = words[--word_index];
    if (word.acknowledged != word.committed) {
      masks_[{sale_id, word_index}] |= word.acknowledged & ~word.committed;
      --count;
    }
  }
}

void ReceiptMerger::run_after_commit(std::function<void()> action) {
  if (!is_empty()) {
    actions_.push_back(std::move(action));
  } else if (!proposals_.empty()) {
    proposals_.back().actions.push_back(std::move(action));
  } else {
    action();
  }
}

TimePoint ReceiptMerger::flush(EntryBuilder& entries, TimePoint now) {
  if (is_empty()) {
    return kNever;
  }
  deadline_ = std::min(deadline_, now + kMaxEntryDeferral);
  // In the last quarter of their time, the masks share the disk write of any other entry.
  if (actions_.empty() &&
      now < deadline_ - (entries.is_due(now) ? kMaxEntryDeferral / 4 : Duration())) {
    return deadline_;
  }
  for (const auto& [word, mask] : masks_) {
    entries.append_deferrable(ReceiptMask{word.first, word.second, mask});
  }
  for (const WrittenReceipt& receipt : long_receipts_) {
    entries.append_deferrable(receipt);
  }
  entries.mark_due();
  proposed_mask_count_ += masks_.size() + long_receipts_.size();
  accepted_seat_count_ = added_seat_count_;
  proposals_.push_back({proposed_mask_count_, added_seat_count_, std::exchange(origins_, {}),
                        std::exchange(actions_, {})});
  masks_.clear();
  long_receipts_.clear();
  deadline_ = kNever;
  return kNever;
}

}  // namespace tallytree
