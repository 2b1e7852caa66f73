#include "protocol/root/state/root_state.h"

#include "protocol/root/state/command_rules.h"

namespace tallytree {

const SeatTransfers* RootState::find_transfers(SaleId sale_id) const {
  const auto entry = data_.allocations.find(sale_id);
  return entry == data_.allocations.end() ? nullptr : entry->second.transfers.get();
}

std::vector<LedgerChange> RootState::list_changes(std::uint8_t shard) const {
  std::vector<LedgerChange> changes;
  for (const auto& [sale_id, allocation] : data_.allocations) {
    if (shard < allocation.last_changes.size() && allocation.last_changes[shard].index != 0) {
      changes.push_back({sale_id, allocation.last_changes[shard]});
    }
  }
  return changes;
}

void RootState::apply_entry(const raft::LogEntry& entry) {
  RootObserver null_observer;
  const bool is_observed = observer_ != nullptr && observer_->get_term() == entry.term;
  const RootUpdate update{data_, entry.index, is_observed ? *observer_ : null_observer};
  Bytes storage;
  std::visit([&update](const auto& command) { apply_command(update, command); },
             root_format::decode_command(entry.command.view, storage));
}

}  // namespace tallytree
