#include "server/api/batch_parser.h"

#include <fmt/format.h>

#include <boost/json/basic_parser_impl.hpp>
#include <cmath>
#include <forward_list>
#include <functional>
#include <vector>

#include "server/api/errors.h"
#include "server/api/http_requests.h"
#include "server/api/timestamp.h"

namespace tallytree {
namespace {

namespace json = boost::json;
using json::error_code;
using Text = json::string_view;

// Fills `elements` from the events of Boost.JSON's parser, with no document in between.
class BatchHandler {
 public:
  // NOLINTBEGIN(readability-identifier-naming): Boost.JSON defines these names.
  static constexpr std::size_t max_array_size = SIZE_MAX;
  static constexpr std::size_t max_object_size = SIZE_MAX;
  static constexpr std::size_t max_string_size = SIZE_MAX;
  static constexpr std::size_t max_key_size = SIZE_MAX;
  // NOLINTEND(readability-identifier-naming)

  BatchHandler(KeyAction action, ByteView body, std::vector<BatchElement>& elements)
      : action_(action), body_(body), elements_(elements) {}

  bool on_object_begin(error_code& /*error*/) const { return check_shape(count_ == nullptr); }
  bool on_key(Text text, std::size_t /*size*/, error_code& /*error*/) {
    const std::string_view name = finish_string(text);
    if (name != "keys" && (name.empty() || name != get_value_name())) {
      throw InvalidRequest(fmt::format("unknown field \"{}\"", name.substr(0, 64)));
    }
    std::optional<std::size_t>& count = name == "keys" ? key_count_ : value_count_;
    check_shape(!count);
    count_ = &count.emplace(0);
    return true;
  }
  bool on_array_begin(error_code& /*error*/) {
    return check_shape(count_ != nullptr && !std::exchange(is_in_array_, true));
  }
  bool on_array_end(std::size_t /*size*/, error_code& /*error*/) {
    is_in_array_ = false;
    return true;
  }
  bool on_string(Text text, std::size_t /*size*/, error_code& /*error*/) {
    BatchElement& element = get_next_element();
    if (is_in_keys()) {
      element.key = finish_string(text);
      return check_condition(is_valid_key(element.key), kInvalidKey);
    }
    check_condition(action_ == KeyAction::kConfirm, kInvalidQuantity);
    const std::string_view time_text = finish_string(text);
    // The keys of one cut share their time.
    if (time_text != std::exchange(previous_time_text_, time_text)) {
      previous_time_ = parse_timestamp(time_text);
    }
    element.expires_at = previous_time_.value_or(0);
    return check_condition(previous_time_.has_value(), kInvalidExpiresAt);
  }
  // As in JSON Schema, 2.0 is an integer.
  bool on_double(double number, Text /*text*/, error_code& /*error*/) {
    BatchElement& element = get_next_element();
    check_condition(!is_in_keys(), kInvalidKey);
    check_condition(action_ == KeyAction::kClaim, kInvalidExpiresAt);
    check_condition(number >= 1 && number <= kMaxQuantity && number == std::floor(number),
                    kInvalidQuantity);
    element.quantity = static_cast<Quantity>(number);
    return true;
  }
  bool on_document_end(error_code& /*error*/) const {
    check_condition(key_count_ > 0U, kInvalidBatchSize);
    if ((value_count_ || action_ == KeyAction::kConfirm) && value_count_ != key_count_) {
      throw InvalidRequest(fmt::format("{} must have one element per key", get_value_name()));
    }
    return true;
  }

  bool on_int64(std::int64_t number, Text text, error_code& error) {
    return on_double(static_cast<double>(number), text, error);
  }
  // Like 0, these three are valid nowhere.
  bool on_uint64(std::uint64_t /*number*/, Text text, error_code& error) {
    return on_double(0, text, error);
  }
  bool on_bool(bool /*value*/, error_code& error) { return on_double(0, {}, error); }
  bool on_null(error_code& error) { return on_double(0, {}, error); }
  bool on_string_part(Text text, std::size_t /*size*/, error_code& /*error*/) {
    partial_string_.append(text.data(), text.size());
    return true;
  }
  bool on_key_part(Text text, std::size_t size, error_code& error) {
    return on_string_part(text, size, error);
  }
  static bool on_document_begin(error_code& /*error*/) { return true; }
  static bool on_object_end(std::size_t /*size*/, error_code& /*error*/) { return true; }
  static bool on_number_part(Text /*text*/, error_code& /*error*/) { return true; }
  static bool on_comment_part(Text /*text*/, error_code& /*error*/) { return true; }
  static bool on_comment(Text /*text*/, error_code& /*error*/) { return true; }

 private:
  static bool check_condition(bool condition, std::string_view detail) {
    if (!condition) {
      throw InvalidRequest(detail);
    }
    return true;
  }
  static bool check_shape(bool condition) {
    return check_condition(condition,
                           "the body must be a JSON object with one flat array in each field");
  }
  [[nodiscard]] std::string_view get_value_name() const {
    return action_ == KeyAction::kClaim     ? "quantities"
           : action_ == KeyAction::kConfirm ? "expires_at"
                                            : "";
  }
  [[nodiscard]] bool is_in_keys() const { return key_count_ && count_ == &*key_count_; }

  BatchElement& get_next_element() {
    check_shape(is_in_array_);
    const std::size_t index = (*count_)++;
    check_condition(index < kMaxBatchSize, kInvalidBatchSize);
    return index < elements_.size() ? elements_[index] : elements_.emplace_back();
  }

  // Only a string with an escape sequence is copied.
  std::string_view finish_string(Text last_part) {
    const std::less<> is_before;
    if (partial_string_.empty() && is_before(body_.data(), last_part.data()) &&
        is_before(last_part.data(), body_.data() + body_.size())) {
      return last_part;
    }
    thread_local std::forward_list<Bytes> copies;
    if (!std::exchange(has_copies_, true)) {
      copies.clear();
    }
    return copies.emplace_front(std::exchange(partial_string_, {}))
        .append(last_part.data(), last_part.size());
  }

  KeyAction action_;
  ByteView body_;
  std::vector<BatchElement>& elements_;
  // The elements so far of each field that has begun.
  std::optional<std::size_t> key_count_;
  std::optional<std::size_t> value_count_;
  // That of the current field. Null before the first one.
  std::size_t* count_ = nullptr;
  bool is_in_array_ = false;
  bool has_copies_ = false;
  Bytes partial_string_;
  std::string_view previous_time_text_;
  std::optional<WallTime> previous_time_;
};

}  // namespace

std::span<const BatchElement> parse_batch_body(KeyAction action, ByteView body) {
  thread_local std::vector<BatchElement> elements;
  elements.clear();
  json::basic_parser<BatchHandler> parser(json::parse_options(), action, body, elements);
  error_code error;
  if (parser.write_some(false, body.data(), body.size(), error) != body.size() && !error) {
    error = json::error::extra_data;
  }
  if (error) {
    throw InvalidRequest("the body is not valid JSON: " + error.message());
  }
  return elements;
}

}  // namespace tallytree
