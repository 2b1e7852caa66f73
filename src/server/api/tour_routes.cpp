#include "server/api/tour_routes.h"

#include <fmt/format.h>

#include "server/api/customer_scope.h"
#include "server/api/document_writers.h"
#include "server/api/errors.h"
#include "server/api/route_helpers.h"
#include "server/api/tour_documents.h"

namespace tallytree {
namespace {

using http::Connection;
using http::Method;
using http::Request;

Bytes format_tour(const OperationResult& result) {
  Bytes output;
  write_tour_result(result, JsonDocumentWriter(output));
  return output + "\n";
}

Bytes format_tour_list(const OperationResult& result) {
  Bytes output = R"({"tours":[)";
  for (const TourRecord& tour : std::get<std::vector<TourRecord>>(result.value)) {
    output += output.back() == '[' ? "" : ",";
    write_tour(tour, {}, JsonDocumentWriter(output));
  }
  return output + "]}\n";
}

// Every tour route is exclusive: its cost grows with the number of sales, and the requests that
// follow a change may name any of those.
void submit_tour_operation(Operation operation, const Request& request, Connection& connection) {
  connection.submit_exclusive_operation(std::move(operation), create_encoder(request, format_tour));
}

// Unless the request's precondition holds for an existing tour, answers 412, or 404 if there is
// none (RFC 9110, section 13.2.1), and returns false.
bool check_precondition(const std::string& tour, Request request, Connection& connection) {
  if (request.preconditions.is_true(true)) {
    return true;
  }
  request.style.precondition = http::PreconditionResult::kIfMatchFalse;
  submit_tour_operation(ResolveTour{tour}, request, connection);
  return false;
}

void create_tour(const Request& request, Connection& connection) {
  const std::string tour(get_tour_name(request));
  const TourSettings settings = merge_tour_edit({}, parse_tour_body(request.body));
  // A creation never changes an existing tour, so If-Match would leave it nothing to do.
  if (!request.preconditions.is_true(false)) {
    return connection.add_response(http::create_problem_response(http::kPreconditionFailed),
                                   request.style);
  }
  connection.submit_exclusive_operation(
      CreateTour{tour, settings, request.credential->get_name()},
      [must_be_new = !request.preconditions.is_true(true), style = request.style,
       encode_tour = create_encoder(request, format_tour)](const OperationResult& result) {
        return must_be_new && (result.status == Status::kOk || result.status == Status::kTourExists)
                   ? http::encode_response(http::create_problem_response(http::kPreconditionFailed),
                                           style)
                   : encode_tour(result);
      });
}

void edit_tour(const Request& request, Connection& connection) {
  const std::string tour(get_tour_name(request));
  const TourEdit edit = parse_tour_body(request.body);
  if (edit == TourEdit()) {
    throw InvalidRequest(kEmptyEdit);
  }
  if (check_precondition(tour, request, connection)) {
    submit_tour_operation(
        EditTour{tour, edit, request.credential->get_name(), request.preconditions.sale_version},
        request, connection);
  }
}

ControlTour parse_control(SaleAction action, const Request& request) {
  check_empty_body(request.body);
  return {std::string(get_tour_name(request)), action, request.credential->get_name(),
          request.preconditions.sale_version};
}

void delete_tour(const Request& request, Connection& connection) {
  const ControlTour deletion = parse_control(SaleAction::kDelete, request);
  if (!check_precondition(deletion.tour, request, connection)) {
    return;
  }
  const auto format_deletion = [tour = deletion.tour](const OperationResult& /*result*/) {
    return fmt::format("{{\"tour\":\"{}\",\"state\":\"deleted\"}}\n", tour);
  };
  connection.submit_exclusive_operation(
      deletion, [style = request.style, encode_deletion = create_encoder(request, format_deletion)](
                    const OperationResult& result) {
        if (result.status != Status::kInvalidState) {
          return encode_deletion(result);
        }
        http::Problem problem = describe_error(result.status).problem;
        problem.detail =
            "a sale of the tour is not finished; a tour can be deleted after `tour close` "
            "(POST /v1/tours/{tour}/close)";
        return http::encode_response(http::create_problem_response(problem), style);
      });
}

void read_version(const Request& request, Connection& connection) {
  connection.submit_operation(ResolveTour{std::string(get_tour_name(request))},
                              create_encoder(request, format_version<TourRecord>));
}

Bytes encode_availability(const TourRecord& tour, AvailabilityCache::Document& document,
                          http::ResponseStyle style, std::optional<std::uint64_t> cached_tag) {
  if (style.precondition == http::PreconditionResult::kIfMatchFalse) {
    return http::encode_response({}, style);
  }
  const bool is_cached = style.precondition == http::PreconditionResult::kIfNoneMatchFalse ||
                         cached_tag == document.get_entity_tag();
  const Bytes& body = is_cached            ? document.get_json()
                      : style.accepts_gzip ? document.get_gzip()
                                           : document.get_json();
  const bool has_body = !is_cached && !style.is_head;
  constexpr std::size_t kMaxHeaderSize = 320;
  Bytes output;
  output.reserve(kMaxHeaderSize + (has_body ? body.size() : 0));
  http::append_response_start(is_cached ? 304 : 200, style, output);
  // The tag is weak, because both encodings have it.
  fmt::format_to(std::back_inserter(output),
                 "ETag: W/\"{:x}\"\r\nCache-Control: {}, max-age=1\r\nVary: Accept-Encoding\r\n",
                 document.get_entity_tag(),
                 tour.settings.has_public_availability ? "public" : "private");
  if (!is_cached) {
    fmt::format_to(std::back_inserter(output),
                   "{}Content-Type: application/json\r\nContent-Length: {}\r\n",
                   style.accepts_gzip ? "Content-Encoding: gzip\r\n" : "", body.size());
  }
  output.append("\r\n").append(has_body ? ByteView(body) : ByteView());
  return output;
}

void read_availability(Request request, Connection& connection, http::Server& server,
                       const ClientPort& port, EventHub& events) {
  // Without a token, only this gateway's copy decides, so a refusal costs the tree nothing.
  const TourRecord* tour = port.find_tour(request.path_parameters[0]);
  if (request.authorization.empty() && tour != nullptr && tour->settings.has_public_availability) {
    connection.uncharge_delivered_replies();
  } else if (!server.authorize_request(Access::kAnyToken, http::CustomerAccess::kAllowed, request,
                                       connection)) {
    return;
  }
  if (request.customer != nullptr) {
    if (const auto refusal = find_tour_refusal(*request.customer, get_tour_name(request), port)) {
      return connection.add_response(http::create_problem_response(*refusal), request.style);
    }
  }
  events.serve_availability(
      get_tour_name(request), connection,
      [style = request.style, cached_tag = request.preconditions.cached_tag](
          const TourRecord& record, AvailabilityCache::Document& document) {
        return encode_availability(record, document, style, cached_tag);
      },
      [style = request.style](Status status) {
        return http::encode_response(create_error_response(status), style);
      });
}

}  // namespace

void add_tour_routes(http::Server& server, ClientServer& clients, EventHub& events) {
  add_route(server, Method::kGet, "/v1/tours/{tour}/availability", Access::kPublic,
            [&server, &clients, &events](const Request& request, Connection& connection) {
              read_availability(request, connection, server, clients.get_port(), events);
            });
  add_route(server, Method::kGet, "/v1/tours/{tour}", Access::kAnyToken,
            [](const Request& request, Connection& connection) {
              submit_tour_operation(ReadTour{std::string(get_tour_name(request))}, request,
                                    connection);
            });
  add_route(server, Method::kGet, "/v1/tours", Access::kMonitor,
            [](const Request& request, Connection& connection) {
              connection.submit_exclusive_operation(ListTours{},
                                                    create_encoder(request, format_tour_list));
            });
  add_route(server, Method::kGet, "/v1/tours/{tour}/version", Access::kAdmin, read_version);
  add_route(server, Method::kPut, "/v1/tours/{tour}", Access::kAdmin, create_tour);
  add_route(server, Method::kPatch, "/v1/tours/{tour}", Access::kAdmin, edit_tour);
  add_route(server, Method::kDelete, "/v1/tours/{tour}", Access::kAdmin, delete_tour);
  using enum SaleAction;
  for (const auto& [name, action] : {std::pair("open", kOpen), std::pair("pause", kPause),
                                     std::pair("resume", kResume), std::pair("close", kClose)}) {
    add_route(server, Method::kPost, fmt::format("/v1/tours/{{tour}}/{}", name), Access::kAdmin,
              [action = action](const Request& request, Connection& connection) {
                submit_tour_operation(parse_control(action, request), request, connection);
              });
  }
}

}  // namespace tallytree
