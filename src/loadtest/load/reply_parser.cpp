#include "loadtest/load/reply_parser.h"

#include <fmt/format.h>
#include <strings.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>
#include <utility>

#include "server/api/timestamp.h"
#include "server/pipeline/text.h"

namespace tallytree {
namespace {

// `text` starts with the name of the state.
ReadRecord::State parse_read_state(std::string_view text) {
  return text.starts_with("sold_out") ? ReadRecord::State::kSoldOut
         : text.starts_with("closed") ? ReadRecord::State::kClosed
                                      : ReadRecord::State::kOther;
}

// Limits a RESP token and an HTTP header.
constexpr std::size_t kMaxPartSize = std::size_t{1} << 16U;
// The reply to a batch may have a different outcome for each of its elements.
constexpr std::size_t kMaxBodySize = std::size_t{1} << 20U;

// Returns false for an incomplete reply that may still become valid.
bool report_incomplete_reply(ByteView input) {
  if (input.size() > kMaxPartSize) {
    throw_malformed_reply(input);
  }
  return false;
}

// Parses the decimal number at the start of `text`.
template <typename Integer>
Integer parse_integer(ByteView text) {
  Integer value = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), value).ec != std::errc{}) {
    throw_malformed_reply(text);
  }
  return value;
}

template <typename Integer>
Integer get_integer(const RespToken& token) {
  if (token.type != ':' || !std::in_range<Integer>(token.number)) {
    throw_malformed_reply(token.text);
  }
  return static_cast<Integer>(token.number);
}

bool parse_resp_token(ByteView& input, RespToken& token) {
  std::size_t line_size = 0;
  while (line_size < input.size() && input[line_size] != '\r') {
    ++line_size;
  }
  std::size_t size = line_size + 2;
  if (size > input.size()) {
    return report_incomplete_reply(input);
  }
  token.type = input[0];
  token.text = input.substr(1, line_size - 1);
  if (token.type == ':' || token.type == '$' || token.type == '*') {
    token.number = parse_integer<std::int64_t>(token.text);
  } else if (token.type != '+' && token.type != '-') {
    throw_malformed_reply(input);
  }
  if (token.type == '$' && token.number >= 0) {
    const auto text_size = static_cast<std::size_t>(token.number);
    if (text_size + 2 > input.size() - size) {
      return report_incomplete_reply(input);
    }
    token.text = input.substr(size, text_size);
    size += text_size + 2;
  }
  input.remove_prefix(size);
  return true;
}

// An element of a batch reply has its error as a bulk string.
bool is_error(const RespToken& token) {
  return token.type == '-' || (token.type == '$' && token.number >= 0);
}

struct ErrorCode {
  ByteView resp_prefix;
  ByteView http_code;
  Outcome outcome;
};
constexpr std::array<ErrorCode, 8> kErrorCodes = {{
    {"OVERLOADED", "\"overloaded\"", Outcome::kOverloaded},
    {"TRYAGAIN", "\"unavailable\"", Outcome::kUnavailable},
    {"CLOSED", "\"closed\"", Outcome::kClosed},
    {"VOIDED", "\"voided\"", Outcome::kVoided},
    {"NOTOPEN", "\"not_open\"", Outcome::kNotOpen},
    {"RELEASED", "\"released\"", Outcome::kReturned},
    {"EXPIRED", "\"expired\"", Outcome::kReturned},
    {"CUSTOMERLIMIT", "\"customer_limit\"", Outcome::kCustomerLimit},
}};

Outcome classify_error(ByteView text, ByteView ErrorCode::*prefix) {
  for (const ErrorCode& code : kErrorCodes) {
    if (text.starts_with(code.*prefix)) {
      return code.outcome;
    }
  }
  return Outcome::kRejected;
}

// Returns the number that follows the last `label` in `text`, or 0 if there is no such label.
SeatCount parse_retry_after(ByteView text, ByteView label) {
  const std::size_t index = text.rfind(label);
  return index == ByteView::npos ? 0 : parse_integer<SeatCount>(text.substr(index + label.size()));
}

// Parses the two replies that make up nearly all traffic, in one pass. Returns false for others.
bool parse_common_resp_claim(ByteView& input, ClaimRecord& claim) {
  constexpr ByteView kNullReply = "$-1\r\n";
  constexpr std::size_t kMaxDigitCount = 9;  // Cannot overflow a SeatCount.
  if (input.starts_with(kNullReply)) {
    claim.outcome = Outcome::kSoldOut;
    input.remove_prefix(kNullReply.size());
    return true;
  }
  if (input.size() < kMaxDigitCount + 3 || input[0] != ':') {
    return false;
  }
  SeatCount seat = 0;
  std::size_t index = 1;
  for (; index <= kMaxDigitCount && input[index] >= '0' && input[index] <= '9'; ++index) {
    seat = 10 * seat + static_cast<SeatCount>(input[index] - '0');
  }
  if (index == 1 || input[index] != '\r') {
    return false;
  }
  claim.seat = seat;
  claim.granted_quantity = 1;
  claim.outcome = Outcome::kGranted;
  input.remove_prefix(index + 2);
  return true;
}

// The name of a generated sale ends with its index.
void read_granted_sale(ByteView name, ClaimRecord& claim) {
  if (claim.has_sale_list != 0) {
    claim.sale = parse_integer<SaleIndex>(name.substr(name.rfind('-') + 1));
  }
}

bool parse_resp_claim(ByteView& input, ClaimRecord& claim) {
  ByteView remainder = input;
  RespToken head;
  if (!parse_resp_token(remainder, head)) {
    return false;
  }
  if (head.type == ':') {
    claim.seat = get_integer<SeatCount>(head);
    claim.granted_quantity = 1;
    claim.outcome = Outcome::kGranted;
  } else if (constexpr ByteView kPrefix = "WAITLISTED ";
             is_error(head) && head.text.starts_with(kPrefix)) {
    claim.seat = parse_integer<SeatCount>(head.text.substr(kPrefix.size()));
    claim.outcome = Outcome::kWaitlisted;
  } else if (is_error(head)) {
    claim.outcome = classify_error(head.text, &ErrorCode::resp_prefix);
    claim.seat = parse_retry_after(head.text, " retry_after_ms=");
  } else if (head.number == -1) {
    claim.outcome = Outcome::kSoldOut;
  } else if (head.type == '*' && head.number >= 2 && head.number <= 4) {
    const bool has_sale = remainder.starts_with('$');
    RespToken sale;
    RespToken seat;
    RespToken quantity;
    RespToken expiry;
    if ((has_sale && !parse_resp_token(remainder, sale)) || !parse_resp_token(remainder, seat) ||
        !parse_resp_token(remainder, quantity) ||
        (head.number == (has_sale ? 4 : 3) && !parse_resp_token(remainder, expiry))) {
      return false;
    }
    read_granted_sale(sale.text, claim);
    claim.seat = get_integer<SeatCount>(seat);
    claim.granted_quantity = get_integer<Quantity>(quantity);
    claim.outcome = Outcome::kGranted;
  } else {
    throw_malformed_reply(input);
  }
  input = remainder;
  return true;
}

const RespToken& get_resp_field(const RespReply& reply, ByteView name) {
  for (std::int64_t index = 0; index + 1 < reply.head.number; index += 2) {
    if (reply.elements.at(index).text == name) {
      return reply.elements.at(index + 1);
    }
  }
  throw std::runtime_error(fmt::format("a gateway's reply lacks the field '{}'", name));
}

ReadRecord convert_resp_read(const RespReply& reply) {
  ReadRecord read;
  if (reply.head.type == '-') {
    read.outcome = classify_error(reply.head.text, &ErrorCode::resp_prefix);
    return read;
  }
  if (reply.head.type != '*') {
    throw_malformed_reply(reply.head.text);
  }
  read.count = get_integer<SeatCount>(get_resp_field(reply, "count"));
  read.granted = get_integer<SeatCount>(get_resp_field(reply, "granted"));
  read.gaps = get_integer<SeatCount>(get_resp_field(reply, "gaps"));
  read.unconfirmed = get_integer<SeatCount>(get_resp_field(reply, "unconfirmed"));
  read.state = parse_read_state(get_resp_field(reply, "state").text);
  read.outcome = Outcome::kGranted;
  return read;
}

bool parse_resp_read(ByteView& input, ReadRecord& read) {
  // Reads that a gateway has merged get identical replies, which are parsed once.
  thread_local Bytes last_reply;
  thread_local ReadRecord last_read;
  if (last_reply.empty() || !input.starts_with(last_reply)) {
    ByteView remainder = input;
    thread_local RespReply reply;  // Reused, since initializing it costs as much as parsing.
    if (!parse_resp_reply(remainder, reply)) {
      return false;
    }
    last_read = convert_resp_read(reply);
    last_reply = input.substr(0, input.size() - remainder.size());
  }
  last_read.scheduled_at = read.scheduled_at;
  last_read.sent_at = read.sent_at;
  last_read.sale = read.sale;
  read = last_read;
  input.remove_prefix(last_reply.size());
  return true;
}

// Returns false, with no effect, unless `name` is that of a status in either case.
bool read_hold_status(ByteView name, HoldRecord& record) {
  const auto* match =
      std::find_if(kHoldStatusNames.begin(), kHoldStatusNames.end(),
                   [name](ByteView other) { return equals_ignoring_case(name, other); });
  if (match != kHoldStatusNames.end()) {
    record.status = static_cast<HoldStatus>(match - kHoldStatusNames.begin());
    record.outcome = Outcome::kGranted;
  }
  return match != kHoldStatusNames.end();
}

// Returns the text from the value that follows `quoted_name`, which includes the colon.
ByteView get_json_field(ByteView body, ByteView quoted_name) {
  // The search starts at the name's first letter, which is rarer than a quotation mark.
  const ByteView needle = quoted_name.substr(1);
  std::size_t index = 0;
  do {
    index = body.find(needle, index + 1);
  } while (index != ByteView::npos && body[index - 1] != '"');
  if (index == ByteView::npos) {
    throw_malformed_reply(body);
  }
  const ByteView value = body.substr(index + needle.size());
  return value.starts_with(' ') ? value.substr(1) : value;
}

ByteView get_json_string(ByteView object, ByteView quoted_name) {
  const ByteView value = get_json_field(object, quoted_name);
  return value.starts_with('"') ? value.substr(1, value.find('"', 1) - 1) : ByteView();
}

Outcome classify_http_error(ByteView body) {
  const ByteView code = get_json_field(body, "\"code\":");
  return code.starts_with("\"sold_out\"") ? Outcome::kSoldOut
                                          : classify_error(code, &ErrorCode::http_code);
}

void read_json_fields(ByteView body, ClaimRecord& claim) {
  read_granted_sale(claim.has_sale_list != 0 ? get_json_string(body, "\"sale\":") : "", claim);
  claim.seat = parse_integer<SeatCount>(get_json_field(body, "\"seat\":"));
  claim.granted_quantity = parse_integer<Quantity>(get_json_field(body, "\"quantity\":"));
}

void read_json_fields(ByteView body, ReadRecord& read) {
  read.count = parse_integer<SeatCount>(get_json_field(body, "\"count\":"));
  read.granted = parse_integer<SeatCount>(get_json_field(body, "\"granted\":"));
  read.gaps = parse_integer<SeatCount>(get_json_field(body, "\"gaps\":"));
  read.unconfirmed = parse_integer<SeatCount>(get_json_field(body, "\"unconfirmed\":"));
  const std::string_view state = get_json_field(body, "\"state\":");
  read.state = parse_read_state(state.substr(state.starts_with('"') ? 1 : 0));
}

template <typename Record>
bool parse_http_record(ByteView& input, Record& record) {
  HttpReply reply;
  if (!parse_http_reply(input, reply)) {
    return false;
  }
  if (reply.is_success) {
    read_json_fields(reply.body, record);
    record.outcome = Outcome::kGranted;
  } else {
    record.outcome = reply.is_accepted ? Outcome::kWaitlisted : classify_http_error(reply.body);
    if constexpr (std::is_same_v<Record, ClaimRecord>) {
      if (reply.is_accepted) {
        record.seat = parse_integer<SeatCount>(get_json_field(reply.body, "\"position\":"));
      } else if (!is_answer(record.outcome)) {
        record.seat = parse_retry_after(reply.body, "\"retry_after_ms\":");
      }
    }
  }
  return true;
}

// Refusals repeat byte for byte, so only one that differs from the previous one is parsed.
template <bool (*kParseClaim)(ByteView&, ClaimRecord&)>
bool parse_repeated_claim(ByteView& input, ClaimRecord& claim) {
  struct Refusal {
    Bytes text;
    Outcome outcome = Outcome::kRejected;
    SeatCount retry_after_ms = 0;
  };
  thread_local Refusal last;
  if (!last.text.empty() && input.starts_with(last.text)) {
    claim.outcome = last.outcome;
    claim.seat = last.retry_after_ms;
    input.remove_prefix(last.text.size());
    return true;
  }
  const ByteView start = input;
  if (!kParseClaim(input, claim)) {
    return false;
  }
  if (claim.outcome != Outcome::kGranted && claim.outcome != Outcome::kWaitlisted) {
    last.text = start.substr(0, start.size() - input.size());
    last.outcome = claim.outcome;
    last.retry_after_ms = claim.seat;
  }
  return true;
}

template <typename Record>
bool parse_single_resp_reply(ByteView& input, Record& record) {
  if (input.starts_with('+')) {
    throw_malformed_reply(input);
  }
  return parse_resp_element(input, record);
}

// Returns HoldRecord::seat_checksum for the `seats` of `object`.
std::uint64_t hash_json_seats(ByteView object) {
  constexpr ByteView kPrefix = "\"seats\":[";
  const std::size_t index = object.find(kPrefix);
  std::uint64_t checksum = 0;
  ByteView text = index == ByteView::npos ? ByteView() : object.substr(index + kPrefix.size());
  for (text = text.substr(0, text.find(']')); !text.empty();) {
    const ByteView field = text.substr(0, text.find(','));
    std::uint64_t seat = 0;
    if (std::from_chars(field.data(), field.data() + field.size(), seat).ec != std::errc{}) {
      throw_malformed_reply(object);
    }
    checksum += hash_number(seat);
    text.remove_prefix(std::min(text.size(), field.size() + 1));
  }
  return checksum;
}

}  // namespace

void throw_malformed_reply(ByteView input) {
  throw std::runtime_error(
      fmt::format("a gateway sent a malformed reply: {:?}", input.substr(0, 200)));
}

bool parse_http_reply(ByteView& input, HttpReply& reply) {
  constexpr ByteView kLengthHeader = "content-length:";
  std::optional<std::size_t> body_size;
  ByteView remainder = input;
  for (bool is_header_end = false; !is_header_end;) {
    const std::size_t line_size = remainder.find('\n');
    if (line_size == ByteView::npos) {
      return report_incomplete_reply(input);
    }
    if (line_size > kLengthHeader.size() && remainder[kLengthHeader.size() - 1] == ':' &&
        strncasecmp(remainder.data(), kLengthHeader.data(), kLengthHeader.size()) == 0) {
      body_size = parse_integer<std::size_t>(
          remainder.substr(remainder.find_first_not_of(' ', kLengthHeader.size())));
    }
    is_header_end = line_size == 1;
    remainder.remove_prefix(line_size + 1);
  }
  if (!body_size || *body_size > kMaxBodySize || !input.starts_with("HTTP/1.1 ")) {
    throw_malformed_reply(input);
  }
  if (*body_size > remainder.size()) {
    return false;
  }
  reply = {input.starts_with("HTTP/1.1 200"), input.starts_with("HTTP/1.1 202"),
           remainder.substr(0, *body_size)};
  input = remainder.substr(*body_size);
  return true;
}

ByteView read_outcome(ByteView object, ClaimRecord& claim) {
  constexpr ByteView kExpiryName = "\"expires_at\":";
  const ByteView code = get_json_string(object, "\"code\":");
  if (code == "granted") {
    claim.outcome = Outcome::kGranted;
    claim.granted_quantity = parse_integer<Quantity>(get_json_field(object, "\"quantity\":"));
    return object.find(kExpiryName) == ByteView::npos ? ByteView()
                                                      : get_json_string(object, kExpiryName);
  }
  claim.outcome = code == "waitlisted" ? Outcome::kWaitlisted : classify_http_error(object);
  claim.seat = parse_retry_after(object, "\"retry_after_ms\":");
  return {};
}

ByteView read_outcome(ByteView object, HoldRecord& record) {
  const ByteView code = get_json_string(object, "\"code\":");
  if (!read_hold_status(code == "ok" ? get_json_string(object, "\"status\":") : code, record)) {
    record.outcome = classify_http_error(object);
  } else if (is_expirable(record.status)) {
    record.expires_at = parse_timestamp(get_json_string(object, "\"expires_at\":")).value_or(0);
  }
  record.seat_checksum = hash_json_seats(object);
  return {};
}

bool parse_resp_reply(ByteView& input, RespReply& reply) {
  ByteView remainder = input;
  if (!parse_resp_token(remainder, reply.head)) {
    return false;
  }
  if (reply.head.type == '*') {
    if (reply.head.number > std::ssize(reply.elements)) {
      throw_malformed_reply(input);
    }
    for (std::int64_t index = 0; index < reply.head.number; ++index) {
      if (!parse_resp_token(remainder, reply.elements.at(index))) {
        return false;
      }
    }
  }
  input = remainder;
  return true;
}

bool parse_resp_element(ByteView& input, ClaimRecord& claim) {
  return parse_common_resp_claim(input, claim) ||
         parse_repeated_claim<parse_resp_claim>(input, claim);
}

bool parse_reply_tag(ByteView& input, std::uint32_t& tag) {
  constexpr ByteView kPairHeader = "*2\r\n";
  if (input.size() < kPairHeader.size()) {
    return false;
  }
  if (!input.starts_with(kPairHeader)) {
    throw_malformed_reply(input);
  }
  ByteView remainder = input.substr(kPairHeader.size());
  RespToken token;
  if (!parse_resp_token(remainder, token)) {
    return false;
  }
  tag = get_integer<std::uint32_t>(token);
  input = remainder;
  return true;
}

bool parse_reply(ClientProtocol protocol, ByteView& input, ClaimRecord& claim) {
  return protocol == ClientProtocol::kResp
             ? parse_single_resp_reply(input, claim)
             : parse_repeated_claim<parse_http_record<ClaimRecord>>(input, claim);
}

bool parse_reply(ClientProtocol protocol, ByteView& input, ReadRecord& read) {
  return protocol == ClientProtocol::kResp ? parse_resp_read(input, read)
                                           : parse_http_record(input, read);
}

bool parse_reply(ClientProtocol /*protocol*/, ByteView& input, HoldRecord& record) {
  return parse_single_resp_reply(input, record);
}

bool parse_resp_element(ByteView& input, HoldRecord& record) {
  ByteView remainder = input;
  RespToken token;
  if (!parse_resp_token(remainder, token)) {
    return false;
  }
  HoldRecord result = record;
  result.outcome = Outcome::kRejected;
  result.seat_checksum = 0;
  if (is_error(token) && !read_hold_status(token.text.substr(0, token.text.find(' ')), result)) {
    result.outcome = classify_error(token.text, &ErrorCode::resp_prefix);
  }
  ByteView name;
  std::int64_t unread_seat_count = 0;
  for (std::int64_t count = token.type == '*' ? token.number : 0; count > 0;
       --count, name = token.text) {
    if (!parse_resp_token(remainder, token)) {
      return false;
    }
    if (token.type == '*') {
      count += token.number;
      unread_seat_count = name == "seats" ? token.number : 0;
    } else if (unread_seat_count > 0) {
      --unread_seat_count;
      result.seat_checksum += hash_number(static_cast<std::uint64_t>(token.number));
    } else if (name == "status") {
      read_hold_status(token.text, result);
    } else if (name == "expires_at") {
      result.expires_at = parse_timestamp(token.text).value_or(0);
    }
  }
  record = result;
  input = remainder;
  return true;
}

}  // namespace tallytree
