// The short form of a directory change, for a receiver that has an earlier version of the record.
// Each field is a new value and not a difference, so it applies to any of those versions.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "protocol/wire/sale.h"

namespace tallytree {

// The fields of both types are those of SaleRecord. The lengths always accompany the state: a
// receiver that has seen commits which the root has lost can have those of another state.
struct StateChange {
  std::uint64_t control_version = 0;
  SaleState state = SaleState::kOpen;
  WallTime sealed_at = 0;
  bool has_alarm_fired = false;
  std::uint32_t opening_count = 0;
  bool has_granted_last_seat = false;
  std::optional<WallTime> paused_at;
  bool is_movable = false;
  // Packed lists of LedgerIndexes.
  ByteView final_lengths;
  ByteView seat_lengths;
};

struct SaleChange {
  SaleId sale_id = 0;
  std::uint64_t version = 0;
  SeatCount offered_position = 0;
  // nullopt if the receiver has the record's control_version.
  std::optional<StateChange> state;
};

// The result refers to `record`.
[[nodiscard]] SaleChange create_sale_change(const SaleRecord& record, bool has_state);
// Returns true if a SaleChange can turn `previous` into `next`, which is neither deleted nor
// failed.
[[nodiscard]] bool is_state_change(const SaleRecord& previous, const SaleRecord& next);
// Throws DecodeError, with `record` unchanged, if the result would not be a valid record.
void apply_sale_change(const SaleChange& change, SaleRecord& record);

}  // namespace tallytree
