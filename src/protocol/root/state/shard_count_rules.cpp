// The commands that change the shards of new and of movable sales.
#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>

#include "base/invariant.h"
#include "protocol/root/state/command_rules.h"

namespace tallytree {
namespace {

// Keeps the control_version, because an admin request that names an earlier version stays valid.
void store_routing_change(const RootUpdate& update, SaleRecord record) {
  record.version = update.get_next_version();
  update.data.catalog.store_record(std::move(record));
}

// The sales of a tour share their shards, and each shard must have logged the tour's deletions.
boost::unordered_flat_set<TourId> find_movable_tours(const SaleDirectory& directory) {
  boost::unordered_flat_set<TourId> tour_ids;
  for (const auto& [version, tour] : directory.get_tours().get_records()) {
    if (tour->state == TourState::kActive && tour->deleted_sale_count == 0) {
      tour_ids.insert(tour->id);
    }
  }
  for (const auto& [version, record] : directory.get_records()) {
    if (!record->is_movable) {
      tour_ids.erase(record->tour_id);
    }
  }
  return tour_ids;
}

void move_sale(const RootUpdate& update, SaleRecord record, std::uint8_t shard_count) {
  Allocation& allocation = update.data.allocations.at(record.id);
  TALLYTREE_ASSERT(record.state == SaleState::kScheduled && allocation.granted == 0 &&
                   !allocation.transfers);
  allocation.shards = std::vector<Allocation::ShardPrefix>(shard_count);
  update.data.update_size(allocation);
  record.shard_count = shard_count;
  record.move_version = update.get_next_version();
  store_routing_change(update, std::move(record));
}

}  // namespace

void apply_command(const RootUpdate& update, const root_format::SetShardCountCommand& command) {
  update.data.shard_count = command.shard_count;
  const SaleDirectory& directory = update.get_directory();
  const auto movable_tours = find_movable_tours(directory);
  std::vector<TourRecord> tours;
  for (const auto& [version, tour] : directory.get_tours().get_records()) {
    if (movable_tours.contains(tour->id) && tour->shard_count != command.shard_count) {
      tours.emplace_back(*tour).shard_count = command.shard_count;
    }
  }
  for (TourRecord& tour : tours) {
    update.store_tour(std::move(tour));
  }
  for (SaleRecord& record :
       update.data.catalog.list_records([](const SaleRecord& sale) { return sale.is_movable; })) {
    if (record.shard_count != command.shard_count &&
        (record.tour_id == 0 || movable_tours.contains(record.tour_id))) {
      move_sale(update, std::move(record), command.shard_count);
    }
  }
}

void apply_command(const RootUpdate& update, const root_format::PinSaleCommand& command) {
  const SaleRecord* record = update.get_directory().find_by_id(command.sale_id);
  if (record != nullptr && record->is_movable) {
    SaleRecord pinned = *record;
    pinned.is_movable = false;
    store_routing_change(update, std::move(pinned));
  }
  // A gateway has seen this id committed, and a deleted sale keeps its record.
  update.observer.handle_command_result({record == nullptr ? Status::kDataLoss : Status::kOk});
}

}  // namespace tallytree
