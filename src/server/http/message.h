#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/time.h"
#include "server/auth/token_store.h"
#include "server/http/cors.h"
#include "server/http/preconditions.h"

namespace tallytree {
struct Customer;
}  // namespace tallytree

namespace tallytree::http {

enum class Method : std::uint8_t { kGet, kPut, kPost, kDelete, kPatch, kOptions, kOther };

// The Connection header of a response.
enum class Persistence : std::uint8_t { kImplicit, kKeepAlive, kClose };

// The properties of a request that determine the encoding of its response.
struct ResponseStyle {
  Persistence persistence = Persistence::kImplicit;
  bool is_head = false;
  // Unless it is kTrue, encode_response replaces a 2xx response by 412 or 304.
  PreconditionResult precondition = PreconditionResult::kTrue;
  // False for any method but GET and HEAD.
  bool accepts_gzip = false;
  // Prefer: incremental, in HTTP/1.1. A batch's results then leave as they complete.
  bool is_incremental = false;
  CorsHeaderId cors_header_id = 0;
};

// The header fields that only a request for an event stream uses.
struct StreamHeaders {
  std::optional<Duration> heartbeat_interval;
  // Prefer: handling=strict. The client takes a refusal rather than a longer interval.
  bool is_interval_required = false;
  // Set if Last-Event-ID is present, to 0 unless its value is a number.
  std::optional<std::uint64_t> last_event_id;
};

// The views are valid only during the handler's call.
struct Request {
  // kGet also for HEAD.
  Method method = Method::kOther;
  ResponseStyle style;
  bool is_http_1_0 = false;
  std::string_view path;
  std::string_view query;
  std::string_view authorization;
  std::string_view origin;
  std::optional<std::string_view> idempotency_key;
  Preconditions preconditions;
  StreamHeaders stream_headers;
  // From Request-Timeout-Ms.
  std::optional<Duration> timeout;
  ByteView body;
  // The percent-decoded segments that match the placeholders of the route's pattern.
  std::array<std::string_view, 2> path_parameters;
  // Exactly one of these is set, except on a route with Access::kPublic.
  const Credential* credential = nullptr;
  const Customer* customer = nullptr;
};

struct Response {
  int status = 200;
  // Must refer to static storage.
  std::string_view content_type = "application/json";
  Bytes body;
  // Complete header lines, each ending in CRLF.
  std::string extra_headers;
};

inline constexpr int kMinRetryAfterMs = 50;

// The contents of an RFC 9457 problem document.
struct Problem {
  int status = 400;
  std::string_view code;
  std::string_view detail;
  // Serialized JSON members, each preceded by a comma.
  std::string_view extra_members;
  // With status 429 or 503.
  int retry_after_ms = kMinRetryAfterMs;
};

inline constexpr Problem kPreconditionFailed{412, "precondition_failed",
                                             "If-Match or If-None-Match is false"};

// Adds Retry-After and retry_after_ms to status 429 and 503, and WWW-Authenticate to 401.
[[nodiscard]] Response create_problem_response(const Problem& problem);

// Appends the status line, and the Date, Connection and CORS headers.
void append_response_start(int status, ResponseStyle style, Bytes& output);
// Adds or replaces the Connection header of the complete response at `output[begin_index]`.
void set_connection_close(Bytes& output, std::size_t begin_index);
// Returns what follows append_response_start, for a response that is not to a HEAD request.
[[nodiscard]] Bytes encode_response_end(const Response& response);
[[nodiscard]] Bytes encode_response(const Response& response, ResponseStyle style);

}  // namespace tallytree::http
