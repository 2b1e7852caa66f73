#include "protocol/root/state/root_data.h"

#include <utility>

#include "protocol/storage/convert_fields.h"
#include "protocol/storage/root_snapshot.h"

namespace tallytree {
namespace {

constexpr std::uint64_t kEstimatedRecordSize = 256;
// With one retained block and a change.
constexpr std::uint64_t kEstimatedPrefixSize = 50;

static_assert(boost::pfr::tuple_size_v<SaleRecord> ==
                  boost::pfr::tuple_size_v<root_format::Record> + 5,
              "create_stored_sale and load_sale copy each further field of SaleRecord");

root_format::Sale create_stored_sale(const RootData& data, const SaleRecord& record) {
  root_format::Sale sale{convert_leading_fields<root_format::Record>(record)};
  sale.tour_id = record.tour_id;
  sale.tour = record.tour;
  sale.seat_lengths = record.seat_lengths;
  sale.is_movable = record.is_movable;
  sale.move_version = record.move_version;
  if (const auto entry = data.creation_keys.find(record.id); entry != data.creation_keys.end()) {
    sale.creation_key = entry->second;
  }
  if (const auto entry = data.state_versions.find(record.id); entry != data.state_versions.end()) {
    sale.state_version = entry->second;
  }
  if (const auto entry = data.allocations.find(record.id); entry != data.allocations.end()) {
    const Allocation& allocation = entry->second;
    sale.allocation = root_format::Allocation{allocation.granted};
    for (const Allocation::ShardPrefix& prefix : allocation.shards) {
      sale.allocation->shards.push_back(
          {prefix.allocated_length,
           convert_fields<std::vector<root_format::Block>>(prefix.retained_blocks),
           prefix.reported_length, prefix.key_checksum});
    }
    sale.last_changes = convert_fields<std::vector<root_format::EntryId>>(allocation.last_changes);
    sale.closed_at = allocation.closed_at;
    if (allocation.transfers) {
      sale.transfers = convert_fields<root_format::SeatTransfers>(*allocation.transfers);
    }
  }
  return sale;
}

void load_sale(RootData& data, const root_format::Sale& sale) {
  auto record = convert_leading_fields<SaleRecord>(sale.record);
  record.tour_id = sale.tour_id;
  record.tour = sale.tour;
  record.seat_lengths = sale.seat_lengths;
  record.is_movable = sale.is_movable;
  record.move_version = sale.move_version;
  if (sale.creation_key) {
    data.creation_keys[record.id] = *sale.creation_key;
  }
  if (sale.state_version) {
    data.state_versions[record.id] = *sale.state_version;
  }
  if (sale.allocation) {
    Allocation& allocation = data.allocations[record.id];
    allocation.granted = sale.allocation->granted;
    allocation.update_limits(record);
    allocation.shards = std::vector<Allocation::ShardPrefix>(sale.allocation->shards.size());
    for (std::size_t shard = 0; shard < allocation.shards.size(); ++shard) {
      const root_format::ShardPrefix& stored = sale.allocation->shards[shard];
      Allocation::ShardPrefix& prefix = allocation.shards[shard];
      prefix.allocated_length = stored.allocated_length;
      prefix.reported_length = stored.reported_length;
      prefix.key_checksum = stored.key_checksum;
      for (const root_format::Block& block : stored.retained_blocks) {
        prefix.retained_blocks.push_back(convert_fields<Block>(block));
      }
    }
    allocation.last_changes = convert_fields<std::vector<EntryId>>(sale.last_changes);
    allocation.closed_at = sale.closed_at;
    if (sale.transfers) {
      allocation.transfers =
          std::make_unique<SeatTransfers>(convert_fields<SeatTransfers>(*sale.transfers));
    }
    data.update_size(allocation);
  }
  data.catalog.store_record(std::move(record));
}

class Loader final : public raft::SnapshotLoader {
 public:
  explicit Loader(RootData& destination) : destination_(destination) {}

  void add_piece(ByteView piece) override {
    if (tombstone_piece_count_ != 0) {
      --tombstone_piece_count_;
      for (SaleRecord& record : TombstoneList::decode_chunk(piece)) {
        data_.catalog.store_record(std::move(record));
      }
      return;
    }
    if (reader_) {
      reader_->read_piece(piece, [this](const root_format::Sale& sale) { load_sale(data_, sale); });
      return;
    }
    auto [header, reader] = root_format::open_snapshot(piece);
    reader_ = std::move(reader);
    tombstone_piece_count_ = header.tombstone_piece_count;
    data_.catalog.advance_version(header.directory_version);
    data_.increasing_time = header.increasing_time;
    data_.has_lost_commits = header.has_lost_commits;
    data_.tick.count = header.tick_count;
    data_.cut_count = header.cut_count;
    data_.change_count = header.change_count;
    data_.limits_assignments = header.limits_assignments;
    data_.shard_count = header.shard_count;
  }

  void finish_loading() override {
    if (reader_) {
      for (const root_format::Tour& tour : reader_->tours) {
        data_.catalog.store_tour(convert_leading_fields<TourRecord>(tour));
        data_.settings_versions[tour.id] = tour.settings_version;
      }
    }
    destination_ = std::move(data_);
  }

 private:
  RootData& destination_;
  RootData data_;
  std::unique_ptr<root_format::SaleReader> reader_;
  // Those that remain to be added.
  std::uint32_t tombstone_piece_count_ = 0;
};

}  // namespace

void RootData::update_size(Allocation& allocation) {
  const std::uint64_t size = allocation.shards.size() * kEstimatedPrefixSize +
                             (allocation.transfers ? allocation.transfers->estimate_size() : 0);
  allocation_size += size - std::exchange(allocation.estimated_size, size);
}

std::vector<SharedBytes> RootData::create_snapshot() const {
  const auto& tours = catalog.get_directory().get_tours().get_records();
  root_format::SnapshotWriter writer({.directory_version = catalog.get_directory().get_version(),
                                      .increasing_time = increasing_time,
                                      .has_lost_commits = has_lost_commits,
                                      .tick_count = tick.count,
                                      .cut_count = cut_count,
                                      .change_count = change_count,
                                      .limits_assignments = limits_assignments,
                                      .tour_count = static_cast<std::uint32_t>(tours.size()),
                                      .shard_count = shard_count},
                                     catalog.get_directory().get_tombstones().share_chunks());
  for (const auto& [version, tour] : tours) {
    auto stored = convert_leading_fields<root_format::Tour>(*tour);
    const auto entry = settings_versions.find(tour->id);
    stored.settings_version = entry == settings_versions.end() ? 0 : entry->second;
    writer.append_tour(stored);
  }
  for (const auto& [version, record] : catalog.get_directory().get_records()) {
    writer.append_sale(create_stored_sale(*this, *record));
  }
  return writer.take_pieces();
}

std::uint64_t RootData::estimate_snapshot_size() const {
  const SaleDirectory& directory = catalog.get_directory();
  return (directory.get_name_count() + directory.get_tours().get_records().size()) *
             kEstimatedRecordSize +
         allocation_size;
}

std::unique_ptr<raft::SnapshotLoader> RootData::create_loader() {
  return std::make_unique<Loader>(*this);
}

}  // namespace tallytree
