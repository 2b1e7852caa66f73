#include "admin/offline/stored_sales.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/shard/holds/hold_progress.h"

namespace tallytree {
namespace {

using RowHashes = boost::unordered_flat_set<std::size_t>;

// Calls visit(number, hash) for each row of a seat, an offer or a position.
void visit_row_hashes(const Ledger* ledger,
                      const std::function<void(SeatNumber, std::size_t)>& visit) {
  PageRequest request{.last = kPositionBase + kMaxWaitlistCapacity,
                      .last_offered_position = kMaxWaitlistCapacity};
  while (ledger != nullptr &&
         RowCursor{request.after, request.after_position} < RowCursor{request.last}) {
    const Bytes body = ledger->encode_page(request);
    const auto part = decode<PagePart>(body);
    for (const SeatRow& row : part.rows) {
      visit(row.seat, std::hash<Bytes>()(encode(row)));
    }
    request.after = part.end.seat;
    request.after_position = part.end.position;
  }
}

// Returns, for example, "seats 1-3, seat 7, position 2".
std::string format_numbers(std::vector<SeatNumber> numbers) {
  std::ranges::sort(numbers);
  std::vector<std::string> ranges;
  for (auto first = numbers.begin(); first != numbers.end();) {
    const auto last =
        std::adjacent_find(first, numbers.end(), [](SeatNumber left, SeatNumber right) {
          return right - left > 1 || is_position_number(left) != is_position_number(right);
        });
    const auto end = last == numbers.end() ? last : last + 1;
    const bool is_position = is_position_number(*first);
    const SeatNumber base = is_position ? kPositionBase : SeatNumber(0);
    const char* noun = is_position ? "position" : "seat";
    ranges.push_back(*first == end[-1]
                         ? fmt::format("{} {}", noun, *first - base)
                         : fmt::format("{}s {}-{}", noun, *first - base, end[-1] - base));
    first = end;
  }
  return fmt::format("{}", fmt::join(ranges, ", "));
}

// Applies each operation as an entry of its own, in memory only.
struct OperationApplier {
  void append_urgent(const ShardOperation& operation) {
    Bytes entry = encode_shard_entry();
    append_encoded(entry, operation);
    state.apply_entry({++position.index, position.term, share_bytes(std::move(entry))});
  }

  ShardState& state;
  raft::LogPosition position;
};

}  // namespace

StoredSales::StoredSales(const ClusterConfig& cluster, const ReplicaDirectories& directories,
                         const std::function<bool(const SaleRecord&)>& is_selected) {
  if (directories.empty() || directories.begin()->first.role != Role::kRoot) {
    throw ConfigError("--data-dir must include a root replica, which has the names of the sales");
  }
  const GroupSizes sizes = get_group_sizes(cluster);
  StoredGroup root(directories, {Role::kRoot}, sizes.root, root_);
  if (root.get_warning()) {
    warnings_.push_back(*root.get_warning() + ", so later sales and edits may be missing");
  }
  const bool is_root_committed = !root.has_tail();
  root.apply_tail();
  std::uint8_t shard_count = 0;
  for (const auto& [version, record] : get_directory().get_records()) {
    if (record->state != SaleState::kDeleted && is_selected(*record)) {
      sales_[record->name].record = record;
      shard_count = std::max(shard_count, record->shard_count);
    }
  }
  for (std::uint8_t shard = 0; shard < shard_count; ++shard) {
    load_shard(directories, shard, sizes.shard, is_root_committed);
  }
  for (auto& [name, sale] : sales_) {
    sale.reading = create_reading(sale);
  }
  for (const auto& [name, numbers] : uncommitted_numbers_) {
    warnings_.push_back(
        fmt::format("{}: these rows may be uncommitted: {}", name, format_numbers(numbers)));
  }
}

void StoredSales::load_shard(const ReplicaDirectories& directories, std::uint8_t shard,
                             std::size_t replica_count, bool is_root_committed) {
  ShardState& state = shards_.emplace_back();
  StoredGroup group(directories, {Role::kShard, shard}, replica_count, state);
  if (group.get_warning()) {
    warnings_.push_back(*group.get_warning() +
                        ", so later seats, confirmations, releases and voids may be missing");
  }
  const bool is_committed = is_root_committed && !group.has_tail();
  std::map<SaleId, RowHashes> committed_rows;
  for (const auto& [name, sale] : sales_) {
    RowHashes& hashes = committed_rows[sale.record->id];
    visit_row_hashes(is_committed ? nullptr : state.find_ledger(sale.record->id),
                     [&hashes](SeatNumber /*number*/, std::size_t hash) { hashes.insert(hash); });
  }
  group.apply_tail();
  for (auto& [name, sale] : sales_) {
    if (shard >= sale.record->shard_count) {
      continue;
    }
    add_retained_blocks(*sale.record, shard, state, group.get_last());
    const Ledger* ledger = sale.ledgers.emplace_back(state.find_ledger(sale.record->id));
    const SaleRecord& record = *sale.record;
    visit_row_hashes(is_committed ? nullptr : ledger, [&](SeatNumber number, std::size_t hash) {
      if (!committed_rows[record.id].contains(hash)) {
        uncommitted_numbers_[record.name].push_back(number);
      }
    });
  }
}

void StoredSales::add_retained_blocks(const SaleRecord& record, std::uint8_t shard,
                                      ShardState& state, raft::LogPosition last_entry) const {
  const Ledger* ledger = state.find_ledger(record.id);
  const Allocation::ShardPrefix& prefix = root_.get_allocations().at(record.id).shards.at(shard);
  // The root assigned the blocks to the keys of one log, and this replica may have had another.
  if (ledger == nullptr || record.state == SaleState::kFailed ||
      ledger->keys.compute_prefix_checksum(prefix.reported_length) != prefix.key_checksum) {
    return;
  }
  HoldProgress holds(*ledger);
  OperationApplier entries{state, last_entry};
  for (const Block& block : prefix.retained_blocks) {
    if (block.range.first_index == ledger->get_allocated_length() &&
        ledger->has_keys(block.range)) {
      if (has_holds(record.settings)) {
        holds.prepare_block(record, block, entries);
      }
      entries.append_urgent(AddBlock{record.id, block});
    }
  }
}

std::optional<SaleReading> StoredSales::create_reading(const Sale& sale) {
  const SaleRecord& record = *sale.record;
  const Allocation& allocation = root_.get_allocations().at(record.id);
  const SeatTransfers* transfers = allocation.transfers.get();
  SaleReading reading{
      .sale_id = record.id,
      .state = get_seat_state(record),
      .settings = record.settings,
      .granted = allocation.granted,
      .holds = {.position_count = transfers != nullptr ? transfers->position_count : 0},
      .offered_position = kMaxWaitlistCapacity,
      .added_count = record.added_count,
      .shard_count = record.shard_count};
  bool is_complete = record.state != SaleState::kFailed;
  const auto report_loss = [&](const std::string& description) {
    warnings_.push_back(fmt::format("{}: {}", record.name, description));
    is_complete = false;
  };
  SeatCount seat_count = 0;
  SeatCount position_count = 0;
  for (std::size_t shard = 0; shard < sale.ledgers.size(); ++shard) {
    const Ledger* ledger = sale.ledgers[shard];
    if (ledger == nullptr) {
      continue;
    }
    // The shard's directory can be more recent than the root's.
    const LedgerIndex seat_length = ledger->get_allocated_seat_length();
    const LedgerIndex length = ledger->get_allocated_length();
    seat_count += seat_length.get_value();
    position_count += length - seat_length;
    if (seat_length > 0) {
      reading.granted = std::max(
          reading.granted, ledger->get_number(seat_length - 1) - get_last_seat(record.settings, 0));
    }
    if (length > seat_length) {
      reading.holds.position_count =
          std::max(reading.holds.position_count, ledger->get_number(length - 1) - kPositionBase);
    }
    if (shard < allocation.last_changes.size() && allocation.last_changes[shard].index != 0 &&
        !ledger->changes.contains(allocation.last_changes[shard])) {
      report_loss(
          fmt::format("the log of shard-{} lacks a confirmation, return, offer or void that the "
                      "root has recorded",
                      shard));
    }
    const std::uint64_t offer_count =
        ledger->holds ? ledger->holds->get_data().assignments.length : 0;
    const std::uint64_t assigned_count =
        transfers != nullptr ? transfers->shards[shard].assignments.length : 0;
    if (offer_count < assigned_count) {
      warnings_.push_back(fmt::format(
          "{}: the log of shard-{} lacks {} seats that the root has assigned to the waitlist",
          record.name, shard, assigned_count - offer_count));
    } else if (offer_count > assigned_count || (ledger->holds && !has_holds(record.settings))) {
      report_loss(
          fmt::format("the log of the root lacks an edit or offer that shard-{} has", shard));
    }
  }
  if (seat_count < reading.granted) {
    report_loss(fmt::format("{} of its first {} seats are missing", reading.granted - seat_count,
                            reading.granted));
  }
  if (position_count < reading.holds.position_count) {
    warnings_.push_back(fmt::format("{}: {} of its first {} waitlist positions are missing",
                                    record.name, reading.holds.position_count - position_count,
                                    reading.holds.position_count));
  }
  reading.settings.capacity =
      std::max(reading.settings.capacity, reading.granted + reading.added_count);
  return is_complete ? std::optional(reading) : std::nullopt;
}

}  // namespace tallytree
