#include <fmt/core.h>

#include <boost/json/serialize.hpp>
#include <memory>
#include <optional>

#include "admin/client/changes.h"
#include "admin/client/tour_client.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/table.h"
#include "protocol/wire/tour.h"
#include "server/config/text_file.h"

namespace tallytree {
namespace {

struct TourOptions {
  ConnectionOptions connection;
  bool is_json = false;
  std::string tour;
  std::optional<std::uint32_t> max_per_customer;
  std::optional<std::uint32_t> max_claims_per_customer;
  std::string public_availability;
  std::filesystem::path sales_path;
  // For the rows of that file without a value.
  std::optional<std::uint32_t> max_quantity;
  std::optional<std::uint32_t> hold_seconds;
  std::string opens_at;
  std::string closes_at;
};

using TourAction = std::function<boost::json::value(const TourOptions&)>;

std::string format_response(const boost::json::object& response) {
  const boost::json::value* tours = response.if_contains("tours");
  return tours == nullptr ? format_fields(response)
                          : format_objects(tours->as_array(),
                                           {"tour", "max_per_customer", "max_claims_per_customer",
                                            "public_availability"});
}

// Makes `command` print the result of `action`. Returns the options to bind to.
TourOptions& bind_action(Command& command, TourAction action, bool has_tour_name = true) {
  const auto options = std::make_shared<TourOptions>();
  if (has_tour_name) {
    command.add_option("tour", options->tour, "The tour's name").set_required();
  }
  add_connection_options(command, options->connection);
  command.add_flag("--json", options->is_json, "Print the response as JSON");
  command.set_action([options, action = std::move(action)] {
    const boost::json::value response = action(*options);
    fmt::print("{}", options->is_json ? serialize(response) + "\n"
                                      : format_response(response.as_object()));
    return 0;
  });
  return *options;
}

boost::json::value change_tour(const TourOptions& options, const std::string& method,
                               const std::string& suffix, const std::string& body = "") {
  return change_resource(create_client(options.connection), "tour", options.tour,
                         {method, format_resource_path("tour", options.tour) + suffix, body});
}

void add_count(std::string_view name, std::optional<std::uint32_t> count,
               boost::json::object& object) {
  if (count) {
    object[name] = *count;
  }
}

// Returns the tour's settings that were given.
boost::json::object list_settings(const TourOptions& options) {
  boost::json::object settings;
  add_count("max_per_customer", options.max_per_customer, settings);
  add_count("max_claims_per_customer", options.max_claims_per_customer, settings);
  if (options.public_availability == "true" || options.public_availability == "false") {
    settings["public_availability"] = options.public_availability == "true";
  } else if (!options.public_availability.empty()) {
    throw ConfigError(fmt::format("--public-availability must be true or false, got '{}'",
                                  options.public_availability));
  }
  return settings;
}

void add_setting_options(Command& command, TourOptions& options) {
  command
      .add_option("--max-per-customer", options.max_per_customer,
                  "The most seats of one customer in all sales; 0 is no limit")
      .set_range(0, kMaxCustomerLimit);
  command
      .add_option("--max-claims-per-customer", options.max_claims_per_customer,
                  "The most keys of one customer that get seats or a position; 0 is no limit, and "
                  "the default with --max-per-customer is 10")
      .set_range(0, kMaxCustomerLimit);
  command.add_option("--public-availability", options.public_availability,
                     "true if the availability needs no token, or false");
}

std::vector<SaleRow> read_sale_rows(const TourOptions& options) {
  if (options.sales_path.empty()) {
    return {};
  }
  boost::json::object defaults = {{"tour", options.tour}};
  add_count("max_quantity", options.max_quantity, defaults);
  add_count("hold_seconds", options.hold_seconds, defaults);
  for (const auto& [name, time] :
       {std::pair("opens_at", options.opens_at), std::pair("closes_at", options.closes_at)}) {
    if (!time.empty()) {
      defaults[name] = time;
    }
  }
  return parse_sale_file(options.sales_path.string(), read_text_file(options.sales_path), defaults);
}

boost::json::value run_creation(const TourOptions& options) {
  const std::string path = format_resource_path("tour", options.tour);
  const std::vector<SaleRow> rows = read_sale_rows(options);
  const ClusterClient client = create_client(options.connection);
  create_tour(client, options.tour, list_settings(options));
  create_tour_sales(client, rows);
  return client.call_api({.target = path});
}

void add_create_command(Command command) {
  TourOptions& options = bind_action(command, run_creation);
  add_setting_options(command, options);
  const CommandOption sales = command.add_option(
      "--sales", options.sales_path,
      "A CSV file with the columns sale and capacity, and optionally max_quantity, first_seat, "
      "opens_at, closes_at, hold_seconds and waitlist_capacity");
  const std::string description = "For the rows of --sales without a value";
  command.add_option("--max-quantity", options.max_quantity, description)
      .set_range(1, kMaxQuantity)
      .require_option(sales);
  command.add_option("--hold-seconds", options.hold_seconds, description)
      .set_range(0, kMaxHoldSeconds)
      .require_option(sales);
  command
      .add_option("--opens-at", options.opens_at, description + "; a sale opens at once by default")
      .require_option(sales);
  command.add_option("--closes-at", options.closes_at, description).require_option(sales);
}

void add_edit_command(Command command) {
  add_setting_options(command, bind_action(command, [](const TourOptions& options) {
                        const boost::json::object settings = list_settings(options);
                        if (settings.empty()) {
                          throw ConfigError(
                              "expected at least one of --max-per-customer, "
                              "--max-claims-per-customer and --public-availability");
                        }
                        return change_tour(options, "PATCH", "", serialize(settings));
                      }));
}

void add_control_command(Command& tour, const std::string& action, const std::string& description) {
  Command command = tour.add_subcommand(action, description);
  bind_action(command, [action](const TourOptions& options) {
    return action == "delete" ? change_tour(options, "DELETE", "")
                              : change_tour(options, "POST", "/" + action);
  });
}

}  // namespace

void add_tour_command(Command& program) {
  Command tour = program.add_subcommand("tour", "Create, control and export tours");
  add_create_command(tour.add_subcommand("create", "Create a tour and its sales; can be repeated"));
  add_edit_command(tour.add_subcommand("edit", "Change a tour's settings"));
  Command show = tour.add_subcommand("show", "Read a tour's settings and the sums of its counts");
  bind_action(show, [](const TourOptions& options) {
    return create_client(options.connection, "monitor")
        .call_api({.target = format_resource_path("tour", options.tour)});
  });
  Command list = tour.add_subcommand("list", "List the tours");
  const auto list_tours = [](const TourOptions& options) {
    return create_client(options.connection, "monitor").call_api({.target = "/v1/tours"});
  };
  bind_action(list, list_tours, false);
  add_control_command(tour, "open", "Open the scheduled sales now");
  add_control_command(tour, "pause", "Pause the sales that have opened");
  add_control_command(tour, "resume", "Resume the paused sales");
  add_control_command(tour, "close", "End every sale for good");
  add_control_command(tour, "delete", "Delete a finished tour with its sales and their ledgers");
  add_tour_export_command(tour);
}

}  // namespace tallytree
