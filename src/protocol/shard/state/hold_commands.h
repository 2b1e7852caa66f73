// The content of a HoldOperation in a shard's log: a WallTime from the leader's GroupClock, then
// one HoldCommand. The order of the log alone decides between them.
#pragma once

#include <variant>
#include <vector>

#include "base/bytes.h"
#include "protocol/wire/holds.h"
#include "protocol/wire/requests.h"

namespace tallytree {

// Precedes a leader's first block and first other command of the sale. A repetition changes the
// hold_seconds of later offers.
struct EnableHolds {
  std::uint32_t hold_seconds = 0;
};

// Precedes the first block, and each whose hold_seconds differs from that of the previous one.
struct SetBlockHold {
  LedgerIndex first_index = 0;
  std::uint32_t hold_seconds = 0;
};

struct ConfirmClaim {
  ByteView key;
  WallTime expires_at = 0;
};

struct ReleaseClaim {
  ByteView key;
};

// Accompanies a void. For a key without a block, it takes effect with that block.
struct VoidClaim {
  ByteView key;
};

namespace format2 {
// Expires a bounded number of the holds and offers whose expires_at is not after the time.
struct ExpireClaims {};
}  // namespace format2

// Adds to the ledger's service time, then starts the timers of new holds and of announced offers,
// then expires what has had hold_seconds of service time and an expires_at up to the time. An
// entry that has been incomplete for hold_seconds gets a *partial offer* of the seats that it has.
struct AdvanceTimers {
  // Since the previous AdvanceTimers; see TimerScheduler.
  std::int64_t service_time_us = 0;
  // Extends the timers that start, because a later command may add this much of the past.
  std::int64_t pending_time_us = 0;
  // That of the latest `offered` event that a gateway has sent.
  SeatCount offered_position = 0;
  // Bounds the timers that start, and the indexes that expire apart from those of the last key.
  SeatCount max_count = 0;
  // False after the close.
  bool can_offer = false;
};

struct AssignSeats {
  std::uint64_t first_assignment = 0;
  std::vector<Assignment> assignments;
};

// ConfirmClaim or ReleaseClaim for keys that the leader has looked up, with a matching expires_at.
struct ChangeRecords {
  HoldAction action = HoldAction::kConfirm;
  // The ledger indexes of each key.
  std::vector<IndexRange> records;
};

// Replaces AdvanceTimers from disk format 4 on. The time of the command is one that a majority's
// clocks have reached, which one wrong clock can hold back, so a partial offer has its own.
struct AdvanceTimersWithOfferTime {
  AdvanceTimers advance;
  WallTime offer_time = 0;
};

using HoldCommand = std::variant<EnableHolds, ConfirmClaim, ReleaseClaim, VoidClaim,
                                 format2::ExpireClaims, AssignSeats, AdvanceTimers, ChangeRecords,
                                 SetBlockHold, AdvanceTimersWithOfferTime>;

struct TimedHoldCommand {
  WallTime time = 0;
  HoldCommand command;
};

}  // namespace tallytree
