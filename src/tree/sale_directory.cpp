#include "tree/sale_directory.h"

#include <algorithm>

namespace tallytree {
namespace {

constexpr std::size_t kMaxUpdateRecordCount = 4096;

}  // namespace

const SaleRecord* SaleDirectory::find_by_id(SaleId id) const {
  const auto position = by_id_.find(id);
  return position == by_id_.end() ? nullptr : position->second.get();
}

const SaleRecord* SaleDirectory::find_by_name(std::string_view name) const {
  const auto position = by_name_.find(name);
  return position == by_name_.end() ? nullptr : position->second;
}

const SaleRecord* SaleDirectory::store_record(SaleRecord record) {
  std::unique_ptr<SaleRecord>& stored = by_id_[record.id];
  if (!stored) {
    stored = std::make_unique<SaleRecord>();
  } else if (stored->version >= record.version) {
    return nullptr;
  } else {
    by_name_.erase(stored->name);
    by_version_.erase(stored->version);
    live_count_ -= stored->state == SaleState::kDeleted ? 0 : 1;
  }
  *stored = std::move(record);
  by_name_.erase(stored->name);
  by_name_.emplace(stored->name, stored.get());
  by_version_[stored->version] = stored.get();
  live_count_ += stored->state == SaleState::kDeleted ? 0 : 1;
  return stored.get();
}

void SaleDirectory::advance_version(std::uint64_t version) {
  version_ = std::max(version_, version);
  is_synchronized_ = true;
}

DirectoryUpdate SaleDirectory::create_update(std::uint64_t& cursor) const {
  DirectoryUpdate update;
  for (auto position = by_version_.upper_bound(cursor); position != by_version_.end(); ++position) {
    if (update.records.size() == kMaxUpdateRecordCount) {
      return update;
    }
    update.records.push_back(*position->second);
    cursor = position->first;
  }
  cursor = std::max(cursor, version_);
  update.version = version_;
  return update;
}

}  // namespace tallytree
