#include "protocol/shard/holds/hold_server.h"

#include <algorithm>

namespace tallytree {
namespace {

// The work of one batch, for all sales together. Applying it takes about a millisecond.
constexpr SeatCount kBatchIndexCount = kStreamWindow;
constexpr std::size_t kBatchSaleCount = 256;
// The most that the sales with leftover timers add to that.
constexpr SeatCount kBacklogIndexCount = 4 * kBatchIndexCount;
bool has_returns(const Ledger& ledger, const StreamPrefix& prefix) {
  return ledger.holds ? ledger.holds->get_returns().has_prefix(prefix) : prefix.length == 0;
}

}  // namespace

void HoldServer::handle_applied_operation(const AdvanceTimers& operation, SaleServer* sale) {
  --unapplied_count_;
  if (sale == nullptr) {
    return;
  }
  const HoldLedger& holds = *sale->get_ledger().holds;
  const bool has_backlog =
      holds.has_timer_backlog() || holds.find_remaining_time(false).value_or(1ns) <= 0ns;
  HoldProgress& progress = sale->get_holds();
  progress.may_offer = false;
  progress.timer_step_count = has_backlog
                                  ? std::min(4 * operation.max_count, kBatchIndexCount)
                                  : progress.timer_step_count - progress.timer_step_count / 8;
}

std::vector<SaleServer*> HoldServer::handle_join_reply(const JoinReply& reply) {
  for (const auto& [sale_id, ledger] : state_.get_ledgers()) {
    if (SaleServer* sale = ledger->holds ? sales_.find_sale(sale_id) : nullptr) {
      HoldProgress& progress = sale->get_holds();
      progress.enable_holds(sale->get_record(), context_.entries);
      progress.reported_assignment_count = 0;
      progress.reported_return_count = progress.logged_return_count = 0;
      handle_change(*sale);
    }
  }

  std::vector<SaleServer*> contradicted_sales;
  for (const auto& [sale_id, returns, logged_assignment_count] : reply.streams) {
    SaleServer* sale = sales_.find_sale(sale_id);
    if (sale == nullptr || (returns.length == 0 && logged_assignment_count == 0)) {
      continue;
    }
    const HoldLedger* holds = sale->get_ledger().holds.get();
    if (holds == nullptr || !holds->get_returns().has_prefix(returns) ||
        holds->get_data().assignments.length < logged_assignment_count) {
      contradicted_sales.push_back(sale);
      continue;
    }
    HoldProgress& progress = sale->get_holds();
    progress.reported_assignment_count = logged_assignment_count;
    progress.reported_return_count = progress.logged_return_count = returns.length;
  }
  for (const auto& [sale_id, returns] : reply.reported_returns) {
    SaleServer* sale = sales_.find_sale(sale_id);
    if (sale != nullptr && !has_returns(sale->get_ledger(), returns)) {
      contradicted_sales.push_back(sale);
    }
  }
  return contradicted_sales;
}

bool HoldServer::handle_assignments(SaleServer& sale, const AssignmentRun& run) {
  HoldProgress& progress = sale.get_holds();
  progress.enable_holds(sale.get_record(), context_.entries);
  progress.logged_return_count = std::max(progress.logged_return_count, run.logged_return_count);
  handle_change(sale);
  root_.record_root_time(run.time);
  StreamPrefix& proposed = progress.proposed_assignments;
  if (run.assignments.empty() || run.first_assignment + run.assignments.size() <= proposed.length) {
    return true;
  }
  if (run.first_assignment > proposed.length ||
      run.assignments.back().index >= sale.get_proposed_length()) {
    return false;
  }
  const auto known_count = static_cast<std::ptrdiff_t>(proposed.length - run.first_assignment);
  AssignSeats operation{run.sale_id,
                        proposed.length,
                        {run.assignments.begin() + known_count, run.assignments.end()},
                        run.time};
  for (const Assignment& assignment : operation.assignments) {
    proposed.append_item(assignment.get_item());
  }
  queued_assignments_.push_back(std::move(operation));
  return true;
}

TimePoint HoldServer::flush() {
  const TimePoint now = context_.now;
  prober_.record_answers(now);
  commit_prober_.record_commits(replica_.get_applied_index(), now);
  const GatewayEvidence& gateways = context_.combiners.get_gateway_evidence();
  clock_.record_gateway(gateways.ready_time, now);
  clock_.record_degradation(gateways.throttle_time);
  clock_.advance_time(now);
  announcements_.advance_version(gateways.directory_version, [this](SaleId sale_id) {
    if (SaleServer* sale = sales_.find_used_sale(sale_id)) {
      handle_change(*sale);
    }
  });
  update_changed_sales();
  while (const auto sale_id = root_.get_return_window().find_ready_stream()) {
    update_sale(*sale_id);
  }
  const TimePoint probe_time = has_running_timers() ? send_probes() : kNever;
  return std::min(probe_time, propose_batch());
}

TimePoint HoldServer::send_probes() {
  const auto propose_probe = [this] { return replica_.propose_command(encode_shard_entry()); };
  return std::min(prober_.send_probe(context_.now),
                  commit_prober_.send_probe(context_.now, propose_probe));
}

void HoldServer::update_changed_sales() {
  visit_in_passes(
      changed_sales_,
      [this](SaleId sale_id) {
        const SaleTable::Entry* entry = sales_.find_entry(sale_id);
        if (entry == nullptr) {
          update_sale(sale_id);
        }
        return entry;
      },
      [](const SaleTable::Entry* entry) {
        entry->server->prefetch_for_block();
        prefetch_address(entry->ledger);
        prefetch_object(*entry->record);
      },
      [this](const SaleTable::Entry* entry) {
        timers_.prefetch_sale(entry->record->id);
        if (entry->ledger->holds) {
          prefetch_object(*entry->ledger->holds);
        }
      },
      [](const SaleTable::Entry* entry) {
        if (entry->ledger->holds) {
          entry->ledger->holds->prefetch_timers();
        }
      },
      [this](const SaleTable::Entry* entry) { update_sale(entry->record->id); });
  changed_sales_.clear();
}

void HoldServer::update_sale(SaleId sale_id) {
  SaleServer* sale = sales_.find_used_sale(sale_id);
  const HoldLedger* holds = find_holds(sale);
  if (holds == nullptr) {
    root_.get_return_window().remove_stream(sale_id);
  }
  if (sale == nullptr) {
    timers_.remove_sale(sale_id);
    announcements_.remove_sale(sale_id);
    return;
  }
  HoldProgress& progress = sale->get_holds();
  progress.is_changed = false;
  if (holds == nullptr) {
    return;
  }
  report_streams(sale_id, *holds, progress);
  const SaleRecord& record = sale->get_record();
  const bool can_offer = is_unfinished(record);
  announcements_.record_sale(record);
  progress.awaits_timer_start =
      holds->has_unstarted_timers(announcements_.get_position(sale_id), can_offer);
  timers_.update_sale(
      sale_id, {.is_paused = is_paused(record),
                .has_unstarted_timers = progress.awaits_timer_start,
                .remaining_time = holds->find_remaining_time(can_offer),
                .hold_duration = record.settings.hold_seconds * 1s,
                .awaits_event = holds->has_unstarted_timers(record.offered_position, can_offer),
                .has_backlog = holds->has_timer_backlog()});
}

bool HoldServer::has_late_offer(const SaleRecord& record) const {
  const SaleServer* sale =
      record.state == SaleState::kClosed ? sales_.find_used_sale(record.id) : nullptr;
  return sale != nullptr && sale->get_holds().may_offer;
}

const HoldLedger* HoldServer::find_holds(const SaleServer* sale) {
  return sale == nullptr || sale->is_suspect() || sale->get_record().state >= SaleState::kDeleted
             ? nullptr
             : sale->get_ledger().holds.get();
}

void HoldServer::report_streams(SaleId sale_id, const HoldLedger& holds, HoldProgress& progress) {
  const HoldLedger::Data& data = holds.get_data();
  ReturnReport report{sale_id, data.assignments.length, progress.reported_return_count};
  const std::uint64_t end = root_.get_return_window().update_stream(
      sale_id,
      {progress.logged_return_count, progress.reported_return_count,
       std::min(holds.get_returns().get_length(), progress.logged_return_count + kStreamWindow)});
  if (progress.reported_return_count < end) {
    report.returns = holds.get_returns().get_events().list_numbers(
        std::exchange(progress.reported_return_count, end), end);
  }
  if (std::exchange(progress.reported_assignment_count, data.assignments.length) !=
          data.assignments.length ||
      !report.returns.empty()) {
    root_.send_message(report);
  }
}

TimePoint HoldServer::propose_batch() {
  if (unapplied_count_ > 0 || !root_.get_root_time() ||
      (queued_assignments_.empty() && !timers_.has_due_sale())) {
    return kNever;
  }
  const TimePoint now = context_.now;
  if (now < next_batch_time_) {
    return next_batch_time_;
  }
  for (std::size_t count = 0; count < kBatchIndexCount && !queued_assignments_.empty();
       queued_assignments_.pop_front()) {
    AssignSeats& operation = queued_assignments_.front();
    count += operation.assignments.size();
    // Like a grant, an offer has the root's time, so one that an outage delays precedes the close.
    operation.time = std::min(operation.time, replica_.get_clock().estimate_time(now));
    context_.entries.append_urgent(operation);
    ++unapplied_count_;
  }
  propose_timers();
  next_batch_time_ = now + 2 * kRaftInterval;
  return next_batch_time_;
}

void HoldServer::propose_timers() {
  const auto due_sales = timers_.take_due_sales(kBatchSaleCount);
  // An expiry is irreversible, so one wrong clock must not advance it.
  const WallTime confirmed_time = replica_.get_clock().get_confirmed_time(context_.now);
  const WallTime offer_time =
      std::min(root_.get_root_time().value_or(0), replica_.get_clock().estimate_time(context_.now));
  for (const TimerScheduler::DueSale& due_sale : due_sales) {
    if (const SaleTable::Entry* entry = sales_.find_entry(due_sale.sale_id)) {
      entry->prefetch_for_block();
    }
  }
  SeatCount spare_count = kBacklogIndexCount;
  for (const auto& [sale_id, service_time, extension] : due_sales) {
    SaleServer* sale = sales_.find_used_sale(sale_id);
    if (find_holds(sale) == nullptr) {
      continue;
    }
    HoldProgress& progress = sale->get_holds();
    progress.enable_holds(sale->get_record(), context_.entries);
    progress.may_offer = is_unfinished(sale->get_record());
    const SeatCount step_count = std::min(progress.timer_step_count, spare_count);
    spare_count -= step_count;
    context_.entries.append_urgent(AdvanceTimers{
        sale_id, std::chrono::ceil<std::chrono::microseconds>(service_time).count(),
        (clock_.get_pending_time() + extension) / 1us, announcements_.get_position(sale_id),
        std::max(step_count, static_cast<SeatCount>(kBatchIndexCount / due_sales.size())),
        progress.may_offer, confirmed_time, offer_time});
    ++unapplied_count_;
  }
}

}  // namespace tallytree
