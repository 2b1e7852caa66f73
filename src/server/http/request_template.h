#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "server/http/message.h"

namespace tallytree::http {

// Recognizes a header that differs from an already parsed one only in its target and in field
// values that do not affect parsing, as the requests of one client do. Such a header needs no
// parser. A template stores no value of a variable, and so no token.
class RequestTemplate {
 public:
  enum class VariableKind : std::uint8_t {
    kTarget,
    kAuthorization,
    kIdempotencyKey,
    kOrigin,
    kContentLength,
    kIgnored,
  };
  struct Variable {
    VariableKind kind;
    std::string_view value;
  };
  static constexpr std::size_t kMaxVariableCount = 24;
  using Variables = boost::container::static_vector<Variable, kMaxVariableCount>;

  struct Match {
    std::size_t header_size = 0;
    std::string_view target;
    std::uint64_t body_size = 0;
  };

  // Returns true if each variable is a non-empty part of `header`, and the rest is short enough.
  [[nodiscard]] static bool is_eligible(ByteView header, const Variables& variables);
  // `request` is the result of parsing `header`, which has no Transfer-Encoding. `variables` are in
  // the order of `header`. Precondition: is_eligible.
  void assign_request(ByteView header, const Variables& variables, const Request& request);
  // Returns nullopt unless `input` starts with a complete header that fits. Otherwise sets the
  // members of `request` that do not depend on the target or the body.
  [[nodiscard]] std::optional<Match> match_header(ByteView input, Request& request) const;
  [[nodiscard]] std::size_t get_memory_size() const { return sizeof(*this) + literals_.capacity(); }

 private:
  // A literal and the variable that follows it.
  struct Segment {
    std::uint16_t literal_size;
    VariableKind kind;
  };

  // Those of the segments, then the end of the header.
  Bytes literals_;
  boost::container::static_vector<Segment, kMaxVariableCount> segments_;
  Method method_ = Method::kOther;
  ResponseStyle style_;
  bool is_http_1_0_ = false;
  Preconditions preconditions_;
  StreamHeaders stream_headers_;
  std::optional<Duration> timeout_;
};

}  // namespace tallytree::http
