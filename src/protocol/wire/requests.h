// The requests that gateways send to the root and the shards, and their answers. Combiners forward
// them without decoding more than the tag.
#pragma once

#include <algorithm>
#include <variant>
#include <vector>

#include "protocol/wire/change_feed.h"
#include "protocol/wire/claim_options.h"
#include "protocol/wire/codec.h"
#include "protocol/wire/holds.h"
#include "protocol/wire/size_limits.h"
#include "protocol/wire/tour.h"

namespace tallytree {

// Requests to a shard.

// Tells the claims of one key apart: a gateway numbers its claims from a random start. Every copy
// of a claim has the same id.
using AttemptId = std::uint32_t;
inline constexpr AttemptId kUnknownAttempt = 0;

struct ClaimRequest {
  SaleId sale_id = 0;
  Quantity quantity = 0;
  ByteView key;
  // At most the sale's opening_count when the gateway submitted this request. An open sale with a
  // higher count answers a new key with kVersionConflict, because another copy of the request may
  // have got kNotOpen.
  std::uint32_t opening_count = 0;
  AttemptId attempt = kUnknownAttempt;
  ClaimOptions options;
  // For best available: a packed list of the SaleIds before this one that have no seats left.
  // Unless the shard finds that each refuses the key for good, it answers kSkipConflict and logs
  // nothing.
  ByteView skipped_sales;
};

// The gateway has sent this claim, has got no seat for it, and accepts none any more. Repeated
// until it gets a status other than kUnavailable or kOverloaded.
struct FailedClaim {
  SaleId sale_id = 0;
  ByteView key;
  AttemptId attempt = kUnknownAttempt;
};

// Consecutive ledger indexes of one sale in one shard.
struct IndexRange {
  LedgerIndex first_index = 0;
  SeatCount count = 0;

  [[nodiscard]] LedgerIndex get_end() const { return first_index + count; }
};

// The gateway wrote these seats to clients.
struct WrittenReceipt {
  SaleId sale_id = 0;
  IndexRange range;
};

// Consecutive WrittenReceipts for one shard. Answered once all are committed.
struct ReceiptBatch {
  ByteView receipts;
};

// No client received the delivery `delivery_id` of these seats.
struct UndeliveredReceipt {
  SaleId sale_id = 0;
  IndexRange range;
  // Its low bits are the AttemptId of a retry, or kUnknownAttempt for the claim that added the key.
  std::uint64_t delivery_id = 0;
  // True if this was the answer that the gateway has accepted for its claim, as opposed to a late
  // or second one. The receipt is then also a FailedClaim.
  bool ends_attempt = false;
};

// In a sale with holds, answered with kOk and a ClaimState if the key has a seat or a position.
struct LookupRequest {
  SaleId sale_id = 0;
  ByteView key;
};

struct VoidRequest {
  SaleId sale_id = 0;
  ByteView key;
  ByteView actor;
};

// Like a VoidRequest, but answered with kConfirmed or kTooManyVoids if it has no effect.
struct ClientVoidRequest {
  SaleId sale_id = 0;
  ByteView key;
};

// Answered once committed. With kOk, the answer has a ClaimState, or a Grant if the key is a
// confirmed first grant, so that consecutive seats share an AnswerRun.
struct HoldRequest {
  SaleId sale_id = 0;
  HoldAction action = HoldAction::kConfirm;
  ByteView key;
  // With kConfirm: that of the hold or offer.
  WallTime expires_at = 0;
  // With kRelease: a shard has reported that the key has a seat or a position. Without this flag, a
  // release changes nothing and such a key gets kVersionConflict, because another copy of the
  // request may have got kNoSeat.
  bool is_key_allocated = false;

  [[nodiscard]] bool is_probe() const {
    return action == HoldAction::kRelease && !is_key_allocated;
  }
};

inline constexpr std::uint32_t kMaxPageRowCount = 16'384;
inline constexpr SeatCount kAfterEveryPosition = UINT32_MAX;

// A seat and the position of one of its holders, which order rows like is_earlier_row.
struct RowCursor {
  SeatNumber seat = 0;
  SeatCount position = kAfterEveryPosition;

  friend auto operator<=>(const RowCursor&, const RowCursor&) = default;
};

[[nodiscard]] inline RowCursor get_row_cursor(const SeatRow& row) {
  return {row.seat, row.hold ? row.hold->position : kAfterEveryPosition};
}

// A shard's rows from the start of a PageRequest up to `end`, in the order of is_earlier_row.
struct PagePart {
  std::vector<SeatRow> rows;
  // After the request's start. It can be among the rows of one seat.
  RowCursor end;
};

// Asks for the SeatRows in (after, last]. Answered with a PagePart, which ends earlier once it has
// reached one of the three limits.
struct PageRequest {
  SaleId sale_id = 0;
  SeatNumber after = 0;
  SeatNumber last = 0;
  bool is_gaps_only = false;
  // These three apply to a sale with holds.
  HoldStatusMask statuses = kEveryHoldStatus;
  SeatCount last_offered_position = 0;
  // The rows start with the offers of the seat `after` to later positions than this.
  SeatCount after_position = kAfterEveryPosition;
  std::uint32_t max_row_count = kMaxPageRowCount;
  // In bytes of encoded rows.
  std::uint32_t max_size = SizeLimits().page_step_size;
  // At least 1.
  std::uint32_t max_scan_count = SizeLimits().page_scan_count;

  [[nodiscard]] std::size_t get_row_limit() const {
    return std::clamp<std::uint32_t>(max_row_count, 1, kMaxPageRowCount);
  }
};

// Answered with a chunk of the shard's WinnerFilter: a checksum, then the blocks. Sent on the
// receipt lane.
struct FilterRequest {
  SaleId sale_id = 0;
  std::uint8_t shard = 0;
  LedgerIndex final_length = 0;
  std::uint32_t first_block = 0;
  std::uint32_t block_count = 0;
};

// Precedes the root's deletion of a finished sale. Answered once committed. The shard then confirms
// its directory with the root before it answers any claim or void of that sale.
struct PrepareDeletion {
  SaleId sale_id = 0;
};

// Follows the root's edit of a tour. Answered once the shard judges every later claim by settings
// that are at least as new as this request.
struct SyncTourRequest {
  TourId tour_id = 0;
};

// Requests to the root.

// Answered with a SaleReading.
struct ReadRequest {
  SaleId sale_id = 0;
  // A read that expects further receipts waits for them until kReadAnswerMargin before its
  // deadline. An urgent one delays other work, so it waits only in an open sale, for at most
  // kDeliveryTimeout.
  bool is_urgent = false;

  friend auto operator<=>(const ReadRequest&, const ReadRequest&) = default;
};

// Answered with a SyncAnswer. The status is kDataLoss if the root has lost commits.
struct SyncRequest {};

// The answers to the requests below start with the directory version too.
struct SyncAnswer {
  std::uint64_t directory_version = 0;
  // That of the RootTick.
  std::uint64_t tick_count = 0;
};

// In the answer to each of the next three, a SaleConflict follows the version if the status is
// kSaleExists or kInvalidState.
//
// `expected_version` is the sale's version, or 0 for a new sale. It keeps a delayed copy of a
// request from undoing a later one: every accepted request raises the version.
struct CreateRequest {
  ByteView name;
  SaleSettings settings;
  std::uint64_t expected_version = 0;
  ByteView actor;
  // That of a new sale. It is random, so it also identifies the copies of this request.
  HashKey hash_key{};
  // A sale in a tour gets the tour's hash key instead.
  TourId tour_id = 0;
};

struct ControlRequest {
  SaleId sale_id = 0;
  SaleAction action = SaleAction::kPause;
  std::uint64_t expected_version = 0;
  ByteView actor;
};

struct EditRequest {
  SaleId sale_id = 0;
  SaleEdit edit;
  std::uint64_t expected_version = 0;
  ByteView actor;
};

// Clears SaleRecord::is_movable. It precedes a void, which only the key's shard stores.
struct PinRequest {
  SaleId sale_id = 0;
};

// The three admin requests for a tour. A repeated creation never changes its settings.
struct CreateTourRequest {
  ByteView name;
  TourSettings settings;
  ByteView actor;
  HashKey hash_key{};
};

struct ControlTourRequest {
  TourId tour_id = 0;
  SaleAction action = SaleAction::kPause;
  std::uint64_t expected_version = 0;
  ByteView actor;
};

struct EditTourRequest {
  TourId tour_id = 0;
  TourEdit edit;
  std::uint64_t expected_version = 0;
  ByteView actor;
};

using Request = std::variant<ClaimRequest, UndeliveredReceipt, LookupRequest, VoidRequest,
                             PageRequest, PrepareDeletion, ReadRequest, SyncRequest, CreateRequest,
                             ControlRequest, ReceiptBatch, FilterRequest, EditRequest, HoldRequest,
                             ClientVoidRequest, FailedClaim, SyncTourRequest, CreateTourRequest,
                             ControlTourRequest, EditTourRequest, JournalRequest, PinRequest>;

inline constexpr std::size_t kMaxRequestSize = 4096;

template <class T>
[[nodiscard]] bool is_request_of_type(ByteView request) {
  return !request.empty() && request.front() == kVariantTag<Request, T>;
}

// The delivery id of seats that are already acknowledged.
inline constexpr std::uint64_t kNoReceiptNeeded = 0;

struct Grant {
  SaleId sale_id = 0;
  std::uint64_t delivery_id = kNoReceiptNeeded;
  WallTime granted_at = 0;
  SeatNumber first_seat = 0;
  LedgerIndex first_index = 0;
  Quantity quantity = 0;
  // That of the block. The sale's may have changed since.
  std::uint32_t hold_seconds = 0;

  friend bool operator==(const Grant&, const Grant&) = default;

  // Returns the grant of the claim `offset` positions later in the same block.
  [[nodiscard]] Grant advance_by(std::uint32_t offset) const {
    Grant grant = *this;
    grant.first_seat += offset * quantity;
    grant.first_index += offset * quantity;
    return grant;
  }
};

inline constexpr std::size_t kEncodedGrantSize = 38;

// The answer to one request, or to several consecutive ones. It has at most one of `grant` and
// `grants`.
struct Answer {
  Status status = Status::kUnavailable;
  // The request at offset N gets grant->advance_by(N).
  std::optional<Grant> grant;
  ByteView body;
  // A packed list with one Grant for each request, so that a combiner splits it by its size alone.
  ByteView grants;

  [[nodiscard]] bool has_grants() const { return grant || !grants.empty(); }
  // Returns the grant of the request at `offset`. Precondition: has_grants.
  [[nodiscard]] Grant get_grant(std::uint32_t offset) const {
    return grant ? grant->advance_by(offset)
                 : Decoder(grants.substr(offset * kEncodedGrantSize)).read<Grant>();
  }
  // Returns the answer to the requests from `offset` on.
  [[nodiscard]] Answer advance_by(std::uint32_t offset) const {
    return {status, grant ? std::optional(grant->advance_by(offset)) : std::nullopt, body,
            grants.empty() ? grants : grants.substr(offset * kEncodedGrantSize)};
  }
  // Returns the answer to the request at `offset` alone, which has no `grants`.
  [[nodiscard]] Answer select_request(std::uint32_t offset) const {
    return {status, has_grants() ? std::optional(get_grant(offset)) : std::nullopt, body};
  }
};

}  // namespace tallytree
