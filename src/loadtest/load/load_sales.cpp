#include "loadtest/load/load_sales.h"

#include <boost/json/serialize.hpp>
#include <unordered_set>

#include "admin/client/ledger_export.h"
#include "server/api/timestamp.h"

namespace tallytree {
namespace {

// A sale opens this long before its first request, which would otherwise race with the opening's
// commit and with the difference between the clocks.
constexpr Duration kOpeningMargin = 100ms;
// 2200-01-01.
constexpr WallTime kDistantStartTime = 7'258'118'400'000'000;

HttpRequest create_sale_request(const Scenario& scenario, std::uint64_t run_id,
                                const std::vector<HistorySale>& sales, std::size_t index,
                                WallTime start_time) {
  const SaleOptions& options = scenario.sales;
  boost::json::object settings = {{"capacity", sales[index].capacity},
                                  {"max_quantity", options.max_quantity},
                                  {"hold_seconds", options.hold_seconds},
                                  {"waitlist_capacity", options.waitlist_capacity},
                                  {"first_seat", options.first_seat}};
  if (scenario.tour.is_enabled) {
    settings["tour"] = format_tour_name(run_id);
  }
  if (const auto group = static_cast<std::uint32_t>(index % options.opening_count); group != 0) {
    settings["opens_at"] =
        format_timestamp(start_time + (get_opening_time(scenario, group) - kOpeningMargin) / 1us);
  }
  return {.method = "PUT",
          .target = format_sale_path(sales[index].name),
          .body = boost::json::serialize(settings)};
}

std::string format_tour_target(std::uint64_t run_id) {
  return "/v1/tours/" + format_tour_name(run_id);
}

std::unordered_set<std::string> list_sale_names(const ClusterClient& client) {
  std::unordered_set<std::string> names;
  const boost::json::value document = client.call_api({.target = "/v1/sales"});
  for (const boost::json::value& sale : document.at("sales").as_array()) {
    names.emplace(sale.at("sale").as_string());
  }
  return names;
}

}  // namespace

void create_sales(const ClusterClient& client, const Scenario& scenario, const LoadPlan& plan) {
  if (const TourTraffic& tour = scenario.tour; tour.is_enabled) {
    const boost::json::object settings = {
        {"max_per_customer", tour.max_per_customer},
        {"max_claims_per_customer", tour.max_claims_per_customer}};
    std::ignore = client.call_api({.method = "PUT",
                                   .target = format_tour_target(plan.run_id),
                                   .body = boost::json::serialize(settings)});
  }
  const auto create_selected = [&](const auto& is_selected) {
    std::vector<HttpRequest> requests;
    for (std::size_t index = 0; index < plan.sales.size(); ++index) {
      if (is_selected(index)) {
        requests.push_back(create_sale_request(scenario, plan.run_id, plan.sales, index,
                                               plan.start_time.value_or(kDistantStartTime)));
      }
    }
    client.call_all(requests);
  };
  create_selected(
      [&](std::size_t index) { return index % plan.generator_count == plan.generator_index; });
  if (plan.generator_count > 1) {
    // Another generator can be late or absent. The requests are idempotent.
    const std::unordered_set<std::string> names = list_sale_names(client);
    create_selected([&](std::size_t index) { return !names.contains(plan.sales[index].name); });
  }
}

void schedule_openings(const ClusterClient& client, const Scenario& scenario, std::uint64_t run_id,
                       const std::vector<HistorySale>& sales, WallTime start_time) {
  std::vector<HttpRequest> requests;
  for (std::size_t index = 0; index < sales.size(); ++index) {
    if (index % scenario.sales.opening_count != 0) {
      requests.push_back(create_sale_request(scenario, run_id, sales, index, start_time));
    }
  }
  client.call_all(requests);
}

void delete_sales(const ClusterClient& client, const History& history) {
  if (!history.has_own_sales) {
    throw ConfigError("--delete-sales deletes only the sales that a run has created");
  }
  const std::unordered_set<std::string> names = list_sale_names(client);
  std::vector<HttpRequest> closes;
  std::vector<HttpRequest> deletions;
  for (const HistorySale& sale : history.sales) {
    if (names.contains(sale.name)) {
      closes.push_back({.method = "POST", .target = format_sale_path(sale.name) + "/close"});
      deletions.push_back({.method = "DELETE", .target = format_sale_path(sale.name)});
    }
  }
  client.call_all(closes);
  client.call_all(deletions);
  if (history.tour.is_enabled && !deletions.empty()) {
    std::ignore =
        client.call_api({.method = "DELETE", .target = format_tour_target(history.run_id)});
  }
}

}  // namespace tallytree
