// The part of Workload for Scenario::has_many_sales: long-lived sales of uneven popularity, beside
// short-lived ones whose successors are created while their deletion and last claims are in flight.
#include <algorithm>

#include "simulation/workload.h"

namespace tallytree::simulation {
namespace {

constexpr int kMinKeyCount = 2;
// Of the most popular sale. The Nth has 1/N of them.
constexpr int kMaxKeyCount = 120;
constexpr int kHoldSalePercent = 60;
constexpr Duration kMaxShortLifetime = 600ms;

}  // namespace

void Workload::add_many_sales() {
  const Scenario& scenario = context_.scenario;
  for (int rank = 1; rank <= scenario.sale_count; ++rank) {
    // The order of the names differs from that of the popularity and of the creation.
    add_sale({.name = fmt::format("{:02x}-sale{}", random_.draw_index(256), rank),
              .key_count = std::max(kMinKeyCount, kMaxKeyCount / rank),
              .has_holds = scenario.has_holds && random_.draw_chance(kHoldSalePercent),
              .has_control = random_.draw_chance(40)});
  }
  for (int count = random_.draw_element({1, 4, 12}); count > 0; --count) {
    context_.scheduler.schedule_after(random_.draw_skewed_duration(scenario.duration / 2),
                                      [this] { add_short_sale(); });
  }
  for (int count = random_.draw_integer(1, 6); count > 0; --count) {
    context_.scheduler.schedule_after(draw_time(), [this, count] { add_fan_out(count); });
  }
}

void Workload::add_short_sale() {
  const Duration lifetime = random_.draw_duration(10ms, kMaxShortLifetime);
  if (context_.get_time() + lifetime > client_end_time_) {
    return;
  }
  const std::string sale = fmt::format("short{}", short_sales_.size());
  short_sales_.emplace(sale, false);
  short_lifetime_ = lifetime;
  add_sale({.name = sale,
            .key_count = random_.draw_element({2, 4, 12}),
            .has_holds = context_.scenario.has_holds && random_.draw_chance(kHoldSalePercent),
            .has_control = random_.draw_chance(15)});
  short_lifetime_.reset();
  // Some claims follow the close, and some precede it by less than their way to the root.
  schedule_operation(random_.draw_duration(lifetime / 2, lifetime),
                     ControlSale{sale, SaleAction::kClose, kActor});
  for (int index = random_.draw_integer(0, 6); index > 0; --index) {
    const Claim claim =
        draw_claim(cluster_.get_checker().get_sales().at(sale), fmt::format("last{}", index));
    schedule_claim(random_.draw_duration(lifetime / 2, lifetime + lifetime / 2), claim);
  }
}

void Workload::continue_short_sale(const ControlSale& request, Status status) {
  const auto entry = short_sales_.find(request.sale);
  if (entry == short_sales_.end() || context_.get_time() >= client_end_time_) {
    return;
  }
  const auto add_successor = [&](Duration delay) {
    if (!std::exchange(entry->second, true)) {
      context_.statistics.record_event("many_sales.successor");
      context_.scheduler.schedule_after(delay, [this] { add_short_sale(); });
    }
  };
  const bool is_deleted = cluster_.get_checker().get_sales().at(request.sale).deleted.is_known();
  if (is_deleted) {
    add_successor(0ns);
  } else if (request.action == SaleAction::kClose && status == Status::kOk) {
    const Duration delay = random_.draw_skewed_duration(50ms);
    if (draw_sale_sample(kFaultSaleCount)) {
      context_.scheduler.schedule_after(delay, handle_deletion_);
    }
    schedule_operation(delay, ControlSale{request.sale, SaleAction::kDelete, kActor});
    if (random_.draw_chance(50)) {
      // The root may log this creation directly after the deletion.
      add_successor(delay + random_.draw_skewed_duration(10ms));
    }
  } else if (request.action == SaleAction::kClose || request.action == SaleAction::kDelete) {
    // The sale does not exist yet, or waits for its alarm.
    schedule_operation(random_.draw_duration(10ms, 100ms), request);
  }
}

void Workload::add_fan_out(int number) {
  const int percent = random_.draw_element({20, 60, 100});
  const int request_kind = random_.draw_integer(0, 3);
  for (const auto& [name, sale] : cluster_.get_checker().get_sales()) {
    if (!random_.draw_chance(percent)) {
      continue;
    }
    const std::vector<const KeyHistory*> keys = sale.keys.list_values();
    if (request_kind == 0) {
      schedule_operation(0ns, ReadSale{name});
    } else if (request_kind == 1 && !keys.empty() && has_holds(sale.settings)) {
      const KeyHistory& key = *random_.draw_element(keys);
      const auto expires_at =
          key.grant ? compute_expiry_time(key.grant->granted_at, sale.settings.hold_seconds)
                    : std::nullopt;
      schedule_operation(0ns, expires_at && random_.draw_chance(50)
                                  ? ChangeHold{name, key.key, HoldAction::kConfirm, *expires_at}
                                  : ChangeHold{name, key.key, HoldAction::kRelease});
    } else {
      schedule_claim(0ns, {name, format_key(sale, number, fmt::format("fan{}", number))});
    }
  }
}

bool Workload::draw_sale_sample(std::size_t sample_size) {
  return !context_.scenario.has_many_sales ||
         random_.draw_index(context_.scenario.sale_count) < sample_size;
}

}  // namespace tallytree::simulation
