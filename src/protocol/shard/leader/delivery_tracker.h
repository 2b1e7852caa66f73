#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/container/small_vector.hpp>
#include <optional>

#include "protocol/raft/log_store.h"
#include "protocol/shard/leader/ledger_index_map.h"
#include "protocol/shard/leader/receipt_log.h"
#include "protocol/shard/state/ledger.h"

namespace tallytree {

// Describes the seats in a prefix of one ledger.
struct PrefixCounts {
  SeatCount granted = 0;
  SeatCount gaps = 0;
  SeatCount unconfirmed = 0;
  // See DeliveryCounts. Both describe the whole ledger.
  SeatCount recent = 0;
  SeatCount recent_in_read_wait = 0;
};

// A leader's knowledge of which seats of one sale are on their way to clients.
//
// A seat may become a gap only if no counted prefix includes it, and either it has no open attempt
// (see OpenAttempts), or this leader knows that each delivery of it has failed. The latter needs no
// report from a gateway that has failed, but requires that the seat's block or its revocation was
// logged in this term. Nearly every seat has one delivery, the original, which needs no memory
// here.
class DeliveryTracker {
 public:
  // The references must outlive this object.
  DeliveryTracker(SaleId sale_id, const Ledger& ledger, EntryBuilder& entries,
                  const ReceiptLog& receipts, raft::Term term, TimePoint term_start_time);

  // Precondition: both ledgers are empty.
  void replace_ledger(const Ledger& ledger) { ledger_ = &ledger; }

  [[nodiscard]] std::uint64_t get_original_delivery_id() const { return original_delivery_id_; }
  [[nodiscard]] std::uint64_t get_revocation_count() const { return revocation_count_; }
  [[nodiscard]] std::uint64_t get_proposed_revocation_count() const {
    return proposed_revocation_count_;
  }

  void prefetch_timeouts() const {
    if (!timeouts_.empty()) {
      prefetch_bytes(&timeouts_.back(), 2 * sizeof(timeouts_.back()));
    }
  }
  // Starts the delivery timeout of the seats whose blocks the ledger has newly logged.
  void record_allocated_length(TimePoint now);
  // Returns the id of another delivery of `range`, or nullopt if that must wait until
  // handle_applied_revocation.
  [[nodiscard]] std::optional<std::uint64_t> begin_redelivery(IndexRange range, TimePoint now,
                                                              AttemptId attempt = kUnknownAttempt);
  void handle_applied_receipt(IndexRange range) {
    if (!trackings_.is_empty()) {
      erase_trackings(range);
    }
  }
  void record_undelivered(IndexRange range, std::uint64_t delivery_id);
  // `range` has the seats of a key without an open attempt. Returns false until they are a
  // committed gap, unless a read has counted them.
  [[nodiscard]] bool declare_gap(IndexRange range);
  // Ends the original deliveries of those keys of a newly logged block that an earlier leader has
  // logged, since their original claims never get an answer.
  void abandon_inherited_keys(IndexRange block_range);
  // `range` has the seats of one or more keys.
  void handle_applied_gap(IndexRange range);
  // Returns the seats of the key that starts at `first_index`.
  IndexRange handle_applied_revocation(LedgerIndex first_index, TimePoint now);

  // Returns the counts of the first `length` seats, or nullopt while one of them is on its way to a
  // client. Gaps revoked after `start_revocation_count` still count as gaps, so that retries cannot
  // delay a read forever.
  [[nodiscard]] std::optional<PrefixCounts> settle_prefix(LedgerIndex length,
                                                          std::uint64_t start_revocation_count,
                                                          TimePoint now);
  // Keeps the seats that settle_prefix has just counted as unconfirmed from ever becoming gaps.
  // That binds later leaders once OpenAttempts::get_first_index has reached `length`.
  void record_counted_prefix(LedgerIndex length, std::uint64_t start_revocation_count);
  // Returns the counts at once. A seat that is on its way to a client is neither a gap nor
  // unconfirmed, and can still become either.
  [[nodiscard]] PrefixCounts count_prefix(LedgerIndex length, TimePoint now);

 private:
  // The seats of one key that has had more than its original delivery, or a UndeliveredReceipt.
  struct Tracking {
    // Constant, so that it divides the range of an applied operation as it was proposed.
    SeatCount count = 0;
    boost::container::small_vector<std::uint64_t, 2> outstanding_deliveries;
    TimePoint expiry_time;
    // 0 unless the seats were a gap before.
    std::uint64_t revocation_number = 0;
    bool is_gap_proposed = false;
    bool is_revocation_proposed = false;
  };

  void erase_trackings(IndexRange range);
  void propose_gap(LedgerIndex index, Tracking& tracking);
  [[nodiscard]] std::uint64_t create_delivery_id(AttemptId attempt);

  [[nodiscard]] bool is_prefix_in_transit(LedgerIndex length, std::uint64_t start_revocation_count,
                                          TimePoint now);
  [[nodiscard]] bool has_only_original_delivery(LedgerIndex index) const;
  [[nodiscard]] bool is_in_transit(LedgerIndex index, const Tracking& tracking,
                                   TimePoint now) const;
  [[nodiscard]] SeatCount count_unconfirmed(TimePoint now) const;
  [[nodiscard]] SeatCount count_seats_from(LedgerIndex index) const {
    const LedgerIndex seat_length = ledger_->get_allocated_seat_length();
    return seat_length - std::min(seat_length, index);
  }
  void expire_originals(TimePoint now);

  // In the order of use: a receipt reads the first member, and a block the next few.
  // By first ledger index.
  LedgerIndexMap<Tracking> trackings_;
  const Ledger* ledger_;
  const ReceiptLog& receipts_;
  std::uint64_t original_delivery_id_;
  // Each element gives the time at which the original deliveries below its length time out.
  boost::circular_buffer<std::pair<TimePoint, LedgerIndex>> timeouts_;

  // Earlier leaders may have delivered the seats below this index.
  LedgerIndex term_start_length_;
  // Earlier leaders have logged the keys below this index.
  LedgerIndex inherited_length_;
  SaleId sale_id_;
  EntryBuilder& entries_;
  // Without its AttemptId.
  std::uint64_t last_delivery_id_;
  // No original delivery below this index is in transit.
  LedgerIndex settled_length_ = 0;
  // A read may have counted the untracked seats below this index.
  LedgerIndex counted_length_ = 0;
  // The original deliveries below this index have timed out.
  LedgerIndex timed_out_length_ = 0;
  // This many elements of timeouts_ have timed out. Each stays until its seats are older than
  // kMaxReadWait, like those below old_length_.
  std::size_t timed_out_count_ = 0;
  LedgerIndex old_length_ = 0;
  std::uint64_t revocation_count_ = 0;
  std::uint64_t proposed_revocation_count_ = 0;
  // The tracking that last made settle_prefix fail. Checking it first avoids most scans.
  LedgerIndex last_blocking_index_ = 0;
  // The last result of count_unconfirmed, which scans every tracking.
  SeatCount unconfirmed_count_ = 0;
  TimePoint next_count_time_;
};

}  // namespace tallytree
