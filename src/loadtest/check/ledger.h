#pragma once

#include <optional>
#include <vector>

#include "loadtest/check/history.h"

namespace tallytree {

struct LedgerRow {
  SeatCount seat = 0;
  // Meaningless if is_foreign.
  KeyId key;
  DeliveryState delivery = DeliveryState::kAcknowledged;
  // Whether the key's text does not belong to the run.
  bool is_foreign = false;
  bool is_voided = false;
};

// A first grant, an offer or a waitlist position. 0 stands for null.
struct HolderRow {
  SeatCount seat = 0;
  SeatCount position = 0;
  KeyId key;
  bool is_foreign = false;
  HoldStatus status = HoldStatus::kHeld;
  WallTime granted_at = 0;
  WallTime returned_at = 0;
  // Not set for a waitlist position.
  std::optional<WallTime> expires_at;
  // Also set by a void after the return. Not set for a waitlist position.
  bool is_voided = false;
};

struct ExportedHolds {
  // After the run.
  std::uint32_t hold_seconds = 0;
  SeatCount waitlist_capacity = 0;
  // After the export, with the added seats.
  SeatCount capacity = kMaxCapacity;
  // The through_position before the export.
  SeatCount offered_position = 0;
  // The seats that have a holder, if no seat moved during the export.
  std::optional<SeatCount> live_count;
  // The sale had returned seats for a whole or partial offer, and made no offer for some seconds.
  bool is_stalled = false;
  std::vector<HolderRow> holders;
  // Exported after `holders`.
  std::vector<HolderRow> waitlist;
  // first_seat - 1, which the rows' seats do not include.
  SeatCount seat_offset = 0;
};

// A sale's seat list, exported after the run, and the read that was current throughout the export.
struct ExportedLedger {
  // Only first grants.
  std::vector<LedgerRow> rows;
  SeatCount granted = 0;
  SeatCount gaps = 0;
  std::optional<ExportedHolds> holds;
  bool is_closed = false;
};

}  // namespace tallytree
