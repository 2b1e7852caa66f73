#include "admin/dashboard/dashboard_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <boost/json/serialize.hpp>

#include "admin/dashboard/web_assets.h"
#include "server/http/percent_encoding.h"

namespace tallytree {
namespace {

constexpr Duration kTokenReloadInterval = 1s;
constexpr Duration kFeedRetryDelay = 200ms;
constexpr const char* kSecurityHeaders =
    "Content-Security-Policy: default-src 'self'; img-src data:; form-action 'none'; "
    "frame-ancestors 'none'\r\n"
    "X-Content-Type-Options: nosniff\r\n"
    "Cache-Control: no-store\r\n";

// Returns nullopt unless `query` is "sales=" and a valid list of names.
std::optional<std::vector<std::string>> parse_sale_names(std::string_view query) {
  constexpr std::string_view kPrefix = "sales=";
  std::string text;
  if (!query.starts_with(kPrefix) || !http::decode_percent(query.substr(kPrefix.size()), text)) {
    return std::nullopt;
  }
  std::vector<std::string> names;
  if (!text.empty()) {
    boost::split(names, text, [](char character) { return character == ','; });
  }
  const bool is_valid = names.size() <= SalePoller::kMaxRequestedSaleCount &&
                        std::all_of(names.begin(), names.end(), is_valid_sale_name);
  return is_valid ? std::optional(names) : std::nullopt;
}

}  // namespace

DashboardServer::DashboardServer(DashboardOptions options)
    : options_(std::move(options)),
      tokens_(options_.create_client().get_cluster().secrets_directory),
      tls_(options_.tls),
      clients_(loop_),
      server_(clients_, tokens_),
      reload_timer_(loop_, [this] { reload_tokens(); }),
      sales_(options_.poll_interval) {
  for (const WebAsset& asset : list_web_assets()) {
    server_.add_route(http::Method::kGet, asset.path, Access::kPublic, [asset](const auto&) {
      return http::Response{.content_type = asset.content_type,
                            .body = Bytes(asset.body),
                            .extra_headers = kSecurityHeaders};
    });
  }
  server_.add_route(
      http::Method::kGet, "/v1/overview", Access::kMonitor,
      [this](const auto& request) { return create_overview_response(request.query); });
  server_.add_route(http::Method::kGet, "/v1/sales", Access::kMonitor,
                    [this](const auto&) { return create_list_response(); });
  server_.add_route(http::Method::kGet, "/v1/alarms", Access::kMonitor, [this](const auto&) {
    return http::Response{.body = alarms_.format_alarms(), .extra_headers = kSecurityHeaders};
  });
  server_.add_route(http::Method::kGet, "/v1/seats", Access::kMonitor, [this](const auto&) {
    return http::Response{.body = alarms_.format_seats(), .extra_headers = kSecurityHeaders};
  });
  port_ = server_.listen(options_.endpoint, tls_ ? &*tls_ : nullptr);
  reload_timer_.set_timeout(kTokenReloadInterval);
  node_thread_ = std::jthread([this](const std::stop_token& token) { poll_nodes(token); });
  sale_thread_ = std::jthread([this](const std::stop_token& token) { poll_sales(token); });
  alarm_thread_ = std::jthread([this](const std::stop_token& token) { follow_alarms(token); });
}

void DashboardServer::poll_nodes(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    try {
      nodes_.poll_nodes(options_.create_client());
    } catch (const std::exception& error) {
      nodes_.record_error(error.what());
    }
    std::this_thread::sleep_for(options_.poll_interval);
  }
}

void DashboardServer::poll_sales(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    try {
      const std::vector<NodeId> gateways = nodes_.list_ready_gateways();
      sales_.poll_sales(options_.create_client(), gateways);
    } catch (const std::exception& error) {
      sales_.record_error(error.what());
    }
    sales_.wait_for_poll(stop_token);
  }
}

void DashboardServer::follow_alarms(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    try {
      const NodeId gateway = nodes_.list_ready_gateways().front();
      alarms_.follow_feed(options_.create_client(), gateway, stop_token);
    } catch (const std::exception& error) {
      alarms_.record_error(error.what());
    }
    std::this_thread::sleep_for(kFeedRetryDelay);
  }
}

void DashboardServer::reload_tokens() {
  try {
    tokens_.reload_tokens();
  } catch (const TokenError& error) {
    spdlog::warn("{}", error.what());
  }
  reload_timer_.set_timeout(kTokenReloadInterval);
}

http::Response DashboardServer::create_overview_response(std::string_view query) {
  const auto names = query.empty() ? sales_.get_default_names() : parse_sale_names(query);
  if (!names) {
    return http::create_problem_response(
        {400, "invalid_request", "the query must be sales= and up to 100 comma-separated names"});
  }
  try {
    const TimePoint now = std::chrono::steady_clock::now();
    boost::json::object overview = nodes_.describe_nodes(now);
    sales_.describe_sales(*names, now, overview);
    alarms_.describe_alarms(overview);
    return {.body = serialize(overview), .extra_headers = kSecurityHeaders};
  } catch (const std::runtime_error& error) {
    return http::create_problem_response({503, "unavailable", error.what()});
  }
}

http::Response DashboardServer::create_list_response() const {
  std::string list = sales_.get_list();
  if (list.empty()) {
    return http::create_problem_response({503, "unavailable", "no list of sales has arrived"});
  }
  return {.body = std::move(list), .extra_headers = kSecurityHeaders};
}

}  // namespace tallytree
