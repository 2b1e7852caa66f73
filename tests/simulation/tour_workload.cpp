// The part of Workload for Scenario::has_tour: customers with many keys, the options of a claim,
// and edits of the limits.
#include <algorithm>

#include "simulation/workload.h"

namespace tallytree::simulation {

TourSettings Workload::draw_tour_settings() {
  return {.max_per_customer = random_.draw_element<std::uint32_t>({0, 1, 4, 4, 8, 20}),
          .max_claims_per_customer = random_.draw_element<std::uint32_t>({0, 0, 2, 10})};
}

void Workload::add_tour_edits() {
  const Mode mode = context_.scenario.mode;
  customer_count_ = mode == Mode::kPeakLoad || mode == Mode::kOverload
                        ? random_.draw_element({5000, 50'000})
                        : random_.draw_element({2, 8, 8, 30});
  for (int count = random_.draw_element({0, 0, 1, 4}); count > 0; --count) {
    const TourSettings settings = draw_tour_settings();
    schedule_operation(
        draw_time(),
        EditTour{kTourName, {settings.max_per_customer, settings.max_claims_per_customer}, kActor});
  }
}

Claim Workload::draw_claim(const SaleHistory& sale, const std::string& name, Quantity quantity) {
  if (!context_.scenario.has_tour) {
    return {sale.name, name, quantity};
  }
  return {sale.name, format_key(sale, random_.draw_index(customer_count_), name), quantity,
          draw_options(sale, quantity)};
}

ClaimOptions Workload::draw_options(const SaleHistory& sale, Quantity quantity) {
  const bool has_min_quantity = random_.draw_chance(has_holds(sale.settings) ? 50 : 5);
  return {static_cast<Quantity>(has_min_quantity ? random_.draw_integer(1, quantity) : 1),
          random_.draw_chance(50)};
}

// Frees the allowance that a delayed copy of the refused claim needs, or that a new claim gets.
void Workload::continue_refused_customer(const Claim& claim) {
  const auto& customers = cluster_.get_checker().get_tours().get_customers();
  const auto [sale, key] =
      random_.draw_element(customers.find(find_customer_tag(claim.key))->second);
  if (context_.get_time() >= checkout_end_time_ || !key->granted.is_known() ||
      random_.draw_index(sale->keys.get_size()) >= kActiveClientCount) {
    return;
  }
  const Duration delay = random_.draw_skewed_duration(50ms);
  if (has_holds(sale->settings)) {
    schedule_operation(delay, ChangeHold{sale->name, key->key, HoldAction::kRelease});
  } else if (context_.scenario.has_voids) {
    schedule_operation(delay, VoidKey{sale->name, key->key, kActor});
  }
  if (random_.draw_chance(30)) {
    schedule_claim(delay + random_.draw_skewed_duration(200ms), claim);
  }
}

}  // namespace tallytree::simulation
