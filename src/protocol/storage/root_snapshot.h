// The root's snapshot. Its first piece is a SnapshotHeader. The other pieces together hold the
// Tours and then the Sales, in the order of their versions, each behind its size as a 32-bit
// integer.
//
// A field can be appended to SnapshotHeader, Tour and Sale without a migration. Each of the other
// structs is the stored form of the in-memory type that documents its fields, and is final.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/mapped_arena.h"
#include "protocol/storage/root_commands.h"

namespace tallytree::root_format {

inline constexpr std::uint8_t kSnapshotFormat = 6;

struct SnapshotHeader {
  std::uint64_t directory_version = 0;
  // The time of the last cut with has_increasing_time.
  WallTime increasing_time = 0;
  bool has_lost_commits = false;
  std::uint64_t tick_count = 0;
  std::uint64_t cut_count = 0;
  std::uint32_t change_count = 0;
  // It has this offset in every format whose header is long enough.
  std::uint8_t format = 0;
  bool limits_assignments = false;
  std::uint32_t tour_count = 0;
  // The pieces after the header that are chunks of a TombstoneList.
  std::uint32_t tombstone_piece_count = 0;
  std::uint8_t shard_count = 0;
};

// The stored TourRecord.
struct Tour {
  TourId id = 0;
  std::uint64_t version = 0;
  std::string name;
  TourSettings settings;
  TourState state = TourState::kActive;
  HashKey hash_key{};
  std::uint8_t shard_count = 0;
  std::uint32_t deleted_sale_count = 0;
  // Its element of RootData::settings_versions, or 0.
  std::uint64_t settings_version = 0;
};

struct FormerHold {
  SeatNumber last_seat = 0;
  std::uint32_t hold_seconds = 0;
};

// The first fields of SaleRecord. Sale has the others.
struct Record {
  SaleId id = 0;
  std::uint64_t version = 0;
  std::string name;
  Settings settings;
  SaleState state = SaleState::kOpen;
  HashKey hash_key{};
  std::uint8_t shard_count = 0;
  std::vector<LedgerIndex> final_lengths;
  WallTime sealed_at = 0;
  bool has_alarm_fired = false;
  std::uint32_t opening_count = 0;
  bool has_granted_last_seat = false;
  SeatCount offered_position = 0;
  std::uint64_t control_version = 0;
  std::optional<WallTime> paused_at;
  SeatCount added_count = 0;
  std::vector<FormerHold> former_holds;
  bool can_extend_waitlist = false;
};

struct IndexRange {
  LedgerIndex first_index = 0;
  SeatCount count = 0;
};

struct Block {
  IndexRange range;
  SeatNumber first_seat = 0;
  WallTime granted_at = 0;
};

struct ShardPrefix {
  LedgerIndex allocated_length = 0;
  std::vector<Block> retained_blocks;
  LedgerIndex reported_length = 0;
  std::uint32_t key_checksum = 0;
};

struct Allocation {
  SeatCount granted = 0;
  std::vector<ShardPrefix> shards;
};

struct EntryId {
  raft::Term term = 0;
  raft::LogIndex index = 0;
};

struct StreamPrefix {
  std::uint64_t length = 0;
  std::uint64_t checksum = 0;
};

struct Assignment {
  LedgerIndex index = 0;
  SeatCount position = 0;
  SeatNumber seat = 0;
};

struct ShardStreams {
  StreamPrefix returns;
  StreamPrefix assignments;
  std::vector<Assignment> retained_assignments;
};

struct PositionRun {
  std::uint8_t shard = 0;
  IndexRange range;
};

struct PositionSet {
  SeatCount size = 0;
  SeatCount first_word_index = 0;
  std::vector<std::uint64_t> words;
};

struct SeatRun {
  SeatNumber first_seat = 0;
  SeatCount count = 0;
};

struct SeatTransfers {
  std::vector<ShardStreams> shards;
  SeatCount position_count = 0;
  SeatCount passed_position = 0;
  std::vector<PositionRun> open_positions;
  PositionSet vacated_positions;
  std::vector<SeatRun> unassigned_seats;
  SeatCount unassigned_seat_count = 0;
  std::uint64_t retained_assignment_count = 0;
};

struct Sale {
  Record record;
  // Absent for a deleted sale.
  std::optional<Allocation> allocation;
  std::optional<std::uint64_t> state_version;
  // By shard, or empty.
  std::vector<EntryId> last_changes;
  std::optional<SeatTransfers> transfers;
  std::optional<WallTime> closed_at;
  TourId tour_id = 0;
  std::string tour;
  std::vector<LedgerIndex> seat_lengths;
  // See RootData::creation_keys.
  std::optional<HashKey> creation_key;
  bool is_movable = false;
  std::uint64_t move_version = 0;
};

class SnapshotWriter {
 public:
  // Sets header.format and header.tombstone_piece_count.
  SnapshotWriter(SnapshotHeader header, std::vector<SharedBytes> tombstone_pieces);

  // Must be called header.tour_count times before append_sale.
  void append_tour(const Tour& tour);
  void append_sale(const Sale& sale);
  [[nodiscard]] std::vector<SharedBytes> take_pieces();

 private:
  template <class Record>
  void append_record(const Record& record);

  std::vector<SharedBytes> pieces_;
  // On the heap, the pieces would stay resident as free space after the snapshot is written.
  MappedArena arena_;
  Bytes pending_bytes_;
};

using SaleVisitor = std::function<void(Sale)>;

// Reads the pieces after the header and the tombstones. Its methods throw DecodeError.
class SaleReader {
 public:
  virtual ~SaleReader() = default;

  // Calls `visit` for each sale that `piece` completes.
  virtual void read_piece(ByteView piece, const SaleVisitor& visit) = 0;

  // Those that the pieces so far have completed.
  std::vector<Tour> tours;
};

struct OpenedSnapshot {
  SnapshotHeader header;
  std::unique_ptr<SaleReader> reader;
};

// Accepts every disk format. Throws DecodeError.
[[nodiscard]] OpenedSnapshot open_snapshot(ByteView first_piece);

}  // namespace tallytree::root_format
