#include "server/http/request_template.h"

#include <array>
#include <functional>

#include "base/printable_text.h"
#include "server/pipeline/text.h"

namespace tallytree::http {
namespace {

constexpr std::size_t kMaxLiteralSize = 1024;

}  // namespace

bool RequestTemplate::is_eligible(ByteView header, const Variables& variables) {
  std::size_t literal_size = header.size();
  for (const Variable& variable : variables) {
    // A value is in another buffer if it was folded or the version was lowered.
    const std::less<> is_before;
    if (variable.value.empty() || !is_before(header.data(), variable.value.data()) ||
        !is_before(variable.value.data(), header.data() + header.size())) {
      return false;
    }
    literal_size -= variable.value.size();
  }
  return literal_size <= kMaxLiteralSize;
}

void RequestTemplate::assign_request(ByteView header, const Variables& variables,
                                     const Request& request) {
  literals_.clear();
  segments_.clear();
  for (const auto& [kind, value] : variables) {
    const auto literal_size = static_cast<std::uint16_t>(value.data() - header.data());
    literals_.append(header.substr(0, literal_size));
    segments_.push_back({literal_size, kind});
    header.remove_prefix(literal_size + value.size());
  }
  literals_.append(header);
  method_ = request.method;
  style_ = request.style;
  is_http_1_0_ = request.is_http_1_0;
  preconditions_ = request.preconditions;
  stream_headers_ = request.stream_headers;
  timeout_ = request.timeout;
}

std::optional<RequestTemplate::Match> RequestTemplate::match_header(ByteView input,
                                                                    Request& request) const {
  // By VariableKind.
  std::array<std::string_view, static_cast<std::size_t>(VariableKind::kIgnored) + 1> values;
  const auto get_value = [&values](VariableKind kind) -> std::string_view& {
    return values[static_cast<std::size_t>(kind)];
  };
  ByteView literals = literals_;
  ByteView rest = input;
  for (const auto [literal_size, kind] : segments_) {
    if (!rest.starts_with(ByteView(literals.data(), literal_size))) {
      return std::nullopt;
    }
    literals.remove_prefix(literal_size);
    rest.remove_prefix(literal_size);
    const std::string_view value(
        rest.data(), measure_printable_prefix(rest, kind == VariableKind::kTarget ? '!' : ' '));
    // The parser would trim these spaces.
    if (value.empty() || value.front() == ' ' || value.back() == ' ') {
      return std::nullopt;
    }
    get_value(kind) = value;
    rest.remove_prefix(value.size());
  }
  const std::string_view length = get_value(VariableKind::kContentLength);
  const auto body_size = length.empty() ? 0 : parse_unsigned(length, 0, UINT64_MAX);
  if (!rest.starts_with(literals) || !body_size) {
    return std::nullopt;
  }
  const std::string_view key = get_value(VariableKind::kIdempotencyKey);
  request.method = method_;
  request.style = style_;
  request.is_http_1_0 = is_http_1_0_;
  request.preconditions = preconditions_;
  request.stream_headers = stream_headers_;
  request.timeout = timeout_;
  request.authorization = get_value(VariableKind::kAuthorization);
  request.origin = get_value(VariableKind::kOrigin);
  request.idempotency_key = key.empty() ? std::nullopt : std::optional(key);
  return Match{input.size() - rest.size() + literals.size(), get_value(VariableKind::kTarget),
               *body_size};
}

}  // namespace tallytree::http
