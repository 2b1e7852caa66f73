#include "simulation/expiry_run.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "simulation/node_clock.h"
#include "simulation/open_loop_clients.h"

namespace tallytree::simulation {
namespace {

constexpr std::uint32_t kHoldSeconds = 4;
constexpr Duration kHoldDuration = kHoldSeconds * 1s;
constexpr Duration kOutageDuration = kHoldDuration + 1s;
// Covers the heartbeats of each level, and the reconnections after an outage.
constexpr Duration kMaxLateness = 2s;
// The customers who confirm during a flood of claims.
constexpr SeatCount kCustomerCount = 50;
constexpr const char* kHoldSale = "holds";
constexpr const char* kFloodSale = "flood";
constexpr const char* kTimedKey = "timed";

using HostFilter = std::function<bool(NodeId)>;

bool is_below_shards(NodeId id) { return !is_replica(id); }

class ExpiryTest {
 public:
  ExpiryTest(Context& context, Cluster& cluster) : context_(context), cluster_(cluster) {}

  void run_random_fault() {
    using Fault = std::pair<std::string_view, void (ExpiryTest::*)()>;
    std::vector<Fault> faults = {{"disk_stall", &ExpiryTest::run_disk_stall},
                                 {"short_disk_stalls", &ExpiryTest::run_short_disk_stalls},
                                 {"slow_disks", &ExpiryTest::run_slow_disks},
                                 {"unready_gateways", &ExpiryTest::run_unready_gateways},
                                 {"one_unready_gateway", &ExpiryTest::run_one_unready_gateway},
                                 {"flapping_links", &ExpiryTest::run_flapping_links},
                                 {"delayed_event", &ExpiryTest::run_delayed_event},
                                 {"throttling_gateway", &ExpiryTest::run_throttling_gateway},
                                 {"claim_flood", &ExpiryTest::run_claim_flood}};
    // The simulation charges no CPU time for a confirmation, so only its log can overload a shard.
    if (context_.scenario.disk_byte_time + context_.scenario.replication_byte_time > 0ns) {
      faults.emplace_back("confirmation_flood", &ExpiryTest::run_confirmation_flood);
      faults.emplace_back("unknown_key_flood", &ExpiryTest::run_unknown_key_flood);
    }
    const auto [name, run_fault] = context_.random.draw_element(faults);
    fault_name_ = name;
    context_.statistics.record_event(fmt::format("expiry.{}", name));
    (this->*run_fault)();
  }

 private:
  void run_disk_stall() {
    start_hold(draw_fault_age());
    stall_disks(kOutageDuration);
    check_deferral(kOutageDuration, kOutageDuration);
  }

  void run_short_disk_stalls() {
    // Together they last twice as long as degraded time can defer the expiry.
    constexpr int kStallCount = 2 * kHoldSeconds;
    start_hold(0s);
    for (int count = 0; count < kStallCount; ++count) {
      run_for(400ms);
      stall_disks(1s);
    }
    // A stall starts with the first sync after its start time.
    check_deferral(kStallCount * (1s - kMaxServiceGap / 2), kStallCount * 1s);
  }

  void run_slow_disks() {
    set_sync_latency(300ms);
    start_hold(0s);
    check_deferral(0s, 1s);
  }

  void run_unready_gateways() {
    start_hold(draw_fault_age());
    cut_root_links(is_below_shards, 1);
    restart_hosts(is_below_shards);
    run_for(kOutageDuration);
    cut_root_links(is_below_shards, -1);
    check_deferral(kOutageDuration, kOutageDuration);
  }

  // The first child of each parent is the one that it asks for heartbeats first.
  void run_one_unready_gateway() {
    const NodeId gateway = cluster_.get_gateways().front()->get_id();
    const auto is_selected = [&](NodeId id) {
      return context_.scenario.has_combiners() ? id == NodeId{Role::kCombiner, 0, 0}
                                               : id == gateway;
    };
    start_hold(1s);
    cut_root_links(is_selected, 1);
    restart_hosts(is_selected);
    check_deferral(0s, 0s);
  }

  void run_flapping_links() {
    constexpr int kPeriodCount = 5 * kHoldDuration / 800ms;
    start_hold(0s);
    for (int count = 0; count < kPeriodCount; ++count) {
      cut_root_links(is_below_shards, 1);
      run_for(400ms);
      cut_root_links(is_below_shards, -1);
      run_for(400ms);
    }
    check_deferral(0s, 2 * kHoldDuration);
  }

  // The gateways notice the cut only some time after the offer.
  void run_delayed_event() {
    create_sale(kHoldSale, {.capacity = 1, .hold_seconds = kHoldSeconds, .waitlist_capacity = 1});
    submit_claim("holder");
    submit_claim(kTimedKey);
    run_for(context_.random.draw_duration(1s, 2s));
    cut_root_links(is_below_shards, 1);
    start_time_ = context_.get_time();
    run_operation(ChangeHold{kHoldSale, "holder", HoldAction::kRelease});
    run_for(kOutageDuration);
    cut_root_links(is_below_shards, -1);
    check_deferral(kOutageDuration, kOutageDuration);
  }

  // The other gateways are idle and ready, which must not hide the overloaded one.
  void run_throttling_gateway() {
    constexpr Duration kThrottleDuration = 2s;
    GatewayHost& gateway = draw_gateway();
    start_hold(1s);
    gateway.set_throttling(true);
    for (Duration elapsed{}; elapsed < kThrottleDuration; elapsed += 10ms) {
      gateway.submit_operation(LookUpKey{kHoldSale, kTimedKey}, [](const auto& /*result*/) {});
      run_for(10ms);
    }
    gateway.set_throttling(false);
    check_deferral(kThrottleDuration - 50ms, kThrottleDuration);
  }

  // Each customer looks up its hold and confirms it, and neither request may be refused.
  void run_claim_flood() {
    create_sale(kFloodSale, {.capacity = 10'000'000});
    start_hold(0s);
    for (SeatCount index = 0; index < kCustomerCount; ++index) {
      submit_claim(fmt::format("customer{}", index));
    }
    flood_clients_.emplace(context_, cluster_, kFloodSale);
    flood_clients_->set_arrival_rate(3 * context_.scenario.open_loop_plan.shard_capacity);
    run_for(1500ms);
    for (SeatCount index = 0; index < kCustomerCount; ++index) {
      confirm_hold(fmt::format("customer{}", index));
      run_for(20ms);
    }
    check_deferral(0s, 0s);
    require(confirmed_count_ == kCustomerCount, "{} of {} customers have confirmed",
            confirmed_count_, kCustomerCount);
    require(std::ranges::any_of(
                flood_clients_->get_attempts(),
                [](const auto& attempt) { return attempt.status == Status::kOverloaded; }),
            "the flood caused no refusal");
  }

  // The flood has no end, so the hold gets one more hold_seconds and then expires.
  void run_confirmation_flood() {
    start_hold(0s);
    submit_claim(create_long_key());
    send_invalid_confirmations();
    check_deferral(kHoldDuration, kHoldDuration);
  }

  // These confirmations need no log entry, so they overload nothing.
  void run_unknown_key_flood() {
    start_hold(0s);
    send_invalid_confirmations();
    check_deferral(0s, 0s);
  }

  [[nodiscard]] std::string create_long_key() const {
    return std::string(context_.scenario.open_loop_plan.min_key_size, 'k');
  }

  // Offers twice the bandwidth of the log, until after the latest allowed expiry.
  void send_invalid_confirmations() {
    const std::string key = create_long_key();
    const std::int64_t count_per_tick = 2 * context_.scenario.open_loop_plan.shard_capacity / 1000;
    while (context_.get_time() < start_time_ + 2 * kHoldDuration + kMaxLateness) {
      GatewayHost& gateway = draw_gateway();
      for (std::int64_t count = 0; count < count_per_tick; ++count) {
        gateway.submit_operation(ChangeHold{kHoldSale, key, HoldAction::kConfirm, 1},
                                 [](const OperationResult& /*result*/) {});
      }
      run_for(1ms);
    }
    run_for(GatewayHost::kRequestTimeout);
  }

  // The last of these ages is too late for any timeout to notice the fault.
  [[nodiscard]] Duration draw_fault_age() {
    return context_.random.draw_element<Duration>(
        {context_.random.draw_duration(1s, 3s), kHoldDuration - 100ms});
  }

  // Returns once the hold of kTimedKey has `age`.
  void start_hold(Duration age) {
    create_sale(kHoldSale, {.capacity = 1 + kCustomerCount, .hold_seconds = kHoldSeconds});
    start_time_ = context_.get_time();
    submit_claim(kTimedKey);
    run_for(std::max<Duration>(start_time_ + age - context_.get_time(), 0s));
  }

  // A fault that is still active lasts until the latest allowed expiry.
  void check_deferral(Duration min_deferral, Duration max_deferral) {
    const Duration max_lifetime = kHoldDuration + max_deferral + kMaxLateness;
    run_for(std::max<Duration>(start_time_ + max_lifetime - context_.get_time(), 0s));
    const OperationResult result = run_operation(LookUpKey{kHoldSale, kTimedKey});
    const auto* state = std::get_if<ClaimState>(&result.value);
    require(state != nullptr && state->status == HoldStatus::kExpired,
            "{}: no expiry after {}; the lookup got {}", fault_name_, max_lifetime, result.status);
    const Duration lifetime = (state->returned_at.value() - kStartWallTime) * 1us - start_time_;
    context_.statistics.record_maximum(fmt::format("expiry.{}.lifetime_ms", fault_name_),
                                       lifetime / 1ms);
    require(lifetime >= kHoldDuration + min_deferral && lifetime <= max_lifetime,
            "{}: expiry after {}; expected {} to {}", fault_name_, lifetime,
            kHoldDuration + min_deferral, max_lifetime);
  }

  void confirm_hold(const std::string& key) {
    const auto check_status = [this, key](const OperationResult& result) {
      require(result.status == Status::kOk, "{}: a request for {} got {}", fault_name_, key,
              result.status);
    };
    draw_gateway().submit_operation(
        LookUpKey{kHoldSale, key}, [this, key, check_status](const OperationResult& lookup) {
          check_status(lookup);
          const ChangeHold change{kHoldSale, key, HoldAction::kConfirm,
                                  std::get<ClaimState>(lookup.value).expires_at.value()};
          // A callback must not submit.
          context_.scheduler.schedule_after(1ms, [this, change, check_status] {
            draw_gateway().submit_operation(change, [this, check_status](const auto& result) {
              check_status(result);
              ++confirmed_count_;
            });
          });
        });
  }

  void set_sync_latency(Duration latency) {
    for (ReplicaHost* replica : cluster_.get_groups().at(1)) {
      replica->set_fixed_sync_latency(latency);
    }
  }

  // No sync that starts within `duration` completes before its end.
  void stall_disks(Duration duration) {
    for (; duration > 0s; duration -= 5ms) {
      set_sync_latency(duration);
      run_for(5ms);
    }
    set_sync_latency(0s);
  }

  // A `delta` of 1 starts the cut, and -1 ends it.
  void cut_root_links(const HostFilter& is_selected, int delta) {
    for (const auto& link : cluster_.get_links()) {
      if (is_selected(link->get_node_id(0)) && link->get_node_id(1).role == Role::kRoot) {
        link->change_fault(0, &Link::Faults::black_hole_count, delta);
        link->change_fault(1, &Link::Faults::black_hole_count, delta);
      }
    }
  }

  void restart_hosts(const HostFilter& is_selected) {
    for (NodeHost* host : cluster_.get_hosts()) {
      if (is_selected(host->get_id())) {
        host->kill_process(1ms, 10ms);
      }
    }
  }

  void create_sale(const std::string& name, const SaleSettings& settings) {
    cluster_.get_checker().add_sale(name, settings);
    const Status status = run_operation(CreateSale{name, settings, "operator"}).status;
    require(status == Status::kCreated, "the creation of {} got {}", name, status);
  }

  void submit_claim(const std::string& key) {
    std::optional<Status> status;
    get_healthy_gateway().submit_claim({kHoldSale, key},
                                       [&status](std::optional<Status> reply) { status = reply; });
    wait_for_reply(status);
    require(status == Status::kGranted || status == Status::kWaitlisted, "the claim of {} got {}",
            key, status.value_or(Status::kUnavailable));
  }

  OperationResult run_operation(const Operation& operation) {
    std::optional<OperationResult> result;
    get_healthy_gateway().submit_operation(
        operation, [&result](const OperationResult& reply) { result = reply; });
    wait_for_reply(result);
    return result.value_or(OperationResult());
  }

  template <class Reply>
  void wait_for_reply(const std::optional<Reply>& reply) {
    require(context_.scheduler.run_until([&reply] { return reply.has_value(); },
                                         2 * GatewayHost::kRequestTimeout),
            "{}: a request did not complete", fault_name_);
  }

  // No fault selects this gateway alone.
  [[nodiscard]] GatewayHost& get_healthy_gateway() { return *cluster_.get_gateways().back(); }
  [[nodiscard]] GatewayHost& draw_gateway() {
    return *context_.random.draw_element(cluster_.get_gateways());
  }
  void run_for(Duration duration) { context_.scheduler.run_for(duration); }

  Context& context_;
  Cluster& cluster_;
  std::string_view fault_name_;
  // Before the grant or the offer of kTimedKey.
  TrueTime start_time_{};
  std::optional<OpenLoopClients> flood_clients_;
  SeatCount confirmed_count_ = 0;
};

}  // namespace

void run_expiry_test(Context& context, Cluster& cluster) {
  ExpiryTest(context, cluster).run_random_fault();
}

}  // namespace tallytree::simulation
