// The transfer of returned seats to waitlist positions.
#include <utility>

#include "protocol/root/state/command_rules.h"

namespace tallytree {

void apply_command(const RootUpdate& update, const root_format::TransferCommand& command) {
  update.data.limits_assignments |= command.limits_assignments;
  struct Run {
    root_format::ReturnRun returns;
    Allocation* allocation;
  };
  std::vector<Run> runs;
  visit_packed_list<root_format::ReturnRun>(command.runs, [&](const root_format::ReturnRun& run) {
    const auto entry = update.data.allocations.find(run.sale_id);
    if (entry != update.data.allocations.end() && !entry->second.limits.is_failed &&
        run.shard < entry->second.shards.size()) {
      runs.push_back({run, &entry->second});
    }
  });
  const auto get_address = [](const Run& run) { return &run; };
  const auto prefetch_transfers = [](const Run* run) {
    prefetch_object(run->allocation->get_or_create_transfers());
  };
  const auto prefetch_queues = [](const Run* run) {
    run->allocation->transfers->prefetch_queues(run->returns.shard);
  };
  visit_in_passes(runs, get_address, prefetch_transfers, prefetch_queues,
                  [](const Run* run) { run->allocation->transfers->add_returns(run->returns); });
  // After all runs, so that no seat goes to a position that one of them vacates.
  visit_in_passes(
      runs, get_address, prefetch_transfers, prefetch_queues,
      [](const Run* run) { run->allocation->transfers->prefetch_next_assignment(); },
      [&](const Run* run) {
        assign_seats(update, run->returns.sale_id, *run->allocation,
                     get_group_bit(run->returns.shard));
        if (command.passes_vacated_positions) {
          run->allocation->transfers->pass_vacated_positions();
        }
      });
}

void apply_command(const RootUpdate& update, const root_format::PublishOffersCommand& command) {
  for (const SaleId sale_id : command.sale_ids) {
    const auto entry = update.data.allocations.find(sale_id);
    if (entry == update.data.allocations.end() || !entry->second.transfers) {
      continue;
    }
    const SeatCount position = entry->second.transfers->get_offered_position();
    if (position > update.get_directory().find_by_id(sale_id)->offered_position) {
      update.data.catalog.store_offer(sale_id, update.get_next_version(), position);
    }
  }
}

void assign_seats(const RootUpdate& update, SaleId sale_id, Allocation& allocation,
                  std::uint64_t changed_shards) {
  SeatTransfers& transfers = *allocation.transfers;
  const SeatCount passed_position = transfers.passed_position;
  changed_shards |=
      transfers.assign_seats(allocation.limits.max_offered_position,
                             update.data.limits_assignments ? kStreamWindow : UINT64_MAX);
  update.data.update_size(allocation);
  if (changed_shards != 0 || transfers.passed_position != passed_position) {
    update.observer.handle_transfer_change(sale_id, changed_shards);
  }
}

}  // namespace tallytree
