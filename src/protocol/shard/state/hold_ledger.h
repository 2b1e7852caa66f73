#pragma once

#include <map>
#include <vector>

#include "protocol/shard/state/key_store.h"
#include "protocol/shard/state/offer_log.h"
#include "protocol/shard/state/range_queue.h"
#include "protocol/shard/state/return_log.h"
#include "protocol/storage/shard_log.h"

namespace tallytree {

struct Ledger;

// The HoldStatus of each ledger index that has a block, the seats of the waitlist's
// positions, and the stream of returns. Changes only when a log entry is applied.
class HoldLedger {
 public:
  struct TimedRange {
    WallTime time = 0;
    IndexRange range;
  };
  struct Data {
    // Of the next offer.
    std::uint32_t hold_seconds = 0;
    // By ledger index. The last position_count indexes are positions.
    ChunkedArray<HoldStatus> statuses;
    SeatCount position_count = 0;
    // The blocks and offers that no AdvanceTimers has seen, by their first expires_at.
    RangeQueue new_ranges;
    // The voided keys that have no block yet.
    std::vector<TimedRange> pending_voids;
    OfferLog offers;
    // The seats of the positions that are assigned and still waiting.
    std::map<LedgerIndex, SeatNumber> pending_seats;
    StreamPrefix assignments;
    // One past the ledger index of the last assignment.
    LedgerIndex assigned_length = 0;
  };

  struct Timers {
    // The sum over all AdvanceTimers.
    std::int64_t service_time_us = 0;
    // The offers that no event has covered, by their last position.
    RangeQueue unannounced;
    // By the service_time_us of their expiry.
    RangeQueue running;
    // The first index of the last entry that was incomplete, and the service_time_us of its partial
    // offer.
    std::optional<LedgerIndex> incomplete_index;
    std::int64_t partial_offer_time_us = 0;
  };

  // `ledger` owns this object. Without `counts`, it visits every index to compute them.
  HoldLedger(Ledger& ledger, Data data, Timers timers, ReturnLog returns,
             const std::optional<HoldCounts>& counts);

  void apply_operation(const EnableHolds& operation) {
    data_.hold_seconds = operation.hold_seconds;
  }
  void apply_operation(const SetBlockHold& operation);
  // These four have no effect on a key without a block.
  void apply_operation(const ConfirmRecord& operation);
  void apply_operation(const ReleaseRecord& operation);
  void apply_operation(const ConfirmKey& operation);
  void apply_operation(const ReleaseKey& operation);
  void apply_operation(const ReturnVoidedSeats& operation) {
    void_claim(operation.key, operation.time);
  }
  void apply_operation(const AdvanceTimers& operation);
  void apply_operation(const ExpireByWallTime& operation);
  void apply_operation(const AssignSeats& operation);
  // Must be called for each block that the ledger has added. With `can_share_timer`, its holds may
  // join the timer of the previous block, if that has not started.
  void add_block(const Block& block, bool can_share_timer);
  // Must be called before `key` enters the ledger's VoidList.
  void void_claim(ByteView key, WallTime time);
  // Must be called once when the key of `record` enters the ledger's VoidList.
  void count_voided_key(const KeyRecord& record);

  // These two prefetch the members that a change of a status reads, and that a block reads.
  void prefetch_statuses() const { prefetch_lines(this, 2); }
  void prefetch_new_ranges() const { prefetch_lines(this, 4); }
  // Reads this whole object, and prefetches what starting or checking the timers reads.
  void prefetch_timers() const {
    data_.new_ranges.items.prefetch_element(0);
    data_.statuses.prefetch_element(data_.assigned_length.get_value() - std::size_t{1});
    timers_.unannounced.items.prefetch_element(0);
    timers_.running.items.prefetch_element(0);
    timers_.running.items.prefetch_element((timers_.running.items.size() - 1) / 2);
    timers_.running.items.prefetch_back();
    returns_.get_events().get_runs().prefetch_back();
  }
  // Prefetches, in two calls after prefetch_timers, what the first expiry of `operation` reads.
  void prefetch_expiry(const AdvanceTimers& operation, bool is_anchor_prefetched) const;

  [[nodiscard]] const Data& get_data() const { return data_; }
  [[nodiscard]] const Timers& get_timers() const { return timers_; }
  [[nodiscard]] const ReturnLog& get_returns() const { return returns_; }
  [[nodiscard]] const HoldCounts& get_counts() const { return counts_; }
  [[nodiscard]] LedgerIndex get_length() const { return LedgerIndex(data_.statuses.size()); }
  // Returns the number of indexes that are first grants.
  [[nodiscard]] LedgerIndex get_seat_length() const { return get_length() - data_.position_count; }
  // Returns the seat and the time of the offer that the position at `index` has had.
  [[nodiscard]] std::optional<NumberEvent> find_offer(LedgerIndex index) const {
    return index >= get_seat_length() ? data_.offers.get_events().find_event(index) : std::nullopt;
  }
  // Returns the status of an index whose seat or position has returned, and otherwise nullopt.
  [[nodiscard]] std::optional<Status> find_refusal(LedgerIndex index) const;
  [[nodiscard]] bool has_unstarted_timers(SeatCount offered_position, bool can_offer) const;
  // Returns true if the max_count of the last AdvanceTimers has kept a timer from starting.
  [[nodiscard]] bool has_timer_backlog() const { return has_timer_backlog_; }
  // Returns the service time until the first running timer ends.
  [[nodiscard]] std::optional<Duration> find_remaining_time(bool can_offer) const;
  // Returns the counts of the first `length` indexes, as if no position after `last_position` had a
  // seat. Takes time in proportion to the indexes and assignments that this leaves out.
  [[nodiscard]] HoldCounts count_prefix(LedgerIndex length, SeatCount last_position) const;

 private:
  // Returns the indexes of a key that have a block. Precondition: its first index has one.
  [[nodiscard]] IndexRange get_allocated_range(IndexRange range) const;
  [[nodiscard]] IndexRange get_allocated_range(const KeyRecord& record) const {
    return get_allocated_range(record.get_range());
  }
  void add_positions(const Block& block);
  // See OptionRuns.
  void return_declined_keys(const Block& block);
  // Returns the indexes of the entry that has only some of its seats, if it can get a partial
  // offer.
  [[nodiscard]] std::optional<IndexRange> find_incomplete_entry() const;
  void advance_incomplete_entry(const AdvanceTimers& operation);
  // Offers the entry the seats that it has, and vacates its other positions.
  void offer_entry(IndexRange range, WallTime time);
  void add_timer(IndexRange range, WallTime start_time);
  // Returns false, with no effect, unless the only timer that has not started can cover `range`
  // too.
  [[nodiscard]] bool try_extend_timer(IndexRange range);
  // Returns the end of the prefix of `range` whose expires_at is not after `time`. Precondition:
  // `range` is that of a timer, and that prefix has its first index.
  [[nodiscard]] LedgerIndex find_expired_end(IndexRange range, WallTime time) const;
  // Returns an index from `index` to `limit` at which a key ends, since its seats expire together.
  [[nodiscard]] LedgerIndex find_key_boundary(LedgerIndex index, LedgerIndex limit) const;
  void start_timers(const AdvanceTimers& operation);
  void expire_range(IndexRange range, WallTime time);
  // Gives `status` to the indexes that have not returned, and returns their seats or positions.
  void return_range(IndexRange range, HoldStatus status, WallTime time);
  // Returns the seat that `index` has, or else the number of its position.
  [[nodiscard]] SeatNumber take_number(LedgerIndex index);
  void set_status(LedgerIndex index, HoldStatus status);
  // Returns false for an index that returned before it had a seat.
  [[nodiscard]] bool is_counted(LedgerIndex index) const;
  [[nodiscard]] bool is_released_or_expired_seat(LedgerIndex index) const;
  // Such an index counts under its status and also as kVoided.
  [[nodiscard]] bool is_voided_after_return(LedgerIndex index) const;

  // In the order of use.
  alignas(kCacheLineSize) HoldCounts counts_;
  Ledger& ledger_;
  Data data_;
  Timers timers_;
  ReturnLog returns_;
  // At the key of the last assignment, or before it.
  mutable KeyStore::Cursor assignment_cursor_;
  // Not in snapshots, because only the timing of a leader's proposals depends on it.
  bool has_timer_backlog_ = false;
};

}  // namespace tallytree
