#include "server/api/change_routes.h"

#include <fmt/format.h>

#include <boost/container/small_vector.hpp>

#include "protocol/wire/packed_list.h"
#include "server/api/change_cursor.h"
#include "server/api/document_writers.h"
#include "server/api/route_helpers.h"

namespace tallytree {
namespace {

void append_change(const Change& change, Bytes& output) {
  if (!output.empty()) {
    output.push_back(',');
  }
  JsonDocumentWriter writer(output);
  writer.add_key("sale", change.sale);
  if (change.type == ChangeType::kDeleted) {
    writer.add_number("key", std::nullopt);
  } else {
    writer.add_key("key", change.key);
  }
  writer.add_text("type", kChangeTypeNames.at(static_cast<std::size_t>(change.type)));
  boost::container::small_vector<SeatNumber, 16> seats;
  visit_packed_list<SeatNumber>(change.seats, [&seats](SeatNumber seat) { seats.push_back(seat); });
  writer.add_seats("seats", {seats.data(), seats.size()});
  writer.add_time("time", change.time);
  if (change.position != 0) {
    writer.add_number("position", change.position);
    writer.add_number("quantity", change.quantity);
  }
  if (change.type == ChangeType::kGranted || change.type == ChangeType::kOffered) {
    writer.add_time("expires_at", change.expires_at);
  }
  writer.finish_document();
}

// The cursor comes first, so a consumer can send its next request before it parses the changes.
Bytes format_change_page(const OperationResult& result) {
  const auto& page = std::get<ChangePage>(result.value);
  Bytes output = fmt::format(R"({{"next_after":"{}","has_more":{},"changes":[)",
                             format_change_cursor(page.next_after), page.has_more);
  output.reserve(output.size() + page.changes.size() + sizeof("]}\n"));
  output += page.changes;
  output += "]}\n";
  return output;
}

void read_changes(const http::Request& request, http::Connection& connection) {
  ReadChanges operation = parse_changes_request(request);
  operation.append_change = append_change;
  connection.submit_exclusive_operation(std::move(operation),
                                        create_encoder(request, format_change_page));
}

}  // namespace

void add_change_routes(http::Server& server) {
  add_route(server, http::Method::kGet, "/v1/changes", Access::kAuditor, read_changes,
            Query::kAllowed);
}

}  // namespace tallytree
