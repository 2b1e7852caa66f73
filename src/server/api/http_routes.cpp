#include "server/api/http_routes.h"

#include <fmt/format.h>

#include "server/api/batch_parser.h"
#include "server/api/customer_scope.h"
#include "server/api/errors.h"
#include "server/api/http_events.h"
#include "server/api/http_replies.h"
#include "server/api/http_requests.h"
#include "server/api/key_replies.h"
#include "server/api/route_helpers.h"
#include "server/http/connection.h"

namespace tallytree {
namespace {

using http::Connection;
using http::Method;
using http::Request;

OperationEncoder create_reading_encoder(const Request& request, const std::string& sale) {
  return create_encoder(request, [sale](const OperationResult& result) {
    const auto* record = std::get_if<SaleRecord>(&result.value);
    return record != nullptr ? format_sale(*record)
                             : format_reading(sale, std::get<SaleReading>(result.value));
  });
}

OperationEncoder create_sale_encoder(const Request& request) {
  return create_encoder(request, [](const OperationResult& result) {
    return format_sale(std::get<SaleRecord>(result.value));
  });
}

void submit_element(KeyAction action, BatchElement& element, const Request& request,
                    Connection& connection) {
  if (request.customer != nullptr) {
    if (const auto refusal = find_key_refusal(*request.customer, element, connection.get_port())) {
      return connection.add_response(http::create_problem_response(*refusal), request.style);
    }
    element.has_customer_token = true;
  }
  connection.submit_batch({action, {&element, 1}}, create_http_encoding(request.style, false));
}

void claim_seats(const Request& request, Connection& connection) {
  static thread_local std::string key_buffer;
  const std::string_view sale = get_sale_name(request);
  BatchElement claim{sale, get_idempotency_key(request, key_buffer)};
  parse_claim_body(request.body, claim);
  submit_element(KeyAction::kClaim, claim, request, connection);
}

void claim_best_seats(const Request& request, Connection& connection) {
  static thread_local std::string list_buffer;
  static thread_local std::string key_buffer;
  BatchElement claim = parse_tour_claim(request, list_buffer);
  claim.key = get_idempotency_key(request, key_buffer);
  submit_element(KeyAction::kClaim, claim, request, connection);
}

void read_sale(const Request& request, Connection& connection) {
  const std::string sale(get_sale_name(request));
  connection.submit_operation(ReadSale{sale}, create_reading_encoder(request, sale));
}

void read_version(const Request& request, Connection& connection) {
  connection.submit_operation(ResolveSale{std::string(get_sale_name(request))},
                              create_encoder(request, format_version<SaleRecord>));
}

bool is_precondition_false(SaleExistence existence, const OperationResult& result) {
  if (existence != SaleExistence::kForbidden) {
    return result.status == Status::kUnknownSale;
  }
  const auto* conflict = std::get_if<SaleConflict>(&result.value);
  return result.status == Status::kOk ||
         (result.status == Status::kSaleExists &&
          (conflict == nullptr || conflict->state != SaleState::kDeleted));
}

// Answers 412, or 404 if the sale does not exist (RFC 9110, section 13.2.1).
void refuse_conditional_change(Request request, Connection& connection) {
  request.style.precondition = http::PreconditionResult::kIfMatchFalse;
  connection.submit_operation(ResolveSale{std::string(get_sale_name(request))},
                              create_sale_encoder(request));
}

void create_sale(const Request& request, Connection& connection) {
  const std::string sale(get_sale_name(request));
  std::string tour;
  const SaleSettings settings = parse_settings_body(request.body, &tour);
  const bool may_replace = request.preconditions.is_true(true);
  const bool may_create = request.preconditions.is_true(false);
  if (!may_replace && !may_create) {
    connection.add_response(http::create_problem_response(http::kPreconditionFailed),
                            request.style);
    return;
  }
  const SaleExistence existence = !may_create   ? SaleExistence::kRequired
                                  : may_replace ? SaleExistence::kOptional
                                                : SaleExistence::kForbidden;
  connection.submit_operation(
      CreateSale{sale,
                 settings,
                 request.credential->get_name(),
                 existence,
                 request.preconditions.sale_version,
                 {},
                 tour},
      [existence, style = request.style,
       encode_sale = create_sale_encoder(request)](const OperationResult& result) {
        return is_precondition_false(existence, result)
                   ? http::encode_response(http::create_problem_response(http::kPreconditionFailed),
                                           style)
                   : encode_sale(result);
      });
}

void edit_sale(const Request& request, Connection& connection) {
  const std::string sale(get_sale_name(request));
  const SaleEdit edit = parse_edit_body(request.body);
  if (edit == SaleEdit()) {
    throw InvalidRequest(kEmptyEdit);
  }
  if (!request.preconditions.is_true(true)) {
    return refuse_conditional_change(request, connection);
  }
  connection.submit_operation(
      EditSale{sale, edit, request.credential->get_name(), request.preconditions.sale_version},
      create_sale_encoder(request));
}

template <SaleAction kAction>
void control_sale(const Request& request, Connection& connection) {
  const std::string sale(get_sale_name(request));
  check_empty_body(request.body);
  if (kAction == SaleAction::kDelete && !request.preconditions.is_true(true)) {
    return refuse_conditional_change(request, connection);
  }
  connection.submit_operation(ControlSale{sale, kAction, request.credential->get_name(),
                                          request.preconditions.sale_version},
                              kAction != SaleAction::kDelete
                                  ? create_reading_encoder(request, sale)
                                  : create_encoder(request, [sale](const OperationResult&) {
                                      return format_deleted_sale(sale);
                                    }));
}

void list_sales(const Request& request, Connection& connection) {
  connection.submit_exclusive_operation(
      ListSales{}, create_encoder(request, [](const OperationResult& result) {
        return format_sale_list(std::get<std::vector<SaleRecord>>(result.value));
      }));
}

template <KeyAction kAction>
void submit_path_key(const Request& request, Connection& connection) {
  const std::string_view sale = get_sale_name(request);
  BatchElement element{sale, get_path_key(request)};
  if constexpr (kAction == KeyAction::kConfirm) {
    element.expires_at = parse_confirmation_body(request.body);
  } else if constexpr (kAction == KeyAction::kRelease) {
    check_empty_body(request.body);
  }
  submit_element(kAction, element, request, connection);
}

template <bool kIsKeyInPath>
void void_key(const Request& request, Connection& connection) {
  const std::string sale(get_sale_name(request));
  std::string key_buffer;
  const std::string key(kIsKeyInPath ? get_path_key(request)
                                     : get_idempotency_key(request, key_buffer));
  check_empty_body(request.body);
  connection.submit_operation(VoidKey{sale, key, request.credential->get_name(),
                                      !request.credential->has_access(Access::kAdmin)},
                              create_encoder(request, [sale, key](const OperationResult& result) {
                                return format_voided_key(sale, key, result);
                              }));
}

void void_listed_key(const Request& request, Connection& connection) {
  std::string key_buffer;
  const VoidListedKey operation{
      parse_tour_void(request), std::string(get_idempotency_key(request, key_buffer)),
      request.credential->get_name(), !request.credential->has_access(Access::kAdmin)};
  connection.submit_operation(
      operation, create_encoder(request, [operation](const OperationResult& result) {
        return format_voided_key(operation.sale_list, operation.key, result);
      }));
}

void list_seats(const Request& request, Connection& connection) {
  const ListSeats operation = parse_seats_request(request, false);
  const auto format_page = operation.is_unsold_only ? format_unsold_page : format_seat_page;
  connection.submit_exclusive_operation(
      operation, create_encoder(request, [format_page](const OperationResult& result) {
        return format_page(std::get<SeatPage>(result.value));
      }));
}

void list_waitlist(const Request& request, Connection& connection) {
  connection.submit_exclusive_operation(
      parse_seats_request(request, true),
      create_encoder(request, [](const OperationResult& result) {
        return format_waitlist_page(std::get<SeatPage>(result.value));
      }));
}

// Adds the batch route of `action` for one sale, and the one for any sales.
void add_batch_routes(http::Server& server, std::string_view name, KeyAction action,
                      Access access) {
  for (const bool is_sale_in_path : {true, false}) {
    const std::string pattern =
        fmt::format("/v1/{}batch/{}", is_sale_in_path ? "sales/{sale}/" : "", name);
    server.allow_large_bodies(pattern);
    add_route(server, Method::kPost, pattern, access,
              [action, is_sale_in_path](const Request& request, Connection& connection) {
                const std::string_view sale = is_sale_in_path ? get_sale_name(request) : "";
                connection.submit_batch({action, parse_batch_body(action, sale, request.body)},
                                        create_http_encoding(request.style, true, is_sale_in_path));
              });
  }
}

}  // namespace

void add_sale_routes(http::Server& server, ClientServer& clients, EventHub& events) {
  const auto stream_events = [&clients, &events](const Request& request, Connection& connection) {
    serve_event_stream(request, connection, clients.get_port(), events);
  };
  add_route(server, Method::kPost, "/v1/sales/{sale}/claims", Access::kClient, claim_seats);
  add_route(server, Method::kGet, "/v1/sales/{sale}", Access::kAnyToken, read_sale);
  add_route(server, Method::kGet, "/v1/sales/{sale}/events", Access::kAnyToken, stream_events);
  add_route(server, Method::kGet, "/v1/sales/{sale}/claims/{key}", Access::kLookup,
            submit_path_key<KeyAction::kLookUp>);
  add_route(server, Method::kPost, "/v1/sales/{sale}/claims/{key}/confirm", Access::kClient,
            submit_path_key<KeyAction::kConfirm>);
  add_route(server, Method::kPost, "/v1/sales/{sale}/claims/{key}/release", Access::kClient,
            submit_path_key<KeyAction::kRelease>);
  add_batch_routes(server, "claim", KeyAction::kClaim, Access::kClient);
  add_batch_routes(server, "confirm", KeyAction::kConfirm, Access::kClient);
  add_batch_routes(server, "release", KeyAction::kRelease, Access::kClient);
  add_batch_routes(server, "lookup", KeyAction::kLookUp, Access::kLookup);
  add_route(server, Method::kGet, "/v1/sales", Access::kMonitor, list_sales);
  add_route(server, Method::kGet, "/v1/sales/{sale}/version", Access::kAdmin, read_version);
  add_route(server, Method::kPut, "/v1/sales/{sale}", Access::kAdmin, create_sale);
  add_route(server, Method::kPatch, "/v1/sales/{sale}", Access::kAdmin, edit_sale);
  add_route(server, Method::kPost, "/v1/sales/{sale}/open", Access::kAdmin,
            control_sale<SaleAction::kOpen>);
  add_route(server, Method::kPost, "/v1/sales/{sale}/pause", Access::kAdmin,
            control_sale<SaleAction::kPause>);
  add_route(server, Method::kPost, "/v1/sales/{sale}/resume", Access::kAdmin,
            control_sale<SaleAction::kResume>);
  add_route(server, Method::kPost, "/v1/sales/{sale}/close", Access::kAdmin,
            control_sale<SaleAction::kClose>);
  add_route(server, Method::kDelete, "/v1/sales/{sale}", Access::kAdmin,
            control_sale<SaleAction::kDelete>);
  add_route(server, Method::kPost, "/v1/sales/{sale}/claims/{key}/void", Access::kClient,
            void_key<true>);
  // A proxy can refuse or rewrite a path whose key has dot segments.
  add_route(server, Method::kPost, "/v1/sales/{sale}/void", Access::kClient, void_key<false>);
  add_route(server, Method::kPost, "/v1/tours/{tour}/claims", Access::kClient, claim_best_seats);
  add_route(server, Method::kPost, "/v1/tours/{tour}/void", Access::kClient, void_listed_key);
  add_route(server, Method::kGet, "/v1/sales/{sale}/seats", Access::kAuditor, list_seats,
            Query::kAllowed);
  add_route(server, Method::kGet, "/v1/sales/{sale}/waitlist", Access::kAuditor, list_waitlist,
            Query::kAllowed);
  const auto stream_feed = [&events](const Request& request, Connection& connection) {
    serve_live_feed(request, connection, events);
  };
  add_route(server, Method::kGet, "/v1/events", Access::kAnyToken, stream_feed, Query::kAllowed);
  // submit_element checks the scope of each.
  for (const char* pattern :
       {"/v1/sales/{sale}/claims", "/v1/tours/{tour}/claims", "/v1/sales/{sale}/claims/{key}",
        "/v1/sales/{sale}/claims/{key}/release"}) {
    server.allow_customers(pattern);
  }
}

}  // namespace tallytree
