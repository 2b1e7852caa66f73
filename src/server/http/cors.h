// Cross-origin resource sharing, as the Fetch standard defines it.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>

namespace tallytree::http {

// Names a response's CORS header lines in two bytes, which is all that a queued reply has. It stays
// valid after a reload, because the process never frees the lines. 0 stands for none.
using CorsHeaderId = std::uint16_t;

// Returns complete header lines, each ending in CRLF.
[[nodiscard]] std::string_view get_cors_headers(CorsHeaderId id);

// Only one thread of a process may use a policy that has origins.
class CorsPolicy {
 public:
  // What a preflight response has in addition to get_cors_headers. These suffice for every request
  // of a customer token. Chromium caches the response for at most two hours.
  static constexpr std::string_view kPreflightHeaders =
      "Access-Control-Allow-Methods: GET, POST\r\n"
      "Access-Control-Allow-Headers: Authorization, Content-Type, Idempotency-Key, If-None-Match, "
      "Request-Timeout-Ms\r\n"
      "Access-Control-Max-Age: 7200\r\n";

  // Each origin must be in the form in which browsers send it. Throws std::runtime_error, with no
  // change, once the process has had more different origins than a CorsHeaderId can name.
  void set_allowed_origins(std::span<const std::string> origins);
  [[nodiscard]] bool is_enabled() const { return !header_ids_.empty(); }
  [[nodiscard]] bool is_allowed(std::string_view origin) const {
    return header_ids_.contains(origin);
  }
  // `origin` is the value of the request's Origin header, or empty.
  [[nodiscard]] CorsHeaderId select_headers(std::string_view origin) const {
    const auto entry = header_ids_.find(origin);
    return entry != header_ids_.end() ? entry->second : default_header_id_;
  }

 private:
  std::map<std::string, CorsHeaderId, std::less<>> header_ids_;
  CorsHeaderId default_header_id_ = 0;
};

}  // namespace tallytree::http
