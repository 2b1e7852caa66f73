#include "simulation/open_loop_clients.h"

#include <algorithm>
#include <utility>

#include "protocol/wire/key_hasher.h"

namespace tallytree::simulation {
namespace {

constexpr Duration kTickInterval = 1ms;
constexpr std::int64_t kTicksPerSecond = 1s / kTickInterval;
// The attempts that a gateway reads in one tick, which is at most 0.5 ms of its CPU time.
constexpr std::size_t kMaxReadCount = 250;

}  // namespace

OpenLoopClients::OpenLoopClients(Context& context, Cluster& cluster, std::string sale)
    : context_(context),
      cluster_(cluster),
      policy_(context.scenario.open_loop_plan.retry_policy),
      claim_{std::move(sale)},
      tick_timer_(context.scheduler, [this] { run_tick(); }),
      unread_attempts_(cluster.get_gateways().size()) {
  tick_timer_.set_deadline(context.get_time());
}

std::int64_t OpenLoopClients::count_largest_shard_backlog(const SaleRecord& sale) const {
  std::vector<std::int64_t> counts(sale.shard_count);
  for (std::size_t index = 0; index < histories_.size(); ++index) {
    // A client that no gateway has read yet has no key.
    if (is_waiting_[index] && histories_[index] != nullptr) {
      const std::uint64_t key_hash = hash_claim_key(sale.hash_key, histories_[index]->key);
      ++counts[select_shard(key_hash, sale.shard_count)];
    }
  }
  return std::ranges::max(counts);
}

void OpenLoopClients::run_tick() {
  for (arrival_remainder_ += arrival_rate_; arrival_remainder_ >= kTicksPerSecond;
       arrival_remainder_ -= kTicksPerSecond) {
    ++backlog_;
    histories_.push_back(nullptr);
    is_waiting_.push_back(true);
    start_attempt({.key_index = static_cast<std::uint32_t>(histories_.size() - 1)});
  }
  for (std::size_t index = 0; index < unread_attempts_.size(); ++index) {
    // A paced gateway reads its clients at each wakeup, which rarely coincides with a tick.
    const GatewayHost& gateway = *cluster_.get_gateways()[index];
    const Duration delay = gateway.get_input_time() - context_.get_time();
    if (gateway.is_sleeping()) {
      context_.scheduler.schedule_after(delay, [this, index] { submit_attempts(index); });
    } else {
      submit_attempts(index);
    }
  }
  tick_timer_.set_deadline(context_.get_time() + kTickInterval);
}

void OpenLoopClients::start_attempt(Client client) {
  ++client.attempt_count;
  if (const KeyHistory* history = histories_[client.key_index]) {
    history->prefetch_claim_members();
  }
  auto attempt = std::make_shared<Attempt>();
  attempt->client = client;
  attempt->start_time = context_.get_time();
  if (policy_.timeout) {
    context_.scheduler.schedule_after(*policy_.timeout,
                                      [this, attempt] { finish_attempt(*attempt, std::nullopt); });
  }
  std::size_t gateway_index = 0;
  do {
    gateway_index = context_.random.draw_index(unread_attempts_.size());
  } while (Scenario::get_zone(cluster_.get_gateways()[gateway_index]->get_id()) == excluded_zone_);
  attempt->gateway_index = static_cast<std::uint16_t>(gateway_index);
  unread_attempts_[gateway_index].push_back(std::move(attempt));
}

void OpenLoopClients::submit_attempts(std::size_t gateway_index) {
  GatewayHost& gateway = *cluster_.get_gateways()[gateway_index];
  if (!gateway.accepts_requests() || gateway.get_input_time() > context_.get_time()) {
    return;
  }
  auto& attempts = unread_attempts_[gateway_index];
  for (std::size_t count = std::min(attempts.size(), kMaxReadCount); count > 0; --count) {
    // The gateway owns the attempt until its callback has returned.
    Attempt& attempt = *attempts.front();
    const fmt::format_int digits(attempt.client.key_index);
    claim_.key.assign("key").append(digits.data(), digits.size());
    claim_.key.resize(std::max(claim_.key.size(), context_.scenario.open_loop_plan.min_key_size),
                      '.');
    const KeyHistory*& history = histories_[attempt.client.key_index];
    claim_.history = history;
    gateway.submit_claim(
        claim_, [this, &attempt](std::optional<Status> status) { finish_attempt(attempt, status); },
        std::move(attempts.front()));
    history = claim_.history;
    attempts.pop_front();
  }
}

void OpenLoopClients::finish_attempt(Attempt& attempt, std::optional<Status> status) {
  if (std::exchange(attempt.is_closed, true)) {
    return;
  }
  attempts_.push_back({attempt.start_time, context_.get_time(), status, attempt.gateway_index});
  if (status == Status::kGranted) {
    ++granted_count_;
    --backlog_;
    is_waiting_[attempt.client.key_index] = false;
    return;
  }
  Client client = attempt.client;
  require(!status || status == Status::kOverloaded || status == Status::kUnavailable,
          "key{} of an open sale with free seats got {}", client.key_index,
          status.value_or(Status::kOk));
  client.has_unknown_outcome |= status != Status::kOverloaded;
  if (client.attempt_count == policy_.max_attempt_count) {
    unresolved_count_ += client.has_unknown_outcome ? 1 : 0;
    --backlog_;
    is_waiting_[client.key_index] = false;
    return;
  }
  const Duration delay = policy_.ignores_retry_after
                             ? policy_.backoff
                             : std::max(policy_.backoff, attempt.retry_after);
  context_.scheduler.schedule_after(delay, [this, client] { start_attempt(client); });
}

}  // namespace tallytree::simulation
