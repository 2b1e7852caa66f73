#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string_view>

#include "base/node_id.h"
#include "base/partitioned_set.h"
#include "base/text_hash.h"
#include "protocol/tree/tombstone_list.h"
#include "protocol/tree/tour_table.h"
#include "protocol/wire/frames.h"
#include "protocol/wire/sale_change.h"

namespace tallytree {

// The root's sale records as of one version. A pointer to a record shows its later versions, and
// stays valid until the first compaction after the sale's deletion.
//
// A compaction keeps only what the node's role needs of a deleted sale:
//   root      its name, which is never reused, and what the next two keep;
//   combiner  a tombstone for the children that have not learned of the deletion;
//   shard     its id, to tell it from a sale that the root has lost;
//   gateway   nothing, because it asks the root about every unknown name.
// Of a deleted tour, a gateway keeps nothing and every other role the record.
class SaleDirectory {
 public:
  using RecordVisitor = std::function<void(const SaleRecord&)>;
  struct StoredRecord : SaleRecord {
    // The last version that arrived as a whole record. A child that has it needs only a SaleChange.
    std::uint64_t definition_version = 0;
    // The record's key in get_records().
    std::uint64_t listed_version = 0;
  };

  // The sales deleted last keep their records, for the operations that are in flight.
  static constexpr std::size_t kRetainedDeletionCount = 256;
  // A root that has lost commits adds this to its version. It exceeds every version that any node
  // can have seen beyond the one that was reported.
  static constexpr std::uint64_t kLostVersionMargin = std::uint64_t{1} << 53U;
  static constexpr std::size_t kMaxUpdateRecordCount = 4096;

  explicit SaleDirectory(Role role = Role::kRoot) : role_(role) {}

  // For a compacted sale whose id or name is kept, both return a record that has only its state.
  [[nodiscard]] const SaleRecord* find_by_id(SaleId id) const;
  [[nodiscard]] const SaleRecord* find_by_name(std::string_view name) const;
  // Sets records[N] to find_by_name(names[N]). The cache misses of the lookups overlap, also for
  // the fields that route a request.
  void find_by_names(std::span<const std::string_view> names,
                     std::span<const SaleRecord*> records) const;
  // Returns the records that are not compacted, in the order of their last change. A synchronized
  // gateway has no children to update, and orders only by creation and deletion.
  [[nodiscard]] const std::map<std::uint64_t, const StoredRecord*>& get_records() const {
    return by_version_;
  }
  [[nodiscard]] const TourTable& get_tours() const { return tours_; }
  [[nodiscard]] const TourRecord* find_tour(TourId id) const { return tours_.find_by_id(id); }
  [[nodiscard]] const TourRecord* find_tour_by_name(std::string_view name) const {
    return tours_.find_by_name(name);
  }
  // Returns the tour's sales that are not deleted, in the order of their last change. It scans
  // every sale.
  [[nodiscard]] std::vector<const SaleRecord*> list_tour_sales(TourId id) const;
  [[nodiscard]] const TombstoneList& get_tombstones() const { return tombstones_; }
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] std::size_t get_live_count() const { return live_count_; }
  // Returns the highest shard_count of the sales and tours that are not deleted, or 0.
  [[nodiscard]] std::uint8_t get_used_shard_count() const {
    return std::max(shard_counts_.get_maximum(), tours_.get_used_shard_count());
  }
  // Includes the deleted sales. Precondition: the role is kRoot.
  [[nodiscard]] std::size_t get_name_count() const { return by_id_.size() + deleted_names_.size(); }
  // Returns false until advance_version has first reached the version of every stored record.
  [[nodiscard]] bool is_synchronized() const { return is_synchronized_; }

  // Returns the stored record, or nullptr if the directory has this version or a later one, or the
  // sale's deletion, which even a root that has lost it cannot undo.
  const SaleRecord* store_record(SaleRecord record);
  // The same for a short change. Also returns nullptr for an unknown sale. Throws DecodeError.
  const SaleRecord* store_change(const SaleChange& change);
  // Lets the cache misses of store_change overlap for all of `changes`.
  void prefetch_records(std::span<const SaleChange> changes) const;
  // Returns false if the directory has this version or a later one.
  bool store_tour(const TourRecord& record);
  // Removes deleted sales from a part of an update and stores them ahead of the rest, so that a
  // node that catches up never holds all of their records. Calls `handle_change` for each new one.
  // Throws DecodeError if one is invalid.
  void extract_deletions(DirectoryUpdate& update, const RecordVisitor& handle_change);
  // Precondition: every change up to `version` is stored.
  void advance_version(std::uint64_t version);
  // A root that has lost commits fails the unfinished sales that it knows, so it has forgotten
  // every other unfinished one. Sets those to kFailed, and calls `handle_change` for each.
  void fail_forgotten_sales(const RecordVisitor& handle_change);
  void compact_deleted_records();

  // Returns true if the changes after `cursor` may be too many to send to every child at once.
  [[nodiscard]] bool has_long_backlog(std::uint64_t cursor) const;
  // Returns the next changes after `cursor`, and advances `cursor` past them.
  // `has_records` says that the receiver has every record as of `cursor`.
  [[nodiscard]] DirectoryUpdate create_update(std::uint64_t& cursor,
                                              bool has_records = false) const;

 private:
  // A lookup by a hash alone finds the first candidate, which nearly always is that name.
  struct NameHash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    std::size_t operator()(std::string_view name) const { return hash_text(name); }
    std::size_t operator()(std::size_t name_hash) const { return name_hash; }
  };
  struct NameEquality {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(std::string_view left, std::string_view right) const { return left == right; }
    bool operator()(std::size_t /*name_hash*/, std::string_view /*name*/) const { return true; }
  };

  // Follows a change of the record's version.
  void update_order(StoredRecord& record);
  [[nodiscard]] bool keeps_deleted_ids() const {
    return role_ == Role::kRoot || role_ == Role::kShard;
  }
  [[nodiscard]] bool is_compacted(const SaleRecord& record) const;
  void compact_record(const SaleRecord& record);
  // `max_count` does not limit the SaleChanges, which it lists only if `has_records`.
  [[nodiscard]] DirectoryUpdate list_changes(std::uint64_t& cursor, std::size_t max_count,
                                             bool has_records = false) const;

  Role role_;
  boost::unordered_flat_map<SaleId, std::unique_ptr<StoredRecord>> by_id_;
  boost::unordered_flat_map<std::string_view, const SaleRecord*, NameHash, NameEquality> by_name_;
  std::map<std::uint64_t, const StoredRecord*> by_version_;
  TourTable tours_;
  std::uint64_t version_ = 0;
  std::size_t live_count_ = 0;
  // Of the sales that are not deleted.
  ShardCountHistogram shard_counts_;
  bool is_synchronized_ = false;

  // The deleted sales in by_id_, oldest first.
  std::deque<SaleId> retained_deletions_;
  // The version of the last compacted record.
  std::uint64_t compacted_version_ = 0;
  TombstoneList tombstones_;
  // Unless keeps_deleted_ids(), only those whose deletion is after version_.
  PartitionedSet<SaleId> deleted_ids_;
  // Views into tombstones_.
  PartitionedSet<std::string_view> deleted_names_;
};

}  // namespace tallytree
