#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include "protocol/shard/leader/entry_builder.h"
#include "protocol/shard/state/delivery_map.h"

namespace tallytree {

// Merges the receipts that a shard leader gets within kMaxEntryDeferral into one ReceiptMask for
// every 64 ledger indexes. No client waits for their commit, and with many sales nearly every claim
// has a receipt of its own. See journal/many-sales.md. A long receipt is logged as it is.
class ReceiptMerger {
 public:
  // Recording and applying a receipt take time in proportion to its seats: milliseconds for these.
  static constexpr std::uint64_t kMaxUnappliedSeatCount = std::uint64_t{1} << 26U;

  // Returns true if the next request's receipts must be refused. Does not change within a request,
  // or the retry of a large ReceiptBatch could fail at the same receipt each time.
  [[nodiscard]] bool is_full() const {
    return accepted_seat_count_ - applied_seat_count_ >= kMaxUnappliedSeatCount;
  }
  void add_receipt(const WrittenReceipt& receipt);
  // Adds the acknowledgements that an earlier leader has recorded but not committed. This replica
  // has them if it was that leader, or has installed its snapshot.
  void add_uncommitted_receipts(SaleId sale_id, const DeliveryMap& deliveries);
  // `origin` awaits the receipts added so far. Precondition: it has added one since the last flush.
  void add_origin(const Origin& origin) {
    accepted_seat_count_ = added_seat_count_;
    if (origins_.empty() || !origins_.back().try_append({origin})) {
      origins_.push_back({origin});
    }
  }

  // Calls `action` once the receipts added so far are applied, which it makes due at once.
  void run_after_commit(std::function<void()> action);

  // Appends the receipts to `entries` if they are due. Returns the time at which they will be
  // otherwise. Must precede EntryBuilder::flush.
  TimePoint flush(EntryBuilder& entries, TimePoint now);

  // Must be told of every applied ReceiptMask, and of each WrittenReceipt as one more. Calls
  // answer(run) for each OriginRun whose receipts are now all applied.
  template <class Callback>
  void pop_origins(std::size_t mask_count, Callback&& answer) {
    applied_mask_count_ += mask_count;
    for (; !proposals_.empty() && proposals_.front().end_mask_count <= applied_mask_count_;
         proposals_.pop_front()) {
      applied_seat_count_ = proposals_.front().end_seat_count;
      for (const OriginRun& run : proposals_.front().origins) {
        answer(run);
      }
      for (const auto& action : proposals_.front().actions) {
        action();
      }
    }
  }

 private:
  struct Proposal {
    // The value of applied_mask_count_ after its last mask.
    std::uint64_t end_mask_count = 0;
    std::uint64_t end_seat_count = 0;
    std::vector<OriginRun> origins;
    std::vector<std::function<void()>> actions;
  };

  [[nodiscard]] bool is_empty() const { return masks_.empty() && long_receipts_.empty(); }

  // By ReceiptMask::sale_id and word_index.
  boost::unordered_flat_map<std::pair<SaleId, std::uint32_t>, std::uint64_t> masks_;
  std::vector<WrittenReceipt> long_receipts_;
  std::vector<OriginRun> origins_;
  std::vector<std::function<void()>> actions_;
  TimePoint deadline_ = kNever;
  std::deque<Proposal> proposals_;
  std::uint64_t proposed_mask_count_ = 0;
  std::uint64_t applied_mask_count_ = 0;
  // The seats of all receipts of this term, of those up to the last whole request, and of the
  // applied proposals.
  std::uint64_t added_seat_count_ = 0;
  std::uint64_t accepted_seat_count_ = 0;
  std::uint64_t applied_seat_count_ = 0;
};

}  // namespace tallytree
