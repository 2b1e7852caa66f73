#include "protocol/tree/sale_directory.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"

namespace tallytree {
namespace {

constexpr std::size_t kMaxShortBacklog = 512;

const SaleRecord* get_compacted_record() {
  static const SaleRecord kRecord{.state = SaleState::kDeleted};
  return &kRecord;
}

bool is_deleted(const SaleRecord& record) { return record.state == SaleState::kDeleted; }

}  // namespace

const SaleRecord* SaleDirectory::find_by_id(SaleId id) const {
  if (const auto position = by_id_.find(id); position != by_id_.end()) {
    return position->second.get();
  }
  return deleted_ids_.contains(id) ? get_compacted_record() : nullptr;
}

const SaleRecord* SaleDirectory::find_by_name(std::string_view name) const {
  if (const auto position = by_name_.find(name); position != by_name_.end()) {
    return position->second;
  }
  return deleted_names_.contains(name) ? get_compacted_record() : nullptr;
}

void SaleDirectory::find_by_names(std::span<const std::string_view> names,
                                  std::span<const SaleRecord*> records) const {
  for (std::size_t index = 0; index < names.size(); ++index) {
    const auto position = by_name_.find(NameHash()(names[index]));
    records[index] = position == by_name_.end() ? nullptr : position->second;
    if (records[index] != nullptr) {
      prefetch_address(position->first.data());
      prefetch_members(position->second->id, position->second->seat_lengths);
    }
  }
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (records[index] == nullptr || records[index]->name != names[index]) {
      records[index] = find_by_name(names[index]);
    }
  }
}

std::vector<const SaleRecord*> SaleDirectory::list_tour_sales(TourId id) const {
  std::vector<const SaleRecord*> records;
  for (const auto& [version, record] : by_version_) {
    if (record->tour_id == id && !is_deleted(*record)) {
      records.push_back(record);
    }
  }
  return records;
}

const SaleRecord* SaleDirectory::store_record(SaleRecord record) {
  if (is_compacted(record)) {
    return nullptr;
  }
  std::unique_ptr<StoredRecord>& stored = by_id_[record.id];
  if (!stored) {
    stored = std::make_unique<StoredRecord>();
  } else if (stored->version >= record.version || is_deleted(*stored)) {
    return nullptr;
  } else {
    by_name_.erase(std::string_view(stored->name));
    --live_count_;
    shard_counts_.erase_count(stored->shard_count);
  }
  stored->definition_version = record.version;
  static_cast<SaleRecord&>(*stored) = std::move(record);
  by_name_.erase(std::string_view(stored->name));
  by_name_.emplace(stored->name, stored.get());
  update_order(*stored);
  if (is_deleted(*stored)) {
    retained_deletions_.push_back(stored->id);
  } else {
    ++live_count_;
    shard_counts_.insert_count(stored->shard_count);
  }
  return stored.get();
}

void SaleDirectory::prefetch_records(std::span<const SaleChange> changes) const {
  for (const SaleChange& change : changes) {
    if (const auto position = by_id_.find(change.sale_id); position != by_id_.end()) {
      prefetch_object(*position->second);
    }
  }
}

const SaleRecord* SaleDirectory::store_change(const SaleChange& change) {
  const auto position = by_id_.find(change.sale_id);
  StoredRecord* record = position == by_id_.end() ? nullptr : position->second.get();
  if (record == nullptr || record->version >= change.version || is_deleted(*record)) {
    return nullptr;
  }
  apply_sale_change(change, *record);
  update_order(*record);
  return record;
}

void SaleDirectory::update_order(StoredRecord& record) {
  if (role_ != Role::kGateway || !is_synchronized_ || record.listed_version == 0 ||
      is_deleted(record)) {
    by_version_.erase(std::exchange(record.listed_version, record.version));
    by_version_.insert_or_assign(by_version_.end(), record.version, &record);
  }
}

bool SaleDirectory::store_tour(const TourRecord& record) {
  const bool is_gateway = role_ == Role::kGateway;
  // A parent that lags behind another, or a root that has lost the deletion, could otherwise
  // restore an erased tour. A tour's id is the version of its creation.
  if ((is_gateway && record.id.get_value() <= version_ && find_tour(record.id) == nullptr) ||
      !tours_.store_tour(record)) {
    return false;
  }
  if (is_gateway && record.state == TourState::kDeleted) {
    tours_.erase_tour(record.id);
  }
  return true;
}

// A parent that lags behind another sends such records, and so does a root that has lost the
// deletion. A sale's id is the version of its creation.
bool SaleDirectory::is_compacted(const SaleRecord& record) const {
  return deleted_ids_.contains(record.id) ||
         (!keeps_deleted_ids() && record.id.get_value() <= std::min(compacted_version_, version_) &&
          !by_id_.contains(record.id));
}

void SaleDirectory::extract_deletions(DirectoryUpdate& update, const RecordVisitor& handle_change) {
  // Deletion is final, so a node may learn of it early. A synchronized combiner must not: it would
  // lose the record that its children need for version_.
  const bool can_store = !is_synchronized_ || (!update.version && role_ != Role::kCombiner);
  std::erase_if(update.records, [&](const SaleRecord& record) {
    if (!can_store || !is_deleted(record)) {
      return is_compacted(record);
    }
    if (!is_valid_record(record)) {
      throw DecodeError("directory update has an invalid sale record");
    }
    if (const SaleRecord* stored = store_record(record)) {
      handle_change(*stored);
      compact_deleted_records();
    }
    return true;
  });
}

void SaleDirectory::advance_version(std::uint64_t version) {
  version_ = std::max(version_, version);
  is_synchronized_ |= by_version_.empty() || by_version_.rbegin()->first <= version_;
  if (!keeps_deleted_ids() && !deleted_ids_.empty() && compacted_version_ <= version_) {
    deleted_ids_ = PartitionedSet<SaleId>();
  }
}

void SaleDirectory::fail_forgotten_sales(const RecordVisitor& handle_change) {
  if (version_ < kLostVersionMargin) {
    return;
  }
  for (const auto& [version, stored] : by_version_) {
    if (stored->version < kLostVersionMargin && is_unfinished(*stored)) {
      SaleRecord& record = *by_id_.at(stored->id);
      record.state = SaleState::kFailed;
      record.final_lengths.clear();
      record.seat_lengths.clear();
      handle_change(record);
    }
  }
}

void SaleDirectory::compact_deleted_records() {
  for (; retained_deletions_.size() > kRetainedDeletionCount; retained_deletions_.pop_front()) {
    // Only a root that has lost commits can repeat a version.
    const auto position = by_id_.find(retained_deletions_.front());
    if (position->second->version > compacted_version_) {
      compact_record(*position->second);
      by_id_.erase(position);
    }
  }
}

void SaleDirectory::compact_record(const SaleRecord& record) {
  compacted_version_ = record.version;
  if (keeps_deleted_ids() || record.version > version_) {
    deleted_ids_.insert(record.id);
  }
  if (role_ == Role::kRoot) {
    deleted_names_.insert(tombstones_.append_record(record));
  } else if (role_ == Role::kCombiner) {
    tombstones_.append_record(record);
  }
  if (find_by_name(record.name) == &record) {
    by_name_.erase(std::string_view(record.name));
  }
  by_version_.erase(record.version);
}

bool SaleDirectory::has_long_backlog(std::uint64_t cursor) const {
  // Each change has a version of its own.
  return cursor + kMaxShortBacklog < version_ &&
         by_version_.size() + tours_.get_records().size() + tombstones_.count_records(cursor) >
             kMaxShortBacklog;
}

DirectoryUpdate SaleDirectory::create_update(std::uint64_t& cursor, bool has_records) const {
  return list_changes(cursor, kMaxUpdateRecordCount, has_records);
}

DirectoryUpdate SaleDirectory::list_changes(std::uint64_t& cursor, std::size_t max_count,
                                            bool has_records) const {
  // One more than the limit shows whether the update is complete.
  std::vector<SaleRecord> records = tombstones_.list_records(cursor, max_count + 1);
  const std::size_t tombstone_count = records.size();
  Bytes changes;
  for (auto position = by_version_.upper_bound(cursor);
       position != by_version_.end() && records.size() - tombstone_count <= max_count; ++position) {
    const StoredRecord& record = *position->second;
    if (has_records && record.definition_version <= cursor && record.state < SaleState::kDeleted) {
      append_encoded(changes, create_sale_change(record, record.control_version > cursor));
    } else {
      records.push_back(record);
    }
  }
  std::vector<TourRecord> tours;
  for (auto position = tours_.get_records().upper_bound(cursor);
       position != tours_.get_records().end() && tours.size() <= max_count; ++position) {
    tours.push_back(*position->second);
  }
  const bool is_partial = std::max(records.size(), tours.size()) > max_count;
  if (is_partial && !changes.empty()) {
    return list_changes(cursor, max_count);
  }
  std::inplace_merge(
      records.begin(), records.begin() + static_cast<std::ptrdiff_t>(tombstone_count),
      records.end(),
      [](const SaleRecord& left, const SaleRecord& right) { return left.version < right.version; });
  if (is_partial) {
    const auto get_last_version = [max_count](const auto& list) {
      return list.size() > max_count ? list[max_count - 1].version : UINT64_MAX;
    };
    cursor = std::min(get_last_version(records), get_last_version(tours));
    const auto is_later = [cursor](const auto& change) { return change.version > cursor; };
    std::erase_if(records, is_later);
    std::erase_if(tours, is_later);
    return {.records = std::move(records), .tours = std::move(tours)};
  }
  cursor = std::max(cursor, version_);
  return {std::move(records), version_, std::move(changes), std::move(tours)};
}

}  // namespace tallytree
