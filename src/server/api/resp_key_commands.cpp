// The RESP commands that name keys.
#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "server/api/claim_documents.h"
#include "server/api/claim_options.h"
#include "server/api/errors.h"
#include "server/api/key_replies.h"
#include "server/api/resp_connection.h"
#include "server/resp/command_template.h"

namespace tallytree {
namespace {

constexpr std::uint32_t kMaxSimilarClaimCount = 63;

// Stores the argument that follows a key. Returns an error message, or an empty string.
std::string_view parse_value(KeyAction action, std::string_view text, BatchElement& element) {
  if (action == KeyAction::kClaim) {
    element.quantity = static_cast<Quantity>(parse_unsigned(text, 1, kMaxQuantity).value_or(0));
    return element.quantity == 0 ? kInvalidQuantity : "";
  }
  const auto expires_at = parse_timestamp(text);
  element.expires_at = expires_at.value_or(0);
  return expires_at ? "" : kInvalidExpiresAt;
}

std::string_view parse_min_quantity(std::string_view text, BatchElement& claim) {
  claim.min_quantity = static_cast<Quantity>(parse_unsigned(text, 1, kMaxQuantity).value_or(0));
  return claim.min_quantity == 0 ? kInvalidMinQuantity : "";
}

std::string_view parse_waitlist(std::string_view text, BatchElement& claim) {
  claim.waitlist = text == "0" || text == "1" ? std::optional(text == "1") : std::nullopt;
  return claim.waitlist || equals_ignoring_case(text, "default")
             ? ""
             : "waitlist must be 1, 0 or default";
}

std::string_view parse_claim_option(std::string_view name, std::string_view value,
                                    BatchElement& claim) {
  return equals_ignoring_case(name, "minquantity") ? parse_min_quantity(value, claim)
         : equals_ignoring_case(name, "waitlist")  ? parse_waitlist(value, claim)
                                                   : "the options are MINQUANTITY and WAITLIST";
}

// Returns the first message that is not empty.
std::string_view find_first_error(std::initializer_list<std::string_view> errors) {
  const auto* error = std::ranges::find_if_not(errors, &std::string_view::empty);
  return error == errors.end() ? "" : *error;
}

std::string_view assign_key(std::string_view key, BatchElement& element) {
  element.key = key;
  return is_valid_key(key) ? "" : kInvalidKey;
}

}  // namespace

void RespConnection::submit_key_command(KeyAction action, bool has_value, KeyList list) {
  const bool has_many_sales = list == KeyList::kManySales;
  // The index of the first element's first argument, and the number of arguments of an element.
  const std::size_t first_index = has_many_sales ? 1 : 2;
  const std::size_t stride = 1 + (has_many_sales ? 1 : 0) + (has_value ? 1 : 0);
  const std::size_t argument_count = get_argument_count();
  if (list == KeyList::kOneKey && argument_count > first_index + stride) {
    return claim_with_options(first_index + stride,
                              has_value ? RespShape::kSeatRange : RespShape::kSeat);
  }
  if (argument_count > first_index + stride * kMaxBatchSize) {
    return add_error("ERR", kInvalidBatchSize);
  }
  boost::container::static_vector<BatchElement, kMaxBatchSize> elements;
  for (std::size_t index = first_index; index < argument_count;) {
    if (index + stride > argument_count) {
      return add_error("ERR",
                       "wrong number of arguments: the last element has no key, quantity or time");
    }
    BatchElement& element = elements.emplace_back();
    element.sale = get_argument(has_many_sales ? index++ : 1);
    if ((has_many_sales || elements.size() == 1) && !check_sale_name(element.sale)) {
      return;
    }
    element.key = get_argument(index++);
    const std::string_view error = !is_valid_key(element.key) ? kInvalidKey
                                   : has_value ? parse_value(action, get_argument(index++), element)
                                               : "";
    if (!error.empty()) {
      return add_error("ERR", error);
    }
  }
  const RespShape shape = action != KeyAction::kClaim ? RespShape::kDocument
                          : has_value                 ? RespShape::kSeatRange
                                                      : RespShape::kSeat;
  const KeyBatch batch{action, {elements.data(), elements.size()}};
  const BatchEncoding encoding = create_resp_encoding(shape, version_, list != KeyList::kOneKey);
  if (!submit_batch(batch, encoding)) {
    refuse_similar_claims(batch, encoding);
  }
}

void RespConnection::refuse_similar_claims(const KeyBatch& claim, const BatchEncoding& encoding) {
  const resp::CommandTemplate command(input_.substr(0, consumed_size_), parser_, 2);
  std::size_t size = consumed_size_;
  std::uint32_t count = 0;
  // Like a batch, they exceed the connection's limits by a bounded count.
  for (; count < kMaxSimilarClaimCount; ++count) {
    const auto match = command.match_command(input_.substr(size));
    if (!match || !is_valid_key(match->argument)) {
      break;
    }
    size += match->command_size;
  }
  if (count != 0 && try_repeat_refusal(claim, encoding, count)) {
    consumed_size_ = size;
  }
}

void RespConnection::claim_with_options(std::size_t option_index, RespShape shape) {
  const bool has_sale_list = shape == RespShape::kNamedSeatRange;
  BatchElement claim{.sale = get_argument(1), .has_sale_list = has_sale_list};
  std::string_view error = find_first_error(
      {has_sale_list                    ? find_sale_list_error(claim.sale)
       : is_valid_sale_name(claim.sale) ? ""
                                        : kInvalidSaleName,
       assign_key(get_argument(2), claim),
       shape == RespShape::kSeat ? "" : parse_value(KeyAction::kClaim, get_argument(3), claim),
       (get_argument_count() - option_index) % 2 == 0
           ? ""
           : "wrong number of arguments: the last option has no value"});
  for (std::size_t index = option_index; error.empty() && index < get_argument_count();
       index += 2) {
    error = parse_claim_option(get_argument(index), get_argument(index + 1), claim);
  }
  error = find_first_error({error, find_option_error(claim)});
  if (!error.empty()) {
    return add_error("ERR", error);
  }
  submit_batch({KeyAction::kClaim, {&claim, 1}}, create_resp_encoding(shape, version_, false));
}

void RespConnection::claim_with_option_columns() {
  constexpr std::size_t kStride = 5;
  const std::size_t argument_count = get_argument_count();
  if ((argument_count - 1) % kStride != 0) {
    return add_error("ERR",
                     "wrong number of arguments: each element is sale key quantity min_quantity "
                     "waitlist");
  }
  if (argument_count - 1 > kStride * kMaxBatchSize) {
    return add_error("ERR", kInvalidBatchSize);
  }
  boost::container::static_vector<BatchElement, kMaxBatchSize> claims;
  for (std::size_t index = 1; index < argument_count; index += kStride) {
    BatchElement& claim = claims.emplace_back();
    // The elements of a braced list are evaluated in order.
    const std::string_view error = find_first_error(
        {assign_claim_sale(get_argument(index), claim), assign_key(get_argument(index + 1), claim),
         parse_value(KeyAction::kClaim, get_argument(index + 2), claim),
         parse_min_quantity(get_argument(index + 3), claim),
         parse_waitlist(get_argument(index + 4), claim), find_option_error(claim)});
    if (!error.empty()) {
      return add_error("ERR", error);
    }
  }
  submit_batch({KeyAction::kClaim, {claims.data(), claims.size()}},
               create_resp_encoding(RespShape::kNamedSeatRange, version_, true));
}

void RespConnection::void_key() {
  if (check_sale_name(get_argument(1))) {
    submit_void<VoidKey>(get_argument(1));
  }
}

void RespConnection::void_listed_key() {
  if (const std::string_view error = find_sale_list_error(get_argument(1)); !error.empty()) {
    return add_error("ERR", error);
  }
  submit_void<VoidListedKey>(get_argument(1));
}

template <class VoidOperation>
void RespConnection::submit_void(std::string_view sale) {
  const VoidOperation operation{std::string(sale), std::string(get_argument(2)),
                                get_credential()->get_name(),
                                !get_credential()->has_access(Access::kAdmin)};
  if (!is_valid_key(operation.key)) {
    return add_error("ERR", kInvalidKey);
  }
  submit_operation(operation, [sale = std::string(sale), key = operation.key,
                               version = version_](const OperationResult& result) {
    if (result.status != Status::kOk && result.status != Status::kGranted) {
      return encode_resp_error(describe_error(result.status));
    }
    Bytes output;
    write_voided_key(sale, key, result, RespDocumentWriter(output, version));
    return output;
  });
}

}  // namespace tallytree
