#include <fmt/format.h>

#include <array>
#include <boost/container/static_vector.hpp>
#include <tuple>

#include "base/decimal.h"
#include "server/api/claim_documents.h"
#include "server/api/errors.h"
#include "server/api/key_replies.h"

namespace tallytree {
namespace {

// In BatchEncoding::style, whose other bits are the Persistence.
constexpr unsigned kHeadFlag = 0x80;
constexpr unsigned kPersistenceMask = 0x0f;
constexpr unsigned kPreconditionShift = 4;
constexpr unsigned kCorsShift = 8;

http::ResponseStyle decode_style(unsigned style) {
  return {.persistence = static_cast<http::Persistence>(style & kPersistenceMask),
          .is_head = (style & kHeadFlag) != 0,
          .precondition =
              static_cast<http::PreconditionResult>((style % kHeadFlag) >> kPreconditionShift),
          .cors_header_id = static_cast<http::CorsHeaderId>(style >> kCorsShift)};
}

Bytes encode_error_end(const ApiError& error) {
  return http::encode_response_end(http::create_problem_response(error.problem));
}

Bytes encode_error_outcome(const ApiError& error) {
  const http::Problem& problem = error.problem;
  return fmt::format(R"({{"code":"{}"{}{}}})", problem.code, problem.extra_members,
                     problem.status == 429 || problem.status == 503
                         ? fmt::format(R"(,"retry_after_ms":{})", problem.retry_after_ms)
                         : "");
}

// `headers` ends with the empty line.
void append_response(int status, unsigned style, ByteView headers, ByteView body, Bytes& output) {
  http::append_response_start(status, decode_style(style), output);
  output.append(headers).append((style & kHeadFlag) == 0 ? body : "");
}

void append_json_response(int status, unsigned style, ByteView body, Bytes& output) {
  TextBuffer<80> headers;
  headers << "Content-Type: application/json\r\nContent-Length: " << body.size() << "\r\n\r\n";
  append_response(status, style, headers.get_text(), body, output);
}

void append_single_response(const BatchResults& results, Bytes& output) {
  const KeyResult& result = results[0];
  const unsigned style = results.get_encoding().style;
  if (!result.is_success()) {
    thread_local ClaimErrorCache errors(encode_error_end);
    const auto& [status, text] = errors.get_encoding(result.claim);
    const std::size_t body_index = text.find('{');
    append_response(status, style, ByteView(text).substr(0, body_index),
                    ByteView(text).substr(body_index), output);
    return;
  }
  if (decode_style(style).precondition != http::PreconditionResult::kTrue) {
    output += http::encode_response({}, decode_style(style));
    return;
  }
  thread_local Bytes body;
  body.clear();
  visit_success(results.get_action(), result, [&results](const KeyResult& element) {
    write_claim(results.get_sale_names().read<ByteView>(), element, JsonDocumentWriter(body));
  });
  body.push_back('\n');
  append_json_response(
      results.get_action() == KeyAction::kClaim && has_position(result) ? 202 : 200, style, body,
      output);
}

bool has_same_outcome(const KeyResult& left, const KeyResult& right) {
  if (left.state != nullptr && right.state != nullptr) {
    const auto list_fields = [](const ClaimState& state) {
      return std::tie(state.status, state.quantity, state.position, state.granted_at,
                      state.offered_at, state.expires_at, state.returned_at);
    };
    // The outcome of a position lists its seats, and two sales can have that position.
    return list_fields(*left.state) == list_fields(*right.state) &&
           (left.state->position == 0 || left.state->seats == right.state->seats);
  }
  const auto list_fields = [](const ClaimResult& claim) {
    return std::tie(claim.status, claim.granted_at, claim.quantity, claim.hold_seconds,
                    claim.retry_after_ms);
  };
  return left.state == right.state && list_fields(left.claim) == list_fields(right.claim);
}

// Numbers the outcomes of a batch. Equal ones mostly get the same index.
class OutcomeTable {
 public:
  explicit OutcomeTable(std::size_t result_count)
      : cached_indexes_(kSlotsPerResult * result_count) {}

  std::uint16_t add_result(const KeyResult& result) {
    const WallTime time =
        result.state != nullptr ? result.state->granted_at : result.claim.granted_at;
    const Quantity quantity =
        result.state != nullptr ? result.state->quantity : result.claim.quantity;
    const auto hash = static_cast<std::uint64_t>(time) + quantity +
                      static_cast<std::uint64_t>(result.claim.status);
    std::uint16_t& index =
        cached_indexes_[((hash * kOddMultiplier) >> 32U) * cached_indexes_.size() >> 32U];
    if (outcomes_.empty() || !has_same_outcome(*outcomes_[index], result)) {
      index = static_cast<std::uint16_t>(outcomes_.size());
      outcomes_.push_back(&result);
    }
    return index;
  }
  [[nodiscard]] const auto& get_outcomes() const { return outcomes_; }

 private:
  static constexpr std::uint64_t kOddMultiplier = 0x9E3779B97F4A7C15;
  static constexpr std::size_t kSlotsPerResult = 8;

  boost::container::static_vector<std::uint16_t, kSlotsPerResult * kMaxBatchSize> cached_indexes_;
  boost::container::static_vector<const KeyResult*, kMaxBatchSize> outcomes_;
};

[[gnu::flatten]] void append_success(const KeyResult& result, bool is_claim, Bytes& output) {
  JsonDocumentWriter writer(output);
  if (is_claim) {
    writer.add_text("code", has_position(result) ? "waitlisted" : "granted");
  } else {
    writer.add_text("code", "ok");
    writer.add_text("number", has_position(result) ? "position" : "seat");
  }
  if (result.state != nullptr && has_position(result)) {
    writer.add_seats("seats", result.state->seats);
  }
  write_shared_fields(result, writer);
  writer.finish_document();
}

void append_outcome(const KeyResult& result, KeyAction action, Bytes& output) {
  if (!result.is_success()) {
    thread_local ClaimErrorCache errors(encode_error_outcome);
    output.append(errors.get_encoding(result.claim).text);
    return;
  }
  visit_success(action, result, [&](const KeyResult& element) {
    append_success(element, action == KeyAction::kClaim, output);
  });
}

// Appends the elements of `results`, and the end of that array. Unlike a TextBuffer, a local
// pointer stays in a register.
[[gnu::flatten]] void append_result_list(const BatchResults& results, OutcomeTable& table,
                                         Bytes& output) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the written part is read.
  std::array<char, kMaxBatchSize * sizeof("[999,4294967295,31],") + kMaxDecimalSize> text;
  char* end = text.data();
  for (ElementId index = 0, count = results.size(); index < count; ++index) {
    const KeyResult& result = results[index];
    *end++ = '[';
    end = write_decimal(end, table.add_result(result));
    if (result.is_success()) {
      *end++ = ',';
      end = write_decimal(end, get_first_number(result));
      if (result.claim.sale_index) {
        *end++ = ',';
        end = write_decimal(end, *result.claim.sale_index);
      }
    }
    *end++ = ']';
    *end++ = ',';
  }
  output.append(text.data(), end).back() = ']';
}

void append_index_list(std::span<const std::uint16_t> indexes, Bytes& output) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the written part is read.
  std::array<char, kMaxBatchSize * sizeof("999,") + kMaxDecimalSize> text;
  char* end = text.data();
  for (const std::uint16_t index : indexes) {
    end = write_decimal(end, index);
    *end++ = ',';
  }
  output.append(R"("indexes":[)").append(text.data(), end - 1).append("],");
}

// Appends `line` as one chunk. Its size starts with "00", for Connection::withhold_seats.
void append_part(const BatchResults& results, ByteView line, Bytes& output) {
  if (results.is_first_part()) {
    // X-Accel-Buffering keeps nginx from buffering the parts.
    append_response(200, results.get_encoding().style,
                    "Content-Type: application/x-ndjson\r\nX-Accel-Buffering: no\r\n"
                    "Transfer-Encoding: chunked\r\n\r\n",
                    "", output);
  }
  fmt::format_to(std::back_inserter(output), "00{:x}\r\n", line.size());
  output.append(line).append(results.is_last_part() ? "\r\n0\r\n\r\n" : "\r\n");
}

void append_batch_response(const BatchResults& results, Bytes& output) {
  OutcomeTable table(results.size());
  thread_local Bytes body;
  body.assign("{");
  if (Decoder names = results.get_sale_names(); !names.is_empty()) {
    body.append(R"("sale":")").append(names.read<ByteView>()).append(R"(",)");
  }
  const bool is_part = !results.get_indexes().empty();
  if (is_part) {
    append_index_list(results.get_indexes(), body);
  }
  body.append(R"("results":[)");
  append_result_list(results, table, body);
  body.append(R"(,"outcomes":[)");
  for (const KeyResult* result : table.get_outcomes()) {
    append_outcome(*result, results.get_action(), body);
    body.push_back(',');
  }
  body.back() = ']';
  body.append("}\n");
  if (is_part) {
    append_part(results, body, output);
  } else {
    append_json_response(200, results.get_encoding().style, body, output);
  }
}

}  // namespace

BatchEncoding create_http_encoding(http::ResponseStyle style, bool is_list, bool has_sale_name) {
  return {.append_reply = is_list ? append_batch_response : append_single_response,
          .style = static_cast<unsigned>(style.persistence) |
                   (static_cast<unsigned>(style.precondition) << kPreconditionShift) |
                   (style.is_head ? kHeadFlag : 0U) |
                   (unsigned{style.cors_header_id} << kCorsShift),
          .sale_names = has_sale_name ? SaleNames::kFirst : SaleNames::kNone,
          .is_list = is_list,
          .is_incremental = is_list && style.is_incremental};
}

}  // namespace tallytree
