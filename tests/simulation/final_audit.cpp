#include "simulation/final_audit.h"

#include <algorithm>

#include "protocol/tree/grant_table.h"
#include "simulation/node_clock.h"

namespace tallytree::simulation {
namespace {

// Longer than the delivery timeout, and than the resending of a receipt.
constexpr Duration kSettleDuration = 700ms;
constexpr Duration kCompletionTimeout = 2 * GatewayHost::kRequestTimeout;
constexpr std::uint64_t kProbeBatchSize = 10;
constexpr int kMaxProbeBatchCount = 50;
constexpr Duration kProbeInterval = 100ms;
// A gateway fetches in proportion to its claims. One more claim per this many seats in each
// kProbeInterval pays for a large sale's filters within kMaxProbeBatchCount intervals.
constexpr SeatCount kSeatsPerExtraClaim = 1000;

}  // namespace

void FinalAudit::resume_sales() {
  for (const SaleHistory* sale : list_live_sales()) {
    if (sale->allows_pause_state(true, kNoStep)) {
      run_operation(ControlSale{sale->name, SaleAction::kResume, "auditor"}, [](const auto&) {});
    }
  }
}

void FinalAudit::check_sales() {
  context_.trace_event("the final audit starts");
  start_time_ = context_.get_time();
  start_term_sum_ = cluster_.sum_terms();
  context_.scheduler.run_for(kSettleDuration);
  for (const SaleHistory* sale : list_live_sales()) {
    SaleSettings other_settings = sale->settings;
    other_settings.capacity = sale->max_capacity + 1;
    other_settings.first_seat -= has_valid_seat_numbers(other_settings) ? 0 : 1;
    run_operation(CreateSale{sale->name, other_settings, "auditor"}, [](const auto&) {});
    check_ledger(*sale, false);
    check_grant_table(*sale);
    check_filters(*sale);
  }
  retry_claims();
  for (const SaleHistory* sale : list_live_sales()) {
    // A retry can take the last seat, whose alarm waits for unconfirmed winners.
    const auto has_alarm = [sale] { return sale->alarm.is_known(); };
    require(!sale->sold_out.is_known() || context_.scheduler.run_until(has_alarm, kMaxAlarmWait),
            "{} has no alarm {} after the retries", sale->name, kMaxAlarmWait);
    check_ledger(*sale, true);
    if (has_holds(sale->settings)) {
      check_holds(*sale);
    }
    check_unsold_seats(*sale);
  }
}

std::vector<const SaleHistory*> FinalAudit::list_live_sales() const {
  std::vector<const SaleHistory*> sales;
  for (const auto& [name, sale] : cluster_.get_checker().get_sales()) {
    if (!sale.deleted.is_known()) {
      sales.push_back(&sale);
    }
  }
  return sales;
}

void FinalAudit::run_operation(const Operation& operation,
                               const GatewayHost::OperationCallback& callback,
                               GatewayHost* gateway) {
  bool is_complete = false;
  gateway = gateway != nullptr ? gateway : context_.random.draw_element(cluster_.get_gateways());
  gateway->submit_operation(operation, [&](const OperationResult& result) {
    require(result.status != Status::kUnknownSale, "a sale has disappeared");
    callback(result);
    is_complete = true;
  });
  require(context_.scheduler.run_until([&] { return is_complete; }, kCompletionTimeout),
          "an operation of the final audit did not complete");
}

SaleRecord FinalAudit::create_sale(const std::string& name, const SaleSettings& settings) {
  cluster_.get_checker().add_sale(name, settings);
  SaleRecord sale;
  run_operation(CreateSale{name, settings, "auditor"}, [&sale](const OperationResult& result) {
    sale = std::get<SaleRecord>(result.value);
  });
  return sale;
}

SaleReading FinalAudit::read_sale(const SaleHistory& sale) {
  SaleReading reading;
  run_operation(ReadSale{sale.name}, [&reading](const OperationResult& result) {
    reading = std::get<SaleReading>(result.value);
  });
  return reading;
}

std::vector<FinalAudit::Row> FinalAudit::list_seats(const SaleHistory& sale, bool is_gaps_only,
                                                    HoldStatusMask statuses) {
  const SeatCount limit = 1 + sale.granted_count.get_value() / context_.random.draw_integer(1, 3);
  std::vector<Row> rows = list_rows({sale.name, 0, limit, is_gaps_only, statuses});
  std::erase_if(rows, [](const Row& row) { return row.hold && row.hold->position != 0; });
  return rows;
}

// The Checker compares each row with the replies; this adds what holds only at rest.
void FinalAudit::check_ledger(const SaleHistory& sale, bool is_retried) {
  const TrueTime read_time = context_.get_time();
  const std::uint64_t term_sum = cluster_.sum_shard_terms();
  const SaleReading reading = read_sale(sale);
  const std::vector<Row> rows = list_seats(sale, false);
  // A former shard leader that leads again logs the receipts that it had not committed.
  const auto matches_count = [&](std::size_t later_count, std::size_t earlier_count) {
    return later_count == earlier_count ||
           (later_count < earlier_count && cluster_.sum_shard_terms() != term_sum);
  };
  const auto count_rows = [&rows](DeliveryState delivery) -> std::size_t {
    return std::count_if(rows.begin(), rows.end(),
                         [delivery](const Row& row) { return row.delivery == delivery; });
  };
  require(rows.size() == reading.granted &&
              matches_count(count_rows(DeliveryState::kGap), reading.gaps) &&
              matches_count(count_rows(DeliveryState::kUnconfirmed), reading.unconfirmed),
          "the ledger of {} has {} seats, {} gaps and {} unconfirmed; a read has {}, {} and {}",
          sale.name, rows.size(), count_rows(DeliveryState::kGap),
          count_rows(DeliveryState::kUnconfirmed), reading.granted, reading.gaps,
          reading.unconfirmed);
  if (!has_holds(sale.settings)) {
    check_voids(sale, reading, rows);
  }
  for (const Row& row : rows) {
    sale.prefetch_owners_after(row.seat);
    check_row(sale, row, is_retried);
  }
  if (!is_retried) {
    require(matches_count(list_seats(sale, true).size(),
                          rows.size() - count_rows(DeliveryState::kAcknowledged)),
            "the gap report of {} differs from its ledger", sale.name);
  }
  require(reading.granted + reading.added_count < reading.settings.capacity ||
              reading.state == SaleState::kSoldOut ||
              (has_holds(sale.settings) && reading.state == SaleState::kClosed),
          "{} has no seat left and is not sold out", sale.name);
  require(!is_unfinished(SaleRecord{.settings = reading.settings, .state = reading.state}) ||
              !has_time_passed(reading.settings.closes_at,
                               get_true_wall_time(read_time - kSettleDuration)),
          "{} is {} after its closes_at", sale.name, format_sale_state(reading.state));
}

void FinalAudit::check_voids(const SaleHistory& sale, const SaleReading& reading,
                             const std::vector<Row>& rows) {
  std::vector<Row> voided_rows;
  std::copy_if(rows.begin(), rows.end(), std::back_inserter(voided_rows),
               std::mem_fn(&Row::is_voided));
  require(voided_rows.size() == reading.holds[HoldStatus::kVoided],
          "the ledger of {} has {} voided seats; a read has {}", sale.name, voided_rows.size(),
          reading.holds[HoldStatus::kVoided]);
  const std::vector<Row> selected_rows = list_seats(sale, false, kVoidedStatus);
  require(
      std::equal(voided_rows.begin(), voided_rows.end(), selected_rows.begin(), selected_rows.end(),
                 [](const Row& left, const Row& right) { return left.key == right.key; }),
      "the filter for voided seats of {} differs from its ledger", sale.name);
}

void FinalAudit::check_row(const SaleHistory& sale, const Row& row, bool is_retried) const {
  const KeyHistory& key = sale.keys.get_value(row.key);
  const bool has_receipt = std::any_of(key.writers.begin(), key.writers.end(),
                                       [](const auto& writer) { return !writer->has_failed; });
  require(!has_receipt || row.delivery == DeliveryState::kAcknowledged,
          "{}/{} was written by a gateway that did not fail, and is still {}", sale.name, row.key,
          row.delivery == DeliveryState::kGap ? "a gap" : "unconfirmed");
  if (key.void_requested.is_known() || (row.hold && is_returned(row.hold->status))) {
    return;
  }
  require(has_receipt || !is_retried, "{}/{} is in the ledger, but a retry did not return its seat",
          sale.name, row.key);
  const Scenario& scenario = context_.scenario;
  require(scenario.mode != Mode::kNoFaults || scenario.stall_percent > 0 ||
              row.delivery != DeliveryState::kUnconfirmed,
          "{}/{} is unconfirmed without a fault or a stalled client", sale.name, row.key);
}

// An old subscription has caught up, and a new one is complete as soon as the root confirms it.
void FinalAudit::check_grant_table(const SaleHistory& sale) {
  const SeatCount granted = read_sale(sale).granted;
  GatewayHost* gateway = context_.random.draw_element(cluster_.get_gateways());
  gateway->require_grants();
  const auto check_table = [&](const OperationResult& /*result*/) {
    const GrantTable* grants = gateway->find_grants();
    require(grants != nullptr, "{} has no grant table after a ListSales", gateway->get_id());
    require(grants->get_granted(sale.id) == granted,
            "the grant table of {} has {} seats of {}; a read has {}", gateway->get_id(),
            grants->get_granted(sale.id), sale.name, granted);
  };
  run_operation(ListSales{}, check_table, gateway);
}

// A gateway with traffic on a finished sale must come to answer new keys by itself, whatever faults
// met its earlier transfers.
void FinalAudit::check_filters(const SaleHistory& sale) {
  const bool has_free_positions =
      sale.settings.waitlist_capacity > 0 && !sale.closed.is_known() &&
      !cluster_.get_checker().get_holds().get_history(sale.name).waitlist_full.is_known();
  if (!sale.is_finished_before(kNoStep) || (has_free_positions && !context_.scenario.has_tour) ||
      context_.scenario.filter_limits.budget_size < kFilterBudgetSize) {
    return;
  }
  GatewayHost* gateway = context_.random.draw_element(cluster_.get_gateways());
  std::size_t customer = 0;
  const auto submit_claim = [&](const std::string& name) {
    gateway->submit_claim(
        {sale.name, format_key(sale, ++customer, name), 1, {.waitlist = !has_free_positions}},
        [](auto) {});
  };
  for (int batch = 0; batch < kMaxProbeBatchCount; ++batch) {
    const std::uint64_t previous_count = gateway->get_status().filtered_claim_count;
    for (std::uint64_t index = 0; index < kProbeBatchSize; ++index) {
      submit_claim(fmt::format("probe{}-{}", batch, index));
    }
    if (gateway->get_status().filtered_claim_count == previous_count + kProbeBatchSize) {
      return;
    }
    for (SeatCount index = 0; index < sale.settings.capacity / kSeatsPerExtraClaim; ++index) {
      submit_claim(fmt::format("extra{}-{}", batch, index));
    }
    context_.scheduler.run_for(kProbeInterval);
  }
  require(false, "{} answers no whole batch of new keys of {} from its filters", gateway->get_id(),
          sale.name);
}

void FinalAudit::retry_claims() {
  std::vector<Claim> claims;
  for (const SaleHistory* sale : list_live_sales()) {
    const std::vector<const KeyHistory*> keys = sale->keys.list_values();
    for (std::size_t index = 0; index < keys.size(); ++index) {
      if (index + 2 * kPrefetchDistance < keys.size()) {
        prefetch_object(*keys[index + 2 * kPrefetchDistance]);
        prefetch_address(keys[index + kPrefetchDistance]->key.data());
      }
      const KeyHistory* key = keys[index];
      for (const Quantity quantity : SmallSet<Quantity>(key->quantities)) {
        for (const ClaimOptions options : key->options) {
          claims.push_back(create_retry(*sale, *key, quantity, options));
        }
      }
    }
  }
  const std::vector<Claim> refused_claims = submit_claims(claims, kRetryBatchSize);
  require(submit_claims(refused_claims, kRefusedBatchSize).empty(),
          "no progress: a retry got overloaded twice");
  context_.scheduler.run_for(kSettleDuration / 4);
}

std::vector<Claim> FinalAudit::submit_claims(const std::vector<Claim>& claims,
                                             std::size_t batch_size) {
  std::vector<Claim> refused_claims;
  for (std::size_t index = 0; index < claims.size(); ++index) {
    if (index + kPrefetchDistance < claims.size()) {
      prefetch_object(*claims[index + kPrefetchDistance].history);
    }
    const Claim& claim = claims[index];
    context_.random.draw_element(cluster_.get_gateways())
        ->submit_claim(claim, [&refused_claims, &claim](std::optional<Status> status) {
          require(status != Status::kNotOpen, "no progress: a sale is still not open");
          if (status == Status::kOverloaded) {
            refused_claims.push_back(claim);
          }
        });
    if ((index + 1) % batch_size == 0 || index + 1 == claims.size()) {
      wait_until_idle();
    }
  }
  return refused_claims;
}

void FinalAudit::wait_until_idle() {
  const auto is_idle = [&gateways = cluster_.get_gateways()] {
    return std::all_of(gateways.begin(), gateways.end(), std::mem_fn(&GatewayHost::is_idle));
  };
  require(context_.scheduler.run_until(is_idle, kCompletionTimeout),
          "a claim of the final audit did not complete");
}

}  // namespace tallytree::simulation
