// The part of Workload for sales with holds: clients that pay, give up or stay silent.
#include "simulation/workload.h"

namespace tallytree::simulation {

void Workload::draw_hold_settings(SaleSettings& settings, SeatCount demand) {
  settings.capacity = random_.draw_element<SeatCount>({1, 2, demand / 4 + 1, demand / 2, demand});
  settings.hold_seconds = random_.draw_element<std::uint32_t>({0, 1, 1, 1, 2, 3600});
  settings.waitlist_capacity = random_.draw_element<SeatCount>(
      {settings.hold_seconds == 0 ? 1U : 0U, 3, demand / 4 + 1, demand, demand});
}

void Workload::add_hold_requests(const std::vector<Claim>& claims) {
  const std::string& sale = claims.front().sale;
  for (int count = random_.draw_element({0, 3, 15}); count > 0; --count) {
    schedule_operation(draw_time(),
                       ChangeHold{sale, random_.draw_element(claims).key, HoldAction::kRelease});
  }
  for (int count = random_.draw_element({0, 3, 10}); count > 0; --count) {
    const auto statuses = static_cast<HoldStatusMask>(
        random_.draw_chance(50) ? kEveryHoldStatus : random_.draw_integer(1, kEveryHoldStatus));
    add_listing(draw_time() + random_.draw_skewed_duration(1s),
                ListSeats{.sale = sale,
                          .limit = random_.draw_element<SeatCount>({2, 1000}),
                          .statuses = statuses,
                          .is_waitlist = random_.draw_chance(40)});
    schedule_operation(draw_time() + random_.draw_skewed_duration(1s), ReadSale{sale}, 1);
  }
}

void Workload::start_checkout(const SaleHistory& sale, const std::string& key) {
  if (context_.get_time() < checkout_end_time_ &&
      random_.draw_index(sale.keys.get_size()) < kActiveClientCount) {
    schedule_operation(random_.draw_skewed_duration(400ms), LookUpKey{sale.name, key});
  }
}

void Workload::continue_checkout(const LookUpKey& lookup, const ClaimState& state) {
  if (context_.get_time() >= checkout_end_time_ || is_returned(state.status)) {
    return;
  }
  // Half of the requests race the expiry.
  const Duration remaining =
      (state.expires_at.value_or(0) - get_true_wall_time(context_.get_time())) * 1us;
  const Duration delay = remaining > 20ms && remaining < 2s && random_.draw_chance(50)
                             ? remaining + random_.draw_duration(-20ms, 20ms)
                             : random_.draw_skewed_duration(500ms);
  if (random_.draw_chance(state.status == HoldStatus::kWaiting ? 5 : 35)) {
    // Without an offer, or 1 us off, the confirmation must have no effect.
    const WallTime expires_at = state.expires_at.value_or(0) + (random_.draw_chance(15) ? 1 : 0);
    schedule_operation(delay,
                       ChangeHold{lookup.sale, lookup.key, HoldAction::kConfirm, expires_at});
  }
  if (random_.draw_chance(state.status == HoldStatus::kWaiting ? 5 : 30)) {
    schedule_operation(delay, context_.scenario.has_voids && random_.draw_chance(30)
                                  ? Operation(VoidKey{lookup.sale, lookup.key, "client", true})
                                  : ChangeHold{lookup.sale, lookup.key, HoldAction::kRelease});
  }
  if (random_.draw_chance(state.status == HoldStatus::kWaiting ? 85 : 40)) {
    schedule_operation(delay + random_.draw_duration(0ns, 400ms), lookup);
  }
}

}  // namespace tallytree::simulation
