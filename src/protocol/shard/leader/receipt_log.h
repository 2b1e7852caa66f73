#pragma once

#include "base/block_queue.h"
#include "protocol/shard/leader/entry_builder.h"
#include "protocol/shard/state/element_codec.h"

namespace tallytree {

// Logs the written receipts of all sales without looking at a ledger. No client waits for their
// commit, so they share the disk write of the next entry. A receipt counts once it is applied.
class ReceiptLog {
 public:
  // Applying a receipt takes time in proportion to its seats: milliseconds for these.
  static constexpr std::uint64_t kMaxUnappliedSeatCount = std::uint64_t{1} << 26U;

  // `entries` must outlive this object.
  explicit ReceiptLog(EntryBuilder& entries) : entries_(entries) {}

  // Logs `receipts`, which are consecutive WrittenReceipts. Returns false, with no effect, if too
  // many seats are unapplied. Throws DecodeError, with no effect, unless there is a whole number of
  // receipts, and at least one.
  [[nodiscard]] bool append_receipts(const Origin& origin, ByteView receipts, TimePoint now) {
    if (receipts.empty() || receipts.size() % get_encoded_size(WrittenReceipt()) != 0) {
      throw DecodeError("receipt batch is empty or truncated");
    }
    if (unapplied_seat_count_ >= kMaxUnappliedSeatCount) {
      return false;
    }
    Batch batch{origin, now};
    visit_elements<WrittenReceipt>(receipts, [&](const WrittenReceipt& receipt) {
      entries_.append_receipt({receipt.sale_id, receipt.range});
      batch.seat_count += receipt.range.count;
      ++appended_count_;
    });
    batch.end_count = appended_count_;
    unapplied_seat_count_ += batch.seat_count;
    batches_.push_back(batch);
    return true;
  }

  // Counts `count` applied receipts, and calls answer(origin) for each batch that they complete.
  template <class Callback>
  void record_applied(std::size_t count, Callback&& answer) {
    for (applied_count_ += count; !batches_.empty() && batches_.front().end_count <= applied_count_;
         batches_.pop_front()) {
      unapplied_seat_count_ -= batches_.front().seat_count;
      answer(batches_.front().origin);
    }
  }

  // Returns the time before which every receipt that has arrived is applied. It never decreases.
  // Deliveries time out by this clock, so a slow commit makes no seat unconfirmed.
  [[nodiscard]] TimePoint get_applied_time(TimePoint now) const {
    return batches_.empty() ? now : batches_.front().arrival_time;
  }

  // Proposes the receipts with the next flush, because a read waits for them.
  void request_commit() {
    if (!batches_.empty()) {
      entries_.mark_due();
    }
  }

 private:
  struct Batch {
    Origin origin;
    TimePoint arrival_time;
    std::uint64_t seat_count = 0;
    // The value of applied_count_ after its last receipt.
    std::uint64_t end_count = 0;
  };

  EntryBuilder& entries_;
  BlockQueue<Batch> batches_;
  std::uint64_t appended_count_ = 0;
  std::uint64_t applied_count_ = 0;
  std::uint64_t unapplied_seat_count_ = 0;
};

}  // namespace tallytree
