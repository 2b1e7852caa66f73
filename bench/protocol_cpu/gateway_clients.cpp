#include "gateway_clients.h"

#include <fmt/format.h>

#include <bit>
#include <iterator>
#include <utility>

namespace tallytree::bench {
namespace {

constexpr const char* kTourName = "benchmark";
constexpr std::size_t kTagSize = 12;

}  // namespace

GatewayClients::GatewayClients(VirtualHost& host, ClientState& state, const TimePoint& now)
    : host_(host), gateway_(dynamic_cast<Gateway&>(host.get_node())), state_(state), now_(now) {
  gateway_.set_client_handler(*this);
}

void GatewayClients::create_tour() {
  gateway_.submit_operation(0, CreateTour{kTourName, {kMaxCustomerLimit, kMaxCustomerLimit}}, now_);
  host_.request_step();
}

void GatewayClients::create_sale(const std::string& name, const SaleSettings& settings) {
  const std::string tour = state_.customer_count == 0 ? "" : kTourName;
  gateway_.submit_operation(0, CreateSale{.sale = name, .settings = settings, .tour = tour}, now_);
  host_.request_step();
}

void GatewayClients::queue_claim(ClaimId claim) { queue_request({claim}); }

void GatewayClients::queue_checkouts() {
  for (; !checkouts_.empty() && checkouts_.front().send_time <= now_; checkouts_.pop_front()) {
    queue_request(checkouts_.front());
  }
}

void GatewayClients::queue_retries() {
  for (ClaimId claim : std::exchange(retries_, {})) {
    claim.outcome = Outcome::kKeep;
    queue_claim(claim);
  }
}

void GatewayClients::queue_request(const KeyRequest& request) {
  requests_.push_back(request);
  const std::uint32_t number = request.claim.key_number;
  if (state_.customer_count == 0) {
    fmt::format_to(std::back_inserter(keys_), "{:0{}}", number, state_.key_size);
  } else {
    // The odd factor gives a customer's later keys another order than the first ones.
    const std::uint64_t round = number / state_.customer_count;
    const std::uint64_t customer = number * (2 * round * 0x9E3779B1 + 1) % state_.customer_count;
    fmt::format_to(std::back_inserter(keys_), "{{{:0{}}}}{:0{}}", customer, kTagSize, number,
                   state_.key_size - kTagSize - 2);
  }
}

void GatewayClients::write_requests(bool is_deferrable) {
  if ((!requests_.empty() || !reads_.empty()) && !(is_deferrable && gateway_.can_defer_clients())) {
    host_.request_step();
  }
}

void GatewayClients::run_step() {
  host_.run_step([this] { submit_requests(); });
}

void GatewayClients::submit_requests() {
  std::string_view keys = keys_;
  // Like a connection, this submits consecutive requests with one action as a batch.
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    const KeyRequest& request = requests_[index];
    elements_.push_back({state_.sale_names[request.claim.sale_index],
                         keys.substr(0, state_.key_size), request.claim.quantity, 1, std::nullopt,
                         false, false, request.expires_at});
    keys.remove_prefix(state_.key_size);
    submitted_claims_.push_back(request.claim);
    if (index + 1 == requests_.size() || requests_[index + 1].action != request.action ||
        elements_.size() == kMaxBatchSize) {
      gateway_.submit_batch(submitted_claims_.size() - elements_.size(),
                            {request.action, elements_, false}, now_);
      elements_.clear();
    }
  }
  for (const std::size_t sale_index : reads_) {
    gateway_.submit_operation(0, ReadSale{state_.sale_names[sale_index]}, now_);
  }
  requests_.clear();
  keys_.clear();
  reads_.clear();
}

void GatewayClients::complete_claim(RequestToken token, const ClaimResult& result) {
  if (result.status != Status::kGranted) {
    return;
  }
  const ClaimId claim = submitted_claims_[token];
  gateway_.report_delivery(result.delivery, claim.outcome != Outcome::kDisconnect);
  if (claim.outcome == Outcome::kDisconnect) {
    return retries_.push_back(claim);
  }
  ++state_.completed.claims;
  const TimePoint send_time = now_ + state_.checkout_delay;
  if (claim.outcome == Outcome::kConfirm) {
    const WallTime expires_at = compute_expiry_time(result.granted_at, result.hold_seconds).value();
    checkouts_.push_back({claim, KeyAction::kConfirm, expires_at, send_time});
  } else if (claim.outcome == Outcome::kRelease) {
    checkouts_.push_back({claim, KeyAction::kRelease, 0, send_time});
  }
}

// Like the client protocols, this creates no ClaimState.
void GatewayClients::complete_confirmations(RequestToken /*token*/, ElementMask elements,
                                            std::span<const ClaimResult> /*results*/) {
  state_.completed.confirmations += std::popcount(elements);
}

void GatewayClients::complete_operation(RequestToken /*token*/, const OperationResult& result) {
  if (const auto* state = std::get_if<ClaimState>(&result.value)) {
    state_.completed.confirmations += state->status == HoldStatus::kConfirmed ? 1 : 0;
    state_.completed.releases += state->status == HoldStatus::kReleased ? 1 : 0;
  } else if (const auto* reading = std::get_if<SaleReading>(&result.value)) {
    ++state_.completed.reads;
    for (const HoldStatus status :
         {HoldStatus::kConfirmed, HoldStatus::kReleased, HoldStatus::kExpired}) {
      state_.read_holds[status] += reading->holds[status];
    }
  }
}

}  // namespace tallytree::bench
