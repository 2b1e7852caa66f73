#include "simulation/overload/http_codec.h"

#include <algorithm>
#include <array>
#include <boost/json.hpp>
#include <charconv>

#include "server/api/timestamp.h"
#include "simulation/formatters.h"
#include "simulation/violation.h"
#include "support/api_server.h"

namespace tallytree::simulation {
namespace {

constexpr auto kActionNames = std::to_array<std::string_view>({"claim", "confirm", "release"});

template <typename Format>
std::string format_array(std::span<const KeyRequest> keys, const Format& format_element) {
  std::string text;
  for (const KeyRequest& key : keys) {
    text.append(text.empty() ? "[" : ",").append(format_element(key));
  }
  return text + "]";
}

std::string format_expiry(const KeyRequest& key) {
  return fmt::format("\"{}\"", format_timestamp(key.expires_at));
}

std::string encode_batch_body(KeyAction action, std::span<const KeyRequest> keys) {
  std::string body = "{\"keys\":" + format_array(keys, [](const KeyRequest& key) {
                       return fmt::format("\"{}\"", key.key);
                     });
  if (action == KeyAction::kClaim) {
    body += ",\"quantities\":" +
            format_array(keys, [](const KeyRequest& key) { return std::to_string(key.quantity); });
  } else if (action == KeyAction::kConfirm) {
    body += ",\"expires_at\":" + format_array(keys, format_expiry);
  }
  return body + "}";
}

std::optional<WallTime> find_time(const boost::json::object& object, std::string_view name) {
  const boost::json::value* value = object.if_contains(name);
  return value != nullptr && value->is_string() ? parse_timestamp(value->get_string())
                                                : std::nullopt;
}

Status parse_status(std::string_view code) {
  for (auto status = Status::kUnavailable; status != Status::kOk;
       status = static_cast<Status>(static_cast<int>(status) - 1)) {
    if (get_status_name(status) == code) {
      return status;
    }
  }
  require(code == "ok", "a reply has the unexpected code {}", code);
  return Status::kOk;
}

// `seat` is null unless the request succeeded.
KeyReply parse_outcome(const boost::json::object& outcome, KeyAction action,
                       const boost::json::value* seat) {
  if (seat == nullptr) {
    const boost::json::value* retry_after_ms = outcome.if_contains("retry_after_ms");
    return {parse_status(outcome.at("code").as_string()),
            retry_after_ms != nullptr ? retry_after_ms->as_int64() * 1ms : 0ms};
  }
  ClaimState state{.quantity = outcome.at("quantity").to_number<Quantity>(),
                   .granted_at = find_time(outcome, "granted_at").value(),
                   .expires_at = find_time(outcome, "expires_at"),
                   .returned_at = find_time(outcome, "returned_at")};
  for (SeatCount offset = 0; offset < state.quantity; ++offset) {
    state.seats.emplace_back(seat->to_number<SeatCount>() + offset);
  }
  if (action == KeyAction::kClaim) {
    return {Status::kGranted, {}, std::move(state)};
  }
  const std::string_view status = outcome.at("status").as_string();
  state.status = static_cast<HoldStatus>(std::ranges::find(kHoldStatusNames, status) -
                                         kHoldStatusNames.begin());
  return {Status::kOk, {}, std::move(state)};
}

}  // namespace

Bytes encode_request(KeyAction action, std::string_view sale, std::span<const KeyRequest> keys,
                     bool is_batch, std::optional<Duration> timeout) {
  const std::string_view action_name = kActionNames.at(static_cast<std::size_t>(action));
  const KeyRequest& key = keys.front();
  std::string path;
  std::string headers = timeout ? fmt::format("Request-Timeout-Ms: {}\r\n", *timeout / 1ms) : "";
  std::string body;
  if (is_batch) {
    path = fmt::format("batch/{}", action_name);
    body = encode_batch_body(action, keys);
  } else if (action == KeyAction::kClaim) {
    path = "claims";
    headers += fmt::format("Idempotency-Key: {}\r\n", key.key);
    body = key.quantity == 1 ? "" : fmt::format("{{\"quantity\":{}}}", key.quantity);
  } else {
    path = fmt::format("claims/{}/{}", key.key, action_name);
    body = action == KeyAction::kConfirm ? "{\"expires_at\":" + format_expiry(key) + "}" : "";
  }
  return fmt::format(
      "POST /v1/sales/{}/{} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {}\r\n{}"
      "Content-Length: {}\r\n\r\n{}",
      sale, path, kClientToken, headers, body.size(), body);
}

std::vector<KeyReply> parse_response(ByteView& input, KeyAction action) {
  constexpr std::string_view kHeaderEnd = "\r\n\r\n";
  constexpr std::string_view kLengthField = "Content-Length: ";
  const std::size_t header_size = input.find(kHeaderEnd);
  if (header_size == ByteView::npos) {
    return {};
  }
  const ByteView header = input.substr(0, header_size);
  const ByteView length = header.substr(header.find(kLengthField) + kLengthField.size());
  std::size_t body_size = 0;
  std::from_chars(length.begin(), length.end(), body_size);
  const ByteView rest = input.substr(header_size + kHeaderEnd.size());
  if (rest.size() < body_size) {
    return {};
  }
  input = rest.substr(body_size);

  boost::json::monotonic_resource memory;
  const boost::json::value document = boost::json::parse(rest.substr(0, body_size), &memory);
  const boost::json::object& body = document.as_object();
  const boost::json::value* results = body.if_contains("results");
  if (results == nullptr) {
    return {parse_outcome(body, action, body.if_contains("seat"))};
  }
  std::vector<KeyReply> replies;
  for (const boost::json::value& element : results->as_array()) {
    const boost::json::array& result = element.as_array();
    replies.push_back(parse_outcome(body.at("outcomes").at(result.at(0).as_int64()).as_object(),
                                    action, result.if_contains(1)));
  }
  return replies;
}

}  // namespace tallytree::simulation
