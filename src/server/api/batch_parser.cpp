#include "server/api/batch_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/basic_parser_impl.hpp>
#include <cmath>
#include <forward_list>
#include <functional>
#include <vector>

#include "server/api/claim_options.h"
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

  BatchHandler(KeyAction action, std::string_view sale, ByteView body,
               std::vector<BatchElement>& elements)
      : action_(action), sale_(sale), body_(body), elements_(elements) {}

  bool on_object_begin(error_code& /*error*/) const { return check_shape(count_ == nullptr); }
  bool on_key(Text text, std::size_t /*size*/, error_code& /*error*/) {
    const std::string_view name = finish_string(text);
    const auto* match = std::ranges::find(field_names_, name);
    if (name.empty() || match == field_names_.end()) {
      throw InvalidRequest(fmt::format("unknown field \"{}\"", name.substr(0, 64)));
    }
    field_ = static_cast<Field>(match - field_names_.begin());
    check_shape(!counts_[field_]);
    count_ = &counts_[field_].emplace(0);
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
    if (field_ == kSales) {
      const std::string_view error = assign_claim_sale(finish_string(text), element);
      return check_condition(action_ == KeyAction::kClaim || !element.has_sale_list,
                             kInvalidSaleName) &&
             check_condition(error.empty(), error);
    }
    if (field_ == kKeys) {
      element.key = finish_string(text);
      return check_condition(is_valid_key(element.key), kInvalidKey);
    }
    if (action_ != KeyAction::kConfirm) {
      throw InvalidRequest(get_value_error());
    }
    const std::optional<WallTime> time = parse_timestamp(finish_string(text));
    element.expires_at = time.value_or(0);
    return check_condition(time.has_value(), kInvalidExpiresAt);
  }
  // As in JSON Schema, 2.0 is an integer.
  bool on_double(double number, Text /*text*/, error_code& /*error*/) {
    BatchElement& element = get_next_element();
    if (action_ != KeyAction::kClaim || (field_ != kValues && field_ != kMinQuantities) ||
        number < 1 || number > kMaxQuantity || number != std::floor(number)) {
      throw InvalidRequest(get_value_error());
    }
    (field_ == kValues ? element.quantity : element.min_quantity) = static_cast<Quantity>(number);
    return true;
  }
  bool on_document_end(error_code& /*error*/) const {
    check_condition(counts_[kKeys] > 0U, kInvalidBatchSize);
    const auto check_count = [this](Field field, bool is_required) {
      if ((counts_[field] || is_required) && counts_[field] != counts_[kKeys]) {
        throw InvalidRequest(fmt::format("{} must have one element per key", field_names_[field]));
      }
    };
    check_count(kSales, sale_.empty());
    check_count(kValues, action_ == KeyAction::kConfirm);
    check_count(kMinQuantities, false);
    check_count(kWaitlist, false);
    if (counts_[kMinQuantities] || counts_[kWaitlist]) {
      for (const BatchElement& element : elements_) {
        const std::string_view error = find_option_error(element);
        check_condition(error.empty(), error);
      }
    }
    return true;
  }

  bool on_int64(std::int64_t number, Text text, error_code& error) {
    return on_double(static_cast<double>(number), text, error);
  }
  // Like 0, this is valid nowhere.
  bool on_uint64(std::uint64_t /*number*/, Text text, error_code& error) {
    return on_double(0, text, error);
  }
  bool on_bool(std::optional<bool> value, error_code& /*error*/) {
    get_next_element().waitlist = value;
    return check_condition(field_ == kWaitlist, get_value_error());
  }
  bool on_null(error_code& error) { return on_bool(std::nullopt, error); }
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
  enum Field : std::uint8_t { kKeys, kSales, kValues, kMinQuantities, kWaitlist, kFieldCount };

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
  [[nodiscard]] std::string_view get_option_name(std::string_view name) const {
    return action_ == KeyAction::kClaim ? name : "";
  }
  // Returns the message for an invalid element of the current field.
  [[nodiscard]] std::string_view get_value_error() const {
    const std::array<std::string_view, kFieldCount> errors{
        kInvalidKey, kInvalidSaleName,
        action_ == KeyAction::kClaim ? kInvalidQuantity : kInvalidExpiresAt, kInvalidMinQuantity,
        kInvalidWaitlist};
    return errors[field_];
  }

  BatchElement& get_next_element() {
    check_shape(is_in_array_);
    const std::size_t index = (*count_)++;
    check_condition(index < kMaxBatchSize, kInvalidBatchSize);
    return index < elements_.size() ? elements_[index]
                                    : elements_.emplace_back(BatchElement{sale_});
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
  std::string_view sale_;
  ByteView body_;
  std::vector<BatchElement>& elements_;
  // By Field. Empty for a field that this request does not have.
  std::array<std::string_view, kFieldCount> field_names_{
      "keys", sale_.empty() ? "sales" : "", get_value_name(), get_option_name("min_quantities"),
      get_option_name("waitlist")};
  // The elements so far of each field that has begun.
  std::array<std::optional<std::size_t>, kFieldCount> counts_;
  Field field_ = kKeys;
  // That of the current field. Null before the first one.
  std::size_t* count_ = nullptr;
  bool is_in_array_ = false;
  bool has_copies_ = false;
  Bytes partial_string_;
};

}  // namespace

std::span<const BatchElement> parse_batch_body(KeyAction action, std::string_view sale,
                                               ByteView body) {
  thread_local std::vector<BatchElement> elements;
  elements.clear();
  json::basic_parser<BatchHandler> parser(json::parse_options(), action, sale, body, elements);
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
