#include "server/api/http_replies.h"

#include <fmt/format.h>

#include <array>

#include "server/api/claim_documents.h"
#include "server/api/errors.h"
#include "server/api/reading_fields.h"
#include "server/api/sale_conflict.h"
#include "server/api/timestamp.h"
#include "server/http/json_text.h"
#include "server/pipeline/text.h"

namespace tallytree {
namespace {

// Enough for any document of fixed shape, without a key.
using DocumentBuffer = TextBuffer<1024>;

void write_time_field(std::string_view name, std::optional<WallTime> time, DocumentBuffer& buffer) {
  if (time) {
    buffer << ",\"" << name << "\":\"" << format_timestamp(*time) << "\"";
  } else {
    buffer << ",\"" << name << "\":null";
  }
}

void write_count_fields(const CountFields& fields, DocumentBuffer& buffer) {
  for (const CountField& field : fields) {
    buffer << ",\"" << field.name << "\":" << field.value;
  }
}

// Writes null for `number` 0.
void write_hold_fields(const HoldDetails& hold, bool has_data_loss, std::string_view number_name,
                       SeatCount number, DocumentBuffer& buffer) {
  buffer << R"(,"status":")"
         << (has_data_loss && has_status(kLiveStatuses, hold.status) ? "unverified_" : "")
         << format_hold_status(hold.status) << R"(",")" << number_name << "\":";
  number == 0 ? buffer << "null" : buffer << number;
  write_time_field("returned_at", hold.returned_at, buffer);
}

void write_time_fields(const SaleSettings& settings, std::optional<WallTime> paused_at,
                       DocumentBuffer& buffer) {
  for (const auto& [name, time] : list_time_fields(settings, paused_at)) {
    write_time_field(name, time, buffer);
  }
}

void write_tour_field(std::string_view tour, DocumentBuffer& buffer) {
  if (!tour.empty()) {
    buffer << R"(,"tour":")" << tour << "\"";
  }
}

void append_sale(const SaleRecord& record, Bytes& output) {
  DocumentBuffer buffer;
  buffer << R"({"sale":")" << record.name << R"(","sale_id":)" << record.id.get_value()
         << R"(,"state":")" << format_sale_state(get_seat_state(record)) << "\"";
  CountFields fields = {{"capacity", record.settings.capacity},
                        {"max_quantity", record.settings.max_quantity},
                        {"first_seat", record.settings.first_seat}};
  add_hold_settings(record.settings, fields);
  fields.push_back({"shard_count", record.shard_count});
  write_count_fields(fields, buffer);
  write_time_fields(record.settings, record.paused_at, buffer);
  write_tour_field(record.tour, buffer);
  buffer << "}";
  output.append(buffer.get_text());
}

void append_seat_row(const SeatRow& row, bool has_data_loss, Bytes& output) {
  constexpr std::array<std::string_view, 3> kDeliveryNames = {R"("acknowledged")",
                                                              R"("unconfirmed")", R"("gap")"};
  const bool is_offer = row.hold && row.hold->position != 0;
  DocumentBuffer before_key;
  before_key << R"({"seat":)" << row.seat.get_value() << R"(,"key":)";
  output.append(before_key.get_text());
  http::append_json_string(row.key, output);
  DocumentBuffer after_key;
  after_key << R"(,"granted_at":")" << format_timestamp(row.granted_at) << R"(","delivery":)"
            << (is_offer ? "null" : kDeliveryNames.at(static_cast<std::size_t>(row.delivery)))
            << (row.is_voided ? R"(,"voided":true)" : R"(,"voided":false)");
  if (row.hold) {
    write_hold_fields(*row.hold, has_data_loss, "position", row.hold->position, after_key);
    write_time_field("expires_at", row.hold->expires_at, after_key);
  }
  if (row.is_voided) {
    write_time_field("voided_at", row.voided_at, after_key);
  }
  output.append(after_key.get_text()).append("},");
}

void append_unsold_row(const SeatRow& row, bool /*has_data_loss*/, Bytes& output) {
  output += fmt::format(R"({{"seat":{}}},)", row.seat.get_value());
}

void append_waitlist_row(const SeatRow& row, bool has_data_loss, Bytes& output) {
  const HoldDetails hold = row.hold.value_or(HoldDetails{HoldStatus::kWaiting});
  output += fmt::format(R"({{"position":{},"key":)", row.seat - kPositionBase);
  http::append_json_string(row.key, output);
  DocumentBuffer after_key;
  write_time_field("granted_at", row.granted_at, after_key);
  write_hold_fields(hold, has_data_loss, "seat", hold.offered_seat.get_value(), after_key);
  output.append(after_key.get_text()).append("},");
}

void close_array(Bytes& output) {
  if (output.back() == ',') {
    output.pop_back();
  }
  output.push_back(']');
}

Bytes format_page(const SeatPage& page, std::string_view name,
                  void (*append_row)(const SeatRow&, bool, Bytes&)) {
  constexpr std::size_t kRowSizeWithoutKey = 112;
  std::size_t size = kRowSizeWithoutKey;
  for (const SeatRow& row : page.rows) {
    size += (row.hold ? 2 : 1) * kRowSizeWithoutKey + row.key.size();
  }
  Bytes output = fmt::format(R"({{"{}":[)", name);
  output.reserve(size);
  for (const SeatRow& row : page.rows) {
    append_row(row, page.has_data_loss, output);
  }
  close_array(output);
  output += fmt::format(",\"next_after\":{}}}\n",
                        page.next_after ? std::to_string(*page.next_after) : "null");
  return output;
}

}  // namespace

http::Response create_error_response(Status status) {
  return http::create_problem_response(describe_error(status).problem);
}

http::Response create_error_response(const OperationResult& result) {
  const auto* conflict = std::get_if<SaleConflict>(&result.value);
  if (conflict == nullptr) {
    return create_error_response(result.status);
  }
  const http::Problem problem = describe_error(result.status).problem;
  return http::create_problem_response({problem.status, problem.code, describe_conflict(*conflict),
                                        format_conflict_members(*conflict)});
}

Bytes format_voided_key(std::string_view sale, std::string_view key,
                        const OperationResult& result) {
  Bytes output;
  write_voided_key(sale, key, result, JsonDocumentWriter(output));
  return output + "\n";
}

Bytes format_reading(std::string_view sale, const SaleReading& reading) {
  DocumentBuffer buffer;
  buffer << R"({"sale":")" << sale << R"(","sale_id":)" << reading.sale_id.get_value()
         << R"(,"state":")" << format_sale_state(reading.state) << "\"";
  write_count_fields(list_count_fields(reading), buffer);
  write_time_fields(reading.settings, reading.paused_at, buffer);
  write_tour_field(reading.tour, buffer);
  buffer << "}\n";
  return Bytes(buffer.get_text());
}

Bytes format_deleted_sale(std::string_view sale) {
  return fmt::format("{{\"sale\":\"{}\",\"state\":\"deleted\"}}\n", sale);
}

Bytes format_sale(const SaleRecord& record) {
  Bytes output;
  append_sale(record, output);
  return output + "\n";
}

Bytes format_sale_list(const std::vector<SaleRecord>& records) {
  Bytes output = R"({"sales":[)";
  for (const SaleRecord& record : records) {
    append_sale(record, output);
    output.push_back(',');
  }
  close_array(output);
  output += "}\n";
  return output;
}

Bytes format_seat_page(const SeatPage& page) { return format_page(page, "seats", append_seat_row); }

Bytes format_unsold_page(const SeatPage& page) {
  return format_page(page, "seats", append_unsold_row);
}

Bytes format_waitlist_page(const SeatPage& page) {
  return format_page(page, "positions", append_waitlist_row);
}

Bytes format_offered_event(std::string_view sale, SaleId sale_id, SeatCount offered_position) {
  return fmt::format(
      "event: offered\ndata: {{\"sale\":\"{}\",\"sale_id\":{},\"through_position\":{}}}\n\n", sale,
      sale_id, offered_position);
}

Bytes format_pause_event(std::string_view sale, SaleId sale_id, SaleState state, bool is_paused) {
  return fmt::format("event: {}\ndata: {{\"sale\":\"{}\",\"sale_id\":{},\"state\":\"{}\"}}\n\n",
                     is_paused ? "holds_paused" : "holds_resumed", sale, sale_id,
                     format_sale_state(state));
}

Bytes format_state_event(const SaleRecord& record, SaleState state) {
  return fmt::format("event: {0}\ndata: {{\"sale\":\"{1}\",\"sale_id\":{2},\"state\":\"{0}\"}}\n\n",
                     format_sale_state(state), record.name, record.id);
}

}  // namespace tallytree
