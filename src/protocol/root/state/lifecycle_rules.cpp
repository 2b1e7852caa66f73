// A sale's changes of state, and the commands that cause them without a request.
#include <algorithm>
#include <utility>

#include "protocol/root/state/command_rules.h"
#include "protocol/root/state/sale_invariants.h"

namespace tallytree {

std::uint64_t RootUpdate::get_next_version() const {
  return std::max(entry_index.get_value(), get_directory().get_version() + 1);
}

std::uint64_t RootUpdate::create_id(std::uint32_t offset) const {
  data.catalog.advance_version(get_next_version() - 1 + offset);
  return get_next_version();
}

void RootUpdate::store_tour(TourRecord tour) const {
  tour.version = get_next_version();
  data.catalog.store_tour(tour);
}

void RootUpdate::store_change(SaleRecord record) const {
  record.control_version = record.version = get_next_version();
  data.state_versions.erase(record.id);
  if (const SaleRecord* previous = get_directory().find_by_id(record.id)) {
    assert_valid_change(*previous, record);
  }
  if (record.state != SaleState::kDeleted) {
    Allocation& allocation = data.allocations.at(record.id);
    assert_valid_allocation(record, allocation);
    allocation.update_limits(record);
  }
  data.catalog.store_record(std::move(record));
}

void RootUpdate::change_state(SaleRecord record, SaleState state, WallTime time) const {
  if (!is_sealed(state)) {
    record.final_lengths.clear();
  } else if (!is_sealed(record.state)) {
    record.final_lengths = data.allocations.at(record.id).list_allocated_lengths();
    record.sealed_at = record.has_granted_last_seat ? record.sealed_at : time;
  }
  if (state == SaleState::kClosed && record.state != SaleState::kClosed) {
    data.allocations.at(record.id).closed_at = time;
  }
  if (state == SaleState::kDeleted) {
    data.allocation_size -= data.allocations.at(record.id).estimated_size;
    data.allocations.erase(record.id);
    data.creation_keys.erase(record.id);
  }
  if (state == SaleState::kDeleted || state == SaleState::kFailed) {
    record.seat_lengths.clear();
    observer.handle_sale_end(record.id);
  }
  // No TickCommand need precede a sale's first keys, or the deletion of the ledgers that Join
  // lists.
  if (state == SaleState::kOpen || state == SaleState::kDeleted) {
    ++data.tick.count;
  }
  const bool is_continuing = record.has_granted_last_seat && record.state == SaleState::kOpen;
  record.opening_count += state == SaleState::kOpen && !is_continuing ? 1 : 0;
  record.state = state;
  record.is_movable = record.is_movable && state == SaleState::kScheduled;
  store_change(std::move(record));
}

void apply_command(const RootUpdate& update, const root_format::ScheduleCommand& command) {
  while (has_time_passed(update.data.catalog.get_next_scheduled_time(), command.time)) {
    const SaleRecord& record = update.data.catalog.get_next_scheduled_sale();
    const bool is_closing = has_time_passed(record.settings.closes_at, command.time);
    update.change_state(record, is_closing ? SaleState::kClosed : SaleState::kOpen, command.time);
  }
}

void apply_command(const RootUpdate& update, const root_format::AlarmCommand& command) {
  for (const SaleId sale_id : command.sale_ids) {
    const SaleRecord* record = update.get_directory().find_by_id(sale_id);
    if (record != nullptr && is_alarm_pending(*record)) {
      SaleRecord fired = *record;
      fired.has_alarm_fired = true;
      fired.state = record->state == SaleState::kSealed ? SaleState::kSoldOut : record->state;
      update.store_change(std::move(fired));
    }
  }
}

void apply_command(const RootUpdate& update, const root_format::FailSaleCommand& command) {
  const SaleRecord* record = update.get_directory().find_by_id(command.sale_id);
  if (record != nullptr && record->state < SaleState::kDeleted) {
    update.change_state(*record, SaleState::kFailed);
    fail_tour(update, record->tour_id);
  }
}

void apply_command(const RootUpdate& update, const root_format::FailDirectoryCommand& command) {
  if (std::exchange(update.data.has_lost_commits, true)) {
    return;
  }
  update.data.catalog.advance_version(command.seen_version + SaleDirectory::kLostVersionMargin);
  using RecordPredicate = bool (*)(const SaleRecord&);
  const auto must_stop = command.stops_closed_holds ? RecordPredicate{depends_on_root_log}
                                                    : RecordPredicate{is_unfinished};
  for (SaleRecord& record : update.data.catalog.list_records(must_stop)) {
    update.change_state(std::move(record), SaleState::kFailed);
  }
  // A tour may have lost an edit or a sale, and a request must name its exact version.
  std::vector<TourRecord> tours;
  for (const auto& [version, tour] : update.get_directory().get_tours().get_records()) {
    if (tour->state != TourState::kDeleted) {
      tours.emplace_back(*tour).state = TourState::kFailed;
    }
  }
  for (TourRecord& tour : tours) {
    update.store_tour(std::move(tour));
  }
}

void apply_command(const RootUpdate& update, const root_format::TickCommand& /*command*/) {
  ++update.data.tick.count;
}

}  // namespace tallytree
