#include "protocol/tree/tour_table.h"

namespace tallytree {

const TourRecord* TourTable::find_by_id(TourId id) const {
  const auto position = by_id_.find(id);
  return position == by_id_.end() ? nullptr : position->second.get();
}

const TourRecord* TourTable::find_by_name(std::string_view name) const {
  const auto position = by_name_.find(name);
  return position == by_name_.end() ? nullptr : position->second;
}

bool TourTable::store_tour(const TourRecord& record) {
  std::unique_ptr<TourRecord>& stored = by_id_[record.id];
  if (!stored) {
    stored = std::make_unique<TourRecord>();
  } else if (stored->version >= record.version || stored->state == TourState::kDeleted) {
    return false;
  } else {
    remove_from_indexes(*stored);
  }
  *stored = record;
  // A root that has lost commits can repeat a name, and the key is a view of the earlier record.
  by_name_.erase(std::string_view(stored->name));
  by_name_.emplace(stored->name, stored.get());
  by_version_[stored->version] = stored.get();
  if (stored->state != TourState::kDeleted) {
    ++live_count_;
    shard_counts_.insert_count(stored->shard_count);
  }
  return true;
}

void TourTable::erase_tour(TourId id) {
  remove_from_indexes(*by_id_.at(id));
  by_id_.erase(id);
}

void TourTable::remove_from_indexes(const TourRecord& record) {
  by_name_.erase(std::string_view(record.name));
  by_version_.erase(record.version);
  if (record.state != TourState::kDeleted) {
    --live_count_;
    shard_counts_.erase_count(record.shard_count);
  }
}

}  // namespace tallytree
