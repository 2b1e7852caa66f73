#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/strong_integer.h"
#include "base/time.h"

namespace tallytree {

using SaleId = StrongInteger<struct SaleIdTag, std::uint64_t>;
// 0 stands for no tour.
using TourId = StrongInteger<struct TourIdTag, std::uint64_t>;
using SeatCount = std::uint32_t;
// The number of a seat, from the sale's first_seat, or that of a waitlist position; see
// kPositionBase.
using SeatNumber = StrongInteger<struct SeatNumberTag, SeatCount>;
// An index into one shard's ledger of one sale, from 0. The length of a ledger or of a prefix is
// the index of its end.
using LedgerIndex = StrongInteger<struct LedgerIndexTag, SeatCount>;
using Quantity = std::uint16_t;
using HashKey = std::array<std::uint8_t, 16>;

inline constexpr std::size_t kMaxSaleNameSize = 64;
inline constexpr std::size_t kMaxKeySize = 255;
inline constexpr SeatCount kMaxCapacity = 2'000'000'000;
inline constexpr Quantity kMaxQuantity = 1000;
inline constexpr SeatCount kMaxWaitlistCapacity = 100'000'000;
inline constexpr std::uint32_t kMaxHoldSeconds = 30 * 24 * 3600;
// Between nodes, waitlist position N has the number kPositionBase + N. A number thus means the same
// to a node whose copy of the sale's capacity is stale.
inline constexpr SeatNumber kPositionBase(kMaxCapacity);
// The voided keys of one sale that have never claimed. Each shard has an equal share.
inline constexpr std::uint32_t kMaxUnknownVoidCount = 100'000;
inline constexpr std::size_t kMaxLiveSaleCount = 10'000;
// Includes deleted sales, whose names are never reused.
inline constexpr std::size_t kMaxSaleNameCount = 1'000'000;

enum class SaleState : std::uint8_t {
  kScheduled,
  kOpen,
  kPaused,
  kSealed,   // The last seat is granted and the alarm is not committed yet. Reported as "open".
  kSoldOut,  // The alarm is committed.
  kClosed,
  kDeleted,
  kFailed,  // A Raft group lost committed data of this sale.
};

// Returns whether the sale has its final ledger lengths.
[[nodiscard]] inline bool is_sealed(SaleState state) {
  return state >= SaleState::kSealed && state <= SaleState::kClosed;
}

// Returns whether the sale can still grant a seat or a position, now or later.
[[nodiscard]] inline bool is_unfinished(SaleState state) { return state <= SaleState::kPaused; }

// The root stores it as root_format::Settings.
struct SaleSettings {
  SeatCount capacity = 0;
  Quantity max_quantity = 1;
  std::optional<WallTime> opens_at;
  std::optional<WallTime> closes_at;
  // 0 disables each.
  std::uint32_t hold_seconds = 0;
  SeatCount waitlist_capacity = 0;
  SeatCount first_seat = 1;

  friend bool operator==(const SaleSettings&, const SaleSettings&) = default;
};

// Returns whether seats of the sale can return.
[[nodiscard]] inline bool has_holds(const SaleSettings& settings) {
  return settings.hold_seconds != 0 || settings.waitlist_capacity != 0;
}

// Returns the number of the last of the sale's first `count` seats.
[[nodiscard]] inline SeatNumber get_last_seat(const SaleSettings& settings, SeatCount count) {
  return SeatNumber(settings.first_seat - 1 + count);
}
[[nodiscard]] inline bool has_valid_seat_numbers(const SaleSettings& settings) {
  return get_last_seat(settings, settings.capacity) <= kPositionBase;
}

[[nodiscard]] inline bool is_position_number(SeatNumber number) { return number > kPositionBase; }

[[nodiscard]] inline std::optional<WallTime> compute_expiry_time(WallTime start_time,
                                                                 std::uint32_t hold_seconds) {
  return hold_seconds == 0 ? std::nullopt
                           : std::optional(start_time + WallTime{hold_seconds} * 1'000'000);
}

// The fields of SaleSettings, in their order.
enum class SettingsField : std::uint8_t {
  kCapacity,
  kQuantityLimit,  // max_quantity
  kOpensAt,
  kClosesAt,
  kHoldSeconds,
  kWaitlistCapacity,
  kFirstSeat,
  kNone,
};

// New values for some of a sale's settings; nullopt keeps the current one. The root stores it
// as root_format::Edit.
struct SaleEdit {
  std::optional<SeatCount> capacity;
  std::optional<Quantity> max_quantity;
  std::optional<std::optional<WallTime>> opens_at;
  std::optional<std::optional<WallTime>> closes_at;
  std::optional<std::uint32_t> hold_seconds;
  std::optional<SeatCount> waitlist_capacity;
  std::optional<SeatCount> first_seat;

  friend bool operator==(const SaleEdit&, const SaleEdit&) = default;
};

enum class ConflictRule : std::uint8_t {
  kImmutable,  // In the sale's current state.
  kCannotDecrease,
  kNotInFuture,
  kTimesOutOfOrder,
  kSeatOutOfRange,         // The last seat's number would exceed kMaxCapacity.
  kTooFewPositions,        // For the seats that are added after the last one.
  kNeedsWaitlistCapacity,  // An edit that enables hold_seconds must state it.
  kOtherTour,              // A repeated creation differs in its tour.
  kNeedsEdit,              // An edit could make this change, but a repeated creation cannot.
};

// Why an admin request got kSaleExists or kInvalidState.
struct SaleConflict {
  ConflictRule rule = ConflictRule::kImmutable;
  // kNone if the state alone is the cause.
  SettingsField field = SettingsField::kNone;
  // The sale's current state and settings; nullopt if it does not exist.
  std::optional<SaleState> state;
  SaleSettings settings;
  // With kTooFewPositions.
  SeatCount unused_position_count = 0;
};

// The hold_seconds of the first grants up to `last_seat`, which an edit has replaced.
struct FormerHold {
  SeatNumber last_seat = 0;
  std::uint32_t hold_seconds = 0;
};

// The root's replicated description of a sale. Every node holds a copy in its SaleDirectory.
struct SaleRecord {
  SaleId id = 0;
  // The directory version of the last change to this record.
  std::uint64_t version = 0;
  std::string name;
  SaleSettings settings;
  SaleState state = SaleState::kOpen;
  HashKey hash_key{};
  // The sale's keys are spread over shards 0 to shard_count - 1.
  std::uint8_t shard_count = 0;
  // Set by the seal: the final ledger length of each shard.
  std::vector<LedgerIndex> final_lengths;
  // The root's time of the last seat, or else of the close.
  WallTime sealed_at = 0;
  // Stays true when a sold-out sale is deleted.
  bool has_alarm_fired = false;
  // The number of changes to kOpen.
  std::uint32_t opening_count = 0;
  // A sale with a waitlist stays kOpen or kPaused from its last seat to its last position.
  bool has_granted_last_seat = false;
  // Every position up to this one has its seat logged in its shard, or has left the waitlist.
  SeatCount offered_position = 0;
  // The version of the last accepted admin request, or change other than of offered_position.
  std::uint64_t control_version = 0;
  // Set from a pause to the resume in a sale with holds, also across the last seat and the close.
  std::optional<WallTime> paused_at;
  // The part of the capacity that was added after the last seat. Only offers transfer these seats.
  SeatCount added_count = 0;
  // Ascending. Covers only the blocks that their shards may not have logged.
  std::vector<FormerHold> former_holds;
  // False if disk format 1 or 2 stored the sale: the root has then discarded the returned seats
  // that exceeded waitlist_capacity.
  bool can_extend_waitlist = false;
  // Both are final. The name is empty outside a tour.
  TourId tour_id = 0;
  std::string tour;
  // Each shard's allocated length at the last seat. Empty before that, after a failure or the
  // deletion, and if a snapshot of disk formats 1 to 5 covered the last seat.
  std::vector<LedgerIndex> seat_lengths;
  // The root may still change shard_count. That ends for good when the sale leaves kScheduled, or
  // with a PinRequest. Until then no shard stores a key of the sale, so a change moves no data.
  bool is_movable = false;
  // The version of the last change of shard_count, or 0.
  std::uint64_t move_version = 0;
};

// Returns the hold_seconds of the block that starts at `first_seat` and that its shard has not
// logged.
[[nodiscard]] std::uint32_t get_block_hold_seconds(const SaleRecord& record, SeatNumber first_seat);

[[nodiscard]] inline bool is_paused(const SaleRecord& record) {
  return record.state == SaleState::kPaused || record.paused_at;
}

// Returns whether the sale can still grant or offer a seat, now or later.
[[nodiscard]] inline bool is_unfinished(const SaleRecord& record) {
  return is_unfinished(record.state) ||
         (has_holds(record.settings) && record.state <= SaleState::kSoldOut);
}

// Returns the state of the sale's seats, which is what clients see.
[[nodiscard]] inline SaleState get_seat_state(const SaleRecord& record) {
  if (!is_unfinished(record.state) || !record.has_granted_last_seat) {
    return record.state;
  }
  return record.has_alarm_fired ? SaleState::kSoldOut : SaleState::kSealed;
}

[[nodiscard]] inline bool is_alarm_pending(const SaleRecord& record) {
  return record.has_granted_last_seat && !record.has_alarm_fired &&
         record.state < SaleState::kDeleted;
}

[[nodiscard]] inline bool is_deletable(const SaleRecord& record) {
  return !is_unfinished(record) && !is_alarm_pending(record);
}

// The outcome of a request, on the wire and towards clients.
enum class Status : std::uint8_t {
  kOk,
  kCreated,
  kGranted,
  kSoldOut,
  kClosed,
  kVoided,
  kNotOpen,
  kKeyReused,
  kUnknownSale,
  kSaleExists,       // With other settings, or deleted.
  kNoSeat,           // A lookup found no seat, and the key may still get one.
  kNoSeatFinal,      // A lookup found no seat, and the key never gets one.
  kInvalidQuantity,  // Above the sale's max_quantity.
  kInvalidState,     // The sale's state does not allow this action.
  kTooManySales,
  kVersionConflict,  // The request names an outdated state of its sale or key.
  kDataLoss,         // The sale is in state kFailed.
  kWaitlisted,       // Towards clients only: kGranted with a position.
  kReleased,
  kExpired,
  kConfirmed,      // A release or a client's void found confirmed seats.
  kHoldMismatch,   // A confirmation found no hold or offer with its expires_at.
  kNoHolds,        // The sale has neither hold_seconds nor waitlist_capacity.
  kMemoryFull,     // A new key or sale, while a replica is at its memory budget.
  kTooManyVoids,   // A client's void of an unknown key exceeds kMaxUnknownVoidCount.
  kCustomerLimit,  // The claim exceeds max_per_customer or max_claims_per_customer of its tour.
  kUntaggedKey,    // The sale is in a tour, and the key has no customer tag.
  kSaleNotInTour,  // A claim in a tour lists a sale of another tour or of none.
  kUnknownTour,
  kTourExists,  // With other settings, or deleted.
  kTooManyTours,
  kCursorExpired,  // A shard's journal lacks a change after the cursor.
  // Between nodes only: the gateway has routed the request by an earlier shard_count of the sale.
  kWrongShard,
  kSkipConflict,  // See ClaimRequest::skipped_sales. No client sees it.
  // Another copy of the request may take or have taken effect. Clients see it as kUnavailable.
  kIndeterminate,
  kOverloaded,
  kUnavailable,
};

enum class SaleAction : std::uint8_t { kPause, kResume, kClose, kDelete, kOpen };

enum class DeliveryState : std::uint8_t { kAcknowledged, kUnconfirmed, kGap };

// Of a seat or a position in a sale with holds. Stored in a shard's snapshots.
enum class HoldStatus : std::uint8_t {
  kHeld,
  kConfirmed,
  kWaiting,
  kOffered,
  kReleased,
  kExpired,
  kVoided,
};
inline constexpr auto kHoldStatusNames = std::to_array<std::string_view>(
    {"held", "confirmed", "waiting", "offered", "released", "expired", "voided"});

[[nodiscard]] inline std::string_view format_hold_status(HoldStatus status) {
  return kHoldStatusNames.at(static_cast<std::size_t>(status));
}
[[nodiscard]] inline bool is_returned(HoldStatus status) { return status >= HoldStatus::kReleased; }
[[nodiscard]] inline bool is_expirable(HoldStatus status) {
  return status == HoldStatus::kHeld || status == HoldStatus::kOffered;
}
// Returns the answer to a retry or a confirmation of a key whose seats have returned.
[[nodiscard]] std::optional<Status> find_hold_refusal(HoldStatus status);

// One bit per HoldStatus.
using HoldStatusMask = std::uint8_t;
inline constexpr HoldStatusMask kEveryHoldStatus = (1U << kHoldStatusNames.size()) - 1;
inline constexpr HoldStatusMask kVoidedStatus = 1U << static_cast<unsigned>(HoldStatus::kVoided);
inline constexpr HoldStatusMask kLiveStatuses =
    (1U << static_cast<unsigned>(HoldStatus::kHeld)) |
    (1U << static_cast<unsigned>(HoldStatus::kConfirmed)) |
    (1U << static_cast<unsigned>(HoldStatus::kOffered));
[[nodiscard]] inline bool has_status(HoldStatusMask mask, HoldStatus status) {
  return (mask & (1U << static_cast<unsigned>(status))) != 0;
}

struct HoldCounts {
  // By HoldStatus. kWaiting counts positions. The others count first grants and offered seats, so a
  // seat counts once for each time that it has returned. kVoided counts every seat of a voided key,
  // also one that counts as kReleased or kExpired.
  std::array<SeatCount, kHoldStatusNames.size()> counts{};
  SeatCount position_count = 0;

  friend bool operator==(const HoldCounts&, const HoldCounts&) = default;

  [[nodiscard]] SeatCount& operator[](HoldStatus status) {
    return counts.at(static_cast<std::size_t>(status));
  }
  [[nodiscard]] SeatCount operator[](HoldStatus status) const {
    return counts.at(static_cast<std::size_t>(status));
  }
  void add_counts(const HoldCounts& other);
  // Returns the number of seats that have a live holder.
  [[nodiscard]] SeatCount get_live_count() const;
};

struct SaleReading {
  SaleId sale_id = 0;
  SaleState state = SaleState::kOpen;
  SaleSettings settings;
  SeatCount granted = 0;
  SeatCount gaps = 0;
  SeatCount unconfirmed = 0;
  // A sale without holds counts only kVoided.
  HoldCounts holds;
  SeatCount offered_position = 0;
  std::optional<WallTime> paused_at;
  SeatCount added_count = 0;
  // The name of the sale's tour, or empty.
  std::string tour;
  std::uint8_t shard_count = 0;

  friend bool operator==(const SaleReading&, const SaleReading&) = default;
};

struct HoldDetails {
  HoldStatus status = HoldStatus::kHeld;
  // 0 for a first grant.
  SeatCount position = 0;
  // 0 unless the position was offered.
  SeatNumber offered_seat = 0;
  std::optional<WallTime> returned_at;
  std::optional<WallTime> expires_at;
};

// A first grant or an offer of `seat`, or a waitlist position if `seat` is the number of one.
struct SeatRow {
  SeatNumber seat = 0;
  std::string_view key;
  WallTime granted_at = 0;
  DeliveryState delivery = DeliveryState::kAcknowledged;
  bool is_voided = false;
  // Set in a sale with holds.
  std::optional<HoldDetails> hold;
  // Set if is_voided, unless disk format 1 stored the void.
  std::optional<WallTime> voided_at;
};

// Orders by seat, and the holders of one seat by time.
[[nodiscard]] inline bool is_earlier_row(const SeatRow& left, const SeatRow& right) {
  return left.seat != right.seat || !left.hold || !right.hold
             ? left.seat < right.seat
             : left.hold->position < right.hold->position;
}

[[nodiscard]] bool is_valid_sale_name(std::string_view name);
[[nodiscard]] bool is_valid_key(std::string_view key);
[[nodiscard]] bool is_valid_settings(const SaleSettings& settings);
[[nodiscard]] SaleSettings merge_edit(SaleSettings settings, const SaleEdit& edit);
[[nodiscard]] bool is_valid_edit(const SaleEdit& edit);
[[nodiscard]] bool is_valid_conflict(const SaleConflict& conflict);
// Returns false if closes_at is not after opens_at.
[[nodiscard]] inline bool has_ordered_times(const SaleSettings& settings) {
  return !settings.closes_at || settings.closes_at > settings.opens_at;
}
[[nodiscard]] inline bool has_time_passed(std::optional<WallTime> deadline, WallTime time) {
  return deadline && *deadline <= time;
}
[[nodiscard]] bool is_valid_record(const SaleRecord& record);
// Returns the state's name in the client API.
[[nodiscard]] std::string_view format_sale_state(SaleState state);

[[nodiscard]] std::uint64_t hash_claim_key(const HashKey& hash_key, std::string_view key);
// Uses the upper 16 bits of `key_hash`; a shard's key index uses the others.
[[nodiscard]] inline std::uint8_t select_shard(std::uint64_t key_hash, std::uint8_t shard_count) {
  return static_cast<std::uint8_t>(((key_hash >> 48U) * shard_count) >> 16U);
}

}  // namespace tallytree
