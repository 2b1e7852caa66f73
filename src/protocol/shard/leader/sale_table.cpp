#include "protocol/shard/leader/sale_table.h"

#include "base/invariant.h"

namespace tallytree {

void SaleTable::remove_sale(SaleId sale_id) {
  if (const Ledger* ledger = state_.find_ledger(sale_id)) {
    ledger->server = nullptr;
  }
  removal_count_ += entries_.erase(sale_id);
}

void SaleTable::handle_created_ledger(SaleId sale_id, const Ledger& ledger) {
  if (const auto entry = entries_.find(sale_id); entry != entries_.end()) {
    entry->second.ledger = &ledger;
    ledger.server = entry->second.server.get();
    entry->second.server->handle_created_ledger(ledger);
  }
}

void SaleTable::suspect_tour(TourId tour_id) {
  for (const SaleRecord* record : directory_.list_tour_sales(tour_id)) {
    if (SaleServer* sale = is_unfinished(*record) ? find_sale(record->id) : nullptr) {
      sale->mark_suspect();
    }
  }
}

template <class Visitor>
void SaleTable::visit_busy_sales(Visitor&& visit) const {
  visit_in_passes(
      context_.busy_sales, [this](SaleId sale_id) { return find_entry(sale_id); },
      [](const Entry* entry) {
        entry->prefetch_for_claim();
        entry->server->prefetch_waiters();
      },
      [&visit](const Entry* entry) { visit(*entry->server); });
}

void SaleTable::expire_claims() {
  visit_busy_sales([](SaleServer& sale) { sale.expire_claims(); });
}

std::uint64_t SaleTable::compute_pending_memory_size() {
  std::uint64_t size = 0;
  std::vector<SaleId> busy_sales;
  visit_busy_sales([&](SaleServer& sale) {
    size += sale.compute_pending_memory_size();
    if (!sale.try_leave_busy_sales()) {
      busy_sales.push_back(sale.get_id());
    }
  });
  context_.busy_sales = std::move(busy_sales);
  return size;
}

SaleServer* SaleTable::create_server(SaleId sale_id) {
  const SaleRecord* record = directory_.find_by_id(sale_id);
  if (record == nullptr || record->state == SaleState::kDeleted ||
      context_.shard >= record->shard_count) {
    return nullptr;
  }
  // A leader of disk formats 1 to 5 can have stored a ledger that the other replicas lack.
  context_.entries.append_deferrable(CreateLedger{sale_id, record->hash_key});
  const Ledger* ledger = state_.find_ledger(sale_id);
  if (ledger == nullptr || !ledger->changes.is_enabled) {
    context_.entries.append_deferrable(TrackChanges{sale_id});
  }
  const TourRecord* tour = directory_.find_tour(record->tour_id);
  TALLYTREE_ASSERT((tour != nullptr) == (record->tour_id != 0));
  if (tour != nullptr) {
    tours_.log_sale(sale_id, *tour);
  }
  Entry& entry = entries_[sale_id];
  entry.server = std::make_unique<SaleServer>(context_, *record, tour, ledger);
  entry.ledger = &entry.server->get_ledger();
  entry.record = record;
  if (ledger != nullptr) {
    ledger->server = entry.server.get();
  }
  return entry.server.get();
}

}  // namespace tallytree
