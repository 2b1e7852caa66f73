// The part of FinalAudit that checks deferred expiry. Random faults are too short for that.
#include "simulation/final_audit.h"
#include "simulation/node_clock.h"

namespace tallytree::simulation {
namespace {

constexpr std::uint32_t kHoldSeconds = 6;
// The hold's ages at the outage. The first exceeds kMaxRecoveryDuration, so a restarted timer fails
// the check. With the second, the hold would end before any timeout has noticed the outage.
constexpr auto kElapsedDurations = std::to_array<Duration>({3s, kHoldSeconds * 1s - 100ms});
constexpr Duration kOutageDuration = 8s;
// Covers an election, the reconnections after an outage, and the heartbeats of each level.
constexpr Duration kMaxRecoveryDuration = 2s;
constexpr auto kOutageNames =
    std::to_array<std::string_view>({"pause", "gateways", "combiners", "shard", "followers", "root",
                                     "flapping", "flapping_gateways", "other_shard"});

template <class Host, class Predicate>
std::vector<NodeHost*> select_hosts(const std::vector<Host*>& hosts, Predicate is_selected) {
  std::vector<NodeHost*> selected;
  std::copy_if(hosts.begin(), hosts.end(), std::back_inserter(selected), is_selected);
  return selected;
}

std::vector<NodeHost*> list_failing_hosts(const Cluster& cluster, std::string_view outage) {
  if (outage.ends_with("gateways") || outage == "combiners") {
    const Role role = outage == "combiners" ? Role::kCombiner : Role::kGateway;
    return select_hosts(cluster.get_hosts(),
                        [role](const NodeHost* host) { return host->get_id().role == role; });
  }
  return select_hosts(
      cluster.get_groups()[outage == "root"          ? 0
                           : outage == "other_shard" ? 2
                                                     : 1],
      [outage](const ReplicaHost* host) { return outage != "followers" || !host->is_leader(); });
}

}  // namespace

void FinalAudit::stop_hosts(const std::vector<NodeHost*>& hosts, Duration duration) {
  const bool is_kill = context_.random.draw_chance(50);
  for (NodeHost* host : hosts) {
    is_kill ? host->kill_process(1ms, duration) : host->set_paused(true);
  }
  if (!hosts.empty()) {
    wait_for_outage(duration);
  }
  for (NodeHost* host : hosts) {
    is_kill ? host->start_process() : host->set_paused(false);
  }
}

void FinalAudit::wait_for_outage(Duration duration) {
  outages_.emplace_back(context_.get_time(), context_.get_time() + duration);
  context_.scheduler.run_for(duration);
}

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

ClaimState FinalAudit::look_up_claim(const std::string& sale, const std::string& key) {
  ClaimState state;
  run_operation(LookUpKey{sale, key}, [&state](const OperationResult& result) {
    state = std::get<ClaimState>(result.value);
  });
  return state;
}

void FinalAudit::run_outage(const SaleRecord& sale, std::string_view outage) {
  context_.trace_event("the outage {} starts", outage);
  context_.statistics.record_event(fmt::format("outage.{}", outage));
  if (outage == "pause") {
    const auto ignore_result = [](const OperationResult& /*result*/) {};
    run_operation(ControlSale{sale.name, SaleAction::kPause, "auditor"}, ignore_result);
    wait_for_outage(kOutageDuration);
    run_operation(ControlSale{sale.name, SaleAction::kResume, "auditor"}, ignore_result);
  } else if (outage.starts_with("flapping")) {
    // The service between these outages adds up to three times the hold.
    for (std::uint32_t count = 0; count < 6 * kHoldSeconds; ++count) {
      stop_hosts(list_failing_hosts(cluster_, outage), 300ms);
      cluster_.wait_until_healthy();
      context_.scheduler.run_for(500ms);
    }
  } else {
    stop_hosts(list_failing_hosts(cluster_, outage), kOutageDuration);
  }
}

// Position 1 gets the first seat, and its shard never reports that offer.
std::string FinalAudit::prepare_unannounced_offer(const SaleRecord& sale,
                                                  const std::string& first_key) {
  const std::vector<std::string> holders = {first_key, claim_on_shard(sale, 0)};
  claim_on_shard(sale, 1);
  std::string key = claim_on_shard(sale, 0);
  context_.scheduler.schedule_after(1ms, [this, holders, name = sale.name] {
    for (const std::string& holder : holders) {
      cluster_.get_gateways().front()->submit_operation(
          ChangeHold{name, holder, HoldAction::kRelease}, [](const OperationResult& /*result*/) {});
    }
  });
  return key;
}

void FinalAudit::check_deferred_expiry() {
  const SaleSettings settings{.capacity = 2, .hold_seconds = kHoldSeconds, .waitlist_capacity = 2};
  cluster_.get_checker().add_sale("outage", settings);
  SaleRecord sale;
  run_operation(CreateSale{"outage", settings, "auditor"}, [&sale](const OperationResult& result) {
    sale = std::get<SaleRecord>(result.value);
  });
  const std::string_view outage = kOutageNames.at(
      context_.random.draw_index(kOutageNames.size() - (sale.shard_count == 1 ? 1 : 0)));
  std::string key = claim_on_shard(sale, 0);
  TrueTime hold_time = context_.get_time();
  context_.scheduler.run_for(
      kElapsedDurations.at(outage == "other_shard" ? 0 : context_.random.draw_index(2)));
  if (outage == "other_shard") {
    key = prepare_unannounced_offer(sale, key);
    hold_time = context_.get_time();
  }
  const Duration elapsed = context_.get_time() - hold_time;
  run_outage(sale, outage);
  if (!outage.starts_with("flapping")) {
    cluster_.wait_until_healthy();
    context_.scheduler.run_for(500ms + kHoldSeconds * 1s - elapsed + kMaxRecoveryDuration);
  }
  const ClaimState state = look_up_claim(sale.name, key);
  require(state.status == HoldStatus::kExpired, "{} has not expired after its outages", key);
  const TrueTime expiry_time = (state.returned_at.value() - kStartWallTime) * 1us;
  Duration usable_duration = expiry_time - hold_time;
  for (const auto& [begin, end] : outages_) {
    usable_duration -= std::clamp(expiry_time, begin, end) - begin;
  }
  context_.statistics.record_maximum(fmt::format("outage.{}.extra_ms", outage),
                                     std::max(usable_duration - kHoldSeconds * 1s, 0ns) / 1ms);
  require(usable_duration >= kHoldSeconds * 1s, "{} expired after {} outside the outage {}", key,
          usable_duration, outage);
}

}  // namespace tallytree::simulation
