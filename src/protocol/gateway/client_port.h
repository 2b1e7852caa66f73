// The boundary between the client protocols (HTTP and RESP) and the gateway's protocol logic.
// Sale names, keys and settings are validated before they cross it.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/bit_mask.h"
#include "protocol/tree/client_timeout.h"
#include "protocol/wire/change_feed.h"
#include "protocol/wire/holds.h"
#include "protocol/wire/tour.h"

namespace tallytree {

class GrantTable;

// Chosen by the caller to match a completion to its request.
using RequestToken = std::uint64_t;

// Selects elements of one batch: bit N is the one whose token is N after a given token.
using ElementMask = std::uint64_t;

// Identifies the seats of one claim in one reply. Opaque to the client protocols.
struct Delivery {
  SaleId sale_id = 0;
  std::uint64_t delivery_id = 0;
  LedgerIndex first_index = 0;
  Quantity quantity = 0;
  std::uint8_t shard = 0;
  // From ClaimTracer::finish_claim.
  std::uint16_t trace_number = 0;
};

// The fields from `quantity` to `delivery` are set if status is kGranted. With kWaitlisted, `seat`
// is the first position, and the delivery is not reported.
struct ClaimResult {
  Status status = Status::kUnavailable;
  Quantity quantity = 0;
  SeatCount seat = 0;
  WallTime granted_at = 0;
  Delivery delivery;
  // With kOverloaded: when the client should retry; see LaneAdmission::schedule_retries.
  std::uint16_t retry_after_ms = 0;
  // For a request with a sale list: the index of the sale that has the seats or positions.
  std::optional<std::uint8_t> sale_index;
  // Unless 0, the seats expire this long after granted_at.
  std::uint32_t hold_seconds = 0;
};

// Returns the state of a first grant that is confirmed.
[[nodiscard]] ClaimState create_confirmed_state(const ClaimResult& grant);
// The same in place, for a `state` that is new or from an earlier call.
void assign_confirmed_state(const ClaimResult& grant, ClaimState& state);

enum class SaleExistence : std::uint8_t {
  kOptional,
  kRequired,   // A sale that does not exist gets kUnknownSale.
  kForbidden,  // A sale that exists keeps its settings, even if it is scheduled.
};

inline constexpr std::size_t kMaxBatchSize = 1000;

enum class KeyAction : std::uint8_t { kClaim, kConfirm, kRelease, kLookUp };

struct BatchElement {
  std::string_view sale;
  std::string_view key;
  // The next four apply to kClaim.
  Quantity quantity = 1;
  // At most `quantity`.
  Quantity min_quantity = 1;
  // The default is false in a tour, and true otherwise.
  std::optional<bool> waitlist;
  // `sale` is a valid sale list, and the claim takes the best available seats; see sale_list.h.
  bool has_sale_list = false;
  // The request takes the lane of the claims, so that no flood of them extends a hold.
  bool has_customer_token = false;
  // With kConfirm: that of the hold or offer.
  WallTime expires_at = 0;
};

// 1 to kMaxBatchSize independent requests of one connection, for any sales: a batch request, or
// consecutive single requests.
struct KeyBatch {
  KeyAction action = KeyAction::kClaim;
  std::span<const BatchElement> elements;
  // Whether the client used a batch request, and not the form for a single key. Only a single
  // request waits for a shard with an outage.
  bool is_list = elements.size() > 1;
  ClientTimeout timeout;
};

// `actor` is the name of the admin token, for the audit log. With an `expected_version`, a request
// that would change the sale gets kVersionConflict unless that version of the record is current.
// Version 0 stands for a sale that does not exist.
struct CreateSale {  // kCreated or kOk, with a SaleRecord.
  std::string sale;
  SaleSettings settings;
  std::string actor;
  SaleExistence existence = SaleExistence::kOptional;
  std::optional<std::uint64_t> expected_version;
  // Set by the gateway.
  HashKey hash_key{};
  // Empty outside a tour.
  std::string tour;
};
struct EditSale {  // kOk, with a SaleRecord.
  std::string sale;
  SaleEdit edit;
  std::string actor;
  std::optional<std::uint64_t> expected_version;
};
struct ControlSale {  // kOk, with a SaleReading unless action is kDelete.
  std::string sale;
  SaleAction action = SaleAction::kPause;
  std::string actor;
  std::optional<std::uint64_t> expected_version;
};
struct ResolveSale {  // kOk, with a SaleRecord confirmed by the root.
  std::string sale;
};
struct ReadSale {  // kOk, with a SaleReading.
  std::string sale;
  // See ReadRequest.
  bool is_urgent = false;
};
struct ListSales {};  // kOk, with the SaleRecords of the sales that are not deleted.
// kGranted, with a ClaimResult that has no delivery; in a sale with holds, kOk with a ClaimState;
// or kNoSeat[Final].
struct LookUpKey {
  std::string sale;
  std::string key;
};
struct VoidKey {  // kOk, with a ClaimResult that has no delivery if the key holds seats.
  std::string sale;
  std::string key;
  std::string actor;
  // Gets kConfirmed for a key with confirmed seats, and kTooManyVoids beyond the limit.
  bool is_conditional = false;
};
// A VoidKey for each sale that exists. The ClaimResult has a sale_index.
struct VoidListedKey {
  std::string sale_list;
  std::string key;
  std::string actor;
  bool is_conditional = false;
};
struct ChangeHold {  // kOk, with a ClaimState.
  std::string sale;
  std::string key;
  HoldAction action = HoldAction::kConfirm;
  // With kConfirm: that of the hold or offer.
  WallTime expires_at = 0;
};
struct ListSeats {  // kOk, with a SeatPage.
  std::string sale;
  SeatCount after = 0;
  SeatCount limit = 0;
  bool is_gaps_only = false;
  // Any other value but kVoidedStatus needs a sale with holds, as does is_waitlist.
  HoldStatusMask statuses = kEveryHoldStatus;
  // Lists positions instead of seats. `after` and next_after are then positions.
  bool is_waitlist = false;
  // Lists the seats without a holder among the next `limit`, as rows that have only a seat.
  // Excludes the other filters.
  bool is_unsold_only = false;
};
// `expected_version` is that of the tour.
struct CreateTour {  // kCreated or kOk, with a TourRecord.
  std::string tour;
  TourSettings settings;
  std::string actor;
  // Set by the gateway.
  HashKey hash_key{};
};
struct EditTour {  // kOk, with a TourRecord, once every shard applies the settings.
  std::string tour;
  TourEdit edit;
  std::string actor;
  std::optional<std::uint64_t> expected_version;
};
// kOk, with a TourReading unless action is kDelete. kOpen and kClose have only a TourRecord if a
// shard does not answer.
struct ControlTour {
  std::string tour;
  SaleAction action = SaleAction::kPause;
  std::string actor;
  std::optional<std::uint64_t> expected_version;
};
struct ResolveTour {  // kOk, with a TourRecord confirmed by the root.
  std::string tour;
};
struct ReadTour {  // kOk, with a TourReading.
  std::string tour;
};
struct ListTours {};  // kOk, with the TourRecords of the tours that are not deleted.
struct ReadChanges {  // kOk, with a ChangePage.
  // kOldest, kLatest, or kPosition with `after`.
  JournalStart start = JournalStart::kOldest;
  ChangeCursor after;
  // Of the sales' names.
  std::string prefix;
  std::uint32_t limit = 1;
  // While there is no change, the operation can last this much longer than any other.
  Duration max_wait{};
  // Appends the encoding of a change to ChangePage::changes. Without it, that is a packed list of
  // Changes.
  void (*append_change)(const Change& change, Bytes& output) = nullptr;
};
using Operation =
    std::variant<CreateSale, ControlSale, ResolveSale, ReadSale, ListSales, LookUpKey, VoidKey,
                 ListSeats, EditSale, ChangeHold, CreateTour, EditTour, ControlTour, ResolveTour,
                 ReadTour, ListTours, VoidListedKey, ReadChanges>;

// One row per seat and holder, in the order of is_earlier_row. With a filter, a page may be short
// or empty before the end. It exceeds its limit if that would split the rows of a seat.
struct SeatPage {
  std::vector<SeatRow> rows;
  std::optional<SeatCount> next_after;
  // The sale has stopped with kDataLoss, so a row may lack the return or void of its seat.
  bool has_data_loss = false;
};

struct ChangePage {
  // From ReadChanges::append_change.
  Bytes changes;
  ChangeCursor next_after;
  // False if next_after follows every change that was committed before the operation's start.
  bool has_more = false;
};

struct TourReading {
  TourRecord tour;
  // In no particular order.
  std::vector<SaleReading> sales;
};

// With a sale's kSaleExists and kInvalidState, `value` is a SaleConflict.
struct OperationResult {
  Status status = Status::kUnavailable;
  std::variant<std::monostate, SaleRecord, SaleReading, std::vector<SaleRecord>, ClaimResult,
               SeatPage, SaleConflict, ClaimState, TourRecord, TourReading, std::vector<TourRecord>,
               ChangePage>
      value;
};

// Implemented by the client protocols. Arguments are valid only during the call. A completion may
// run inside the submit call. Of ClientPort, a handler may call report_delivery and the const
// methods.
class ClientHandler {
 public:
  virtual ~ClientHandler() = default;

  // A kGranted result obliges the handler to call report_delivery exactly once.
  virtual void complete_claim(RequestToken token, const ClaimResult& result) = 0;
  // These two complete several elements, of which the Nth gets results[N]. By default they call
  // complete_claim, and complete_operation with create_confirmed_state, for each.
  virtual void complete_claims(RequestToken token, ElementMask elements,
                               std::span<const ClaimResult> results);
  // Each result is a confirmed first grant, and has the status kGranted.
  virtual void complete_confirmations(RequestToken token, ElementMask elements,
                                      std::span<const ClaimResult> results);
  // Returns false if the client of a pending element of a batch has left, or has been answered with
  // kUnavailable. A claim is then not sent, unless it already was, and no element takes a further
  // step. Each still completes.
  [[nodiscard]] virtual bool is_claim_awaited(RequestToken /*token*/) const { return true; }
  virtual void complete_operation(RequestToken token, const OperationResult& result) = 0;
  // Called for a new sale and for each later version of its record; states can be skipped. The
  // first record for which has_alarm_fired is true is the alarm.
  virtual void handle_sale_change(const SaleRecord& record) = 0;
  // Replaces that call for a version that changes only offered_position. A tour has thousands of
  // them a second, which most gateways have no subscriber for.
  virtual void handle_offer_change(const SaleRecord& record) { handle_sale_change(record); }
  // While this returns true, the gateway subscribes to the granted seats of all sales. They arrive
  // no later than the result of a ListSales that is submitted afterwards, unless a link fails.
  [[nodiscard]] virtual bool needs_grants() const { return false; }
  // Returns true while an overload leaves requests unread, of which any may be a confirmation.
  [[nodiscard]] virtual bool is_throttling_clients() const { return false; }
  // The table of ClientPort::find_grants may have changed.
  virtual void handle_grant_update() {}
};

// Every request completes exactly once, within 2 s of its submission. `start_time` is when it
// arrived in its socket, so a later request can have an earlier one. A request that changes state
// expires in every node kRequestTimeout after that.
class ClientPort {
 public:
  virtual ~ClientPort() = default;

  // Element N has the token first_token + N. A claim completes through complete_claim, and any
  // other element like a LookUpKey or a ChangeHold.
  virtual void submit_batch(RequestToken first_token, const KeyBatch& batch,
                            TimePoint start_time) = 0;
  void submit_claim(RequestToken token, std::string_view sale, std::string_view key,
                    Quantity quantity, TimePoint start_time) {
    const BatchElement element{sale, key, quantity};
    submit_batch(token, {KeyAction::kClaim, {&element, 1}}, start_time);
  }
  // Returns true if the single claim of `batch` would get kOverloaded whatever its key.
  // Then `claim_count` such claims count as received and refused, and the caller answers them.
  [[nodiscard]] virtual bool try_refuse_claim(const KeyBatch& /*batch*/,
                                              std::uint32_t /*claim_count*/) {
    return false;
  }
  // A client that stated no timeout has closed its connection with `count` unanswered requests, the
  // oldest of which had waited for `wait`.
  virtual void report_departure(Duration /*wait*/, std::size_t /*count*/) {}
  // Returns true if requests have waited for a shard for `duration`, and it has answered none.
  [[nodiscard]] virtual bool has_stalled_shard(Duration /*duration*/) const { return false; }
  virtual void submit_operation(RequestToken token, Operation operation, TimePoint start_time) = 0;
  // `is_written` is false only if no client can have received the seat number from this reply. If
  // that is unknown, as after a partial write, the handler makes no call.
  virtual void report_delivery(const Delivery& delivery, bool is_written) = 0;
  // Returns this gateway's copy of the record, which may be stale, or nullptr.
  [[nodiscard]] virtual const SaleRecord* find_sale(std::string_view name) const = 0;
  // The same for a tour that is not deleted.
  [[nodiscard]] virtual const TourRecord* find_tour(std::string_view /*name*/) const {
    return nullptr;
  }
  // Returns false until this gateway has first had a copy of every record.
  [[nodiscard]] virtual bool is_directory_synchronized() const { return true; }
  // Calls `visit` with this gateway's copy of each sale, and of those deleted last.
  virtual void visit_sales(const std::function<void(const SaleRecord&)>& /*visit*/) const {}
  // Returns this gateway's table, which may be stale, or nullptr if that is not synchronized.
  [[nodiscard]] virtual const GrantTable* find_grants() const { return nullptr; }
  // Returns how much earlier a request must expire because this process waits for a core.
  [[nodiscard]] virtual Duration get_reply_margin() const { return {}; }
};

}  // namespace tallytree
