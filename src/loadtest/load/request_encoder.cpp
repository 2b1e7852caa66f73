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

void begin_resp_batch(std::string_view command, std::string_view sale, std::size_t argument_count,
                      Bytes& output) {
  fmt::format_to(std::back_inserter(output), "*{}\r\n${}\r\n{}\r\n${}\r\n{}\r\n",
                 argument_count + 2, command.size(), command, sale.size(), sale);
}

// The spaces reserve the digits of Content-Length, so that the body is written in place.
constexpr std::string_view kBatchHeaderEnd = "      \r\n\r\n";

// Replaces the comma after the last element of a JSON array, and appends `suffix`.
void end_json_array(std::string_view suffix, Bytes& output) {
  output.back() = ']';
  output += suffix;
}

void end_http_batch(std::size_t body_index, Bytes& output) {
  end_json_array("}", output);
  fmt::format_to(&output[body_index - kBatchHeaderEnd.size()], "{:>6}", output.size() - body_index);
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
      has_quantities_(options.max_quantity > 1 || (is_resp_ && options.hold_seconds != 0)),
      headers_(fmt::format("Host: tallytree\r\nAuthorization: Bearer {}\r\n", token)),
      sales_(sales),
      max_quantity_(options.max_quantity),
      key_size_count_(max_key_size > kKeyTextSize ? kKeySizeCount : 1) {
  std::vector<std::string> keys(key_size_count_, format_key(run_id, {}));
  for (std::size_t index = 0; index < keys.size(); ++index) {
    keys[index].append((max_key_size - kKeyTextSize) * index / (kKeySizeCount - 1), kKeyPadding);
  }
  for (const std::string& key : keys) {
    const Bytes text = is_resp_ ? encode_bulk_string(key) : fmt::format(R"("{}",)", key);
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
  const SaleIndex sale = claims.front()->sale;
  if (is_resp_) {
    begin_resp_batch(has_quantities_ ? "SALE.MCLAIMN" : "SALE.MCLAIM", sales_[sale].name,
                     claims.size() * (has_quantities_ ? 2 : 1), output);
    for (const ClaimRecord* claim : claims) {
      append_batch_key(get_key_id(*claim), output);
      if (has_quantities_) {
        output += batch_quantities_[claim->quantity - 1];
      }
    }
    return;
  }
  const std::size_t body_index = begin_http_batch(sale, "claim", output);
  for (const ClaimRecord* claim : claims) {
    append_batch_key(get_key_id(*claim), output);
  }
  if (has_quantities_) {
    end_json_array(R"(,"quantities":[)", output);
    for (const ClaimRecord* claim : claims) {
      output += batch_quantities_[claim->quantity - 1];
    }
  }
  end_http_batch(body_index, output);
}

void RequestEncoder::append_batch(std::span<HoldRecord* const> records, Bytes& output) const {
  // By HoldRecord::Action.
  constexpr auto kCommands =
      std::to_array<ByteView>({"SALE.MLOOKUP", "SALE.MCONFIRM", "SALE.MRELEASE"});
  constexpr auto kActions = std::to_array<ByteView>({"lookup", "confirm", "release"});
  const HoldRecord& first = *records.front();
  const auto action_index = static_cast<std::size_t>(first.action);
  const bool has_times = first.action == HoldRecord::Action::kConfirm;
  if (is_resp_) {
    begin_resp_batch(kCommands.at(action_index), sales_[first.sale].name,
                     records.size() * (has_times ? 2 : 1), output);
    for (const HoldRecord* record : records) {
      append_batch_key({record->key_index, record->key_source}, output);
      if (has_times) {
        static_assert(kTimestampSize == 27);
        output.append("$27\r\n").append(format_timestamp(record->expires_at)).append("\r\n");
      }
    }
    return;
  }
  const std::size_t body_index = begin_http_batch(first.sale, kActions.at(action_index), output);
  for (const HoldRecord* record : records) {
    append_batch_key({record->key_index, record->key_source}, output);
  }
  if (has_times) {
    end_json_array(R"(,"expires_at":[)", output);
    for (const HoldRecord* record : records) {
      output.append("\"").append(format_timestamp(record->expires_at)).append("\",");
    }
  }
  end_http_batch(body_index, output);
}

void RequestEncoder::append_batch_key(KeyId key, Bytes& output) const {
  const ClaimTemplate& element = batch_keys_[select_key_size(key.index)];
  output += element.text;
  replace_key_id(output.data() + output.size() - element.key_suffix_size, key);
}

std::size_t RequestEncoder::begin_http_batch(SaleIndex sale, std::string_view action,
                                             Bytes& output) const {
  fmt::format_to(std::back_inserter(output),
                 "POST /v1/sales/{}/batch/{} HTTP/1.1\r\n{}Content-Type: application/json\r\n"
                 "Content-Length: {}",
                 sales_[sale].name, action, headers_, kBatchHeaderEnd);
  const std::size_t body_index = output.size();
  output += R"({"keys":[)";
  return body_index;
}

}  // namespace tallytree
