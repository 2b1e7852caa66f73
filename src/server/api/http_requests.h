// Validates the parts of HTTP requests. Every function throws InvalidRequest.
#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#include "protocol/gateway/client_port.h"
#include "server/http/message.h"

namespace tallytree {

inline constexpr SeatCount kDefaultSeatLimit = 1000;
inline constexpr SeatCount kMaxSeatLimit = 100'000;
inline constexpr std::uint32_t kMaxChangeWaitMs = 30'000;

// The message is the `detail` of a 400 response.
class InvalidRequest : public std::runtime_error {
 public:
  explicit InvalidRequest(std::string_view detail) : std::runtime_error(std::string(detail)) {}
};

[[nodiscard]] std::string_view get_sale_name(const http::Request& request);
[[nodiscard]] std::string_view get_tour_name(const http::Request& request);
[[nodiscard]] std::string_view get_path_key(const http::Request& request);
// Accepts a structured-field string or a bare key. The result may refer to `buffer`.
[[nodiscard]] std::string_view get_idempotency_key(const http::Request& request,
                                                   std::string& buffer);
// Sets the quantity and the options of `claim`.
void parse_claim_body(ByteView body, BatchElement& claim);
// Returns a claim without its key. It refers to `buffer` for its sale list.
[[nodiscard]] BatchElement parse_tour_claim(const http::Request& request, std::string& buffer);
// Returns the sale list.
[[nodiscard]] std::string parse_tour_void(const http::Request& request);
// These two store the field "tour" in `tour`, and refuse it if that is nullptr.
[[nodiscard]] SaleEdit parse_edit_body(ByteView body, std::string* tour = nullptr);
[[nodiscard]] SaleSettings parse_settings_body(ByteView body, std::string* tour = nullptr);
[[nodiscard]] TourEdit parse_tour_body(ByteView body);
[[nodiscard]] ListSeats parse_seats_request(const http::Request& request, bool is_waitlist);
[[nodiscard]] ReadChanges parse_changes_request(const http::Request& request);
// Returns the body's expires_at.
[[nodiscard]] WallTime parse_confirmation_body(ByteView body);
// Returns an empty string for all sales.
[[nodiscard]] std::string parse_feed_prefix(const http::Request& request);
// Accepts no body, or an empty JSON object.
void check_empty_body(ByteView body);
void check_empty_query(std::string_view query);

}  // namespace tallytree
