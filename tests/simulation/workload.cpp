#include "simulation/workload.h"

#include <algorithm>
#include <utility>

namespace tallytree::simulation {
namespace {

constexpr int kPeakKeyCount = 24'000;
constexpr int kOverloadKeyCount = 160'000;
constexpr Duration kLateClaimDuration = 2s;

bool is_outcome_unknown(Status status) {
  return status == Status::kUnavailable || status == Status::kOverloaded;
}

}  // namespace

CreateSale Workload::create_request(const SaleHistory& sale, const SaleSettings& settings) {
  return {.sale = sale.name,
          .settings = settings,
          .actor = kActor,
          .tour = sale.is_in_tour ? kTourName : ""};
}

Workload::Workload(Context& context, Cluster& cluster, Scheduler::Action handle_last_claim,
                   Scheduler::Action handle_deletion)
    : context_(context),
      random_(context.random),
      cluster_(cluster),
      handle_last_claim_(std::move(handle_last_claim)),
      handle_deletion_(std::move(handle_deletion)) {}

void Workload::start_clients() {
  const Scenario& scenario = context_.scenario;
  client_end_time_ = context_.get_time() + scenario.duration;
  checkout_end_time_ = client_end_time_ + kLateClaimDuration;
  if (scenario.has_tour) {
    add_tour_edits();
  }
  if (scenario.has_many_sales) {
    add_many_sales();
  } else {
    for (int index = 0; index < scenario.sale_count; ++index) {
      add_sale({fmt::format("sale{}", index), 0, scenario.has_holds, scenario.has_sale_control});
    }
  }
  schedule_operation(draw_time(), ListSales{});
}

void Workload::add_sale(const SalePlan& plan) {
  const std::string& sale = plan.name;
  const Scenario& scenario = context_.scenario;
  const bool is_large = scenario.mode == Mode::kPeakLoad || scenario.mode == Mode::kOverload;
  const int total_key_count = scenario.mode == Mode::kPeakLoad ? kPeakKeyCount : kOverloadKeyCount;
  SaleSettings settings;
  settings.max_quantity = random_.draw_element<Quantity>({1, 1, 2, 5});

  std::vector<Claim> claims(plan.key_count > 0 ? plan.key_count
                            : is_large         ? total_key_count / scenario.sale_count
                                               : random_.draw_element({4, 20, 50}));
  SeatCount demand = 0;
  for (std::size_t index = 0; index < claims.size(); ++index) {
    const auto quantity = static_cast<Quantity>(random_.draw_integer(1, settings.max_quantity));
    claims[index] = {
        sale, fmt::format("{:.<{}}", fmt::format("key{}", index), scenario.min_key_size), quantity};
    demand += quantity;
  }
  settings.capacity = random_.draw_element<SeatCount>(
      {1, 2, demand / 2, 3 * demand / 4, demand - 1, demand, demand + 1, 10 * demand});
  if (scenario.cpu_costs.shard_claim > 0ns) {
    // After the sell-out, the filters keep the load from the shards.
    settings.capacity = std::max(settings.capacity, demand / 2);
  }
  settings.first_seat = random_.draw_element<SeatCount>({1, 1, 2, 1'000'000'000});
  if (plan.has_holds) {
    draw_hold_settings(settings, demand);
    // The numbers of the last seat and of the first position are then consecutive.
    if (!plan.has_control && settings.first_seat > 2) {
      settings.first_seat = kMaxCapacity - settings.capacity + 1;
    }
  }
  if (plan.has_control && random_.draw_chance(scenario.has_resizing ? 90 : 40)) {
    settings.opens_at = get_true_wall_time(context_.get_time() + draw_time());
  }
  context_.trace_event("{} has capacity {}, max_quantity {} and demand {}", sale, settings.capacity,
                       settings.max_quantity, demand);
  const bool is_in_tour = scenario.has_tour && random_.draw_chance(85);
  cluster_.get_checker().add_sale(sale, settings, is_in_tour);
  const SaleHistory& history = cluster_.get_checker().get_sales().at(sale);
  for (Claim& claim : claims) {
    claim = draw_claim(history, claim.key, claim.quantity);
  }

  const Duration create_time =
      random_.draw_skewed_duration(is_large || short_lifetime_ ? 1ms : scenario.duration / 2);
  schedule_operation(create_time, create_request(history, settings));
  if (settings.opens_at && random_.draw_chance(50)) {
    settings.opens_at = get_true_wall_time(context_.get_time() + draw_time());
  }
  schedule_operation(draw_time(), create_request(history, settings));
  add_claims(claims, settings.max_quantity);
  add_queries(claims);
  if (plan.has_holds) {
    add_hold_requests(claims);
  }
  if (plan.has_control) {
    add_sale_control(sale);
    add_edits(sale, settings);
  }
}

void Workload::add_edits(const std::string& sale, SaleSettings settings) {
  // After a data loss the checker cannot bound the capacity.
  const bool edits_capacity = context_.scenario.mode != Mode::kDataLoss;
  for (int count = edits_capacity ? random_.draw_element({0, 1, 3}) : 0; count > 0; --count) {
    const SeatCount capacity = settings.capacity + random_.draw_element<SeatCount>({0, 1, 2, 10});
    schedule_operation(draw_time(), EditSale{sale, {.capacity = capacity}, kActor});
  }
  if (edits_capacity && settings.waitlist_capacity != 0 && random_.draw_chance(50)) {
    const SeatCount capacity =
        settings.waitlist_capacity + random_.draw_element<SeatCount>({1, 50});
    schedule_operation(draw_time(), EditSale{sale, {.waitlist_capacity = capacity}, kActor});
  }
  if (edits_capacity && settings.hold_seconds != 0 && random_.draw_chance(50)) {
    const std::uint32_t seconds = settings.hold_seconds == 2 ? 1 : 2 * settings.hold_seconds;
    schedule_operation(draw_time(), EditSale{sale, {.hold_seconds = seconds}, kActor});
  }
  if (random_.draw_chance(30)) {
    const Duration time = draw_time();
    const WallTime closes_at =
        get_true_wall_time(context_.get_time() + time + random_.draw_skewed_duration(2s));
    schedule_operation(time, EditSale{sale, {.closes_at = closes_at}, kActor});
  }
  if (settings.opens_at && random_.draw_chance(25)) {
    schedule_operation(draw_time(), ControlSale{sale, SaleAction::kOpen, kActor});
  }
  if (settings.opens_at && random_.draw_chance(50)) {
    settings.opens_at = kPastWallTime;
    schedule_operation(draw_time(),
                       create_request(cluster_.get_checker().get_sales().at(sale), settings));
  }
}

void Workload::add_claims(const std::vector<Claim>& claims, Quantity max_quantity) {
  for (const Claim& claim : claims) {
    const Duration time = draw_time();
    schedule_claim(time, claim);
    if (context_.scenario.has_voids && random_.draw_index(claims.size()) < 2) {
      // The checkout gives up while its claim is in flight.
      schedule_operation(time + random_.draw_skewed_duration(20ms),
                         VoidKey{claim.sale, claim.key, "client", true});
    }
    if (random_.draw_chance(context_.scenario.duplicate_percent)) {
      Claim duplicate = claim;
      if (random_.draw_chance(10)) {
        duplicate.quantity = static_cast<Quantity>(random_.draw_integer(1, max_quantity + 1));
        duplicate.options.min_quantity = std::min(claim.options.min_quantity, duplicate.quantity);
      } else if (context_.scenario.has_tour && random_.draw_chance(15)) {
        duplicate.options =
            draw_options(cluster_.get_checker().get_sales().at(claim.sale), claim.quantity);
      }
      schedule_claim(
          random_.draw_chance(70) ? time + random_.draw_skewed_duration(200ms) : draw_time(),
          duplicate);
    }
  }
}

void Workload::add_late_claims(const SaleHistory& sale, int count) {
  if (count == 0) {
    return;
  }
  std::vector<const KeyHistory*> keys = sale.keys.list_values();
  std::erase_if(keys, [](const KeyHistory* key) { return key->quantities.empty(); });
  for (int index = 0; index < count; ++index) {
    const Claim claim = draw_claim(sale, fmt::format("late{}", index));
    schedule_claim(random_.draw_skewed_duration(kLateClaimDuration), claim);
    const KeyHistory* key = random_.draw_element(keys);
    schedule_claim(random_.draw_duration(0ns, kLateClaimDuration),
                   create_retry(sale, *key, *key->quantities.begin(), key->options.front()));
  }
}

void Workload::add_late_lookups(const SaleHistory& sale, Duration delay) {
  for (const KeyHistory* key : sale.keys.list_values()) {
    if (has_holds(sale.settings) || key->void_requested.is_known()) {
      schedule_operation(delay, LookUpKey{sale.name, key->key});
    }
  }
}

void Workload::add_queries(const std::vector<Claim>& claims) {
  const Scenario& scenario = context_.scenario;
  const std::string& sale = claims.front().sale;
  for (int count = scenario.has_reads ? random_.draw_element({3, 20}) : 0; count > 0; --count) {
    schedule_operation(draw_time(), ReadSale{sale, count % 3 == 0}, random_.draw_integer(0, 1));
  }
  for (int count = scenario.has_voids ? random_.draw_integer(1, 5) : 0; count > 0; --count) {
    schedule_operation(draw_time(), VoidKey{sale, random_.draw_element(claims).key, kActor,
                                            random_.draw_chance(50)});
  }
  for (int count = random_.draw_element({0, 2, 8}); count > 0; --count) {
    schedule_operation(draw_time(), LookUpKey{sale, random_.draw_element(claims).key});
  }
  for (int count = random_.draw_element({0, 0, 4}); count > 0; --count) {
    const auto after = random_.draw_element<SeatCount>({0, 0, 1, 7});
    const auto limit = random_.draw_element<SeatCount>({1, 5, 1000});
    add_listing(draw_time(), ListSeats{sale, after, limit, random_.draw_chance(30)});
  }
  schedule_operation(draw_time(), ResolveSale{sale});
}

void Workload::add_listing(Duration delay, const ListSeats& request) {
  if (draw_sale_sample(kListedSaleCount)) {
    schedule_operation(delay, request);
  }
}

void Workload::add_sale_control(const std::string& sale) {
  for (int count = random_.draw_integer(0, 3); count > 0; --count) {
    const Duration time = draw_time();
    schedule_operation(time, ControlSale{sale, SaleAction::kPause, kActor});
    schedule_operation(time + random_.draw_skewed_duration(1s),
                       ControlSale{sale, SaleAction::kResume, kActor});
  }
  if (random_.draw_chance(40)) {
    schedule_operation(std::max(draw_time(), draw_time()),
                       ControlSale{sale, SaleAction::kClose, kActor});
  }
  if (random_.draw_chance(30)) {
    Duration time = std::max(draw_time(), draw_time());
    if (random_.draw_chance(60)) {
      schedule_operation(time, ControlSale{sale, SaleAction::kClose, kActor});
      time += random_.draw_duration(0ns, 300ms);
    }
    if (draw_sale_sample(kFaultSaleCount)) {
      context_.scheduler.schedule_after(time, handle_deletion_);
    }
    schedule_operation(time, ControlSale{sale, SaleAction::kDelete, kActor});
  }
}

// These reach the nodes that have not learned of the deletion yet.
void Workload::add_requests_after_deletion(const std::string& sale) {
  constexpr std::size_t kMaxKeyCount = 4;
  const auto keys = cluster_.get_checker().get_sales().at(sale).keys.list_values();
  for (std::size_t index = 0; index < std::min(keys.size(), kMaxKeyCount); ++index) {
    const std::string& key = keys[index]->key;
    schedule_claim(random_.draw_skewed_duration(200ms), {sale, key});
    schedule_operation(random_.draw_skewed_duration(200ms), VoidKey{sale, key, kActor});
    schedule_operation(random_.draw_skewed_duration(200ms), LookUpKey{sale, key});
  }
}

void Workload::schedule_claim(Duration delay, const Claim& claim) {
  clients_.push_back({cluster_.get_checker().get_sales().at(claim.sale), claim});
  schedule_attempt(delay, clients_.back());
}

void Workload::schedule_attempt(Duration delay, const Client& client) {
  ++unfinished_count_;
  context_.scheduler.schedule_after(delay, [this, &client] {
    submit_key_request(KeyAction::kClaim,
                       [this, &client](GatewayHost* gateway) { submit_attempt(client, gateway); });
  });
}

void Workload::submit_attempt(const Client& client, GatewayHost* gateway) {
  if (gateway == nullptr) {
    finish_attempt(client, Status::kUnavailable);
    return;
  }
  const SaleHistory& sale = client.sale;
  prefetch_address(client.claim.key.data());
  const bool had_unclaimed_seats = sale.requested_count < sale.settings.capacity;
  gateway->submit_claim(client.claim, [this, &client](std::optional<Status> status) {
    finish_attempt(client, status);
  });
  if (had_unclaimed_seats && sale.requested_count >= sale.settings.capacity &&
      draw_sale_sample(kFaultSaleCount)) {
    handle_last_claim_();
    // These meet the transfer of the winners' filters, and the faults that follow the last claim.
    add_late_claims(sale, context_.scenario.late_claim_count);
  }
}

void Workload::finish_attempt(const Client& client, std::optional<Status> status) {
  --unfinished_count_;
  const SaleHistory& sale = client.sale;
  bool should_retry = false;
  if (!status || status == Status::kNotOpen) {
    // Only a client that gives up after not_open shows whether a delayed copy takes a seat.
    should_retry = random_.draw_chance(status ? 70 : 50);
  } else {
    should_retry =
        is_outcome_unknown(*status) || (status == Status::kUnknownSale && !sale.deleted.is_known());
  }
  if (should_retry) {
    schedule_attempt(draw_backoff(), client);
  } else if (has_holds(sale.settings) &&
             (status == Status::kGranted || status == Status::kWaitlisted)) {
    start_checkout(sale, client.claim.key);
  } else if (status == Status::kCustomerLimit) {
    continue_refused_customer(client.claim);
  }
}

void Workload::submit_key_request(KeyAction action, Submitter submit) {
  const Duration max_delay = context_.scenario.max_batch_delay;
  if (max_delay == 0ns) {
    submit(draw_gateway());
    return;
  }
  const auto [entry, is_new] = open_batches_.try_emplace(action);
  std::vector<Submitter>& requests = entry->second;
  requests.push_back(std::move(submit));
  if (requests.size() == kMaxBatchSize) {
    submit_batch(std::exchange(requests, {}));
  }
  if (is_new) {
    context_.scheduler.schedule_after(random_.draw_duration(0ns, max_delay), [this, entry = entry] {
      submit_batch(open_batches_.extract(entry).mapped());
    });
  }
}

void Workload::submit_batch(const std::vector<Submitter>& requests) {
  GatewayHost* gateway = requests.empty() ? nullptr : draw_gateway();
  const auto submit_requests = [&requests, gateway] {
    for (const Submitter& submit : requests) {
      submit(gateway);
    }
  };
  gateway == nullptr ? submit_requests() : gateway->submit_as_batch(submit_requests);
}

void Workload::schedule_operation(Duration delay, const Operation& operation, int repeat_count) {
  ++unfinished_count_;
  ++unfinished_operation_count_;
  context_.scheduler.schedule_after(
      delay, [this, operation, repeat_count] { submit_operation(operation, repeat_count); });
}

void Workload::submit_operation(const Operation& operation, int repeat_count) {
  const auto handle_reply = [this, operation, repeat_count](const OperationResult& result) {
    --unfinished_count_;
    --unfinished_operation_count_;
    const auto* control = std::get_if<ControlSale>(&operation);
    if (control != nullptr && !is_outcome_unknown(result.status)) {
      continue_short_sale(*control, result.status);
    }
    if (is_outcome_unknown(result.status)) {
      schedule_operation(draw_backoff(), operation, repeat_count);
    } else if (control != nullptr && control->action == SaleAction::kDelete &&
               result.status == Status::kOk) {
      add_requests_after_deletion(control->sale);
    } else if (std::holds_alternative<LookUpKey>(operation) &&
               std::holds_alternative<ClaimState>(result.value)) {
      continue_checkout(std::get<LookUpKey>(operation), std::get<ClaimState>(result.value));
    } else if (repeat_count > 0) {
      schedule_operation(0ns, operation, repeat_count - 1);
    }
  };
  const auto submit = [operation, handle_reply](GatewayHost* gateway) {
    if (gateway != nullptr) {
      gateway->submit_operation(operation, handle_reply);
    } else {
      handle_reply({Status::kUnavailable});
    }
  };
  if (std::holds_alternative<LookUpKey>(operation)) {
    submit_key_request(KeyAction::kLookUp, submit);
  } else if (const auto* change = std::get_if<ChangeHold>(&operation)) {
    submit_key_request(get_key_action(*change), submit);
  } else {
    submit(draw_gateway());
  }
}

// Returns nullptr if the drawn gateway refuses the connection.
GatewayHost* Workload::draw_gateway() {
  GatewayHost* gateway = random_.draw_element(cluster_.get_gateways());
  return gateway->accepts_requests() ? gateway : nullptr;
}

}  // namespace tallytree::simulation
