#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/bytes.h"
#include "server/http/message.h"

namespace tallytree::http {

// The request line and the header fields together.
inline constexpr std::size_t kMaxHeaderSize = 16'384;
inline constexpr std::size_t kMaxBodySize = 4096;
inline constexpr std::size_t kMaxLargeBodySize = std::size_t{1} << 20U;
// In addition to either limit, for chunk headers and trailer fields.
inline constexpr std::size_t kMaxFramingSize = 32'768 - kMaxBodySize;

// Returns whether the limit for a request with this path is kMaxLargeBodySize.
using LargeBodyPolicy = std::function<bool(std::string_view path)>;

enum class ParseStatus : std::uint8_t {
  kIncomplete,
  // The header is complete, and the client waits for 100 (Continue) before it sends the body.
  kContinue,
  kComplete,
  kError,
};

struct ParseResult {
  ParseStatus status = ParseStatus::kIncomplete;
  std::size_t consumed_size = 0;
};

// Parses a sequence of HTTP/1.0 and HTTP/1.1 requests. Performs no I/O.
class RequestParser {
 public:
  explicit RequestParser(LargeBodyPolicy allows_large_body = nullptr);
  ~RequestParser();

  // `input` starts at the first byte that is not consumed yet. Stops at the end of a request.
  // After kError the parser is unusable.
  [[nodiscard]] ParseResult parse_request(ByteView input);
  // After kIncomplete: false if the consumed input after the last request has only empty lines.
  [[nodiscard]] bool has_partial_request() const;
  // After kComplete: valid until the next call to parse, and as long as `input` is. After kError:
  // only `style` is set.
  [[nodiscard]] const Request& get_request() const;
  // After kError.
  [[nodiscard]] const Problem& get_problem() const;
  // Frees the buffers that a large request has left, which invalidates that request. Returns the
  // size of the remaining ones.
  std::size_t release_memory();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tallytree::http
