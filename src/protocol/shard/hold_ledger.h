#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>
#include <vector>

#include "protocol/shard/hold_commands.h"
#include "protocol/shard/key_store.h"
#include "protocol/wire/root_messages.h"

namespace tallytree {

struct Ledger;

// The HoldStatus of each ledger index that has a logged block, the seats of the waitlist's
// positions, and the stream of returns. Changes only when a log entry is applied.
class HoldLedger {
 public:
  struct Position {
    // 0 until it is assigned.
    SeatNumber seat = 0;
    // 0 until every position of the entry has a seat.
    WallTime offered_at = 0;
  };
  struct Return {
    // A seat, or the number of a vacated position.
    SeatNumber number = 0;
    LedgerIndex index = 0;
    WallTime time = 0;
  };
  struct TimedRange {
    WallTime time = 0;
    IndexRange range;
  };
  // Stored in snapshots.
  struct Data {
    std::uint32_t hold_seconds = 0;
    // By ledger index. The last positions.size() indexes are positions.
    std::vector<HoldStatus> statuses;
    std::deque<Position> positions;
    std::deque<Return> returns;
    StreamPrefix assignments;
    // One past the ledger index of the last assignment.
    LedgerIndex assigned_length = 0;
    // A min-heap of the expires_at of blocks and offers.
    std::vector<TimedRange> expiries;
    // The voided keys that have no block yet.
    std::vector<TimedRange> pending_voids;
  };

  // `ledger` owns this object.
  HoldLedger(const Ledger& ledger, Data data);

  // Applies the command of a HoldOperation.
  static void apply_command(Ledger& ledger, ByteView command);
  // Must be called when the ledger's logged_block_length has grown.
  void add_logged_blocks();
  // Must be called once when the key of `record` enters the ledger's VoidList.
  void count_voided_key(const KeyRecord& record);

  [[nodiscard]] const Data& get_data() const { return data_; }
  [[nodiscard]] std::uint64_t estimate_size() const;
  [[nodiscard]] LedgerIndex get_length() const { return LedgerIndex(data_.statuses.size()); }
  // Returns the number of indexes that are first grants.
  [[nodiscard]] LedgerIndex get_seat_length() const {
    return get_length() - data_.positions.size();
  }
  // Returns nullptr for a first grant, and beyond get_length.
  [[nodiscard]] const Position* find_position(LedgerIndex index) const;
  // Returns the status of an index whose seat or position has returned, and otherwise nullopt.
  [[nodiscard]] std::optional<Status> find_refusal(LedgerIndex index) const;
  [[nodiscard]] std::optional<WallTime> find_return_time(LedgerIndex index) const;
  [[nodiscard]] std::optional<WallTime> find_next_expiry() const;
  // Returns the seat and the ledger index of every offer that was ever made.
  [[nodiscard]] const std::set<std::pair<SeatNumber, LedgerIndex>>& get_offers() const {
    return offers_;
  }
  [[nodiscard]] bool has_returns(const StreamPrefix& prefix) const;
  // Returns the counts of the first `length` indexes, as if no position after `last_position` had a
  // seat. Takes time in proportion to the indexes and assignments that this leaves out.
  [[nodiscard]] HoldCounts count_prefix(LedgerIndex length, SeatCount last_position) const;

 private:
  void apply(const EnableHolds& /*command*/, WallTime /*time*/) {}
  void apply(const ConfirmClaim& command, WallTime time);
  void apply(const ReleaseClaim& command, WallTime time);
  void apply(const VoidClaim& command, WallTime time);
  void apply(const ExpireClaims& command, WallTime time);
  void apply(const AssignSeats& command, WallTime time);

  [[nodiscard]] IndexRange get_logged_range(const KeyRecord& record) const;
  void add_block(const Block& block);
  void offer_entry(IndexRange range, WallTime time);
  void start_timeout(IndexRange range, WallTime time);
  // Gives `status` to the indexes that have not returned, and returns their seats or positions.
  void return_range(IndexRange range, HoldStatus status, WallTime time);
  void add_return(const Return& item);
  void set_status(LedgerIndex index, HoldStatus status);
  // Returns false for an index that returned before it had a seat.
  [[nodiscard]] bool is_counted(LedgerIndex index) const;
  [[nodiscard]] bool is_released_or_expired_seat(LedgerIndex index) const;
  // Such an index counts under its status and also as kVoided.
  [[nodiscard]] bool is_voided_after_return(LedgerIndex index) const;

  const Ledger& ledger_;
  Data data_;
  // The rest is derived from data_.
  HoldCounts counts_;
  StreamPrefix return_prefix_;
  // By ledger index, the time of its first Return.
  boost::unordered_flat_map<LedgerIndex, WallTime> return_times_;
  std::set<std::pair<SeatNumber, LedgerIndex>> offers_;
};

}  // namespace tallytree
