#include "protocol/shard/leader/sale_table.h"

namespace tallytree {

void SaleTable::expire_claims() {
  for (const auto& [sale_id, entry] : entries_) {
    entry.server->expire_claims();
  }
}

std::uint64_t SaleTable::compute_pending_memory_size() const {
  std::uint64_t size = 0;
  for (const auto& [sale_id, entry] : entries_) {
    size += entry.server->compute_pending_memory_size();
  }
  return size;
}

SaleServer* SaleTable::create_server(SaleId sale_id) {
  const SaleRecord* record = directory_.find_by_id(sale_id);
  if (record == nullptr || record->state == SaleState::kDeleted ||
      context_.shard >= record->shard_count) {
    return nullptr;
  }
  context_.entries.append_deferrable(CreateLedger{sale_id, record->hash_key});
  Ledger& ledger = state_.create_ledger(sale_id, record->hash_key);
  if (!ledger.changes.is_enabled) {
    context_.entries.append_deferrable(TrackChanges{sale_id});
  }
  Entry& entry = entries_[sale_id];
  entry = {std::make_unique<SaleServer>(context_, *record, ledger), &ledger, record};
  return entry.server.get();
}

}  // namespace tallytree
