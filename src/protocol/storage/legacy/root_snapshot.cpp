// After the header come the pieces of one vector of SaleChanges, if any, and those of one vector of
// SaleTransfers. Each later piece is a sequence of sales.
#include "protocol/storage/legacy/root_snapshot.h"

#include <algorithm>
#include <map>
#include <utility>

#include "protocol/storage/convert_fields.h"
#include "protocol/storage/legacy/root_commands.h"
#include "protocol/wire/snapshot_value.h"

namespace tallytree::root_format {
namespace {

// Each format has appended fields.
struct LegacyHeader {
  std::uint64_t directory_version = 0;
  WallTime increasing_time = 0;
  bool has_lost_commits = false;
  std::uint64_t tick_count = 0;
  std::uint64_t cut_count = 0;
  std::uint32_t transfer_piece_count = 0;
  std::uint8_t format = 2;
  bool limits_assignments = false;
  std::uint32_t change_piece_count = 0;
};
constexpr std::size_t kFormat1HeaderSize = 25;

struct SaleChanges {
  SaleId sale_id = 0;
  std::vector<EntryId> last_changes;
};

template <class Transfers>
struct SaleTransfers {
  SaleId sale_id = 0;
  Transfers transfers;
};

// Of formats 2 to 4.
struct Format4Transfers {
  std::vector<ShardStreams> shards;
  SeatCount position_count = 0;
  SeatCount passed_position = 0;
  std::vector<PositionRun> open_positions;
  std::vector<SeatCount> vacated_positions;
  std::vector<SeatNumber> unassigned_seats;
};

struct Format5Transfers {
  std::vector<ShardStreams> shards;
  SeatCount position_count = 0;
  SeatCount passed_position = 0;
  std::vector<PositionRun> open_positions;
  PositionSet vacated_positions;
  std::vector<SeatRun> unassigned_seats;
  SeatCount unassigned_seat_count = 0;
};

SeatTransfers convert_transfers(Format5Transfers stored) {
  SeatTransfers transfers{std::move(stored.shards),
                          stored.position_count,
                          stored.passed_position,
                          std::move(stored.open_positions),
                          std::move(stored.vacated_positions),
                          std::move(stored.unassigned_seats),
                          stored.unassigned_seat_count};
  for (const ShardStreams& streams : transfers.shards) {
    transfers.retained_assignment_count += streams.retained_assignments.size();
  }
  return transfers;
}

SeatTransfers convert_transfers(Format4Transfers stored) {
  constexpr SeatCount kWordBits = 64;
  Format5Transfers transfers{std::move(stored.shards), stored.position_count,
                             stored.passed_position, std::move(stored.open_positions)};
  std::vector<std::uint64_t>& words = transfers.vacated_positions.words;
  for (const SeatCount position : stored.vacated_positions) {
    words.resize(std::max<std::size_t>(words.size(), position / kWordBits + 1));
    words[position / kWordBits] |= std::uint64_t{1} << (position % kWordBits);
  }
  for (const std::uint64_t word : words) {
    transfers.vacated_positions.size += std::popcount(word);
  }
  for (const SeatNumber seat : stored.unassigned_seats) {
    transfers.unassigned_seats.push_back({seat, 1});
    ++transfers.unassigned_seat_count;
  }
  return convert_transfers(std::move(transfers));
}

// The record of format 1, and the start of that of format 2.
template <class StoredSettings>
struct RecordPrefix {
  SaleId id = 0;
  std::uint64_t version = 0;
  std::string name;
  StoredSettings settings;
  SaleState state = SaleState::kOpen;
  HashKey hash_key{};
  std::uint8_t shard_count = 0;
  std::vector<LedgerIndex> final_lengths;
  WallTime sealed_at = 0;
  bool has_alarm_fired = false;
  std::uint32_t opening_count = 0;
};

template <class StoredSettings>
Record read_record_prefix(Decoder& decoder) {
  auto prefix = decoder.read<RecordPrefix<StoredSettings>>();
  return {.id = prefix.id,
          .version = prefix.version,
          .name = std::move(prefix.name),
          .settings = convert_settings(prefix.settings),
          .state = prefix.state,
          .hash_key = prefix.hash_key,
          .shard_count = prefix.shard_count,
          .final_lengths = std::move(prefix.final_lengths),
          .sealed_at = prefix.sealed_at,
          .has_alarm_fired = prefix.has_alarm_fired,
          .opening_count = prefix.opening_count};
}

Record read_record(Decoder& decoder, std::uint8_t format) {
  if (format == 1) {
    Record record = read_record_prefix<format1::Settings>(decoder);
    record.has_granted_last_seat = record.has_alarm_fired || record.state == SaleState::kSealed;
    record.control_version = record.version;
    return record;
  }
  if (format == 2) {
    Record record = read_record_prefix<format2::Settings>(decoder);
    decoder.read_into(record.has_granted_last_seat);
    decoder.read_into(record.offered_position);
    decoder.read_into(record.control_version);
    return record;
  }
  return decoder.read<Record>();
}

class LegacySaleReader final : public SaleReader {
 public:
  explicit LegacySaleReader(const LegacyHeader& header) : format_(header.format) {
    change_pieces_.expect_pieces(header.change_piece_count);
    transfer_pieces_.expect_pieces(header.transfer_piece_count);
  }

  void read_piece(ByteView piece, const SaleVisitor& visit) override {
    if (change_pieces_.is_expecting_piece()) {
      using Changes = std::vector<SaleChanges>;
      for (auto& sale : change_pieces_.add_piece<Changes>(piece).value_or(Changes())) {
        sales_[sale.sale_id].last_changes = std::move(sale.last_changes);
      }
    } else if (!transfer_pieces_.is_expecting_piece()) {
      read_sales(piece, visit);
    } else if (format_ < 5) {
      read_transfers<Format4Transfers>(piece);
    } else {
      read_transfers<Format5Transfers>(piece);
    }
  }

 private:
  template <class Stored>
  void read_transfers(ByteView piece) {
    using Transfers = std::vector<SaleTransfers<Stored>>;
    for (auto& sale : transfer_pieces_.add_piece<Transfers>(piece).value_or(Transfers())) {
      sales_[sale.sale_id].transfers = convert_transfers(std::move(sale.transfers));
    }
  }

  void read_sales(ByteView piece, const SaleVisitor& visit) {
    for (Decoder decoder(piece); !decoder.is_empty();) {
      Record record = read_record(decoder, format_);
      const auto node = sales_.extract(record.id);
      Sale sale = node.empty() ? Sale() : std::move(node.mapped());
      sale.record = std::move(record);
      decoder.read_into(sale.allocation);
      if (format_ >= 4) {
        decoder.read_into(sale.state_version);
      }
      visit(std::move(sale));
    }
  }

  std::uint8_t format_;
  PieceJoiner change_pieces_;
  PieceJoiner transfer_pieces_;
  // The changes and transfers of the sales whose records have yet to follow.
  std::map<SaleId, Sale> sales_;
};

}  // namespace

OpenedSnapshot open_legacy_snapshot(ByteView first_piece) {
  auto header = decode_extensible<LegacyHeader>(first_piece);
  header.format = first_piece.size() == kFormat1HeaderSize ? 1 : header.format;
  return {{.directory_version = header.directory_version,
           .increasing_time = header.increasing_time,
           .has_lost_commits = header.has_lost_commits,
           .tick_count = header.tick_count,
           .cut_count = header.cut_count,
           .format = header.format,
           .limits_assignments = header.limits_assignments},
          std::make_unique<LegacySaleReader>(header)};
}

}  // namespace tallytree::root_format
