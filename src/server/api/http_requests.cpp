#include "server/api/http_requests.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>

#include "server/api/change_cursor.h"
#include "server/api/claim_options.h"
#include "server/api/errors.h"
#include "server/api/timestamp.h"
#include "server/http/percent_encoding.h"
#include "server/http/structured_field.h"
#include "server/pipeline/text.h"

namespace tallytree {
namespace {

namespace json = boost::json;

// Calls parse_field(name, value) for each field of the JSON object in `body`, which may be empty.
// It returns false for an unknown field. A small body causes no allocation.
template <class FieldParser>
void parse_object(ByteView body, const FieldParser& parse_field) {
  if (body.empty()) {
    return;
  }
  std::array<unsigned char, 512> buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  json::error_code error;
  const json::value document = json::parse(body, error, &memory);
  if (error) {
    throw InvalidRequest("the body is not valid JSON: " + error.message());
  }
  if (!document.is_object()) {
    throw InvalidRequest("the body must be a JSON object");
  }
  for (const json::key_value_pair& field : document.get_object()) {
    const std::string_view name = field.key();
    if (!parse_field(name, field.value())) {
      throw InvalidRequest(fmt::format("unknown field \"{}\"", name.substr(0, 64)));
    }
  }
}

template <class Integer>
Integer get_positive_integer(const json::value& value, Integer max, std::string_view detail) {
  // As in JSON Schema, 2.0 and 2e0 are integers. to_number refuses a fractional part.
  json::error_code error;
  const auto number = value.to_number<std::int64_t>(error);
  if (error || number < 1 || number > max) {
    throw InvalidRequest(detail);
  }
  return static_cast<Integer>(number);
}

// 0 disables the setting.
std::uint32_t get_optional_count(const json::value& value, std::uint32_t max,
                                 std::string_view detail) {
  const bool is_zero = value.is_number() && value.to_number<double>() == 0;
  return value.is_null() || is_zero ? 0 : get_positive_integer(value, max, detail);
}

std::optional<WallTime> get_optional_time(const json::value& value, std::string_view detail) {
  const auto time = value.is_string() ? parse_timestamp(value.get_string()) : std::nullopt;
  if (!time && !value.is_null()) {
    throw InvalidRequest(detail);
  }
  return time;
}

std::string_view check_key(std::string_view key) {
  if (!is_valid_key(key)) {
    throw InvalidRequest(kInvalidKey);
  }
  return key;
}

void check_no_error(std::string_view error) {
  if (!error.empty()) {
    throw InvalidRequest(error);
  }
}

// Returns false for an unknown field.
bool parse_claim_field(std::string_view name, const json::value& value, BatchElement& claim) {
  if (name == "quantity") {
    claim.quantity = get_positive_integer(value, kMaxQuantity, kInvalidQuantity);
  } else if (name == "min_quantity") {
    claim.min_quantity =
        value.is_null() ? 1 : get_positive_integer(value, kMaxQuantity, kInvalidMinQuantity);
  } else if (name == "waitlist") {
    check_no_error(value.is_bool() || value.is_null() ? "" : kInvalidWaitlist);
    claim.waitlist = value.is_bool() ? std::optional(value.get_bool()) : std::nullopt;
  } else {
    return false;
  }
  return true;
}

// Sets `list` from the path's tour and the body's `sales`. parse_field gets the other fields.
template <class FieldParser>
void parse_sale_list(const http::Request& request, std::string& list,
                     const FieldParser& parse_field) {
  constexpr std::string_view kInvalidSales = "sales must be an array of 1 to 32 different names";
  const std::string_view tour = get_tour_name(request);
  list.clear();
  parse_object(request.body, [&](std::string_view name, const json::value& value) {
    if (name != "sales") {
      return parse_field(name, value);
    }
    check_no_error(value.is_array() ? "" : kInvalidSales);
    list.assign(tour);
    for (const json::value& sale : value.get_array()) {
      const std::string_view text = sale.is_string() ? sale.get_string().subview() : "";
      check_no_error(is_valid_sale_name(text) ? "" : kInvalidSaleName);
      list.append(list.size() == tour.size() ? "/" : ",").append(text);
    }
    return true;
  });
  check_no_error(find_sale_list_error(list).empty() ? "" : kInvalidSales);
}

SeatCount parse_query_number(std::string_view name, std::string_view text, SeatCount min,
                             SeatCount max) {
  const auto value = parse_unsigned(text, min, max);
  if (!value) {
    throw InvalidRequest(fmt::format("{} must be an integer from {} to {}", name, min, max));
  }
  return static_cast<SeatCount>(*value);
}

void check_prefix(const std::string& prefix) {
  if (!is_valid_sale_name(prefix) && !is_valid_sale_name(prefix + "a")) {
    throw InvalidRequest("prefix must be 0 to 64 characters of A-Za-z0-9._:-");
  }
}

HoldStatusMask parse_status_list(std::string_view text) {
  HoldStatusMask mask = 0;
  std::vector<std::string> names;
  boost::split(names, boost::ireplace_all_copy(std::string(text), "%2C", ","),
               boost::is_any_of(","));
  for (const std::string& name : names) {
    const auto* match = std::find(kHoldStatusNames.begin(), kHoldStatusNames.end(), name);
    if (match == kHoldStatusNames.end()) {
      throw InvalidRequest(fmt::format(
          "status must be a comma-separated list of: {}; /seats also takes unsold by itself",
          fmt::join(kHoldStatusNames, ", ")));
    }
    mask |= 1U << static_cast<unsigned>(match - kHoldStatusNames.begin());
  }
  return mask;
}

[[noreturn]] void refuse_query_parameter(std::string_view parameter) {
  throw InvalidRequest(
      fmt::format("unknown query parameter \"{}\"",
                  parameter.substr(0, parameter.find_first_of("=&")).substr(0, 64)));
}

// Calls parse_parameter(name, value) for each parameter of `query`, with the value percent-decoded.
// It returns false for an unknown name.
template <class ParameterParser>
void parse_query(std::string_view query, const ParameterParser& parse_parameter) {
  std::string value;
  while (!query.empty()) {
    const std::string_view parameter = query.substr(0, query.find('&'));
    query.remove_prefix(std::min(query.size(), parameter.size() + 1));
    const std::string_view name = parameter.substr(0, parameter.find('='));
    if (!http::decode_percent(parameter.substr(std::min(parameter.size(), name.size() + 1)),
                              value)) {
      throw InvalidRequest("the query has an invalid percent-encoding");
    }
    if (!parameter.empty() && !parse_parameter(name, value)) {
      refuse_query_parameter(parameter);
    }
  }
}

}  // namespace

std::string_view get_sale_name(const http::Request& request) {
  if (!is_valid_sale_name(request.path_parameters[0])) {
    throw InvalidRequest(kInvalidSaleName);
  }
  return request.path_parameters[0];
}

std::string_view get_tour_name(const http::Request& request) {
  if (!is_valid_sale_name(request.path_parameters[0])) {
    throw InvalidRequest(kInvalidTourName);
  }
  return request.path_parameters[0];
}

std::string_view get_path_key(const http::Request& request) {
  return check_key(request.path_parameters[1]);
}

std::string_view get_idempotency_key(const http::Request& request, std::string& buffer) {
  if (!request.idempotency_key) {
    throw InvalidRequest("the Idempotency-Key header is missing");
  }
  const std::string_view text = *request.idempotency_key;
  if (!text.starts_with('"')) {
    return check_key(text);
  }
  if (!http::parse_string_item(text, buffer)) {
    throw InvalidRequest("Idempotency-Key starts with a quote but is not a valid quoted string");
  }
  return check_key(buffer);
}

void parse_claim_body(ByteView body, BatchElement& claim) {
  if (!body.empty()) {
    parse_object(body, [&](std::string_view name, const json::value& value) {
      return parse_claim_field(name, value, claim);
    });
    check_no_error(find_option_error(claim));
  }
}

BatchElement parse_tour_claim(const http::Request& request, std::string& buffer) {
  BatchElement claim{.has_sale_list = true};
  parse_sale_list(request, buffer, [&](std::string_view name, const json::value& value) {
    return parse_claim_field(name, value, claim);
  });
  claim.sale = buffer;
  check_no_error(find_option_error(claim));
  return claim;
}

std::string parse_tour_void(const http::Request& request) {
  std::string list;
  parse_sale_list(request, list, [](std::string_view, const json::value&) { return false; });
  return list;
}

SaleEdit parse_edit_body(ByteView body, std::string* tour) {
  SaleEdit edit;
  bool is_waitlist_null = false;
  parse_object(body, [&](std::string_view name, const json::value& value) {
    if (name == "capacity") {
      edit.capacity = get_positive_integer(value, kMaxCapacity, kInvalidCapacity);
    } else if (name == "max_quantity") {
      edit.max_quantity = get_positive_integer(value, kMaxQuantity, kInvalidMaxQuantity);
    } else if (name == "opens_at") {
      edit.opens_at.emplace(get_optional_time(value, kInvalidOpensAt));
    } else if (name == "closes_at") {
      edit.closes_at.emplace(get_optional_time(value, kInvalidClosesAt));
    } else if (name == "hold_seconds") {
      edit.hold_seconds = get_optional_count(value, kMaxHoldSeconds, kInvalidHoldSeconds);
    } else if (name == "waitlist_capacity") {
      is_waitlist_null = value.is_null();
      edit.waitlist_capacity =
          get_optional_count(value, kMaxWaitlistCapacity, kInvalidWaitlistCapacity);
    } else if (name == "first_seat") {
      edit.first_seat = get_positive_integer(value, kMaxCapacity, kInvalidFirstSeat);
    } else if (name == "tour") {
      if (tour == nullptr) {
        throw InvalidRequest("a sale's tour never changes");
      }
      *tour = value.is_string() ? std::string(value.get_string()) : "";
      if (!value.is_null() && !is_valid_sale_name(*tour)) {
        throw InvalidRequest(kInvalidTourName);
      }
    } else {
      return false;
    }
    return true;
  });
  // A serializer writes null for a field that its caller has not set, so that states no capacity.
  if (is_waitlist_null && edit.hold_seconds.value_or(0) != 0) {
    edit.waitlist_capacity.reset();
  }
  return edit;
}

SaleSettings parse_settings_body(ByteView body, std::string* tour) {
  SaleEdit edit = parse_edit_body(body, tour);
  if (tour != nullptr && !tour->empty()) {
    add_tour_defaults(edit);
  }
  if (!edit.capacity) {
    throw InvalidRequest("the body must be a JSON object with the field capacity");
  }
  check_no_error(find_creation_error(edit));
  return merge_edit({}, edit);
}

TourEdit parse_tour_body(ByteView body) {
  TourEdit edit;
  // A serializer writes null for a field that its caller has not set, so that must lift no limit.
  parse_object(body, [&](std::string_view name, const json::value& value) {
    const auto get_limit = [&value](std::string_view detail) {
      return value.is_null() ? std::nullopt
                             : std::optional(get_optional_count(value, kMaxCustomerLimit, detail));
    };
    if (name == "max_per_customer") {
      edit.max_per_customer = get_limit(kInvalidCustomerSeatLimit);
    } else if (name == "max_claims_per_customer") {
      edit.max_claims_per_customer = get_limit(kInvalidCustomerClaimLimit);
    } else if (name != "public_availability") {
      return false;
    } else if (value.is_bool()) {
      edit.has_public_availability = value.get_bool();
    } else if (!value.is_null()) {
      throw InvalidRequest("public_availability must be true or false");
    }
    return true;
  });
  return edit;
}

WallTime parse_confirmation_body(ByteView body) {
  std::optional<WallTime> expires_at;
  parse_object(body, [&](std::string_view name, const json::value& value) {
    if (name != "expires_at") {
      return false;
    }
    expires_at = get_optional_time(value, kInvalidExpiresAt);
    return true;
  });
  if (!expires_at) {
    throw InvalidRequest(kInvalidExpiresAt);
  }
  return *expires_at;
}

ListSeats parse_seats_request(const http::Request& request, bool is_waitlist) {
  ListSeats operation{.sale = std::string(get_sale_name(request)),
                      .limit = kDefaultSeatLimit,
                      .is_waitlist = is_waitlist};
  parse_query(request.query, [&](std::string_view name, std::string_view value) {
    if (name == "after") {
      operation.after = parse_query_number(name, value, 0, kMaxCapacity);
    } else if (name == "limit") {
      operation.limit = parse_query_number(name, value, 1, kMaxSeatLimit);
    } else if (name == "status" && value == "unsold" && !is_waitlist) {
      operation.is_unsold_only = true;
    } else if (name == "status") {
      operation.statuses = parse_status_list(value);
    } else if (name == "gaps" && !is_waitlist) {
      if (value != "true" && value != "false") {
        throw InvalidRequest("gaps must be true or false");
      }
      operation.is_gaps_only = value == "true";
    } else {
      return false;
    }
    return true;
  });
  if (operation.is_unsold_only &&
      (operation.is_gaps_only || operation.statuses != kEveryHoldStatus)) {
    throw InvalidRequest("status=unsold cannot be combined with another filter");
  }
  return operation;
}

std::string parse_feed_prefix(const http::Request& request) {
  std::string prefix;
  parse_query(request.query, [&](std::string_view name, std::string_view value) {
    prefix = value;
    return name == "prefix";
  });
  check_prefix(prefix);
  return prefix;
}

ReadChanges parse_changes_request(const http::Request& request) {
  ReadChanges operation{.limit = kDefaultSeatLimit};
  parse_query(request.query, [&](std::string_view name, std::string_view value) {
    if (name == "after" && value == "latest") {
      operation.start = JournalStart::kLatest;
    } else if (name == "after") {
      auto cursor = parse_change_cursor(value);
      if (!cursor) {
        throw InvalidRequest(
            "after must be latest or the unchanged next_after of an earlier reply");
      }
      operation.start = JournalStart::kPosition;
      operation.after = std::move(*cursor);
    } else if (name == "prefix") {
      operation.prefix = value;
    } else if (name == "limit") {
      operation.limit = parse_query_number(name, value, 1, kMaxSeatLimit);
    } else if (name == "wait_ms") {
      operation.max_wait = parse_query_number(name, value, 0, kMaxChangeWaitMs) * 1ms;
    } else {
      return false;
    }
    return true;
  });
  check_prefix(operation.prefix);
  return operation;
}

void check_empty_body(ByteView body) {
  parse_object(body, [](std::string_view, const json::value&) { return false; });
}

void check_empty_query(std::string_view query) {
  if (!query.empty()) {
    refuse_query_parameter(query);
  }
}

}  // namespace tallytree
