// The part of FinalAudit that checks deferred expiry. Random faults are too short for that.
#include "simulation/final_audit.h"

namespace tallytree::simulation {
namespace {

constexpr std::uint32_t kHoldSeconds = 6;
// The hold's age at the outage. It exceeds the tolerance, so a restarted timer fails the check.
constexpr Duration kElapsedDuration = 3s;
constexpr Duration kOutageDuration = 8s;
// Covers an election, the reconnections after an outage, and the heartbeats of each level.
constexpr Duration kMaxRecoveryDuration = 2s;
constexpr auto kOutageNames = std::to_array<std::string_view>(
    {"pause", "gateways", "shard", "root", "flapping", "other_shard"});

// Kills or pauses `hosts` for `duration`.
template <class Host>
void stop_hosts(Context& context, const std::vector<Host*>& hosts, Duration duration) {
  const bool is_kill = context.random.draw_chance(50);
  for (NodeHost* host : hosts) {
    is_kill ? host->kill_process(1ms, duration) : host->set_paused(true);
  }
  context.scheduler.run_for(duration);
  for (NodeHost* host : hosts) {
    is_kill ? host->start_process() : host->set_paused(false);
  }
}

}  // namespace

std::string FinalAudit::claim_on_shard(const SaleRecord& sale, std::uint8_t shard) {
  const SaleHistory& history = cluster_.get_checker().get_sales().at(sale.name);
  for (int index = 0;; ++index) {
    std::string key = fmt::format("key{}", index);
    if (select_shard(hash_claim_key(sale.hash_key, key), sale.shard_count) == shard &&
        history.keys.find_value(key) == nullptr) {
      cluster_.get_gateways().front()->submit_claim({sale.name, key}, [](auto /*status*/) {});
      wait_until_idle();
      return key;
    }
  }
}

HoldStatus FinalAudit::look_up_status(const std::string& sale, const std::string& key) {
  HoldStatus status{};
  run_operation(LookUpKey{sale, key}, [&status](const OperationResult& result) {
    status = std::get<ClaimState>(result.value).status;
  });
  return status;
}

bool FinalAudit::run_outage(const SaleRecord& sale, std::string& key) {
  const std::string_view outage = kOutageNames.at(
      context_.random.draw_index(kOutageNames.size() - (sale.shard_count == 1 ? 1 : 0)));
  context_.trace_event("the outage {} starts", outage);
  context_.statistics.record_event(fmt::format("outage.{}", outage));
  const std::vector<Cluster::Group>& groups = cluster_.get_groups();
  const auto ignore_result = [](const OperationResult& /*result*/) {};
  if (outage == "pause") {
    run_operation(ControlSale{sale.name, SaleAction::kPause, "auditor"}, ignore_result);
    context_.scheduler.run_for(kOutageDuration);
    run_operation(ControlSale{sale.name, SaleAction::kResume, "auditor"}, ignore_result);
  } else if (outage == "gateways") {
    stop_hosts(context_, cluster_.get_gateways(), kOutageDuration);
  } else if (outage == "other_shard") {
    // Position 1 gets the first seat, and its shard never reports that offer.
    const std::vector<std::string> holders = {key, claim_on_shard(sale, 0)};
    claim_on_shard(sale, 1);
    key = claim_on_shard(sale, 0);
    context_.scheduler.schedule_after(1ms, [this, holders, name = sale.name, ignore_result] {
      for (const std::string& holder : holders) {
        cluster_.get_gateways().front()->submit_operation(
            ChangeHold{name, holder, HoldAction::kRelease}, ignore_result);
      }
    });
    stop_hosts(context_, groups[2], kOutageDuration);
  } else if (outage == "flapping") {
    // The service between these outages adds up to three times the hold.
    for (std::uint32_t count = 0; count < 6 * kHoldSeconds; ++count) {
      stop_hosts(context_, groups[1], 300ms);
      cluster_.wait_until_healthy();
      context_.scheduler.run_for(500ms);
    }
    return false;
  } else {
    stop_hosts(context_, groups[outage == "root" ? 0 : 1], kOutageDuration);
  }
  return true;
}

void FinalAudit::check_deferred_expiry() {
  const SaleSettings settings{.capacity = 2, .hold_seconds = kHoldSeconds, .waitlist_capacity = 2};
  cluster_.get_checker().add_sale("outage", settings);
  SaleRecord sale;
  run_operation(CreateSale{"outage", settings, "auditor"}, [&sale](const OperationResult& result) {
    sale = std::get<SaleRecord>(result.value);
  });
  const std::string first_key = claim_on_shard(sale, 0);
  std::string key = first_key;
  context_.scheduler.run_for(kElapsedDuration);
  if (run_outage(sale, key)) {
    cluster_.wait_until_healthy();
    context_.scheduler.run_for(500ms);
    require(is_expirable(look_up_status(sale.name, key)), "{} expired during an outage", key);
    // Any other key has an offer, whose timer starts after the outage.
    const Duration elapsed = key == first_key ? kElapsedDuration : Duration{};
    context_.scheduler.run_for(kHoldSeconds * 1s - elapsed + kMaxRecoveryDuration);
  }
  require(look_up_status(sale.name, key) == HoldStatus::kExpired,
          "{} has not expired after its outages", key);
}

}  // namespace tallytree::simulation
