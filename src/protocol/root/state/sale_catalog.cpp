#include "protocol/root/state/sale_catalog.h"

namespace tallytree {
namespace {

// Returns the time of the sale's next change of state that needs no request.
std::optional<WallTime> find_scheduled_time(const SaleRecord& record) {
  if (record.state == SaleState::kScheduled) {
    return record.settings.opens_at;
  }
  return is_unfinished(record) ? record.settings.closes_at : std::nullopt;
}

}  // namespace

void SaleCatalog::store_record(SaleRecord record) {
  const SaleRecord* previous = directory_.find_by_id(record.id);
  if (previous != nullptr) {
    schedule_.erase({find_scheduled_time(*previous).value_or(0), record.id});
    open_sale_count_ -= previous->state == SaleState::kOpen ? 1 : 0;
    failed_sale_count_ -= previous->state == SaleState::kFailed ? 1 : 0;
  }
  open_sale_count_ += record.state == SaleState::kOpen ? 1 : 0;
  failed_sale_count_ += record.state == SaleState::kFailed ? 1 : 0;
  if (const auto time = find_scheduled_time(record)) {
    schedule_.emplace(*time, record.id);
  }
  directory_.advance_version(record.version);
  // After a loss of commits, a child's copy of the record can be one that this root never had.
  if (previous != nullptr && record.version < SaleDirectory::kLostVersionMargin &&
      is_state_change(*previous, record)) {
    directory_.store_change(create_sale_change(record, true));
  } else {
    directory_.store_record(std::move(record));
    directory_.compact_deleted_records();
  }
}

std::vector<SaleRecord> SaleCatalog::list_records(bool (*is_match)(const SaleRecord&)) const {
  std::vector<SaleRecord> records;
  for (const auto& [version, record] : directory_.get_records()) {
    if (is_match(*record)) {
      records.push_back(*record);
    }
  }
  return records;
}

}  // namespace tallytree
