#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "admin/dashboard/alarm_feed.h"
#include "admin/dashboard/node_poller.h"
#include "admin/dashboard/sale_poller.h"
#include "io/net/event_loop.h"
#include "server/auth/token_store.h"
#include "server/http/server.h"

namespace tallytree {

struct DashboardOptions {
  net::Endpoint endpoint;
  // Plaintext if empty.
  std::optional<net::TlsConfig> tls;
  Duration poll_interval = 2s;
  // Called on each polling thread before each poll, so that it follows configuration changes.
  std::function<ClusterClient()> create_client;
};

// Serves the page, and /v1/overview, /v1/sales and /v1/alarms to monitor and admin tokens. One
// thread polls the nodes, one the sales, and one follows the live feed, however many browsers are
// open. Not thread-safe.
class DashboardServer {
 public:
  // Listens on options.endpoint. Throws ConfigError, TokenError or net::NetworkError.
  explicit DashboardServer(DashboardOptions options);

  [[nodiscard]] std::uint16_t get_port() const { return port_; }
  // Does not return.
  void serve_requests() { loop_.run(); }

 private:
  void poll_nodes(const std::stop_token& stop_token);
  void poll_sales(const std::stop_token& stop_token);
  void follow_alarms(const std::stop_token& stop_token);
  void reload_tokens();
  [[nodiscard]] http::Response create_overview_response(std::string_view query);
  [[nodiscard]] http::Response create_list_response() const;

  const DashboardOptions options_;
  net::EventLoop loop_;
  TokenStore tokens_;
  std::optional<net::TlsContext> tls_;
  ClientServer clients_;
  http::Server server_;
  net::Timer reload_timer_;
  std::uint16_t port_ = 0;
  NodePoller nodes_;
  SalePoller sales_;
  AlarmFeed alarms_;
  std::jthread node_thread_;
  std::jthread sale_thread_;
  std::jthread alarm_thread_;
};

}  // namespace tallytree
