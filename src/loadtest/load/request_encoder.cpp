#include "loadtest/load/request_encoder.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "server/api/timestamp.h"

namespace tallytree {
namespace {

// The number of evenly spaced key sizes, if they vary.
constexpr std::size_t kKeySizeCount = 8;

Bytes encode_bulk_string(std::string_view text) {
  return fmt::format("${}\r\n{}\r\n", text.size(), text);
}

struct ClaimText {
  std::string tour;
  // The names of a sale list if there is a tour, and otherwise one name.
  std::vector<std::string> sales;
  std::string key;
  Quantity quantity = 1;
  bool states_waitlist = false;
  bool has_min_quantity = false;
};

std::string format_sale_list(const ClaimText& claim) {
  return fmt::format("{}/{}", claim.tour, fmt::join(claim.sales, ","));
}

ClaimText list_sales(const TourTraffic& tour, std::uint64_t run_id,
                     const std::vector<HistorySale>& sales, std::size_t member) {
  ClaimText claim{format_tour_name(run_id)};
  for (auto [sale, end] = get_sale_list(tour, member, sales.size()); sale < end; ++sale) {
    claim.sales.push_back(sales[sale].name);
  }
  return claim;
}

// The reply of SALE.CLAIM has no expires_at.
Bytes encode_resp_claim(const ClaimText& claim, bool needs_expiry) {
  const std::string quantity = std::to_string(claim.quantity);
  std::vector<std::string> arguments{"SALE.CLAIM", claim.sales.front(), claim.key};
  if (!claim.tour.empty()) {
    arguments = {"TOUR.CLAIM", format_sale_list(claim), claim.key, quantity};
  } else if (claim.quantity != 1 || needs_expiry) {
    arguments = {"SALE.CLAIMN", claim.sales.front(), claim.key, quantity};
  }
  if (claim.has_min_quantity) {
    arguments.insert(arguments.end(), {"MINQUANTITY", quantity});
  }
  if (claim.states_waitlist) {
    arguments.insert(arguments.end(), {"WAITLIST", "1"});
  }
  return encode_resp_command(arguments);
}

Bytes encode_http_claim(const std::string& headers, const ClaimText& claim) {
  boost::json::object fields;
  if (!claim.tour.empty()) {
    fields["sales"] = boost::json::value_from(claim.sales);
  }
  if (claim.quantity != 1) {
    fields["quantity"] = claim.quantity;
  }
  if (claim.has_min_quantity) {
    fields["min_quantity"] = claim.quantity;
  }
  if (claim.states_waitlist) {
    fields["waitlist"] = true;
  }
  const std::string body = fields.empty() ? "" : boost::json::serialize(fields);
  return fmt::format(
      "POST /v1/{}/claims HTTP/1.1\r\n{}Idempotency-Key: {}\r\n{}Content-Length: {}\r\n\r\n{}",
      claim.tour.empty() ? "sales/" + claim.sales.front() : "tours/" + claim.tour, headers,
      claim.key, body.empty() ? "" : "Content-Type: application/json\r\n", body.size(), body);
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
                               const SaleOptions& options, std::size_t max_key_size,
                               const TourTraffic& tour, Duration timeout)
    : tour_(tour),
      is_resp_(protocol == ClientProtocol::kResp),
      has_options_(
          tour.waitlist_fraction + tour.min_quantity_fraction + tour.best_available_fraction != 0),
      has_sale_per_key_(sales.size() > 1 || has_options_),
      has_quantities_(options.max_quantity > 1 ||
                      (is_resp_ && (has_sale_per_key_ || options.hold_seconds != 0))),
      headers_(
          fmt::format("Host: tallytree\r\nAuthorization: Bearer {}\r\nRequest-Timeout-Ms: {}\r\n",
                      token, timeout / 1ms)),
      sales_(sales),
      max_quantity_(options.max_quantity),
      key_size_count_(max_key_size > kKeyTextSize ? kKeySizeCount : 1) {
  const std::string shortest_key = (tour.is_enabled ? format_tag({}) : "") + format_key(run_id, {});
  const std::size_t max_padding_size = max_key_size - std::min(max_key_size, shortest_key.size());
  for (std::size_t index = 0; index < key_size_count_; ++index) {
    const std::string key =
        shortest_key + std::string(max_padding_size * index / (kKeySizeCount - 1), kKeyPadding);
    keys_.push_back(create_template(key, run_id));
    batch_keys_.push_back(create_template(encode_batch_string(is_resp_, key), run_id));
  }
  for (std::size_t quantity = 1; quantity <= max_quantity_; ++quantity) {
    const std::string digits = std::to_string(quantity);
    batch_quantities_.push_back(is_resp_ ? encode_bulk_string(digits) : digits + ",");
  }
  for (const HistorySale& sale : sales) {
    batch_lists_.push_back(encode_batch_string(
        is_resp_, format_sale_list(list_sales(tour, run_id, sales, batch_lists_.size()))));
    batch_sales_.push_back(encode_batch_string(is_resp_, sale.name));
    reads_.push_back(is_resp_
                         ? encode_resp_command({"SALE.GET", sale.name})
                         : fmt::format("GET /v1/sales/{} HTTP/1.1\r\n{}\r\n", sale.name, headers_));
  }
  add_claim_templates(run_id, options.hold_seconds != 0);
}

RequestEncoder::ClaimTemplate RequestEncoder::create_template(Bytes text, std::uint64_t run_id) {
  const std::size_t key_suffix_size = text.size() - text.rfind(format_key(run_id, {}));
  return {std::move(text), key_suffix_size};
}

void RequestEncoder::add_claim_templates(std::uint64_t run_id, bool needs_expiry) {
  for (std::size_t form = 0; form < (has_options_ ? kTourFormCount : 1); ++form) {
    const auto is_form = [&](bool joins_waitlist, bool has_sale_list) {
      return tour_.is_enabled &&
             form % (kTourFormCount / 2) == select_form({{}, joins_waitlist, false, has_sale_list});
    };
    for (std::size_t sale = 0; sale < sales_.size(); ++sale) {
      ClaimText claim = is_form(false, true) ? list_sales(tour_, run_id, sales_, sale)
                                             : ClaimText{.sales = {sales_[sale].name}};
      claim.states_waitlist = is_form(true, false);
      claim.has_min_quantity = form >= kTourFormCount / 2;
      for (claim.quantity = 1; claim.quantity <= max_quantity_; ++claim.quantity) {
        for (const ClaimTemplate& key : keys_) {
          claim.key = key.text;
          claims_.push_back(create_template(is_resp_ ? encode_resp_claim(claim, needs_expiry)
                                                     : encode_http_claim(headers_, claim),
                                            run_id));
        }
      }
    }
  }
}

void RequestEncoder::append_request(const HoldRecord& record, Bytes& output) const {
  const KeyId key_id{record.key_index, record.key_source};
  std::string key;
  append_template(keys_[select_key_size(record.key_index)], key_id,
                  derive_key_traits(tour_, key_id).customer, key);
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
  const BatchFormat format{"claim",
                           has_options_                            ? "MCLAIMX"
                           : has_quantities_ && !has_sale_per_key_ ? "MCLAIMN"
                                                                   : "MCLAIM",
                           has_quantities_ ? R"(,"quantities":[)" : "", has_options_};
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
                 1 + sale_count +
                     records.size() * (format.has_options ? 4
                                       : has_arguments    ? 2
                                                          : 1));
  output += encode_bulk_string(
      fmt::format("{}.{}", has_sale_per_key_ ? "SALES" : "SALE", format.resp_command));
  for (std::size_t index = 0; index < records.size(); ++index) {
    const Record& record = *records[index];
    if (index < sale_count) {
      append_batch_sale(record, output);
    }
    append_batch_key({record.key_index, record.key_source}, output);
    if (has_arguments) {
      append_batch_argument(record, output);
    }
    if constexpr (std::is_same_v<Record, ClaimRecord>) {
      if (format.has_options) {
        append_batch_min_quantity(record, output);
        append_batch_waitlist(record, output);
      }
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
      append_batch_sale(*record, output);
    }
  }
  if (!format.argument_array_start.empty()) {
    end_json_array(format.argument_array_start, output);
    for (const Record* record : records) {
      append_batch_argument(*record, output);
    }
  }
  if constexpr (std::is_same_v<Record, ClaimRecord>) {
    if (format.has_options) {
      end_json_array(R"(,"min_quantities":[)", output);
      for (const Record* record : records) {
        append_batch_min_quantity(*record, output);
      }
      end_json_array(R"(,"waitlist":[)", output);
      for (const Record* record : records) {
        append_batch_waitlist(*record, output);
      }
    }
  }
  end_json_array("}", output);
  fmt::format_to(&output[body_index - kBatchHeaderEnd.size()], "{:>6}", output.size() - body_index);
}

void RequestEncoder::append_batch_key(KeyId key, Bytes& output) const {
  append_template(batch_keys_[select_key_size(key.index)], key,
                  derive_key_traits(tour_, key).customer, output);
}

template <typename Record>
void RequestEncoder::append_batch_sale(const Record& record, Bytes& output) const {
  if constexpr (std::is_same_v<Record, ClaimRecord>) {
    output += (record.has_sale_list != 0 ? batch_lists_ : batch_sales_)[record.sale];
  } else {
    output += batch_sales_[record.sale];
  }
}

void RequestEncoder::append_batch_min_quantity(const ClaimRecord& claim, Bytes& output) const {
  const bool has_min_quantity = derive_key_traits(tour_, get_key_id(claim)).has_min_quantity;
  output += batch_quantities_[has_min_quantity ? claim.quantity - 1 : 0];
}

void RequestEncoder::append_batch_waitlist(const ClaimRecord& claim, Bytes& output) const {
  if (derive_key_traits(tour_, get_key_id(claim)).joins_waitlist) {
    output += is_resp_ ? "$1\r\n1\r\n" : "true,";
  } else {
    output += is_resp_ ? "$1\r\n0\r\n" : "null,";
  }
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
