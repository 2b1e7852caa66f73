#include "protocol/tree/tombstone_list.h"

#include <algorithm>

#include "protocol/wire/codec.h"

namespace tallytree {
namespace {

constexpr std::size_t kChunkSize = 8192;

// A part of the disk format.
struct Tombstone {
  SaleId id = 0;
  std::uint64_t version = 0;
  bool has_alarm_fired = false;
  ByteView name;
};

SaleRecord create_record(const Tombstone& tombstone) {
  return {.id = tombstone.id,
          .version = tombstone.version,
          .name = std::string(tombstone.name),
          .settings = {.capacity = 1},
          .state = SaleState::kDeleted,
          .shard_count = 1,
          .has_alarm_fired = tombstone.has_alarm_fired};
}

}  // namespace

std::string_view TombstoneList::append_record(const SaleRecord& record) {
  const Tombstone tombstone{record.id, record.version, record.has_alarm_fired, record.name};
  if (chunks_.empty() ||
      chunks_.back().tombstones->size() + get_encoded_size(tombstone) > kChunkSize) {
    chunks_.emplace_back(Chunk{.first_index = record_count_}).tombstones->reserve(kChunkSize);
  }
  Chunk& chunk = chunks_.back();
  append_encoded(*chunk.tombstones, tombstone);
  chunk.last_version = record.version;
  ++record_count_;
  return ByteView(*chunk.tombstones).substr(chunk.tombstones->size() - record.name.size());
}

std::vector<SaleRecord> TombstoneList::list_records(std::uint64_t version,
                                                    std::size_t max_count) const {
  std::vector<SaleRecord> records;
  for (auto chunk = find_chunk(version); chunk != chunks_.end() && records.size() < max_count;
       ++chunk) {
    for (Decoder decoder(*chunk->tombstones); !decoder.is_empty() && records.size() < max_count;) {
      if (const auto tombstone = decoder.read<Tombstone>(); tombstone.version > version) {
        records.push_back(create_record(tombstone));
      }
    }
  }
  return records;
}

std::vector<SharedBytes> TombstoneList::share_chunks() const {
  std::vector<SharedBytes> pieces;
  pieces.reserve(chunks_.size());
  for (const Chunk& chunk : chunks_) {
    pieces.push_back({chunk.tombstones, *chunk.tombstones});
  }
  return pieces;
}

std::vector<SaleRecord> TombstoneList::decode_chunk(ByteView chunk) {
  std::vector<SaleRecord> records;
  for (Decoder decoder(chunk); !decoder.is_empty();) {
    records.push_back(create_record(decoder.read<Tombstone>()));
  }
  return records;
}

std::size_t TombstoneList::count_records(std::uint64_t version) const {
  const auto chunk = find_chunk(version);
  return chunk == chunks_.end() ? 0 : record_count_ - chunk->first_index;
}

std::vector<TombstoneList::Chunk>::const_iterator TombstoneList::find_chunk(
    std::uint64_t version) const {
  return std::partition_point(chunks_.begin(), chunks_.end(), [version](const Chunk& other) {
    return other.last_version <= version;
  });
}

}  // namespace tallytree
