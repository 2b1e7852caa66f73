#include <fmt/core.h>

#include <boost/json/serialize.hpp>
#include <memory>
#include <optional>

#include "admin/client/changes.h"
#include "admin/client/ledger_export.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/table.h"
#include "protocol/gateway/sale_list.h"
#include "server/api/errors.h"

namespace tallytree {
namespace {

struct SaleOptions {
  ConnectionOptions connection;
  bool is_json = false;
  std::string sale;
  std::string key;
  std::uint32_t capacity = 0;
  std::uint32_t max_quantity = 1;
  std::uint32_t first_seat = 1;
  std::string opens_at;
  std::string closes_at;
  std::optional<std::uint32_t> hold_seconds;
  std::optional<std::uint32_t> waitlist_capacity;
  std::string expires_at;
  std::string tour;
  std::uint32_t quantity = 1;
  std::uint32_t min_quantity = 1;
  bool joins_waitlist = false;
  bool skips_waitlist = false;
};

using RequestFactory = std::function<HttpRequest(const SaleOptions&)>;

std::string format_response(const boost::json::object& response) {
  const boost::json::value* sales = response.if_contains("sales");
  return sales == nullptr
             ? format_fields(response)
             : format_objects(sales->as_array(), {"sale", "state", "capacity", "max_quantity",
                                                  "opens_at", "closes_at"});
}

boost::json::value send_request(const SaleOptions& options, const HttpRequest& request) {
  if (request.method == "GET") {
    return create_client(options.connection, options.key.empty() ? "monitor" : "auditor")
        .call_api(request);
  }
  const ClusterClient client = create_client(options.connection, "admin");
  return options.key.empty() ? change_resource(client, "sale", options.sale, request)
                             : change_key(client, request);
}

// Makes `command` send one request and print the response. Returns the options to bind to.
SaleOptions& bind_request(Command& command, RequestFactory create_request) {
  const auto options = std::make_shared<SaleOptions>();
  add_connection_options(command, options->connection);
  command.add_flag("--json", options->is_json, "Print the response as JSON");
  command.set_action([options, create_request = std::move(create_request)] {
    const boost::json::value response = send_request(*options, create_request(*options));
    fmt::print("{}", options->is_json ? serialize(response) + "\n"
                                      : format_response(response.as_object()));
    return 0;
  });
  return *options;
}

SaleOptions& bind_sale_request(Command& command, RequestFactory create_request) {
  SaleOptions& options = bind_request(command, std::move(create_request));
  command.add_option("sale", options.sale, "The sale's name").set_required();
  return options;
}

void add_simple_command(Command command, const std::string& method, const std::string& suffix) {
  bind_sale_request(command, [method, suffix](const SaleOptions& options) {
    return HttpRequest{.method = method, .target = format_sale_path(options.sale) + suffix};
  });
}

// Adds the settings that were given to `body`.
HttpRequest create_settings_request(const std::string& method, const SaleOptions& options,
                                    boost::json::object body) {
  if (options.capacity != 0) {
    body["capacity"] = options.capacity;
  }
  if (!options.opens_at.empty()) {
    body["opens_at"] = options.opens_at;
  }
  if (!options.closes_at.empty()) {
    body["closes_at"] =
        options.closes_at == "never" ? boost::json::value() : boost::json::value(options.closes_at);
  }
  if (options.hold_seconds) {
    body["hold_seconds"] = *options.hold_seconds;
  }
  if (options.waitlist_capacity) {
    body["waitlist_capacity"] = *options.waitlist_capacity;
  }
  if (!options.tour.empty()) {
    body["tour"] = options.tour;
  }
  if (body.empty()) {
    throw ConfigError(
        "expected at least one of --capacity, --opens-at, --closes-at, --hold-seconds and "
        "--waitlist-capacity");
  }
  return {.method = method, .target = format_sale_path(options.sale), .body = serialize(body)};
}

void add_hold_options(Command& command, SaleOptions& options) {
  command
      .add_option("--hold-seconds", options.hold_seconds,
                  "Seats return unless they are confirmed within this time; 0 disables expiry")
      .set_range(0, kMaxHoldSeconds);
  command
      .add_option("--waitlist-capacity", options.waitlist_capacity,
                  "The number of waitlist positions, which get the seats that return; a new sale "
                  "outside a tour needs it with --hold-seconds")
      .set_range(0, kMaxWaitlistCapacity);
}

void add_create_command(Command command) {
  SaleOptions& options = bind_sale_request(command, [](const SaleOptions& values) {
    return create_settings_request(
        "PUT", values, {{"max_quantity", values.max_quantity}, {"first_seat", values.first_seat}});
  });
  command.add_option("--capacity", options.capacity, "The number of seats")
      .set_required()
      .set_range(1, kMaxCapacity);
  command.add_option("--max-quantity", options.max_quantity, "The most seats in one claim")
      .set_range(1, kMaxQuantity);
  command.add_option("--first-seat", options.first_seat, "The number of the first seat")
      .set_range(1, kMaxCapacity);
  command.add_option(
      "--opens-at", options.opens_at,
      "An RFC 3339 time such as 2030-05-01T09:00:00Z; a new sale opens at once by default");
  command.add_option("--closes-at", options.closes_at, "An RFC 3339 time; never by default");
  command.add_option("--tour", options.tour, "The name of an existing tour; it never changes");
  add_hold_options(command, options);
}

void add_edit_command(Command command) {
  SaleOptions& options = bind_sale_request(command, [](const SaleOptions& values) {
    return create_settings_request("PATCH", values, {});
  });
  command
      .add_option("--capacity", options.capacity,
                  "The number of seats; can only increase after the opening, and after the last "
                  "seat for the waitlist")
      .set_range(1, kMaxCapacity);
  command.add_option("--opens-at", options.opens_at,
                     "A future RFC 3339 time, for a scheduled sale");
  command.add_option("--closes-at", options.closes_at, "A future RFC 3339 time, or never");
  add_hold_options(command, options);
}

void check_key(const std::string& key) {
  if (!is_valid_key(key)) {
    throw ConfigError(
        fmt::format("invalid key; expected 1 to {} printable ASCII characters other than . and ..",
                    kMaxKeySize));
  }
}

// Returns a POST with the key in its header, to a sale or to the tour of a sale list.
HttpRequest create_header_key_request(const SaleOptions& options, const std::string& suffix,
                                      boost::json::object body) {
  check_key(options.key);
  HttpRequest request{
      .method = "POST",
      .headers = {{"Idempotency-Key", serialize(boost::json::string(options.key))}}};
  if (options.sale.find('/') == std::string::npos) {
    request.target = format_sale_path(options.sale) + suffix;
  } else if (const auto list = split_sale_list(options.sale); list && is_valid_sale_list(*list)) {
    request.target = fmt::format("/v1/tours/{}{}", list->tour, suffix);
    body["sales"] = boost::json::array(list->sales.begin(), list->sales.end());
  } else {
    throw ConfigError(std::string(kInvalidSaleList));
  }
  request.body = serialize(body);
  return request;
}

void add_key_argument(Command& command, SaleOptions& options) {
  command.add_option("key", options.key, "The claim's idempotency key").set_required();
}

void add_claim_command(Command command) {
  SaleOptions& options = bind_sale_request(command, [](const SaleOptions& values) {
    boost::json::object body{{"quantity", values.quantity}, {"min_quantity", values.min_quantity}};
    if (values.joins_waitlist || values.skips_waitlist) {
      body["waitlist"] = values.joins_waitlist;
    }
    return create_header_key_request(values, "/claims", std::move(body));
  });
  add_key_argument(command, options);
  command.add_option("--quantity", options.quantity, "The number of adjacent seats")
      .set_range(1, kMaxQuantity);
  command
      .add_option("--min-quantity", options.min_quantity,
                  "Get sold_out instead of fewer seats; needs a sale with holds")
      .set_range(1, kMaxQuantity);
  const CommandOption waitlist =
      command.add_flag("--waitlist", options.joins_waitlist,
                       "Take a position after the last seat; the default outside a tour");
  command
      .add_flag("--no-waitlist", options.skips_waitlist,
                "Get sold_out after the last seat; the default in a tour")
      .exclude_option(waitlist);
}

void add_void_command(Command command) {
  add_key_argument(command, bind_sale_request(command, [](const SaleOptions& values) {
                     return create_header_key_request(values, "/void", {});
                   }));
}

HttpRequest create_key_request(const SaleOptions& options, const std::string& method,
                               const std::string& suffix) {
  check_key(options.key);
  return {.method = method,
          .target = fmt::format("{}/claims/{}{}", format_sale_path(options.sale),
                                encode_path_segment(options.key), suffix),
          .body = options.expires_at.empty()
                      ? ""
                      : serialize(boost::json::object{{"expires_at", options.expires_at}})};
}

SaleOptions& add_key_command(Command command, const std::string& method,
                             const std::string& suffix) {
  SaleOptions& options = bind_sale_request(command, [method, suffix](const SaleOptions& values) {
    return create_key_request(values, method, suffix);
  });
  add_key_argument(command, options);
  return options;
}

void add_confirm_command(Command command) {
  SaleOptions& options = add_key_command(command, "POST", "/confirm");
  command
      .add_option("--expires-at", options.expires_at,
                  "That of the hold or offer, as lookup shows it")
      .set_required();
}

}  // namespace

void add_sale_command(Command& program) {
  Command sale = program.add_subcommand("sale", "Create, control and reconcile sales");
  add_create_command(
      sale.add_subcommand("create", "Create a sale, or replace the settings of a scheduled one"));
  add_edit_command(sale.add_subcommand("edit", "Change a sale's settings"));
  add_simple_command(sale.add_subcommand("open", "Open a scheduled sale now"), "POST", "/open");
  add_simple_command(sale.add_subcommand("show", "Read a sale's state, count and settings"), "GET",
                     "");
  Command list = sale.add_subcommand("list", "List the sales");
  bind_request(list, [](const SaleOptions&) { return HttpRequest{.target = "/v1/sales"}; });
  add_simple_command(sale.add_subcommand("pause", "Refuse new claims until resume"), "POST",
                     "/pause");
  add_simple_command(sale.add_subcommand("resume", "Reopen a paused sale"), "POST", "/resume");
  add_simple_command(sale.add_subcommand("close", "End a sale for good"), "POST", "/close");
  add_simple_command(sale.add_subcommand("delete", "Delete a finished sale and its ledger"),
                     "DELETE", "");
  add_sale_export_commands(sale);
  add_claim_command(sale.add_subcommand(
      "claim", "Claim seats in a sale, or in the first of TOUR/SALE,SALE,... that has some"));
  add_key_command(sale.add_subcommand("lookup", "Show a key's seats or position"), "GET", "");
  add_confirm_command(sale.add_subcommand("confirm", "Make a key's hold or offer permanent"));
  add_key_command(
      sale.add_subcommand("release", "Return a key's held or offered seats, or its position"),
      "POST", "/release");
  add_void_command(sale.add_subcommand(
      "void", "Cancel a key for good, with its seats, in a sale or in each of TOUR/SALE,SALE,..."));
}

}  // namespace tallytree
