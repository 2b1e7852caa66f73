// The transfer of returned seats to waitlist positions.
#include <utility>

#include "protocol/root/state/command_rules.h"

namespace tallytree {

void apply_command(const RootUpdate& update, const root_format::TransferCommand& command) {
  update.data.limits_assignments |= command.limits_assignments;
  std::vector<std::pair<const SaleRecord*, SeatTransfers*>> sales;
  visit_packed_list<root_format::ReturnRun>(command.runs, [&](const root_format::ReturnRun& run) {
    const SaleRecord* record = update.get_directory().find_by_id(run.sale_id);
    if (record != nullptr && record->state < SaleState::kDeleted &&
        run.shard < record->shard_count) {
      SeatTransfers& transfers = update.data.allocations.at(run.sale_id).get_or_create_transfers();
      transfers.add_returns(run);
      sales.emplace_back(record, &transfers);
    }
  });
  // After all runs, so that no seat goes to a position that one of them vacates.
  for (const auto& [record, transfers] : sales) {
    assign_seats(update, *record, *transfers);
    if (command.passes_vacated_positions) {
      transfers->pass_vacated_positions();
    }
  }
}

void apply_command(const RootUpdate& update, const root_format::PublishOffersCommand& command) {
  for (const SaleId sale_id : command.sale_ids) {
    const auto entry = update.data.allocations.find(sale_id);
    if (entry == update.data.allocations.end() || !entry->second.transfers) {
      continue;
    }
    const SeatCount position = entry->second.transfers->get_offered_position();
    if (SaleRecord record = *update.get_directory().find_by_id(sale_id);
        position > record.offered_position) {
      record.offered_position = position;
      record.version = update.get_next_version();
      update.data.catalog.store_record(std::move(record));
    }
  }
}

void assign_seats(const RootUpdate& update, const SaleRecord& record, SeatTransfers& transfers) {
  SeatCount max_position = is_unfinished(record) ? record.settings.waitlist_capacity : 0;
  if (max_position != 0 && record.can_extend_waitlist && is_unfinished(record.state)) {
    max_position = kMaxWaitlistCapacity;
  }
  transfers.assign_seats(max_position, update.data.limits_assignments ? kStreamWindow : UINT64_MAX);
  update.observer.handle_transfer_change(record.id);
}

}  // namespace tallytree
