// The only file that includes Beast's parser.

// Beast 1.81 asserts that a last chunk has 5 bytes, which valid input violates when it arrives in
// parts. The code after the assertion handles that case.
#define BOOST_DISABLE_ASSERTS

#include "server/http/request_parser.h"

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/tree/client_timeout.h"
#include "server/http/gzip.h"
#include "server/http/request_target.h"
#include "server/http/request_template.h"
#include "server/pipeline/text.h"

namespace tallytree::http {
namespace {

namespace beast = boost::beast;
using beast::error_code;
using Text = beast::string_view;
using VariableKind = RequestTemplate::VariableKind;

constexpr std::size_t kMaxIdleStorageSize = 1024;
// Enough for a client that mixes claims, confirmations, releases and reads on one connection.
constexpr std::size_t kMaxTemplateCount = 4;

constexpr Problem kTargetTooLong{414, "too_large", "the request line exceeds 16384 bytes"};
constexpr Problem kHeaderTooLarge{431, "too_large", "the request header exceeds 16384 bytes"};
constexpr Problem kBodyTooLarge{413, "too_large", "the request body exceeds 4096 bytes"};
constexpr Problem kLargeBodyTooLarge{413, "too_large", "the request body exceeds 1048576 bytes"};

Method convert_method(beast::http::verb verb) {
  switch (verb) {
    case beast::http::verb::get:
    case beast::http::verb::head:
      return Method::kGet;
    case beast::http::verb::put:
      return Method::kPut;
    case beast::http::verb::post:
      return Method::kPost;
    case beast::http::verb::delete_:
      return Method::kDelete;
    case beast::http::verb::patch:
      return Method::kPatch;
    case beast::http::verb::options:
      return Method::kOptions;
    default:
      return Method::kOther;
  }
}

// Returns a copy of `input` with HTTP/1.1 in place of a higher minor version (RFC 9110, section
// 2.5), which Beast refuses. Precondition: `input` starts with a valid method and target.
Bytes lower_minor_version(ByteView input) {
  constexpr ByteView kPrefix = " HTTP/1.";
  Bytes copy(input);
  const std::size_t prefix_index = input.find(' ', input.find(' ') + 1);
  const std::size_t digit_index = prefix_index + kPrefix.size();
  if (digit_index < input.size() && input.substr(prefix_index).starts_with(kPrefix) &&
      input[digit_index] >= '2' && input[digit_index] <= '9') {
    copy[digit_index] = '1';
  }
  return copy;
}

// Returns nullopt for a field whose value a template must compare.
std::optional<VariableKind> find_variable_kind(beast::http::field field) {
  using Field = beast::http::field;
  switch (field) {
    case Field::connection:
    case Field::expect:
    case Field::host:
    case Field::if_match:
    case Field::if_none_match:
    case Field::proxy_connection:
    case Field::transfer_encoding:
    case Field::upgrade:
      return std::nullopt;
    case Field::authorization:
      return VariableKind::kAuthorization;
    case Field::origin:
      return VariableKind::kOrigin;
    case Field::content_length:
      return VariableKind::kContentLength;
    default:
      return VariableKind::kIgnored;
  }
}

// `tags` is the value of If-None-Match. No tag contains a quote.
void update_cached_tag(std::string_view tags, std::optional<std::uint64_t>& cached_tag) {
  for (std::size_t begin = tags.find('"'); begin != std::string_view::npos;
       begin = tags.find('"')) {
    const std::size_t end = tags.find('"', begin + 1);
    if (end == std::string_view::npos) {
      return;
    }
    if (const auto tag =
            parse_unsigned(tags.substr(begin + 1, end - begin - 1), 0, UINT64_MAX, 16)) {
      cached_tag = tag;
    }
    tags.remove_prefix(end + 1);
  }
}

std::size_t select_body_limit(const LargeBodyPolicy& allows_large_body, const Request& request) {
  return allows_large_body && request.method == Method::kPost && allows_large_body(request.path)
             ? kMaxLargeBodySize
             : kMaxBodySize;
}

// Copies of a request's parts. The strings keep their capacity between requests.
struct RequestStorage {
  std::string target;
  std::string authorization;
  std::string origin;
  std::string idempotency_key;
  Bytes body;

  [[nodiscard]] std::size_t get_capacity() const {
    return target.capacity() + authorization.capacity() + origin.capacity() +
           idempotency_key.capacity() + body.capacity();
  }
};

// Beast's parser for one request, with the checks of RFC 9112 that Beast leaves to its user.
class MessageParser final : public beast::http::basic_parser<true> {
 public:
  MessageParser(RequestStorage& storage, const LargeBodyPolicy& allows_large_body)
      : storage_(storage), allows_large_body_(allows_large_body) {
    header_limit(kMaxHeaderSize);
    body_limit(kMaxBodySize);
    storage_.origin.clear();
    storage_.body.clear();
  }

  [[nodiscard]] bool expects_continue() const { return expects_continue_ && !is_http_1_0_; }
  [[nodiscard]] std::size_t get_body_limit() const { return body_limit_; }
  [[nodiscard]] const Problem& get_body_problem() const {
    return body_limit_ == kMaxBodySize ? kBodyTooLarge : kLargeBodyTooLarge;
  }
  [[nodiscard]] bool has_request_line() const { return has_request_line_; }
  [[nodiscard]] bool is_head() const { return verb_ == beast::http::verb::head; }
  [[nodiscard]] const std::optional<Problem>& get_problem() const { return problem_; }

  [[nodiscard]] Request create_request() const {
    Request request{.method = convert_method(verb_), .is_http_1_0 = is_http_1_0_};
    request.style.is_head = is_head();
    request.style.accepts_gzip = accepts_gzip_;
    request.style.is_incremental = prefers_incremental_ && !is_http_1_0_;
    if (!keep_alive()) {
      request.style.persistence = Persistence::kClose;
    } else if (is_http_1_0_) {
      request.style.persistence = Persistence::kKeepAlive;
    }
    set_target(storage_.target, request);
    if (authorization_count_ != 0) {
      request.authorization = storage_.authorization;
    }
    if (idempotency_key_count_ != 0) {
      request.idempotency_key = storage_.idempotency_key;
    }
    request.origin = storage_.origin;
    request.preconditions = preconditions_;
    request.stream_headers = stream_headers_;
    request.timeout = timeout_;
    request.body = storage_.body;
    return request;
  }

  // Returns nullptr if no template can describe the request. The values refer to the input.
  [[nodiscard]] const RequestTemplate::Variables* find_variables() const {
    return chunked() || content_length_count_ > 1 || variables_.size() == variables_.capacity()
               ? nullptr
               : &variables_;
  }

 private:
  void on_request_impl(beast::http::verb verb, Text /*method*/, Text target, int version,
                       error_code& /*error*/) override {
    verb_ = verb;
    is_http_1_0_ = version == 10;
    storage_.target.assign(target.data(), target.size());
    has_request_line_ = true;
    variables_.push_back({VariableKind::kTarget, target});
    if (is_valid_target(target)) {
      Request request{.method = convert_method(verb)};
      set_target(target, request);
      body_limit_ = select_body_limit(allows_large_body_, request);
      body_limit(body_limit_);
    }
    // The authority form and the asterisk form are valid, and match no route.
    if (!is_valid_target(target) && verb != beast::http::verb::connect &&
        (verb != beast::http::verb::options || target != "*")) {
      problem_ =
          Problem{400, "invalid_request", "the request target must be a path or an HTTP URL"};
    }
  }

  void on_field_impl(beast::http::field field, Text name, Text value,
                     error_code& /*error*/) override {
    // Trailer fields must not act as header fields.
    if (is_header_done()) {
      return;
    }
    std::optional<VariableKind> kind = find_variable_kind(field);
    if (field == beast::http::field::content_length) {
      ++content_length_count_;
    } else if (field == beast::http::field::host) {
      ++host_count_;
      if (!is_valid_authority(value)) {
        problem_ = Problem{400, "invalid_request", "the Host header must be HOST or HOST:PORT"};
      }
    } else if (field == beast::http::field::authorization) {
      ++authorization_count_;
      storage_.authorization.assign(value.data(), value.size());
    } else if (field == beast::http::field::origin) {
      storage_.origin.assign(value.data(), value.size());
    } else if (field == beast::http::field::if_match) {
      add_field_line(value, preconditions_.if_match);
    } else if (field == beast::http::field::if_none_match) {
      add_field_line(value, preconditions_.if_none_match);
      update_cached_tag(value, preconditions_.cached_tag);
    } else if (field == beast::http::field::accept_encoding &&
               convert_method(verb_) == Method::kGet) {
      accepts_gzip_ = accepts_gzip_ || accepts_gzip(value);
      kind.reset();
    } else if (field == beast::http::field::expect) {
      expects_continue_ = equals_ignoring_case(value, "100-continue");
    } else if (field == beast::http::field::transfer_encoding) {
      // Beast would take the body of another coding for the next request.
      if (is_http_1_0_ || !equals_ignoring_case(value, "chunked")) {
        problem_ = Problem{400, "invalid_request", "Transfer-Encoding must be chunked in HTTP/1.1"};
      }
    } else if (equals_ignoring_case(name, "idempotency-key")) {
      ++idempotency_key_count_;
      storage_.idempotency_key.assign(value.data(), value.size());
      kind = VariableKind::kIdempotencyKey;
    } else if (equals_ignoring_case(name, "sale-version")) {
      const auto version = parse_unsigned(value, 0, UINT64_MAX);
      if (std::exchange(preconditions_.sale_version, version) || !version) {
        problem_ = Problem{400, "invalid_request", "Sale-Version must be one unsigned integer"};
      }
      kind.reset();
    } else if (equals_ignoring_case(name, "heartbeat-interval-ms")) {
      if (const auto interval_ms = parse_unsigned(value, 250, 15'000)) {
        stream_headers_.heartbeat_interval = std::chrono::milliseconds(*interval_ms);
      } else {
        problem_ = Problem{400, "invalid_request", "Heartbeat-Interval-Ms must be 250 to 15000"};
      }
      kind.reset();
    } else if (equals_ignoring_case(name, "request-timeout-ms")) {
      const auto timeout_ms = parse_unsigned(value, 1, kMaxClientTimeoutMs);
      if (std::exchange(timeout_, std::chrono::milliseconds(timeout_ms.value_or(0))) ||
          !timeout_ms) {
        problem_ = Problem{400, "invalid_request",
                           "Request-Timeout-Ms must be one integer from 1 to 2147483647"};
      }
      kind.reset();
    } else if (equals_ignoring_case(name, "prefer")) {
      stream_headers_.is_interval_required = equals_ignoring_case(value, "handling=strict");
      prefers_incremental_ =
          prefers_incremental_ || beast::http::token_list(value).exists("incremental");
      kind.reset();
    } else if (equals_ignoring_case(name, "last-event-id")) {
      stream_headers_.last_event_id = parse_unsigned(value, 0, UINT64_MAX).value_or(0);
      kind.reset();
    }
    // An ignored field without a value stays a literal.
    if (kind && (kind != VariableKind::kIgnored || !value.empty()) &&
        variables_.size() < variables_.capacity()) {
      variables_.push_back({*kind, value});
    }
  }

  void on_header_impl(error_code& /*error*/) override {
    if (host_count_ > 1 || (host_count_ == 0 && !is_http_1_0_)) {
      problem_ = Problem{400, "invalid_request", "the request needs exactly one Host header"};
    } else if (authorization_count_ > 1 || idempotency_key_count_ > 1) {
      problem_ = Problem{400, "invalid_request", "Authorization or Idempotency-Key is repeated"};
    }
  }

  std::size_t on_body_impl(Text bytes, error_code& /*error*/) override {
    storage_.body.append(bytes.data(), bytes.size());
    return bytes.size();
  }

  std::size_t on_chunk_body_impl(std::uint64_t /*remaining_size*/, Text bytes,
                                 error_code& error) override {
    return on_body_impl(bytes, error);
  }

  void on_response_impl(int, Text, int, error_code&) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(std::uint64_t, Text, error_code&) override {}
  void on_finish_impl(error_code&) override {}

  RequestStorage& storage_;
  const LargeBodyPolicy& allows_large_body_;
  std::size_t body_limit_ = kMaxBodySize;
  RequestTemplate::Variables variables_;
  beast::http::verb verb_ = beast::http::verb::unknown;
  bool has_request_line_ = false;
  bool is_http_1_0_ = false;
  bool expects_continue_ = false;
  bool accepts_gzip_ = false;
  bool prefers_incremental_ = false;
  Preconditions preconditions_;
  StreamHeaders stream_headers_;
  std::optional<Duration> timeout_;
  int content_length_count_ = 0;
  int host_count_ = 0;
  int authorization_count_ = 0;
  int idempotency_key_count_ = 0;
  std::optional<Problem> problem_;
};

}  // namespace

class RequestParser::Implementation {
 public:
  ParseResult parse_request(ByteView input) {
    const std::size_t size = message_ ? 0 : parse_with_templates(input);
    return size != 0 ? ParseResult{ParseStatus::kComplete, size} : parse_with_beast(input);
  }

  [[nodiscard]] bool has_partial_request() const { return message_.has_value(); }

  std::size_t release_memory() {
    if (!message_ && storage_.get_capacity() > kMaxIdleStorageSize) {
      // Assigning an empty string would keep the capacity.
      std::exchange(storage_, {});
    }
    std::size_t size = storage_.get_capacity();
    for (const RequestTemplate& request_template : templates_) {
      size += request_template.get_memory_size();
    }
    return size;
  }

  LargeBodyPolicy allows_large_body;
  Request request;
  Problem problem;

 private:
  // Returns the size of the complete request at the start of `input`, or 0 if it needs Beast.
  std::size_t parse_with_templates(ByteView input) {
    for (const RequestTemplate& request_template : templates_) {
      const auto match = request_template.match_header(input.substr(0, kMaxHeaderSize), request);
      if (!match) {
        continue;
      }
      const auto [header_size, target, body_size] = *match;
      if (body_size > input.size() - header_size ||
          (!target.starts_with('/') && !is_valid_target(target))) {
        return 0;
      }
      set_target(target, request);
      request.body = input.substr(header_size, body_size);
      return body_size <= kMaxBodySize || body_size <= select_body_limit(allows_large_body, request)
                 ? header_size + body_size
                 : 0;
    }
    return 0;
  }

  // `bytes` is the whole of `request`, and was parsed at this address.
  void store_template(ByteView bytes) {
    const RequestTemplate::Variables* variables = message_->find_variables();
    const ByteView header = bytes.substr(0, bytes.size() - request.body.size());
    if (variables == nullptr || !RequestTemplate::is_eligible(header, *variables)) {
      return;
    }
    if (templates_.size() < kMaxTemplateCount) {
      templates_.emplace_back();
    }
    // The newest template is tried first, and replaces the oldest.
    std::rotate(templates_.begin(), templates_.end() - 1, templates_.end());
    templates_.front().assign_request(header, *variables, request);
  }

  ParseResult parse_with_beast(ByteView input) {
    const bool is_new_message = !message_;
    std::size_t offset = 0;
    if (is_new_message) {
      // RFC 9112, section 2.2: ignore empty lines before the request line.
      while (input.substr(offset).starts_with("\r\n")) {
        offset += 2;
      }
      if (offset == input.size() || input.substr(offset) == "\r") {
        return {ParseStatus::kIncomplete, offset};
      }
      message_.emplace(storage_, allows_large_body);
      remaining_size_ = kMaxHeaderSize;
    }
    const ParseStatus status = parse_message(input, offset);
    if (status == ParseStatus::kComplete) {
      request = message_->create_request();
      if (is_new_message) {
        store_template(input.substr(0, offset));
      }
      message_.reset();
    }
    return {status, offset};
  }

  // Beast bounds neither chunk headers nor a header that arrives in parts, so `remaining_size_`
  // limits what it is given.
  ParseStatus parse_message(ByteView input, std::size_t& offset) {
    while (!message_->is_done()) {
      const bool is_in_header = !message_->is_header_done();
      const ByteView part = input.substr(offset, remaining_size_);
      const bool is_at_limit = part.size() == remaining_size_;
      error_code error = beast::http::error::need_more;
      if (!part.empty()) {
        const std::size_t size = put_bytes(part, error);
        offset += size;
        remaining_size_ -= size;
      }
      if (error == beast::http::error::need_more && !is_at_limit) {
        return ParseStatus::kIncomplete;
      }
      if (error || message_->get_problem()) {
        // Beast may wait for the whole header before it reports the request line.
        const bool is_in_request_line =
            !message_->has_request_line() && part.find('\n') == ByteView::npos;
        set_problem(error, is_in_request_line ? kTargetTooLong
                           : is_in_header     ? kHeaderTooLarge
                                              : message_->get_body_problem());
        return ParseStatus::kError;
      }
      if (is_in_header) {
        remaining_size_ = message_->get_body_limit() + kMaxFramingSize;
        if (message_->expects_continue() && !message_->is_done() && offset == input.size()) {
          return ParseStatus::kContinue;
        }
      }
    }
    return ParseStatus::kComplete;
  }

  // Returns the consumed size.
  std::size_t put_bytes(ByteView bytes, error_code& error) {
    const std::size_t size = message_->put({bytes.data(), bytes.size()}, error);
    if (error != beast::http::error::bad_version) {
      return size;
    }
    const Bytes copy = lower_minor_version(bytes);
    return message_.emplace(storage_, allows_large_body).put({copy.data(), copy.size()}, error);
  }

  void set_problem(const error_code& error, const Problem& size_problem) {
    request = {.style = {Persistence::kClose, message_->is_head()}};
    if (error == beast::http::error::body_limit) {
      problem = message_->get_body_problem();
    } else if (error == beast::http::error::need_more ||
               error == beast::http::error::header_limit) {
      problem = size_problem;
    } else if (error) {
      detail_ = "malformed HTTP request: " + error.message();
      problem = {400, "invalid_request", detail_};
    } else {
      problem = *message_->get_problem();
    }
  }

  RequestStorage storage_;
  std::optional<MessageParser> message_;
  std::vector<RequestTemplate> templates_;
  // The bytes that the header, or later the body, may still take.
  std::size_t remaining_size_ = 0;
  std::string detail_;
};

RequestParser::RequestParser(LargeBodyPolicy allows_large_body)
    : implementation_(std::make_unique<Implementation>()) {
  implementation_->allows_large_body = std::move(allows_large_body);
}
RequestParser::~RequestParser() = default;

ParseResult RequestParser::parse_request(ByteView input) {
  return implementation_->parse_request(input);
}
bool RequestParser::has_partial_request() const { return implementation_->has_partial_request(); }
const Request& RequestParser::get_request() const { return implementation_->request; }
std::size_t RequestParser::release_memory() { return implementation_->release_memory(); }
const Problem& RequestParser::get_problem() const { return implementation_->problem; }

}  // namespace tallytree::http
