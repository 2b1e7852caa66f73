// The entries of a shard's Raft log. An entry is kShardEntryMarker, then any number of
// ShardOperations of any sales. The order of the log alone decides between them.
//
// Consecutive operations of one type are applied together, in passes whose cache misses overlap, so
// each frequent operation is flat and names its own sale. legacy/shard_log.h converts the entries
// of earlier disk formats.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "protocol/wire/root_messages.h"

namespace tallytree {

// An entry of disk formats 1 to 5 starts with a lower byte.
inline constexpr std::uint8_t kShardEntryMarker = 0x86;

// Claims and their seats.

// Appends the key to the ledger, unless it is there, is voided or exceeds a limit of its customer,
// and opens `attempt`.
struct LoggedClaim {
  SaleId sale_id = 0;
  Quantity quantity = 0;
  ByteView key;
  AttemptId attempt = kUnknownAttempt;
};

// A LoggedClaim with the sale_id and quantity of the previous claim in its entry.
struct NextClaim {
  ByteView key;
  AttemptId attempt = kUnknownAttempt;
};

// Directly precedes a claim, and applies to the claims from there on in its entry. An entry starts
// with the default values.
struct SetClaimOptions {
  ClaimOptions options;
  // In a tour, that of the ClaimRequests, and otherwise 0. With it, the leader can handle a claim
  // again that exceeds a limit.
  std::uint32_t opening_count = 0;

  friend bool operator==(const SetClaimOptions&, const SetClaimOptions&) = default;
};

// No effect if the ledger has the block. The blocks between two AdvanceTimers share one timer.
struct AddBlock {
  SaleId sale_id = 0;
  Block block;
};

// An AddBlock with a timer of its own, which counts towards the max_count of an AdvanceTimers. It
// has each block of disk formats 1 to 5, and one that was granted before its predecessor.
struct AddTimedBlock {
  SaleId sale_id = 0;
  Block block;
};

// A gateway has written these seats to clients. No effect unless the ledger has all of `range`.
struct AcknowledgeSeats {
  SaleId sale_id = 0;
  IndexRange range;
};

// An AcknowledgeSeats with the sale_id of the previous receipt in its entry.
struct NextReceipt {
  LedgerIndex first_index = 0;
  std::uint8_t count = 0;
};

// No delivery of these seats has reached a client.
struct DeclareGap {
  SaleId sale_id = 0;
  IndexRange range;
};

// Returns a gap to unconfirmed, before it is delivered again.
struct RevokeGap {
  SaleId sale_id = 0;
  IndexRange range;
};

// The next four change the ledger's OpenAttempts.

// Opens an attempt of a key that the ledger has.
struct RepeatClaim {
  SaleId sale_id = 0;
  ByteView key;
  AttemptId attempt = kUnknownAttempt;
};

// Ends the attempt of a FailedClaim.
struct FailClaim {
  SaleId sale_id = 0;
  ByteView key;
  AttemptId attempt = kUnknownAttempt;
};

// Ends the attempt of an UndeliveredReceipt.
struct FailDelivery {
  SaleId sale_id = 0;
  IndexRange range;
  AttemptId attempt = kUnknownAttempt;
};

// A read may count the unconfirmed seats below `length`, so they must not become gaps.
struct CountSeats {
  SaleId sale_id = 0;
  LedgerIndex length = 0;
};

// Holds. Each `time` is from the leader's GroupClock.

// Precedes the first block and the first other hold operation of a ledger. A repetition changes the
// hold_seconds of later offers.
struct EnableHolds {
  SaleId sale_id = 0;
  std::uint32_t hold_seconds = 0;
};

// Precedes the first block, and each whose hold_seconds differs from that of the previous one.
struct SetBlockHold {
  SaleId sale_id = 0;
  LedgerIndex first_index = 0;
  std::uint32_t hold_seconds = 0;
};

// These two name a key by its ledger indexes, so that no replica looks it up. The leader has
// compared the expires_at of a confirmation.
struct ConfirmRecord {
  SaleId sale_id = 0;
  IndexRange range;
};

struct ReleaseRecord {
  SaleId sale_id = 0;
  IndexRange range;
  WallTime time = 0;
};

// These two are for a key whose block or offer the leader has not applied.
struct ConfirmKey {
  SaleId sale_id = 0;
  ByteView key;
  WallTime expires_at = 0;
};

struct ReleaseKey {
  SaleId sale_id = 0;
  ByteView key;
  WallTime time = 0;
};

// Directly precedes an AdminVoid. For a key without a block, it takes effect with that block.
struct ReturnVoidedSeats {
  SaleId sale_id = 0;
  ByteView key;
  WallTime time = 0;
};

// Adds to the ledger's service time, then starts the timers of new holds and of announced offers,
// then expires what has had hold_seconds of service time and an expires_at up to `confirmed_time`.
// An entry that has been incomplete for hold_seconds gets a *partial offer* of its seats.
struct AdvanceTimers {
  SaleId sale_id = 0;
  // Since the previous AdvanceTimers; see TimerScheduler.
  std::int64_t service_time_us = 0;
  // Extends the timers that start, because a later operation may add this much of the past.
  std::int64_t pending_time_us = 0;
  // That of the latest `offered` event that a gateway has sent.
  SeatCount offered_position = 0;
  // Bounds the timers that start, and the indexes that expire apart from the last key or block.
  SeatCount max_count = 0;
  // False after the close.
  bool can_offer = false;
  // A majority's clocks have reached it. One wrong clock can hold it back, so a partial offer has
  // a time of its own.
  WallTime confirmed_time = 0;
  WallTime offer_time = 0;
};

// Expires a bounded number of the holds and offers whose expires_at is not after `time`, whatever
// the service time. Only the conversion of disk format 2 produces it.
struct ExpireByWallTime {
  SaleId sale_id = 0;
  WallTime time = 0;
};

struct AssignSeats {
  SaleId sale_id = 0;
  std::uint64_t first_assignment = 0;
  std::vector<Assignment> assignments;
  WallTime time = 0;
};

// Voids.

struct AdminVoid {
  SaleId sale_id = 0;
  ByteView key;
  ByteView actor;
  // Disk format 1 stored none.
  std::optional<WallTime> time;
};

// Voids the key, unless its seats are confirmed, or it has no record and the ledger has already
// voided `max_unknown_count` such keys.
struct ClientVoid {
  SaleId sale_id = 0;
  ByteView key;
  WallTime time = 0;
  std::uint32_t max_unknown_count = 0;
  // If false, a record without a block is not voided either: without hold_seconds, its block
  // confirms its seats at once.
  bool can_precede_block = false;
};

// Tours.

// 0 disables each.
struct CustomerLimits {
  std::uint32_t max_seat_count = 0;
  std::uint32_t max_claim_count = 0;

  friend bool operator==(const CustomerLimits&, const CustomerLimits&) = default;
};

[[nodiscard]] inline CustomerLimits get_customer_limits(const TourRecord& tour) {
  return {tour.settings.max_per_customer, tour.settings.max_claims_per_customer};
}

// Precedes a leader's first key of the tour. No effect after one with a higher `version`.
struct SetTourLimits {
  TourId tour_id = 0;
  // That of the TourRecord.
  std::uint64_t version = 0;
  CustomerLimits limits;
};

// Precedes the first key of a tour's sale. No effect on a ledger that is in the tour.
struct JoinTour {
  SaleId sale_id = 0;
  TourId tour_id = 0;
};

// Follows the last block of a tour's sale, and frees the reservations of the other keys.
struct SealLedger {
  SaleId sale_id = 0;
};

// Records a SyncTourRequest.
struct MarkTourEdit {
  TourId tour_id = 0;
};

// Drops the counts of the tour's customers.
struct DeleteTour {
  TourId tour_id = 0;
};

// Ledgers, and the evidence of the root's commits.

// Precedes a leader's first key or void of a sale. No effect if the ledger exists.
struct CreateLedger {
  SaleId sale_id = 0;
  HashKey hash_key{};
};

// Enables the ledger's ChangeHistory. Follows a CreateLedger, unless it is enabled already.
struct TrackChanges {
  SaleId sale_id = 0;
};

// Adds its entry to the ledger's ChangeHistory. Precedes a RevokeGap, which cannot do that itself
// because the replicas of earlier releases did not.
struct MarkChange {
  SaleId sale_id = 0;
};

// Records a PrepareDeletion.
struct MarkDeletion {
  SaleId sale_id = 0;
};

struct DeleteLedger {
  SaleId sale_id = 0;
};

// A RootTick. It is the stamp of the changes that follow.
struct SeenTick {
  std::uint64_t count = 0;
};

// A version of the sale directory that the root has committed. It reveals a later loss of admin
// actions, which no key or block need follow.
struct SeenDirectory {
  std::uint64_t version = 0;
};

// The ChangeJournal.

// The first operation of each leader, apart from its entry's SetEntryTime. The id is random.
struct StartJournalEpoch {
  std::uint64_t epoch_id = 0;
};

// In records.
struct LimitJournal {
  std::uint32_t capacity = 0;
};

// Starts each entry. It is the time of the entry's confirmations and deletions.
struct SetEntryTime {
  WallTime time = 0;
};

// Precedes a MarkDeletion in shard 0, whose journal then gets the sale's DeleteLedger.
struct NameDeletion {
  SaleId sale_id = 0;
  ByteView name;
};

// A new operation goes at the end, and leaves the stored entries valid.
using ShardOperation =
    std::variant<LoggedClaim, NextClaim, AddBlock, AcknowledgeSeats, DeclareGap, RevokeGap,
                 EnableHolds, SetBlockHold, ConfirmRecord, ReleaseRecord, ConfirmKey, ReleaseKey,
                 ReturnVoidedSeats, AdvanceTimers, ExpireByWallTime, AssignSeats, AdminVoid,
                 ClientVoid, CreateLedger, TrackChanges, MarkDeletion, DeleteLedger, SeenTick,
                 SeenDirectory, RepeatClaim, FailClaim, FailDelivery, CountSeats, NextReceipt,
                 AddTimedBlock, SetClaimOptions, SetTourLimits, JoinTour, SealLedger, MarkTourEdit,
                 DeleteTour, MarkChange, StartJournalEpoch, LimitJournal, SetEntryTime,
                 NameDeletion>;

// Messages share these types, so a message that needs another field needs a type of its own.
static_assert(sizeof(IndexRange) == 8 && sizeof(Block) == 24 && sizeof(Assignment) == 12);

template <class Operation>
[[nodiscard]] bool starts_with_operation(ByteView operations) {
  return !operations.empty() && operations.front() == kVariantTag<ShardOperation, Operation>;
}

template <class... Operations>
[[nodiscard]] Bytes encode_shard_entry(const Operations&... operations) {
  return encode(kShardEntryMarker, ShardOperation(operations)...);
}

// Returns 0, which is no sale's id, for an operation that names none.
template <class Operation>
[[nodiscard]] SaleId get_sale_id(const Operation& operation) {
  if constexpr (requires { operation.sale_id; }) {
    return operation.sale_id;
  } else {
    return 0;
  }
}

}  // namespace tallytree
