#include "loadtest/load/request_encoder.h"

#include <fmt/format.h>

#include "server/api/timestamp.h"

namespace tallytree {
namespace {

// The number of evenly spaced key sizes, if they vary.
constexpr std::size_t kKeySizeCount = 8;

Bytes encode_bulk_string(std::string_view text) {
  return fmt::format("${}\r\n{}\r\n", text.size(), text);
}

// Only the reply of SALE.CLAIMN has expires_at.
Bytes encode_resp_claim(const std::string& sale, const std::string& key, Quantity quantity,
                        bool needs_expiry) {
  return quantity == 1 && !needs_expiry
             ? encode_resp_command({"SALE.CLAIM", sale, key})
             : encode_resp_command({"SALE.CLAIMN", sale, key, std::to_string(quantity)});
}

Bytes encode_http_claim(const std::string& headers, const std::string& sale, const std::string& key,
                        Quantity quantity) {
  const std::string body = quantity == 1 ? "" : fmt::format(R"({{"quantity":{}}})", quantity);
  return fmt::format(
      "POST /v1/sales/{}/claims HTTP/1.1\r\n{}Idempotency-Key: {}\r\n{}Content-Length: "
      "{}\r\n\r\n{}",
      sale, headers, key, body.empty() ? "" : "Content-Type: application/json\r\n", body.size(),
      body);
}

// Returns `text` as an argument of a command, or as an element of a JSON array with its comma.
Bytes encode_batch_string(bool is_resp, std::string_view text) {
  return is_resp ? encode_bulk_string(text) : fmt::format(R"("{}",)", text);
}

// The spaces reserve the digits of Content-Length, so that the body is written in place.
constexpr std::string_view kBatchHeaderEnd = "      \r\n\r\n";

// Replaces the comma after the last element of a JSON array, and appends `suffix`.
void end_json_array(std::string_view suffix, Bytes& output) {
  output.back() = ']';
  output += suffix;
}

}  // namespace

Bytes encode_resp_command(const std::vector<std::string>& arguments) {
  Bytes command = fmt::format("*{}\r\n", arguments.size());
  for (const std::string& argument : arguments) {
    command += encode_bulk_string(argument);
  }
  return command;
}

RequestEncoder::RequestEncoder(ClientProtocol protocol, const std::string& token,
                               std::uint64_t run_id, const std::vector<HistorySale>& sales,
                               const SaleOptions& options, std::size_t max_key_size)
    : is_resp_(protocol == ClientProtocol::kResp),
      has_sale_per_key_(sales.size() > 1),
      has_quantities_(options.max_quantity > 1 ||
                      (is_resp_ && (has_sale_per_key_ || options.hold_seconds != 0))),
      headers_(fmt::format("Host: tallytree\r\nAuthorization: Bearer {}\r\n", token)),
      sales_(sales),
      max_quantity_(options.max_quantity),
      key_size_count_(max_key_size > kKeyTextSize ? kKeySizeCount : 1) {
  std::vector<std::string> keys(key_size_count_, format_key(run_id, {}));
  for (std::size_t index = 0; index < keys.size(); ++index) {
    keys[index].append((max_key_size - kKeyTextSize) * index / (kKeySizeCount - 1), kKeyPadding);
  }
  for (const std::string& key : keys) {
    const Bytes text = encode_batch_string(is_resp_, key);
    batch_keys_.push_back({text, text.size() - text.rfind(key)});
  }
  for (std::size_t quantity = 1; quantity <= max_quantity_; ++quantity) {
    const std::string digits = std::to_string(quantity);
    batch_quantities_.push_back(is_resp_ ? encode_bulk_string(digits) : digits + ",");
  }
  for (const HistorySale& sale : sales) {
    for (std::size_t quantity = 1; quantity <= max_quantity_; ++quantity) {
      for (const std::string& key : keys) {
        const Bytes text =
            is_resp_ ? encode_resp_claim(sale.name, key, quantity, options.hold_seconds != 0)
                     : encode_http_claim(headers_, sale.name, key, quantity);
        claims_.push_back({text, text.size() - text.rfind(key)});
      }
    }
    batch_sales_.push_back(encode_batch_string(is_resp_, sale.name));
    reads_.push_back(is_resp_
                         ? encode_resp_command({"SALE.GET", sale.name})
                         : fmt::format("GET /v1/sales/{} HTTP/1.1\r\n{}\r\n", sale.name, headers_));
  }
  keys_ = std::move(keys);
}

void RequestEncoder::append_request(const HoldRecord& record, Bytes& output) const {
  std::string key = keys_[select_key_size(record.key_index)];
  replace_key_id(key.data(), {record.key_index, record.key_source});
  const std::string& sale = sales_[record.sale].name;
  if (record.action == HoldRecord::Action::kConfirm) {
    output += encode_resp_command(
        {"SALE.CONFIRM", sale, key, std::string(format_timestamp(record.expires_at))});
  } else {
    output += encode_resp_command(
        {record.action == HoldRecord::Action::kRelease ? "SALE.RELEASE" : "SALE.LOOKUP", sale,
         key});
  }
}

void RequestEncoder::append_batch(std::span<ClaimRecord* const> claims, Bytes& output) const {
  const BatchFormat format{"claim", has_quantities_ && !has_sale_per_key_ ? "MCLAIMN" : "MCLAIM",
                           has_quantities_ ? R"(,"quantities":[)" : ""};
  append_batch(format, claims, output);
}

void RequestEncoder::append_batch(std::span<HoldRecord* const> records, Bytes& output) const {
  // By HoldRecord::Action.
  constexpr auto kFormats =
      std::to_array<BatchFormat>({{"lookup", "MLOOKUP", ""},
                                  {"confirm", "MCONFIRM", R"(,"expires_at":[)"},
                                  {"release", "MRELEASE", ""}});
  append_batch(kFormats.at(static_cast<std::size_t>(records.front()->action)), records, output);
}

template <typename Record>
void RequestEncoder::append_batch(const BatchFormat& format, std::span<Record* const> records,
                                  Bytes& output) const {
  is_resp_ ? append_resp_batch(format, records, output)
           : append_http_batch(format, records, output);
}

template <typename Record>
void RequestEncoder::append_resp_batch(const BatchFormat& format, std::span<Record* const> records,
                                       Bytes& output) const {
  const bool has_arguments = !format.argument_array_start.empty();
  const std::size_t sale_count = has_sale_per_key_ ? records.size() : 1;
  fmt::format_to(std::back_inserter(output), "*{}\r\n",
                 1 + sale_count + records.size() * (has_arguments ? 2 : 1));
  output += encode_bulk_string(
      fmt::format("{}.{}", has_sale_per_key_ ? "SALES" : "SALE", format.resp_command));
  for (std::size_t index = 0; index < records.size(); ++index) {
    const Record& record = *records[index];
    if (index < sale_count) {
      output += batch_sales_[record.sale];
    }
    append_batch_key({record.key_index, record.key_source}, output);
    if (has_arguments) {
      append_batch_argument(record, output);
    }
  }
}

template <typename Record>
void RequestEncoder::append_http_batch(const BatchFormat& format, std::span<Record* const> records,
                                       Bytes& output) const {
  fmt::format_to(std::back_inserter(output),
                 "POST /v1{}/batch/{} HTTP/1.1\r\n{}Content-Type: application/json\r\n"
                 "Content-Length: {}",
                 has_sale_per_key_ ? "" : "/sales/" + sales_.front().name, format.http_action,
                 headers_, kBatchHeaderEnd);
  const std::size_t body_index = output.size();
  output += R"({"keys":[)";
  for (const Record* record : records) {
    append_batch_key({record->key_index, record->key_source}, output);
  }
  if (has_sale_per_key_) {
    end_json_array(R"(,"sales":[)", output);
    for (const Record* record : records) {
      output += batch_sales_[record->sale];
    }
  }
  if (!format.argument_array_start.empty()) {
    end_json_array(format.argument_array_start, output);
    for (const Record* record : records) {
      append_batch_argument(*record, output);
    }
  }
  end_json_array("}", output);
  fmt::format_to(&output[body_index - kBatchHeaderEnd.size()], "{:>6}", output.size() - body_index);
}

void RequestEncoder::append_batch_key(KeyId key, Bytes& output) const {
  const ClaimTemplate& element = batch_keys_[select_key_size(key.index)];
  output += element.text;
  replace_key_id(output.data() + output.size() - element.key_suffix_size, key);
}

void RequestEncoder::append_batch_argument(const ClaimRecord& claim, Bytes& output) const {
  output += batch_quantities_[claim.quantity - 1];
}

void RequestEncoder::append_batch_argument(const HoldRecord& record, Bytes& output) const {
  static_assert(kTimestampSize == 27);
  output.append(is_resp_ ? "$27\r\n" : "\"")
      .append(format_timestamp(record.expires_at))
      .append(is_resp_ ? "\r\n" : "\",");
}

}  // namespace tallytree
