// The part of FinalAudit for sales with holds: what holds only once no seat moves any more.
#include <algorithm>

#include "simulation/final_audit.h"
#include "simulation/node_clock.h"

namespace tallytree::simulation {
namespace {

using enum HoldStatus;

// Exceeds a seat's way from one shard through the root to another, and the delay of an expiry.
constexpr Duration kTransferDuration = 400ms;
// The service time that a leader has not logged when it hands over; see docs/holds.md.
constexpr Duration kLeaderChangeDeferral = 250ms;
// Degrades a shard's service, and exceeds the time in which a shard reconnects and joins the root.
constexpr Duration kSlowSyncLatency = 300ms;
constexpr int kMaxConfirmationPassCount = 100;
constexpr HoldStatusMask kExpirableStatuses =
    (1U << static_cast<unsigned>(kHeld)) | (1U << static_cast<unsigned>(kOffered));

SeatCount count_returned_seats(const SaleReading& reading) {
  return reading.granted + reading.added_count - reading.holds.get_live_count();
}

void set_sync_latency(const Cluster::Group& group, Duration latency) {
  for (ReplicaHost* replica : group) {
    replica->set_fixed_sync_latency(latency);
  }
}

}  // namespace

std::vector<FinalAudit::Row> FinalAudit::list_rows(ListSeats request) {
  std::vector<Row> rows;
  for (std::optional<SeatCount> after = 0; after;) {
    request.after = *after;
    run_operation(request, [&](const OperationResult& result) {
      const auto& page = std::get<SeatPage>(result.value);
      for (const SeatRow& row : page.rows) {
        rows.push_back({std::string(row.key), row.delivery, row.is_voided, row.seat.get_value(),
                        row.granted_at, row.hold});
      }
      after = page.next_after;
    });
  }
  return rows;
}

void FinalAudit::confirm_live_seats(const SaleHistory& sale) {
  const bool has_deferrals = context_.scenario.mode != Mode::kNoFaults || sale.toggles.size() > 1;
  // Degraded time extends a hold by at most its own length; see docs/holds.md.
  const auto get_deferred_expiry_time = [&] {
    const Duration hold_duration = sale.settings.hold_seconds * 1s;
    const Duration degraded_time =
        context_.scenario.mode == Mode::kNoFaults ? 0ns : std::ranges::max(context_.degraded_times);
    return start_time_ + hold_duration + std::min(hold_duration, degraded_time);
  };
  // A short hold with a stopped timer must not be confirmed before it is overdue.
  if (has_deferrals && sale.settings.hold_seconds <= 2) {
    context_.scheduler.run_for(std::max(get_deferred_expiry_time() - context_.get_time(), 0ns));
  }
  for (int pass = 0; pass < kMaxConfirmationPassCount; ++pass) {
    const SaleReading previous = read_sale(sale);
    context_.scheduler.run_for(kTransferDuration);
    const Duration deferral =
        kLeaderChangeDeferral * static_cast<int>(cluster_.sum_terms() - start_term_sum_);
    const WallTime overdue_time =
        get_true_wall_time(context_.get_time() - kTransferDuration - deferral);
    const std::vector<Row> rows =
        list_rows({.sale = sale.name, .limit = kMaxCapacity, .statuses = kExpirableStatuses});
    const WallTime deferred_expiry_time =
        has_deferrals ? get_true_wall_time(get_deferred_expiry_time()) : 0;
    const bool awaits_partial_offer =
        previous.holds[kWaiting] > 0 && count_returned_seats(previous) > 0 &&
        previous.state != SaleState::kClosed && sale.settings.hold_seconds != 0 &&
        sale.settings.hold_seconds <= 2;
    if (rows.empty() && read_sale(sale).holds == previous.holds && !awaits_partial_offer) {
      return;
    }
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const WallTime expires_at = rows[index].hold.value().expires_at.value();
      const auto is_hold_duration = [&](std::uint32_t seconds) {
        return compute_expiry_time(rows[index].granted_at, seconds) == expires_at;
      };
      require(std::ranges::any_of(sale.requested_hold_seconds, is_hold_duration),
              "{}/{} has an expires_at of no hold_seconds", sale.name, rows[index].key);
      require(std::max(expires_at, deferred_expiry_time) > overdue_time, "{}/{} has not expired",
              sale.name, rows[index].key);
      context_.random.draw_element(cluster_.get_gateways())
          ->submit_operation(
              ChangeHold{sale.name, rows[index].key, HoldAction::kConfirm, expires_at},
              [](const auto&) {});
      if (index % kRetryBatchSize == kRetryBatchSize - 1) {
        wait_until_idle();
      }
    }
    wait_until_idle();
  }
  require(false, "no progress: the seats of {} keep moving", sale.name);
}

void FinalAudit::check_close_during_partial_offer() {
  const std::string sale = "partial";
  const SaleSettings settings{
      .capacity = 1, .max_quantity = 2, .hold_seconds = 1, .waitlist_capacity = 2};
  const auto ignore_result = [](const auto& /*result*/) {};
  cluster_.get_checker().add_sale(sale, settings);
  run_operation(CreateSale{sale, settings, "auditor"}, ignore_result);
  for (const Claim& claim : {Claim{sale, "holder", 1}, Claim{sale, "pair", 2}}) {
    cluster_.get_gateways().front()->submit_claim(claim, ignore_result);
    wait_until_idle();
  }
  run_operation(ChangeHold{sale, "holder", HoldAction::kRelease}, ignore_result);
  context_.scheduler.run_for(context_.random.draw_duration(1s, 1150ms));
  run_operation(ControlSale{sale, SaleAction::kClose, "auditor"}, ignore_result);
  const HoldStatus status = look_up_claim(sale, "pair").status;
  context_.statistics.record_event(fmt::format("close.{}", format_hold_status(status)));
  context_.scheduler.run_for(kTransferDuration);
  require(look_up_claim(sale, "pair").status == status, "{} made an offer after its close", sale);
}

void FinalAudit::check_repeated_return() {
  const SaleRecord sale =
      create_sale("repeated", {.capacity = 1, .hold_seconds = 3600, .waitlist_capacity = 2});
  const std::string holder = claim_on_shard(sale, 0);
  const std::string first_key = claim_on_shard(sale, 0);
  const std::string second_key = claim_on_shard(sale, 0);
  for (GatewayHost* gateway : cluster_.get_gateways()) {
    gateway->set_availability_required(false);
  }
  context_.statistics.record_event("fault.repeated_return");
  set_sync_latency(cluster_.get_groups().front(), kSlowSyncLatency);
  context_.scheduler.schedule_after(context_.random.draw_duration(0ns, kSlowSyncLatency / 2),
                                    [this] {
                                      for (const auto& link : cluster_.get_links()) {
                                        if (link->get_node_id(0).role == Role::kShard &&
                                            link->get_node_id(1).role == Role::kRoot) {
                                          link->reset_connection(1ms);
                                        }
                                      }
                                    });
  run_operation(ChangeHold{sale.name, holder, HoldAction::kRelease}, [](const auto& /*result*/) {});
  context_.scheduler.run_for(kSlowSyncLatency);
  set_sync_latency(cluster_.get_groups().front(), 0ns);
  cluster_.wait_until_healthy();
  context_.scheduler.run_for(2 * kSlowSyncLatency + kTransferDuration);
  require(look_up_claim(sale.name, first_key).status == kOffered &&
              look_up_claim(sale.name, second_key).status == kWaiting,
          "one return in {} has not led to exactly one offer", sale.name);
}

void FinalAudit::check_bounded_extension() {
  const SaleRecord sale = create_sale("extended", {.capacity = 3, .hold_seconds = 2});
  context_.degraded_times = {};
  // Only a sale with a running timer counts degraded time.
  claim_on_shard(sale, 0);
  const Cluster::Group& shard = cluster_.get_groups().at(1);
  // A slow commit is degraded time only during an overload.
  const auto set_degraded = [&](bool is_degraded) {
    set_sync_latency(shard, is_degraded ? kSlowSyncLatency : 0ns);
    for (GatewayHost* gateway : cluster_.get_gateways()) {
      gateway->set_throttling(is_degraded);
    }
  };
  set_degraded(true);
  context_.scheduler.run_for(2 * kSlowSyncLatency);
  set_degraded(false);
  cluster_.wait_until_healthy();
  context_.scheduler.run_for(kSlowSyncLatency);
  claim_on_shard(sale, 0);
  if (context_.degraded_times.front() > 0ns) {
    context_.statistics.record_event("hold.extended");
  }
  start_time_ = context_.get_time();
  start_term_sum_ = cluster_.sum_terms();
  confirm_live_seats(cluster_.get_checker().get_sales().at(sale.name));
}

void FinalAudit::check_unsold_seats(const SaleHistory& sale) {
  const SeatCount capacity = read_sale(sale).settings.capacity;
  const SeatCount limit = 1 + capacity / context_.random.draw_integer(1, 3);
  std::vector<int> counts(capacity + 1);
  for (const Row& row : list_rows({.sale = sale.name, .limit = limit})) {
    counts.at(row.seat) += (row.hold ? is_returned(row.hold->status) : row.is_voided) ? 0 : 1;
  }
  for (const Row& row : list_rows({.sale = sale.name, .limit = limit, .is_unsold_only = true})) {
    ++counts.at(row.seat);
  }
  require(std::all_of(counts.begin() + 1, counts.end(), [](int count) { return count == 1; }),
          "the unsold seats of {} are not those without a holder", sale.name);
}

void FinalAudit::check_holds(const SaleHistory& sale) {
  confirm_live_seats(sale);
  const SaleReading reading = read_sale(sale);
  const SeatCount limit = 1 + reading.granted / context_.random.draw_integer(1, 3);
  HoldCounts counts;
  for (const Row& row : list_rows({.sale = sale.name, .limit = limit})) {
    ++counts[row.hold.value().status];
    counts[kVoided] += row.is_voided && row.hold->status != kVoided ? 1 : 0;
    require(is_returned(row.hold->status) || !sale.keys.get_value(row.key).voided.is_known(),
            "the voided key {}/{} keeps seat {}", sale.name, row.key, row.seat);
  }
  const std::vector<Row> positions = list_rows(
      {.sale = sale.name, .limit = 1 + reading.holds.position_count / 2, .is_waitlist = true});
  const auto is_waiting = [](const Row& row) { return row.hold.value().status == kWaiting; };
  counts[kWaiting] = std::count_if(positions.begin(), positions.end(), is_waiting);
  counts.position_count = positions.size();
  require(counts == reading.holds, "the rows of {} have the counts {}; a read has {}", sale.name,
          fmt::to_string(fmt::join(counts.counts, " ")),
          fmt::to_string(fmt::join(reading.holds.counts, " ")));
  require(!cluster_.get_checker().get_holds().get_history(sale.name).waitlist_full.is_known() ||
              positions.size() == reading.settings.waitlist_capacity,
          "{} answered sold_out with free positions", sale.name);

  const auto first = std::find_if(positions.begin(), positions.end(), is_waiting);
  if (first != positions.end()) {
    require(std::none_of(first, positions.end(),
                         [](const Row& row) { return row.hold->offered_seat != 0; }),
            "passed over: {}/{} waits, and a later entry was offered", sale.name, first->key);
    const auto quantity = static_cast<SeatCount>(std::count_if(
        first, positions.end(), [first](const Row& row) { return row.key == first->key; }));
    const SeatCount returned_count = count_returned_seats(reading);
    require(returned_count < quantity || reading.state == SaleState::kClosed,
            "lost seat: {} has {} returned seats, and {} waits for {}", sale.name, returned_count,
            first->key, quantity);
  }
  for (const GatewayHost* gateway : cluster_.get_gateways()) {
    const auto has_offers = [&] {
      return gateway->get_offered_position(sale.name) == reading.offered_position;
    };
    require(context_.scheduler.run_until(has_offers, kTransferDuration),
            "{} has no event for the offers of {} through {}", gateway->get_id(), sale.name,
            reading.offered_position);
  }
}

}  // namespace tallytree::simulation
