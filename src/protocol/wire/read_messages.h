// The messages between the root's DeliveryBarriers and a shard's DeliveryBarrierServer.
//
// Within a session, each side sends a value only if it differs from the last one that it has sent.
#pragma once

#include <vector>

#include "protocol/wire/holds.h"

namespace tallytree {

// Ascends within a root leader's term.
using BarrierNumber = std::uint64_t;
inline constexpr BarrierNumber kNoBarrier = UINT64_MAX;

// The root gives each sale that is read the next free *watch index*, its bit in a DeliveryBarrier.
using WatchIndex = std::uint32_t;
inline constexpr WatchIndex kWatchesPerWord = 64;

[[nodiscard]] constexpr std::uint64_t get_watch_bit(WatchIndex index) {
  return std::uint64_t{1} << (index % kWatchesPerWord);
}

// From the root.

// The part of one ledger that a read covers.
struct LedgerPrefix {
  // Includes the waitlist positions.
  LedgerIndex length = 0;
  OfferPrefix offers;
  // Extends the prefix of a paused sale to every key that the shard has logged.
  bool is_draining = false;
};

// Sets the prefix of a sale from the next DeliveryBarrier on.
struct PrefixRequest {
  SaleId sale_id = 0;
  WatchIndex watch_index = 0;
  LedgerPrefix prefix;
};

// Three sets of the kWatchesPerWord sales from watch index `word_index * kWatchesPerWord` on.
struct WatchWord {
  std::uint32_t word_index = 0;
  // A read or the alarm waits, so the shard reports each change of the DeliveryCounts.
  std::uint64_t active_mask = 0;
  // The active sales whose PrefixTotals the root needs as of this barrier.
  std::uint64_t started_mask = 0;
  // The active sales of which a client is about to get a count that includes unconfirmed seats.
  std::uint64_t final_mask = 0;
};

// Replaces the sets of the previous barrier. Gets a reply if it starts any sale.
struct DeliveryBarrier {
  BarrierNumber number = 0;
  // Only those with an active sale.
  std::vector<WatchWord> words;
};

// From the shard.

// Describes a LedgerPrefix, or the sum of those of one sale.
struct PrefixTotals {
  SeatCount granted = 0;
  SeatCount gaps = 0;
  // A sale without holds counts only kVoided.
  HoldCounts holds;

  friend bool operator==(const PrefixTotals&, const PrefixTotals&) = default;
};

// Gives the totals for the barriers from `first_barrier` on.
struct PrefixReport {
  SaleId sale_id = 0;
  BarrierNumber first_barrier = 0;
  PrefixTotals totals;
  // The totals for the barriers from this one on are not known yet.
  BarrierNumber pending_barrier = kNoBarrier;
};

// Seats of the prefix that were on their way to clients have become gaps. Adds them to the totals
// for the barriers in [first_barrier, end_barrier), which the shard has all received.
struct LateGapReport {
  SaleId sale_id = 0;
  BarrierNumber first_barrier = 0;
  BarrierNumber end_barrier = 0;
  SeatCount count = 0;
};

// Describes the seats of a whole ledger, or the sum of the ledgers of one sale.
struct DeliveryCounts {
  SeatCount acknowledged = 0;
  SeatCount in_transit = 0;
  SeatCount unconfirmed = 0;
  // At least this many seats never become gaps: the acknowledged ones, and the unconfirmed ones
  // that the shard has counted for WatchWord::final_mask.
  SeatCount permanent = 0;
  // The seats that were granted in the last kDeliveryTimeout, and in the last kMaxReadWait.
  SeatCount recent = 0;
  SeatCount recent_in_read_wait = 0;

  friend bool operator==(const DeliveryCounts&, const DeliveryCounts&) = default;
};

struct DeliveryReport {
  SaleId sale_id = 0;
  DeliveryCounts counts;
};

// Follows a ReadIndex that started after the barrier arrived, and the reports for every sale that
// this barrier or an earlier one has started.
struct DeliveryBarrierReply {
  BarrierNumber number = 0;
};

}  // namespace tallytree
