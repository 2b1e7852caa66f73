#include "simulation/overload/clients.h"

#include <algorithm>

namespace tallytree::simulation {
namespace {

// The load generator's interval between two writes of a connection.
constexpr Duration kTickInterval = 2ms;
constexpr std::int64_t kTicksPerSecond = 1s / kTickInterval;
// Also the load generator's. Meanwhile requests take other connections, or fail if there is none.
constexpr Duration kReconnectDelay = 200ms;
constexpr Duration kMaxBackoff = 1s;
constexpr Duration kMaxCheckoutDelay = 1s;
constexpr int kConfirmPercent = 85;
constexpr int kReleasePercent = 10;
// To each gateway, for the quiet sale's claims, and for all checkouts.
constexpr int kSideConnectionCount = 8;
constexpr int kTourSaleCount = 1000;
constexpr const char* kQuietSale = "quiet";
constexpr SaleSettings kPlainSettings{.capacity = 100'000'000};
constexpr SaleSettings kHoldSettings{
    .capacity = 100'000'000, .max_quantity = 4, .hold_seconds = 600};

std::string format_sale_name(std::size_t index) { return fmt::format("sale{}", index); }

// Removes the elements of the ticks up to `time`, and calls `visit` for those of each tick.
template <typename Elements, typename Visitor>
void take_due_elements(std::map<std::int64_t, Elements>& elements_by_tick, TrueTime time,
                       const Visitor& visit) {
  while (!elements_by_tick.empty() && elements_by_tick.begin()->first * kTickInterval <= time) {
    visit(elements_by_tick.extract(elements_by_tick.begin()).mapped());
  }
}

}  // namespace

OverloadClients::OverloadClients(Context& context, Checker& checker, const OverloadPlan& plan,
                                 std::vector<ServerHost*> gateways)
    : context_(context),
      checker_(checker),
      plan_(plan),
      gateways_(std::move(gateways)),
      completion_handler_(std::bind_front(&OverloadClients::handle_completions, this)),
      tick_timer_(context.scheduler, [this] { run_tick(); }) {
  std::uint64_t total_weight = 0;
  for (int rank = 1; rank <= (plan.is_tour ? kTourSaleCount : 1); ++rank) {
    cumulative_weights_.push_back(total_weight += UINT32_MAX / rank);
  }
}

std::vector<std::pair<std::string, SaleSettings>> OverloadClients::list_sales() const {
  std::vector<std::pair<std::string, SaleSettings>> sales;
  for (std::size_t index = 0; index < cumulative_weights_.size(); ++index) {
    sales.emplace_back(format_sale_name(index), plan_.is_tour ? kHoldSettings : kPlainSettings);
  }
  sales.emplace_back(kQuietSale, kHoldSettings);
  sales.emplace_back(kAlarmSale, SaleSettings{.capacity = 20});
  return sales;
}

void OverloadClients::start_clients() {
  claim_pool_ =
      create_pool(plan_.loaded_gateway_count != 0 ? plan_.loaded_gateway_count : gateways_.size(),
                  plan_.policy.connection_count);
  quiet_pool_ = create_pool(gateways_.size(), kSideConnectionCount);
  checkout_pool_ = create_pool(gateways_.size(), kSideConnectionCount);
  tick_timer_.set_deadline(context_.get_time());
}

OverloadClients::Pool OverloadClients::create_pool(std::size_t gateway_count,
                                                   int connections_per_gateway) {
  Pool pool{gateway_count};
  for (std::size_t index = 0; index < gateway_count * connections_per_gateway; ++index) {
    pool.connections.push_back(open_connection(index % gateway_count, false));
  }
  return pool;
}

std::shared_ptr<HttpConnection> OverloadClients::open_connection(std::size_t gateway_index,
                                                                 bool is_single_use) {
  auto connection = std::make_shared<HttpConnection>(
      context_, checker_, plan_, *gateways_[gateway_index], completion_handler_);
  connection->connect_socket(is_single_use);
  return connection;
}

void OverloadClients::run_tick() {
  const std::int64_t group_size = plan_.policy.group_size;
  take_due_elements(retries_, context_.get_time(), [&](std::span<ClientRequest* const> requests) {
    while (!requests.empty()) {
      const auto is_in_other_pool = [first = requests.front()](const ClientRequest* request) {
        return request->action != first->action || request->is_quiet != first->is_quiet;
      };
      const auto group = requests.first(std::min<std::size_t>(group_size, requests.size()));
      const std::size_t count = std::ranges::find_if(group, is_in_other_pool) - group.begin();
      send_requests(requests.first(count));
      requests = requests.subspan(count);
    }
  });
  take_due_elements(checkouts_, context_.get_time(), [this](const auto& claims) {
    for (const ClientRequest* claim : claims) {
      start_checkout(*claim);
    }
  });
  for (arrival_remainder_ += arrival_rate_; arrival_remainder_ >= group_size * kTicksPerSecond;
       arrival_remainder_ -= group_size * kTicksPerSecond) {
    start_claims(group_size, false);
  }
  for (quiet_remainder_ += arrival_rate_ == 0 ? 0 : plan_.quiet_rate;
       quiet_remainder_ >= kTicksPerSecond; quiet_remainder_ -= kTicksPerSecond) {
    start_claims(1, true);
  }
  while (backlog_ < concurrency_) {
    start_claims(group_size, false);
  }
  for (const auto& connection : std::exchange(unwritten_connections_, {})) {
    connection->write_requests();
  }
  tick_timer_.set_deadline(context_.get_time() + kTickInterval);
}

void OverloadClients::start_claims(std::int64_t count, bool is_quiet) {
  Random& random = context_.random;
  std::vector<ClientRequest*> requests;
  for (; count > 0; --count) {
    Claim claim{kQuietSale};
    if (!is_quiet && has_alarm_traffic_ && random.draw_chance(1)) {
      claim.sale = kAlarmSale;
    } else if (!is_quiet) {
      const std::uint64_t weight = random.draw_chance(busy_sale_percent_)
                                       ? 0
                                       : random.draw_index(cumulative_weights_.back());
      claim.sale = format_sale_name(std::ranges::upper_bound(cumulative_weights_, weight) -
                                    cumulative_weights_.begin());
    }
    const SaleHistory& sale = checker_.get_sales().at(claim.sale);
    claim.quantity = static_cast<Quantity>(random.draw_integer(1, sale.settings.max_quantity));
    // A sale's KeyTable grows with the highest number in its keys.
    claim.key = fmt::format("{:.<{}}", fmt::format("key{}", key_counts_[&sale]++), plan_.key_size);
    requests.push_back(&requests_.emplace_back(ClientRequest{
        .claim = std::move(claim), .is_quiet = is_quiet, .start_time = context_.get_time()}));
    ++backlog_;
  }
  send_requests(requests);
}

void OverloadClients::start_checkout(const ClientRequest& claim) {
  const int percent = context_.random.draw_integer(0, 99);
  if (percent >= kConfirmPercent + kReleasePercent) {
    return;
  }
  ClientRequest* request = &requests_.emplace_back(
      ClientRequest{.claim = claim.claim,
                    .action = percent < kConfirmPercent ? KeyAction::kConfirm : KeyAction::kRelease,
                    .is_quiet = claim.is_quiet,
                    .expires_at = claim.expires_at,
                    .start_time = context_.get_time()});
  ++backlog_;
  send_requests({&request, 1});
}

void OverloadClients::send_requests(std::span<ClientRequest* const> requests) {
  const ClientRequest& first = *requests.front();
  Pool& pool = first.action != KeyAction::kClaim ? checkout_pool_
               : first.is_quiet                  ? quiet_pool_
                                                 : claim_pool_;
  const std::shared_ptr<HttpConnection> connection = select_connection(pool);
  std::vector<HttpConnection::Completion> failures;
  for (ClientRequest* request : requests) {
    ++request->attempt_count;
    if (!connection) {
      failures.push_back({request, KeyReply{Status::kUnavailable}});
    } else if (connection->queue_request(*request)) {
      unwritten_connections_.push_back(connection);
    }
  }
  handle_completions(failures);
}

std::shared_ptr<HttpConnection> OverloadClients::select_connection(Pool& pool) {
  if (pool.connections.empty()) {
    return open_connection(context_.random.draw_index(pool.gateway_count), true);
  }
  const std::size_t first_index = context_.random.draw_index(pool.connections.size());
  for (std::size_t offset = 0; offset < pool.connections.size(); ++offset) {
    const std::size_t index = (first_index + offset) % pool.connections.size();
    std::shared_ptr<HttpConnection>& connection = pool.connections[index];
    if (connection->get_close_time() <= context_.get_time() - kReconnectDelay) {
      connection = open_connection(index % pool.gateway_count, false);
    }
    if (connection->is_open()) {
      return connection;
    }
  }
  return nullptr;
}

void OverloadClients::handle_completions(
    const std::vector<HttpConnection::Completion>& completions) {
  int retry_count = 0;
  TrueTime retry_time{};
  for (const auto& [request, reply] : completions) {
    if (!finish_attempt(*request, reply)) {
      continue;
    }
    if (retry_count++ % plan_.policy.group_size == 0) {
      retry_time =
          context_.get_time() + draw_retry_delay(*request, reply ? reply->retry_after : 0ns);
    }
    retries_[retry_time / kTickInterval + 1].push_back(request);
  }
}

bool OverloadClients::finish_attempt(ClientRequest& request, const std::optional<KeyReply>& reply) {
  const TrueTime now = context_.get_time();
  request.status = reply ? reply->status : Status::kUnavailable;
  request.refusal_count += request.status == Status::kOverloaded ? 1 : 0;
  timeout_count_ += reply ? 0 : 1;
  if (request.has_failed() && request.attempt_count < plan_.policy.max_attempt_count &&
      now - request.start_time < plan_.policy.deadline) {
    return true;
  }
  request.end_time = now;
  --backlog_;
  if (reply && reply->status == Status::kGranted) {
    ++granted_count_;
    if (reply->state.expires_at) {
      request.expires_at = *reply->state.expires_at;
      const TrueTime checkout_time = now + context_.random.draw_duration(0ns, kMaxCheckoutDelay);
      checkouts_[checkout_time / kTickInterval].push_back(&request);
    }
  }
  return false;
}

// As the load generator does.
Duration OverloadClients::draw_retry_delay(const ClientRequest& request, Duration retry_after) {
  const ClientPolicy& policy = plan_.policy;
  const Duration backoff =
      std::min(policy.backoff * (1 << std::min(request.attempt_count - 1, 10)), kMaxBackoff);
  return std::max(backoff / 2, policy.ignores_retry_after ? 0ns : retry_after) +
         context_.random.draw_duration(0ns, backoff);
}

}  // namespace tallytree::simulation
