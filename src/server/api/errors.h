// The errors of the client API, worded once for both protocols.
#pragma once

#include <boost/container/flat_map.hpp>
#include <string_view>

#include "protocol/gateway/client_port.h"
#include "server/http/message.h"

namespace tallytree {

inline constexpr std::string_view kInvalidSaleName =
    "a sale name must be 1 to 64 characters of A-Za-z0-9._:- and not . or ..";
inline constexpr std::string_view kInvalidKey =
    "a key must be 1 to 255 printable ASCII characters and not . or ..";
inline constexpr std::string_view kInvalidBatchSize = "a batch must have 1 to 1000 keys";
inline constexpr std::string_view kInvalidCapacity =
    "capacity must be an integer from 1 to 2000000000";
inline constexpr std::string_view kInvalidQuantity = "quantity must be an integer from 1 to 1000";
inline constexpr std::string_view kInvalidMinQuantity =
    "min_quantity must be an integer from 1 to the claim's quantity";
inline constexpr std::string_view kInvalidWaitlist = "waitlist must be true, false or null";
inline constexpr std::string_view kInvalidSaleList =
    "a sale list must be TOUR/SALE,SALE,... with 1 to 32 different sales and valid names";
inline constexpr std::string_view kInvalidMaxQuantity =
    "max_quantity must be an integer from 1 to 1000";
inline constexpr std::string_view kInvalidOpensAt =
    "opens_at must be an RFC 3339 time, such as 2030-05-01T09:00:00Z";
inline constexpr std::string_view kInvalidClosesAt =
    "closes_at must be an RFC 3339 time, such as 2030-05-01T09:00:00Z";
inline constexpr std::string_view kInvalidHoldSeconds =
    "hold_seconds must be an integer from 0 to 2592000";
inline constexpr std::string_view kInvalidWaitlistCapacity =
    "waitlist_capacity must be an integer from 0 to 100000000";
inline constexpr std::string_view kInvalidFirstSeat =
    "first_seat must be an integer from 1 to 2000000000";
inline constexpr std::string_view kSeatOutOfRange =
    "first_seat + capacity - 1 must be at most 2000000000";
inline constexpr std::string_view kMissingWaitlistCapacity =
    "hold_seconds needs a waitlist_capacity, because a returned seat goes only to the waitlist; "
    "with 0, it stays unsold";
inline constexpr std::string_view kInvalidExpiresAt =
    "expires_at must be the RFC 3339 time at which the hold or offer expires";
inline constexpr std::string_view kInvalidTourName =
    "a tour name must be 1 to 64 characters of A-Za-z0-9._:- and not . or ..";
inline constexpr std::string_view kInvalidCustomerSeatLimit =
    "max_per_customer must be an integer from 0 to 10000";
inline constexpr std::string_view kInvalidCustomerClaimLimit =
    "max_claims_per_customer must be an integer from 0 to 10000";
inline constexpr std::string_view kEmptyEdit =
    "the body must be a JSON object with at least one setting to change";
inline constexpr std::string_view kTimesOutOfOrder = "closes_at must be after opens_at";
inline constexpr std::string_view kTooManySubscriptions = "this gateway has too many subscriptions";

// Returns why `edit` cannot be the settings of a new sale, or an empty string. Precondition: it has
// a capacity.
[[nodiscard]] std::string_view find_creation_error(const SaleEdit& edit);

struct ApiError {
  std::string_view resp_prefix;
  http::Problem problem;
};

// Describes a status that is not a success. One that clients should never see is `unavailable`.
[[nodiscard]] ApiError describe_error(Status status);

[[nodiscard]] Bytes encode_resp_error(const ApiError& error);

// The encoded errors of keys in one protocol, so that a refusal costs less than a grant.
class ClaimErrorCache {
 public:
  struct Encoding {
    int http_status = 0;
    Bytes text;
  };

  explicit ClaimErrorCache(Bytes (*encode)(const ApiError&)) : encode_(encode) {}

  // The result is valid until the next call.
  [[nodiscard]] const Encoding& get_encoding(const ClaimResult& result);

 private:
  // The status and the rounded retry_after_ms.
  using Key = std::pair<Status, int>;

  Bytes (*encode_)(const ApiError&);
  boost::container::flat_map<Key, Encoding> encodings_;
  // Refusals come in runs. Null before the first one.
  const std::pair<Key, Encoding>* last_entry_ = nullptr;
};

}  // namespace tallytree
