// The RESP commands that name keys.
#include <boost/container/static_vector.hpp>

#include "server/api/claim_documents.h"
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

}  // namespace

void RespConnection::submit_key_command(KeyAction action, bool has_value, KeyList list) {
  const bool has_many_sales = list == KeyList::kManySales;
  // The index of the first element's first argument, and the number of arguments of an element.
  const std::size_t first_index = has_many_sales ? 1 : 2;
  const std::size_t stride = 1 + (has_many_sales ? 1 : 0) + (has_value ? 1 : 0);
  const std::size_t argument_count = get_argument_count();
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

void RespConnection::void_key() {
  const VoidKey operation{std::string(get_argument(1)), std::string(get_argument(2)),
                          get_credential()->get_name(),
                          !get_credential()->has_access(Access::kAdmin)};
  if (!check_sale_name(operation.sale)) {
    return;
  }
  if (!is_valid_key(operation.key)) {
    return add_error("ERR", kInvalidKey);
  }
  submit_operation(operation, [operation, version = version_](const OperationResult& result) {
    if (result.status != Status::kOk && result.status != Status::kGranted) {
      return encode_resp_error(describe_error(result.status));
    }
    Bytes output;
    write_voided_key(operation.sale, operation.key, result, RespDocumentWriter(output, version));
    return output;
  });
}

}  // namespace tallytree
