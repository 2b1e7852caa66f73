#include "server/http/message.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <ctime>

#include "server/http/json_text.h"

namespace tallytree::http {
namespace {

constexpr ByteView kCloseHeader = "Connection: close\r\n";

std::string_view get_reason_phrase(int status) {
  constexpr std::array<std::pair<int, std::string_view>, 23> kPhrases = {{
      {200, "OK"},
      {201, "Created"},
      {202, "Accepted"},
      {204, "No Content"},
      {304, "Not Modified"},
      {400, "Bad Request"},
      {401, "Unauthorized"},
      {403, "Forbidden"},
      {404, "Not Found"},
      {405, "Method Not Allowed"},
      {409, "Conflict"},
      {410, "Gone"},
      {412, "Precondition Failed"},
      {413, "Content Too Large"},
      {414, "URI Too Long"},
      {417, "Expectation Failed"},
      {422, "Unprocessable Content"},
      {429, "Too Many Requests"},
      {431, "Request Header Fields Too Large"},
      {500, "Internal Server Error"},
      {501, "Not Implemented"},
      {503, "Service Unavailable"},
      {507, "Insufficient Storage"},
  }};
  for (const auto& entry : kPhrases) {
    if (entry.first == status) {
      return entry.second;
    }
  }
  return "";
}

// The status line and the Date header.
struct ResponseStart {
  int status = 0;
  std::time_t time = 0;
  std::array<char, 96> bytes{};
  std::size_t size = 0;
};

std::string_view get_response_start(int status) {
  // A direct-mapped cache, in which the statuses of claims do not collide.
  static thread_local std::array<ResponseStart, 16> cache;
  ResponseStart& entry = cache[static_cast<std::size_t>(status) % cache.size()];
  const std::time_t time = std::time(nullptr);
  if (entry.status != status || entry.time != time) {
    entry.status = status;
    entry.time = time;
    entry.size = fmt::format_to_n(entry.bytes.data(), entry.bytes.size(),
                                  "HTTP/1.1 {} {}\r\nDate: {:%a, %d %b %Y %H:%M:%S} GMT\r\n",
                                  status, get_reason_phrase(status), fmt::gmtime(time))
                     .size;
  }
  return {entry.bytes.data(), entry.size};
}

std::string format_remaining_headers(const Response& response) {
  return fmt::format("{}Content-Type: {}\r\nContent-Length: {}\r\n\r\n", response.extra_headers,
                     response.content_type, response.body.size());
}

}  // namespace

Response create_problem_response(const Problem& problem) {
  Response response{.status = problem.status, .content_type = "application/problem+json"};
  response.body =
      fmt::format(R"({{"type":"about:blank","title":"{}","status":{},"code":"{}","detail":)",
                  get_reason_phrase(problem.status), problem.status, problem.code);
  append_json_string(problem.detail, response.body);
  response.body += problem.extra_members;
  if (problem.status == 429 || problem.status == 503) {
    // The header has a resolution of one second.
    response.extra_headers =
        fmt::format("Retry-After: {}\r\n", (problem.retry_after_ms + 999) / 1000);
    response.body += fmt::format(R"(,"retry_after_ms":{})", problem.retry_after_ms);
  } else if (problem.status == 401) {
    response.extra_headers = "WWW-Authenticate: Bearer realm=\"tallytree\"\r\n";
  }
  response.body += "}\n";
  return response;
}

void append_response_start(int status, ResponseStyle style, Bytes& output) {
  output.append(get_response_start(status));
  if (style.cors_header_id != 0) {
    output.append(get_cors_headers(style.cors_header_id));
  }
  if (style.persistence == Persistence::kKeepAlive) {
    output.append("Connection: keep-alive\r\n");
  } else if (style.persistence == Persistence::kClose) {
    output.append(kCloseHeader);
  }
}

void set_connection_close(Bytes& output, std::size_t begin_index) {
  const std::size_t header_end = output.find("\r\n\r\n", begin_index) + 2;
  const ByteView header = ByteView(output).substr(0, header_end);
  if (const std::size_t index = header.find("\nConnection: ", begin_index);
      index != ByteView::npos) {
    output.replace(index + 1, header.find('\n', index + 1) - index, kCloseHeader);
  } else {
    output.insert(header_end, kCloseHeader);
  }
}

Bytes encode_response_end(const Response& response) {
  return format_remaining_headers(response) + response.body;
}

Bytes encode_response(const Response& response, ResponseStyle style) {
  constexpr std::size_t kTypicalHeaderSize = 160;
  Bytes output;
  if (style.precondition != PreconditionResult::kTrue && response.status / 100 == 2) {
    if (style.precondition == PreconditionResult::kIfMatchFalse) {
      return encode_response(create_problem_response(kPreconditionFailed), style);
    }
    append_response_start(304, style, output);
    return output + "\r\n";
  }
  output.reserve(kTypicalHeaderSize + response.body.size());
  append_response_start(response.status, style, output);
  output.append(format_remaining_headers(response));
  if (!style.is_head) {
    output.append(response.body);
  }
  return output;
}

}  // namespace tallytree::http
