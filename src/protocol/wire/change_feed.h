// The types of the change feed that cross nodes; docs/changes.md describes the feature.
//
// Each shard has a journal of its changes. A change's *stamp* is the RootTick that its shard had
// logged. The root ticks before it logs a return, and a shard logs that tick before the assignment,
// so the offer of a seat has a higher stamp than each earlier change of that seat.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "protocol/wire/sale.h"

namespace tallytree {

// Stored in a shard's snapshots.
enum class ChangeType : std::uint8_t {
  kGranted,
  kWaitlisted,
  kOffered,
  kConfirmed,
  kReleased,
  kExpired,
  kVoided,
  kDeleted,
};
inline constexpr auto kChangeTypeNames = std::to_array<std::string_view>(
    {"granted", "waitlisted", "offered", "confirmed", "released", "expired", "voided", "deleted"});

// A change of one key, or the deletion of a sale.
struct Change {
  ChangeType type = ChangeType::kGranted;
  WallTime time = 0;
  ByteView sale;
  // Empty with kDeleted.
  ByteView key;
  // The first position of a waitlist entry, and otherwise 0.
  SeatCount position = 0;
  // The number of `seats`, or else of positions.
  Quantity quantity = 0;
  // With kGranted and kOffered, unless the seats are confirmed at once.
  std::optional<WallTime> expires_at;
  // A packed list of SeatNumbers.
  ByteView seats;
};

// The end of a prefix of one shard's journal.
struct JournalPosition {
  // That of the StartJournalEpoch before the prefix's last record, which identifies the prefix.
  std::uint64_t epoch_id = 0;
  std::uint64_t record_count = 0;
  // Unless it is 0, the prefix lacks the keys of its last record from this index on.
  LedgerIndex next_index = 0;

  friend bool operator==(const JournalPosition&, const JournalPosition&) = default;
};

// What a consumer has read.
struct ChangeCursor {
  // It has read no change of a sale that was created after this version.
  std::uint64_t directory_version = 0;
  // By shard. Omits the highest shards that no sale used.
  std::vector<JournalPosition> positions;
};

enum class JournalStart : std::uint8_t {
  kOldest,
  kLatest,
  kPosition,
  // Like kOldest, but the consumer must miss no change of a sale that exists.
  kUnreadSales,
  // kPosition if this journal can continue there, and otherwise kUnreadSales.
  kPositionOrUnreadSales,
};

// Answered with a JournalPart, or with kCursorExpired.
struct JournalRequest {
  JournalStart start = JournalStart::kOldest;
  // With kPosition.
  JournalPosition position;
  // With kUnreadSales: the lowest id of the sales that use the shard.
  SaleId oldest_sale_id = 0;
  // The root has committed both before this request. The part ends before the first change that
  // has a higher stamp or that depends on a later version, so every shard shows the same sales.
  std::uint64_t max_stamp = 0;
  std::uint64_t directory_version = 0;
  // Of the sales' names.
  ByteView prefix;
  std::uint32_t max_count = 0;
  // In bytes of JournalPart::changes. The last change can exceed it.
  std::uint32_t max_size = 0;
};

struct StampedChange {
  std::uint64_t stamp = 0;
  // Directly after the change.
  JournalPosition end;
  Change change;
};

struct JournalPart {
  JournalPosition start;
  JournalPosition end;
  // The stamp of the committed record after `end`, or UINT64_MAX if there is none.
  std::uint64_t next_stamp = UINT64_MAX;
  // False if every later record is newer than the request's max_stamp or directory_version.
  bool has_more = false;
  // A packed list of StampedChanges.
  ByteView changes;
};

}  // namespace tallytree
