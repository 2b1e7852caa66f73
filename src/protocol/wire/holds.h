// The types of holds and the waitlist that cross nodes; docs/holds.md describes the feature.
//
// Each shard has two numbered streams per sale. Its *returns* go to the root: each is a seat that
// lost its holder, or the number of a position whose entry left before it had a seat. Its
// *assignments* come from the root: each gives a returned seat to one of the shard's positions.
#pragma once

#include <span>
#include <vector>

#include "protocol/wire/sale.h"

namespace tallytree {

// The first `length` items of a stream.
struct StreamPrefix {
  std::uint64_t length = 0;
  std::uint64_t checksum = 0;

  friend bool operator==(const StreamPrefix&, const StreamPrefix&) = default;

  void append_item(std::uint64_t item) { checksum += compute_item_checksum(length++, item); }
  void remove_last_item(std::uint64_t item) { checksum -= compute_item_checksum(--length, item); }

 private:
  [[nodiscard]] static std::uint64_t compute_item_checksum(std::uint64_t index,
                                                           std::uint64_t item) {
    return item * (2 * index + 1);
  }
};

struct SalePrefix {
  SaleId sale_id = 0;
  StreamPrefix prefix;
};

// The most items of one stream that its sender has in flight.
inline constexpr std::uint64_t kStreamWindow = 4096;

struct Assignment {
  // The ledger index of `position` in its shard.
  LedgerIndex index = 0;
  SeatCount position = 0;
  SeatNumber seat = 0;

  [[nodiscard]] std::uint64_t get_item() const {
    return (std::uint64_t{position} << 32U) | seat.get_value();
  }
};

// From a shard. Everything in it is committed.
struct ReturnReport {
  SaleId sale_id = 0;
  // The root may forget this many assignments.
  std::uint64_t logged_assignment_count = 0;
  std::uint64_t first_return = 0;
  std::vector<SeatNumber> returns;

  // Returns what continues a stream of `length` returns: nothing, if the report starts later.
  [[nodiscard]] std::span<const SeatNumber> list_returns_after(std::uint64_t length) const {
    return length < first_return || length - first_return > returns.size()
               ? std::span<const SeatNumber>()
               : std::span(returns).subspan(length - first_return);
  }
};

// From the root. Everything in it is committed.
struct AssignmentRun {
  SaleId sale_id = 0;
  std::uint64_t logged_return_count = 0;
  std::uint64_t first_assignment = 0;
  std::vector<Assignment> assignments;
  // The root's time after these assignments, and not after the sale's close.
  WallTime time = 0;
};

// What the root has logged of one shard's streams. A shard with less has lost commits.
struct StreamState {
  SaleId sale_id = 0;
  StreamPrefix returns;
  std::uint64_t logged_assignment_count = 0;
};

// The assignments that a read covers.
struct OfferPrefix {
  // No later position had a seat when the read started.
  SeatCount last_position = 0;
  // One shard's assignments, which include those up to last_position.
  std::uint64_t assignment_count = 0;
};

enum class HoldAction : std::uint8_t { kConfirm, kRelease };

// What a lookup, a confirmation and a release return on a sale with holds.
struct ClaimState {
  HoldStatus status = HoldStatus::kHeld;
  // After a partial offer, that of the offer.
  Quantity quantity = 0;
  // The first position; 0 for a first grant.
  SeatCount position = 0;
  // In the order of the positions. Empty until an entry is offered, and kept after a return.
  std::vector<SeatNumber> seats;
  // Of the first grant or of the position.
  WallTime granted_at = 0;
  std::optional<WallTime> offered_at;
  std::optional<WallTime> expires_at;
  std::optional<WallTime> returned_at;
};

}  // namespace tallytree
