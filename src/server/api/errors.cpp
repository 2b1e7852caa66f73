#include "server/api/errors.h"

#include <fmt/format.h>

#include "protocol/wire/tour.h"

namespace tallytree {

static_assert(kMaxSaleNameSize == 64 && kMaxKeySize == 255 && kMaxCapacity == 2'000'000'000 &&
                  kMaxQuantity == 1000 && kMaxLiveSaleCount == 10'000 &&
                  kMaxSaleNameCount == 1'000'000 && kMaxHoldSeconds == 2'592'000 &&
                  kMaxWaitlistCapacity == 100'000'000 && kMaxUnknownVoidCount == 100'000 &&
                  kMaxCustomerTagSize == 64 && kMaxCustomerLimit == 10'000 &&
                  kMaxLiveTourCount == 10'000 && kMaxTourNameCount == 100'000,
              "the error messages, docs/api.md and docs/openapi.yaml state these limits");
static_assert(kMaxBatchSize == 1000, "kInvalidBatchSize and the same documents state this limit");

std::string_view find_creation_error(const SaleEdit& edit) {
  const SaleSettings settings = merge_edit({}, edit);
  if (settings.hold_seconds != 0 && !edit.waitlist_capacity) {
    return kMissingWaitlistCapacity;
  }
  if (!has_valid_seat_numbers(settings)) {
    return kSeatOutOfRange;
  }
  return has_ordered_times(settings) ? "" : kTimesOutOfOrder;
}

ApiError describe_error(Status status) {
  switch (status) {
    case Status::kSoldOut:
      return {"ERR", {410, "sold_out", "the sale is sold out"}};
    case Status::kClosed:
      return {"CLOSED", {410, "closed", "the sale is closed"}};
    case Status::kVoided:
      return {"VOIDED", {410, "voided", "the key is voided"}};
    case Status::kNotOpen:
      return {"NOTOPEN", {409, "not_open", "the sale is scheduled or paused"}};
    case Status::kKeyReused:
      return {"KEYREUSED",
              {422, "key_reused", "the key was used with another quantity or options"}};
    case Status::kUnknownSale:
      return {"NOSALE", {404, "unknown_sale", "no sale has this name"}};
    case Status::kSaleExists:
      return {"ERR", {409, "sale_exists", "the sale exists with other settings, or was deleted"}};
    case Status::kNoSeat:
      return {"NOSEAT", {404, "no_seat", "the key has no seat yet", R"(,"final":false)"}};
    case Status::kNoSeatFinal:
      return {"NOSEATFINAL",
              {404, "no_seat", "the key can no longer get a seat", R"(,"final":true)"}};
    case Status::kInvalidQuantity:
      return {"ERR", {400, "invalid_request", "quantity exceeds the sale's max_quantity"}};
    case Status::kInvalidState:
      return {"ERR", {409, "invalid_state", "the sale's state does not allow this action"}};
    case Status::kTooManySales:
      return {"ERR", {409, "too_many_sales", "the limit is 10000 sales and 1000000 sale names"}};
    case Status::kDataLoss:
      return {"DATALOSS",
              {500, "data_loss", "the sale is stopped because replicas lost committed data"}};
    case Status::kCursorExpired:
      return {"ERR",
              {410, "cursor_expired",
               "the cluster no longer has every change after this cursor; take a cursor with "
               "after=latest, then export the sales"}};
    case Status::kReleased:
      return {"RELEASED", {410, "released", "the key's seats or position were released"}};
    case Status::kExpired:
      return {"EXPIRED", {410, "expired", "the key's hold or offer has expired"}};
    case Status::kConfirmed:
      return {
          "CONFIRMED",
          {409, "confirmed", "the key's seats are confirmed; only an admin's void returns them"}};
    case Status::kHoldMismatch:
      return {"HOLDMISMATCH",
              {409, "hold_mismatch", "the key has no hold or offer with this expires_at"}};
    case Status::kNoHolds:
      return {"ERR", {409, "no_holds", "the sale has neither hold_seconds nor waitlist_capacity"}};
    case Status::kMemoryFull:
      return {"OOM",
              {507, "memory_full",
               "a replica is at its memory budget, so new keys and sales are refused"}};
    case Status::kTooManyVoids:
      return {
          "ERR",
          {409, "too_many_voids", "the limit is about 100000 voided keys that have never claimed"}};
    case Status::kCustomerLimit:
      return {"CUSTOMERLIMIT",
              {409, "customer_limit",
               "the claim exceeds the tour's max_per_customer or max_claims_per_customer"}};
    case Status::kUntaggedKey:
      return {"ERR",
              {400, "invalid_request",
               "a key in a tour must start with {customer}, where customer is 1 to 64 characters "
               "without braces"}};
    case Status::kSaleNotInTour:
      return {"ERR", {400, "invalid_request", "a listed sale does not belong to the tour"}};
    case Status::kUnknownTour:
      return {"NOTOUR", {404, "unknown_tour", "no tour has this name"}};
    case Status::kTourExists:
      return {"ERR",
              {409, "tour_exists",
               "the tour exists with other settings, or was deleted; to change the settings, use "
               "`tour edit` (PATCH /v1/tours/{tour})"}};
    case Status::kTooManyTours:
      return {"ERR", {409, "too_many_tours", "the limit is 10000 tours and 100000 tour names"}};
    case Status::kVersionConflict:
      return {"ERR", {412, "precondition_failed", "Sale-Version is not the current version"}};
    case Status::kOverloaded:
      return {"OVERLOADED", {429, "overloaded", "the gateway is overloaded; retry the request"}};
    case Status::kOk:
    case Status::kCreated:
    case Status::kGranted:
    case Status::kWaitlisted:
    case Status::kWrongShard:
    case Status::kSkipConflict:
    case Status::kIndeterminate:
    case Status::kUnavailable:
      break;
  }
  return {"TRYAGAIN", {503, "unavailable", "the outcome is unknown; retry the same request"}};
}

Bytes encode_resp_error(const ApiError& error) {
  const bool is_overloaded = error.problem.status == 429;
  return fmt::format(
      "-{} {}{}\r\n", error.resp_prefix, error.problem.detail,
      is_overloaded ? fmt::format(" retry_after_ms={}", error.problem.retry_after_ms) : "");
}

const ClaimErrorCache::Encoding& ClaimErrorCache::get_encoding(const ClaimResult& result) {
  // Rounding the delay keeps the number of encodings small.
  const int retry_after_ms =
      std::max(1, result.retry_after_ms / http::kMinRetryAfterMs) * http::kMinRetryAfterMs;
  const Key key{result.status, retry_after_ms};
  if (last_entry_ != nullptr && last_entry_->first == key) {
    return last_entry_->second;
  }
  const auto [entry, is_new] = encodings_.try_emplace(key);
  last_entry_ = &*entry;
  if (is_new) {
    ApiError error = describe_error(result.status);
    error.problem.retry_after_ms = retry_after_ms;
    entry->second = {error.problem.status, encode_(error)};
  }
  return entry->second;
}

}  // namespace tallytree
