// A blocking HTTP(S) client for operator commands. It keeps no connection between calls.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"

namespace tallytree {

struct HttpEndpoint {
  std::string host;
  std::uint16_t port = 0;
  bool uses_tls = false;
  // The name that the server's certificate must be valid for; `host` if empty.
  std::string tls_name;
  // The trusted certificates; the system's if empty.
  std::filesystem::path ca_file;
};

struct HttpRequest {
  std::string method = "GET";
  std::string target;
  // Sent as application/json unless empty.
  std::string body;
  // Sent as the Sale-Version header.
  std::optional<std::uint64_t> sale_version;
  std::vector<std::pair<std::string, std::string>> headers;
  // If set, receives the body of a 200 response whenever that has grown, and erases what it has
  // used. It returns false to end the response.
  std::function<bool(std::string& body)> consume_stream;
};

struct HttpResponse {
  // 0 if no response arrived; `body` then describes the cause.
  unsigned status = 0;
  std::string body;
  TimePoint received_at;
  // False if no byte of the request can have reached the server.
  bool was_sent = true;
  bool has_timed_out = false;
};

struct HttpCall {
  HttpEndpoint endpoint;
  HttpRequest request;
};

// Thread-safe.
class HttpClient {
 public:
  // Sends `token` as the bearer token of every request.
  explicit HttpClient(std::string token);

  // Runs `calls` concurrently, each with its own `timeout`, which includes name resolution. Returns
  // the responses in call order.
  // In a response's body, `timeout` starts again with each received part.
  [[nodiscard]] std::vector<HttpResponse> send_requests(std::span<const HttpCall> calls,
                                                        Duration timeout) const;

  // Sends `requests` on one connection without waiting for the responses, each of which has
  // `timeout`. Together they must fit into the socket's buffers: a few tens of kilobytes.
  // Only the last may have consume_stream.
  [[nodiscard]] std::vector<HttpResponse> send_pipeline(const HttpEndpoint& endpoint,
                                                        std::span<const HttpRequest> requests,
                                                        Duration timeout) const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Returns "http://host:port" or "https://host:port".
[[nodiscard]] std::string format_url(const HttpEndpoint& endpoint);
// Percent-encodes every character that is not allowed in a path segment.
[[nodiscard]] std::string encode_path_segment(std::string_view text);

}  // namespace tallytree
