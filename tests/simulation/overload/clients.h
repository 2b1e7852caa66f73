#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simulation/overload/http_connection.h"

namespace tallytree::simulation {

// Clients that arrive at a given rate, whatever the cluster does, and follow the plan's
// ClientPolicy. In a sale with holds, 85% of them then confirm their seats within 1 s, and 10%
// release them.
class OverloadClients {
 public:
  // Sells out soon after set_alarm_traffic.
  static constexpr const char* kAlarmSale = "alarm";

  OverloadClients(Context& context, Checker& checker, const OverloadPlan& plan,
                  std::vector<ServerHost*> gateways);

  // The first is the most popular. They must exist before the first claim.
  [[nodiscard]] std::vector<std::pair<std::string, SaleSettings>> list_sales() const;
  // Opens the connections, and starts the clients' clock.
  void start_clients();
  // In new claims per second. With 0, the quiet sale's clients stop too.
  void set_arrival_rate(std::int64_t rate) { arrival_rate_ = rate; }
  // Instead of a rate, starts a claim whenever fewer than `count` requests are unfinished.
  void set_concurrency(std::int64_t count) { concurrency_ = count; }
  // This share of the new claims is for the first sale, in addition to its own.
  void set_busy_sale_percent(int percent) { busy_sale_percent_ = percent; }
  // While set, 1% of the new claims are for kAlarmSale.
  void set_alarm_traffic(bool has_alarm_traffic) { has_alarm_traffic_ = has_alarm_traffic; }

  // In the order of start_time.
  [[nodiscard]] const std::deque<ClientRequest>& get_requests() const { return requests_; }
  // Returns the number of requests that wait for a reply or for their next attempt.
  [[nodiscard]] std::int64_t get_backlog() const { return backlog_; }
  [[nodiscard]] std::int64_t get_granted_count() const { return granted_count_; }
  // Returns the number of attempts that a timeout of their connection has ended.
  [[nodiscard]] std::int64_t get_timeout_count() const { return timeout_count_; }

 private:
  // Connections that one kind of request uses. The gateway of connection N is N % gateway_count.
  struct Pool {
    std::size_t gateway_count = 0;
    // Empty if each attempt has its own.
    std::vector<std::shared_ptr<HttpConnection>> connections;
  };

  [[nodiscard]] Pool create_pool(std::size_t gateway_count, int connections_per_gateway);
  [[nodiscard]] std::shared_ptr<HttpConnection> open_connection(std::size_t gateway_index,
                                                                bool is_single_use);
  // Returns nullptr if all connections of `pool` are closed.
  [[nodiscard]] std::shared_ptr<HttpConnection> select_connection(Pool& pool);
  void run_tick();
  void start_claims(std::int64_t count, bool is_quiet);
  void start_checkout(const ClientRequest& claim);
  // Sends requests of one pool on one connection.
  void send_requests(std::span<ClientRequest* const> requests);
  void handle_completions(const std::vector<HttpConnection::Completion>& completions);
  // Returns true if `request` must be retried.
  bool finish_attempt(ClientRequest& request, const std::optional<KeyReply>& reply);
  [[nodiscard]] Duration draw_retry_delay(const ClientRequest& request, Duration retry_after);

  Context& context_;
  Checker& checker_;
  const OverloadPlan& plan_;
  const std::vector<ServerHost*> gateways_;
  const HttpConnection::CompletionHandler completion_handler_;
  // By sale, the sum of its weight and those of the more popular ones.
  std::vector<std::uint64_t> cumulative_weights_;
  Pool claim_pool_;
  Pool quiet_pool_;
  Pool checkout_pool_;
  std::vector<std::shared_ptr<HttpConnection>> unwritten_connections_;
  Timer tick_timer_;

  std::int64_t arrival_rate_ = 0;
  std::int64_t concurrency_ = 0;
  int busy_sale_percent_ = 0;
  bool has_alarm_traffic_ = false;
  // The fractions of a claim that earlier ticks have left, multiplied by the ticks per second.
  std::int64_t arrival_remainder_ = 0;
  std::int64_t quiet_remainder_ = 0;
  std::deque<ClientRequest> requests_;
  std::map<const SaleHistory*, std::size_t> key_counts_;
  // By the number of the tick at which they are due.
  std::map<std::int64_t, std::vector<ClientRequest*>> retries_;
  std::map<std::int64_t, std::vector<const ClientRequest*>> checkouts_;
  std::int64_t backlog_ = 0;
  std::int64_t granted_count_ = 0;
  std::int64_t timeout_count_ = 0;
};

}  // namespace tallytree::simulation
