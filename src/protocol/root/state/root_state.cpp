#include "protocol/root/state/root_state.h"

#include "protocol/root/state/command_rules.h"

namespace tallytree {
namespace {

// NOLINTNEXTLINE(misc-no-recursion): no CommandList contains another.
void apply_encoded_command(const RootUpdate& update, ByteView encoded) {
  Bytes storage;
  const root_format::Command command = root_format::decode_command(encoded, storage);
  if (const auto* list = std::get_if<root_format::CommandList>(&command)) {
    for (Decoder decoder(list->commands); !decoder.is_empty();) {
      apply_encoded_command(update, decoder.read<ByteView>());
    }
  }
  std::visit(
      [&update]<class Type>(const Type& alternative) {
        if constexpr (!std::is_same_v<Type, root_format::CommandList>) {
          apply_command(update, alternative);
        }
      },
      command);
}

}  // namespace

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
  apply_encoded_command(update, entry.command.view);
}

}  // namespace tallytree
