#include "protocol/root/state/root_state.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "base/invariant.h"
#include "base/mapped_arena.h"
#include "base/prefetch.h"
#include "protocol/root/state/edit_rules.h"
#include "protocol/root/state/format4.h"
#include "protocol/root/state/sale_invariants.h"
#include "protocol/wire/snapshot_value.h"

namespace tallytree {
namespace {

constexpr std::size_t kSnapshotPieceSize = std::size_t{60} << 10U;
constexpr std::size_t kReportBatchSize = 32;
constexpr std::uint64_t kEstimatedRecordSize = 256;

// The first snapshot piece is a SnapshotHeader and then a HeaderExtension, which format 1 lacks.
// From format 3 on, kSnapshotFormat follows, and from format 5 on Data::limits_assignments.
// If the sales have changes, the number of their pieces ends it.
// The next pieces hold a vector of ChangeSnapshots, if any, and then one of TransferSnapshots.
// Each later piece is a sequence of SaleSnapshots.
struct SnapshotHeader {
  std::uint64_t directory_version = 0;
  WallTime format1_grant_time = 0;
  bool has_lost_commits = false;
  RootTick tick;
};

constexpr std::uint8_t kSnapshotFormat = 5;

struct HeaderExtension {
  std::uint64_t cut_count = 0;
  std::uint32_t transfer_piece_count = 0;
};

struct ChangeSnapshot {
  SaleId sale_id = 0;
  std::vector<EntryId> last_changes;
};

struct TransferSnapshot {
  SaleId sale_id = 0;
  SeatTransfers transfers;
};

struct Format4TransferSnapshot {
  SaleId sale_id = 0;
  format4::SeatTransfers transfers;
};

struct SaleSnapshot {
  SaleRecord record;
  std::optional<Allocation> allocation;
  // From format 4 on.
  std::optional<std::uint64_t> state_version;
};

SaleSnapshot read_sale(Decoder& decoder, std::uint8_t format) {
  return {format == 1   ? format1::migrate_record(decoder.read<format1::SaleRecord>())
          : format == 2 ? format2::migrate_record(decoder.read<format2::SaleRecord>())
                        : decoder.read<SaleRecord>(),
          decoder.read<std::optional<Allocation>>(),
          format < 4 ? std::nullopt : decoder.read<std::optional<std::uint64_t>>()};
}

// Returns the time of the sale's next change of state that needs no request.
std::optional<WallTime> find_scheduled_time(const SaleRecord& record) {
  if (record.state == SaleState::kScheduled) {
    return record.settings.opens_at;
  }
  return is_unfinished(record) ? record.settings.closes_at : std::nullopt;
}

SaleState get_initial_state(const CreateCommand& command) {
  return command.settings.opens_at > command.time ? SaleState::kScheduled : SaleState::kOpen;
}

// Offers change a record's version too often for an admin request to name the latest one.
bool is_current_version(const SaleRecord& record, std::uint64_t version) {
  return version >= record.control_version && version <= record.version;
}

// Returns the seat state after `action`, or nullopt if the sale does not allow it.
std::optional<SaleState> find_next_state(const SaleRecord& record, SaleAction action) {
  const SaleState state = get_seat_state(record);
  const bool is_running = state == SaleState::kOpen || state == SaleState::kPaused;
  switch (action) {
    case SaleAction::kOpen:
      // Succeeds for every sale that has opened, so that a retry does.
      return state == SaleState::kScheduled ? SaleState::kOpen
             : state <= SaleState::kSoldOut ? std::optional(state)
                                            : std::nullopt;
    case SaleAction::kPause:
      return is_running ? std::optional(SaleState::kPaused) : std::nullopt;
    case SaleAction::kResume:
      return is_running ? std::optional(SaleState::kOpen) : std::nullopt;
    case SaleAction::kClose:
      return is_unfinished(record) ? SaleState::kClosed : state;
    case SaleAction::kDelete:
      return is_deletable(record) ? std::optional(SaleState::kDeleted) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace

class RootState::Loader final : public raft::SnapshotLoader {
 public:
  explicit Loader(RootState& state) : state_(state) {}

  void add_piece(ByteView piece) override {
    if (!std::exchange(has_header_, true)) {
      Decoder decoder(piece);
      const auto header = decoder.read<SnapshotHeader>();
      const bool is_format1 = decoder.is_empty();
      const auto extension = is_format1 ? HeaderExtension() : decoder.read<HeaderExtension>();
      format_ = is_format1 ? 1 : decoder.is_empty() ? 2 : decoder.read<std::uint8_t>();
      data_.limits_assignments = format_ >= 5 && decoder.read<bool>();
      change_pieces_.expect_pieces(decoder.is_empty() ? 0 : decoder.read<std::uint32_t>());
      data_.cut_count = extension.cut_count;
      transfer_pieces_.expect_pieces(extension.transfer_piece_count);
      data_.directory.advance_version(header.directory_version);
      data_.format1_grant_time = header.format1_grant_time;
      data_.has_lost_commits = header.has_lost_commits;
      data_.tick = header.tick;
      return;
    }
    if (change_pieces_.is_expecting_piece()) {
      using Snapshots = std::vector<ChangeSnapshot>;
      for (auto& sale : change_pieces_.add_piece<Snapshots>(piece).value_or(Snapshots())) {
        data_.last_changes[sale.sale_id] = std::move(sale.last_changes);
      }
      return;
    }
    if (transfer_pieces_.is_expecting_piece() && format_ < 5) {
      using Snapshots = std::vector<Format4TransferSnapshot>;
      for (auto& sale : transfer_pieces_.add_piece<Snapshots>(piece).value_or(Snapshots())) {
        data_.transfers[sale.sale_id] = format4::migrate_transfers(std::move(sale.transfers));
      }
      return;
    }
    if (transfer_pieces_.is_expecting_piece()) {
      using Snapshots = std::vector<TransferSnapshot>;
      for (auto& sale : transfer_pieces_.add_piece<Snapshots>(piece).value_or(Snapshots())) {
        data_.transfers[sale.sale_id] = std::move(sale.transfers);
      }
      return;
    }
    for (Decoder decoder(piece); !decoder.is_empty();) {
      auto sale = read_sale(decoder, format_);
      if (sale.allocation) {
        data_.allocations[sale.record.id] = std::move(*sale.allocation);
      }
      if (sale.state_version) {
        data_.state_versions[sale.record.id] = *sale.state_version;
      }
      data_.store_record(std::move(sale.record));
    }
  }

  void finish_loading() override { state_.data_ = std::move(data_); }

 private:
  RootState& state_;
  Data data_;
  PieceJoiner change_pieces_;
  PieceJoiner transfer_pieces_;
  bool has_header_ = false;
  std::uint8_t format_ = kSnapshotFormat;
};

void RootState::Data::store_record(SaleRecord record) {
  if (const SaleRecord* previous = directory.find_by_id(record.id)) {
    schedule.erase({find_scheduled_time(*previous).value_or(0), record.id});
    open_sale_count -= previous->state == SaleState::kOpen ? 1 : 0;
    failed_sale_count -= previous->state == SaleState::kFailed ? 1 : 0;
  }
  open_sale_count += record.state == SaleState::kOpen ? 1 : 0;
  failed_sale_count += record.state == SaleState::kFailed ? 1 : 0;
  if (const auto time = find_scheduled_time(record)) {
    schedule.emplace(*time, record.id);
  }
  directory.advance_version(record.version);
  directory.store_record(std::move(record));
  directory.compact_deleted_records();
}

std::optional<WallTime> RootState::get_next_scheduled_time() const {
  return data_.schedule.empty() ? std::nullopt : std::optional(data_.schedule.begin()->first);
}

std::vector<LedgerChange> RootState::list_changes(std::uint8_t shard) const {
  std::vector<LedgerChange> changes;
  for (const auto& [sale_id, last_changes] : data_.last_changes) {
    if (shard < last_changes.size() && last_changes[shard].index != 0) {
      changes.push_back({sale_id, last_changes[shard]});
    }
  }
  return changes;
}

void RootState::apply_entry(const raft::LogEntry& entry) {
  entry_index_ = entry.index;
  entry_observer_ =
      observer_ != nullptr && observer_->get_term() == entry.term ? observer_ : nullptr;
  std::visit([this](const auto& command) { apply_command(command); },
             decode<RootCommand>(entry.command.view));
}

std::vector<SharedBytes> RootState::create_snapshot() const {
  std::vector<TransferSnapshot> transfers;
  for (const auto& [sale_id, sale_transfers] : data_.transfers) {
    transfers.push_back({sale_id, sale_transfers});
  }
  std::vector<SharedBytes> pieces = encode_in_pieces(transfers);
  const HeaderExtension extension{data_.cut_count, static_cast<std::uint32_t>(pieces.size())};
  Bytes header = encode(SnapshotHeader{data_.directory.get_version(), data_.format1_grant_time,
                                       data_.has_lost_commits, data_.tick},
                        extension, kSnapshotFormat, data_.limits_assignments);
  if (!data_.last_changes.empty()) {
    std::vector<ChangeSnapshot> changes;
    for (const auto& [sale_id, last_changes] : data_.last_changes) {
      changes.push_back({sale_id, last_changes});
    }
    const std::vector<SharedBytes> change_pieces = encode_in_pieces(changes);
    append_encoded(header, static_cast<std::uint32_t>(change_pieces.size()));
    pieces.insert(pieces.begin(), change_pieces.begin(), change_pieces.end());
  }
  pieces.insert(pieces.begin(), share_bytes(std::move(header)));
  // On the heap, the pieces would stay resident as free space after the snapshot is written.
  MappedArena arena;
  Bytes piece;
  data_.directory.visit_records([&](const SaleRecord& record) {
    SaleSnapshot sale{record};
    if (const auto entry = data_.allocations.find(record.id); entry != data_.allocations.end()) {
      sale.allocation = entry->second;
    }
    if (const auto entry = data_.state_versions.find(record.id);
        entry != data_.state_versions.end()) {
      sale.state_version = entry->second;
    }
    append_encoded(piece, sale);
    if (piece.size() >= kSnapshotPieceSize) {
      pieces.push_back(arena.copy_bytes(piece));
      piece.clear();
    }
  });
  if (!piece.empty()) {
    pieces.push_back(share_bytes(std::move(piece)));
  }
  return pieces;
}

std::uint64_t RootState::estimate_snapshot_size() const {
  std::uint64_t size = data_.directory.get_name_count() * kEstimatedRecordSize;
  for (const auto& [sale_id, allocation] : data_.allocations) {
    // That is also the encoded size of a prefix with one retained block.
    size += allocation.shards.size() * sizeof(Allocation::ShardPrefix);
  }
  for (const auto& [sale_id, transfers] : data_.transfers) {
    size += transfers.estimate_size();
  }
  for (const auto& [sale_id, last_changes] : data_.last_changes) {
    size += last_changes.size() * sizeof(EntryId);
  }
  return size;
}

std::unique_ptr<raft::SnapshotLoader> RootState::create_loader() {
  return std::make_unique<Loader>(*this);
}

void RootState::apply_command(const CutCommand& command) {
  ++data_.cut_count;
  serve_reports(command.reports, command.time);
}

void RootState::apply_command(const format1::CutCommand& command) {
  data_.format1_grant_time = std::max(data_.format1_grant_time + 1, command.cut.time);
  serve_reports(command.cut.reports, data_.format1_grant_time);
}

void RootState::apply_command(const CreateCommand& command) {
  const SaleRecord* existing = data_.directory.find_by_name(command.name);
  if (existing != nullptr && existing->state != SaleState::kDeleted &&
      existing->hash_key == command.hash_key) {
    // Another copy of this request has created the sale.
    report_result({Status::kCreated});
    return;
  }
  run_admin_command(existing == nullptr ? SaleId(0) : existing->id, false,
                    [&] { return create_sale(command, false); });
}

void RootState::apply_command(const format4::EditCommand& command) {
  run_admin_command(command.edit.sale_id, false, [&] { return edit_sale(command.edit, false); });
}

void RootState::apply_command(const ControlCommand& command) {
  run_admin_command(command.sale_id, true, [&] { return control_sale(command, false); });
}

void RootState::apply_command(const format1::CreateCommand& command) {
  const CreateCommand creation{command.time,
                               command.name,
                               format1::migrate_settings(command.settings),
                               command.expected_version,
                               command.hash_key,
                               command.shard_count,
                               command.id_offset};
  const SaleRecord* existing = data_.directory.find_by_name(command.name);
  if (existing == nullptr) {
    report_result(create_sale(creation, true));
    return;
  }
  SaleRecord edited = *existing;
  edited.settings.opens_at = command.settings.opens_at;
  if (existing->state == SaleState::kScheduled && existing->settings != creation.settings &&
      edited.settings == creation.settings && existing->version == command.expected_version) {
    change_state(std::move(edited), get_initial_state(creation));
  }
}

void RootState::apply_command(const format2::CreateCommand& command) {
  report_result(create_sale(
      {command.time, command.name, format2::migrate_settings(command.settings),
       command.expected_version, command.hash_key, command.shard_count, command.id_offset},
      true));
}

void RootState::apply_command(const format2::EditCommand& command) {
  const SaleEdit edit{command.capacity,  command.max_quantity, command.opens_at,
                      command.closes_at, command.hold_seconds, command.waitlist_capacity};
  report_result(edit_sale({command.time, command.sale_id, edit, command.expected_version}, true));
}

void RootState::apply_command(const format2::ControlCommand& command) {
  report_result(control_sale(
      {command.time, command.sale_id, command.action, command.expected_version}, true));
}

void RootState::apply_command(const ScheduleCommand& command) {
  while (has_time_passed(get_next_scheduled_time(), command.time)) {
    const SaleRecord& record = *data_.directory.find_by_id(data_.schedule.begin()->second);
    const bool is_closing = has_time_passed(record.settings.closes_at, command.time);
    change_state(record, is_closing ? SaleState::kClosed : SaleState::kOpen, command.time);
  }
}

void RootState::apply_command(const AlarmCommand& command) {
  const SaleRecord* record = data_.directory.find_by_id(command.sale_id);
  if (record != nullptr && is_alarm_pending(*record)) {
    SaleRecord fired = *record;
    fired.has_alarm_fired = true;
    fired.state = record->state == SaleState::kSealed ? SaleState::kSoldOut : record->state;
    store_change(std::move(fired));
  }
}

void RootState::apply_command(const FailSaleCommand& command) {
  const SaleRecord* record = data_.directory.find_by_id(command.sale_id);
  if (record != nullptr && record->state < SaleState::kDeleted) {
    change_state(*record, SaleState::kFailed);
  }
}

void RootState::apply_command(const FailDirectoryCommand& command) {
  if (std::exchange(data_.has_lost_commits, true)) {
    return;
  }
  data_.directory.advance_version(command.seen_version + SaleDirectory::kLostVersionMargin);
  std::vector<SaleRecord> records;
  for (const auto& [version, record] : data_.directory.get_records()) {
    if (is_unfinished(*record)) {
      records.push_back(*record);
    }
  }
  for (SaleRecord& record : records) {
    change_state(std::move(record), SaleState::kFailed);
  }
}

void RootState::apply_command(const ChangeCommand& command) {
  for (const auto& [sale_id, entry] : command.changes) {
    const auto allocation = data_.allocations.find(sale_id);
    if (allocation != data_.allocations.end() && command.shard < allocation->second.shards.size()) {
      std::vector<EntryId>& last_changes = data_.last_changes[sale_id];
      last_changes.resize(allocation->second.shards.size());
      last_changes[command.shard] = std::max(last_changes[command.shard], entry);
    }
  }
}

void RootState::run_admin_command(SaleId sale_id, bool is_control,
                                  const std::function<CommandResult()>& execute) {
  const std::uint64_t previous_version = data_.directory.get_version();
  const CommandResult result = execute();
  if (result.status == Status::kOk && data_.directory.get_version() == previous_version) {
    // No request can change a deleted sale.
    if (const SaleRecord& record = *data_.directory.find_by_id(sale_id);
        record.state != SaleState::kDeleted) {
      const std::uint64_t state_version =
          data_.state_versions.try_emplace(sale_id, record.control_version).first->second;
      store_change(record);
      if (!is_control) {
        data_.state_versions[sale_id] = state_version;
      }
    }
  }
  report_result(result);
}

bool RootState::has_current_version(const SaleRecord& record, const ControlCommand& command) const {
  const auto entry = data_.state_versions.find(record.id);
  // A deletion does undo a repetition of the settings.
  return entry == data_.state_versions.end() || command.action == SaleAction::kDelete
             ? is_current_version(record, command.expected_version)
             : command.expected_version >= entry->second &&
                   command.expected_version <= record.version;
}

void RootState::report_result(const CommandResult& result) {
  if (entry_observer_ != nullptr) {
    entry_observer_->handle_command_result(result);
  }
}

void RootState::serve_reports(std::span<const ShardReport> reports, WallTime time) {
  while (!reports.empty()) {
    const auto batch = reports.first(std::min(reports.size(), kReportBatchSize));
    prefetch_sales(batch);
    for (const ShardReport& report : batch) {
      serve_report(report, time);
    }
    reports = reports.subspan(batch.size());
  }
}

void RootState::prefetch_sales(std::span<const ShardReport> reports) const {
  boost::container::static_vector<const Allocation::ShardPrefix*, kReportBatchSize> prefixes;
  for (const auto& [shard, report] : reports) {
    const auto entry = data_.allocations.find(report.sale_id);
    if (entry != data_.allocations.end() && shard < entry->second.shards.size()) {
      prefetch_object(*prefixes.emplace_back(&entry->second.shards[shard]));
      prefetch_object(*data_.directory.find_by_id(report.sale_id));
    }
  }
  for (const Allocation::ShardPrefix* prefix : prefixes) {
    prefetch_address(prefix->retained_blocks.data());
  }
}

void RootState::serve_report(const ShardReport& shard_report, WallTime time) {
  const LedgerReport& report = shard_report.report;
  const auto entry = data_.allocations.find(report.sale_id);
  if (entry == data_.allocations.end() || shard_report.shard >= entry->second.shards.size()) {
    return;
  }
  Allocation& allocation = entry->second;
  Allocation::ShardPrefix& prefix = allocation.shards[shard_report.shard];
  std::erase_if(prefix.retained_blocks, [&report](const Block& block) {
    return block.range.get_end() <= report.logged_block_length;
  });

  // A paused sale still serves the keys that its shards logged before they learned of the pause.
  const SaleRecord& record = *data_.directory.find_by_id(report.sale_id);
  const bool is_selling = record.state == SaleState::kOpen || record.state == SaleState::kPaused;
  if (!is_selling || report.ledger_length <= prefix.allocated_length) {
    return;
  }
  if (!record.has_granted_last_seat) {
    TALLYTREE_ASSERT(allocation.granted < record.settings.capacity);
    const SeatCount count = std::min(report.ledger_length - prefix.allocated_length,
                                     record.settings.capacity - allocation.granted);
    add_block(prefix, shard_report,
              {{prefix.allocated_length, count},
               get_last_seat(record.settings, allocation.granted) + 1,
               time});
    allocation.granted += count;
    if (allocation.granted < record.settings.capacity) {
      return;
    }
    finish_seats(record, time);
  }
  serve_positions(record, shard_report, time);
}

void RootState::add_block(Allocation::ShardPrefix& prefix, const ShardReport& shard_report,
                          const Block& block) {
  const LedgerReport& report = shard_report.report;
  TALLYTREE_ASSERT(block.range.count > 0 && block.range.first_index == prefix.allocated_length &&
                   block.range.get_end() <= report.ledger_length);
  prefix.retained_blocks.push_back(block);
  prefix.allocated_length = block.range.get_end();
  prefix.reported_length = report.ledger_length;
  prefix.key_checksum = report.key_checksum;
  if (entry_observer_ != nullptr) {
    entry_observer_->handle_block(shard_report.shard, {report.sale_id, block});
  }
}

void RootState::finish_seats(SaleRecord record, WallTime time) {
  if (entry_observer_ != nullptr) {
    entry_observer_->handle_seal(record.id);
  }
  record.has_granted_last_seat = true;
  record.sealed_at = time;
  const SaleState state = record.settings.waitlist_capacity == 0 ? SaleState::kSealed
                          : record.paused_at                     ? SaleState::kPaused
                                                                 : SaleState::kOpen;
  change_state(std::move(record), state);
}

CommandResult RootState::create_sale(const CreateCommand& command, bool is_format2) {
  if (const SaleRecord* existing = data_.directory.find_by_name(command.name)) {
    if (const auto conflict = find_repetition_conflict(*existing, command.settings, command.time)) {
      return {Status::kSaleExists, conflict};
    }
    return {change_settings(*existing, command.settings, command.expected_version)};
  }
  if (data_.has_lost_commits) {
    return {Status::kDataLoss};
  }
  if (data_.directory.get_live_count() >= kMaxLiveSaleCount ||
      data_.directory.get_name_count() >= kMaxSaleNameCount) {
    return {Status::kTooManySales};
  }
  if (has_time_passed(command.settings.closes_at, command.time)) {
    return {Status::kInvalidState,
            SaleConflict{ConflictRule::kNotInFuture, SettingsField::kClosesAt}};
  }
  data_.directory.advance_version(get_next_version() - 1 + command.id_offset);
  const SaleId id(get_next_version());
  data_.allocations[id].shards.resize(command.shard_count);
  change_state({.id = id,
                .name = command.name,
                .settings = command.settings,
                .hash_key = command.hash_key,
                .shard_count = command.shard_count,
                .can_extend_waitlist = !is_format2},
               get_initial_state(command));
  return {Status::kCreated};
}

CommandResult RootState::edit_sale(const EditCommand& command, bool is_format2) {
  const SaleRecord* record = data_.directory.find_by_id(command.sale_id);
  // A gateway has seen this id committed, and a deleted sale keeps its record.
  if (record == nullptr || record->state == SaleState::kDeleted) {
    return {record == nullptr ? Status::kDataLoss : Status::kUnknownSale};
  }
  const SaleSettings settings = merge_edit(record->settings, command.edit);
  if (is_format2 && is_refused_by_format2(*record, settings)) {
    return {Status::kInvalidState};
  }
  if (const auto conflict = find_edit_conflict(*record, settings, command.time)) {
    return {Status::kInvalidState, conflict};
  }
  if (const auto conflict = find_addition_conflict(*record, settings)) {
    return {Status::kInvalidState, conflict};
  }
  if (!is_format2 && !has_holds(record->settings) && settings.hold_seconds != 0 &&
      !command.edit.waitlist_capacity) {
    return {Status::kInvalidState,
            SaleConflict{ConflictRule::kNeedsWaitlistCapacity, SettingsField::kWaitlistCapacity,
                         record->state, record->settings}};
  }
  return {change_settings(*record, settings, command.expected_version)};
}

CommandResult RootState::control_sale(const ControlCommand& command, bool is_format2) {
  const SaleRecord* record = data_.directory.find_by_id(command.sale_id);
  if (record == nullptr ||
      (record->state == SaleState::kDeleted && command.action != SaleAction::kDelete)) {
    return {record == nullptr ? Status::kDataLoss : Status::kUnknownSale};
  }
  const bool is_pause_change =
      command.action == SaleAction::kPause || command.action == SaleAction::kResume;
  if (is_pause_change && !is_format2 && has_holds(record->settings) &&
      record->state >= SaleState::kOpen && record->state <= SaleState::kClosed) {
    return {change_pause(*record, command)};
  }
  const auto state = find_next_state(*record, command.action);
  if (!state) {
    return {Status::kInvalidState,
            SaleConflict{.state = get_seat_state(*record), .settings = record->settings}};
  }
  if (*state == get_seat_state(*record)) {
    return {Status::kOk};
  }
  if (!has_current_version(*record, command)) {
    return {Status::kVersionConflict};
  }
  change_state(*record, *state, command.time);
  return {Status::kOk};
}

Status RootState::change_pause(SaleRecord record, const ControlCommand& command) {
  const bool is_pause = command.action == SaleAction::kPause;
  if (is_pause ? record.paused_at.has_value() : !is_paused(record)) {
    return Status::kOk;
  }
  if (!has_current_version(record, command)) {
    return Status::kVersionConflict;
  }
  record.paused_at = is_pause ? std::optional(command.time) : std::nullopt;
  const SaleState state = is_sealed(record.state) ? record.state
                          : is_pause              ? SaleState::kPaused
                                                  : SaleState::kOpen;
  change_state(std::move(record), state);
  return Status::kOk;
}

Status RootState::change_settings(SaleRecord record, const SaleSettings& settings,
                                  std::uint64_t expected_version) {
  if (settings == record.settings) {
    return Status::kOk;
  }
  if (!is_current_version(record, expected_version)) {
    return Status::kVersionConflict;
  }
  TALLYTREE_ASSERT(is_unfinished(record) &&
                   (record.has_granted_last_seat
                        ? settings.capacity >= record.settings.capacity
                        : settings.capacity > data_.allocations.at(record.id).granted));
  if (settings.hold_seconds != record.settings.hold_seconds) {
    record.former_holds = list_former_holds(record);
  }
  const SeatCount added_count =
      record.has_granted_last_seat ? settings.capacity - record.settings.capacity : 0;
  record.added_count += added_count;
  record.settings = settings;
  store_change(record);
  if (added_count > 0) {
    add_seats(record, added_count);
  }
  return Status::kOk;
}

void RootState::change_state(SaleRecord record, SaleState state, WallTime time) {
  if (!is_sealed(state)) {
    record.final_lengths.clear();
  } else if (!is_sealed(record.state)) {
    for (const Allocation::ShardPrefix& prefix : data_.allocations.at(record.id).shards) {
      record.final_lengths.push_back(prefix.allocated_length);
    }
    record.sealed_at = record.has_granted_last_seat ? record.sealed_at : time;
  }
  if (state == SaleState::kDeleted) {
    data_.allocations.erase(record.id);
    data_.last_changes.erase(record.id);
    if (data_.transfers.erase(record.id) > 0 && entry_observer_ != nullptr) {
      entry_observer_->handle_transfer_change(record.id);
    }
  } else if (state == SaleState::kFailed && entry_observer_ != nullptr) {
    entry_observer_->handle_transfer_change(record.id);
  }
  // No TickCommand need precede a sale's first keys, or the deletion of the ledgers that Join
  // lists.
  if (state == SaleState::kOpen || state == SaleState::kDeleted) {
    ++data_.tick.count;
  }
  const bool is_continuing = record.has_granted_last_seat && record.state == SaleState::kOpen;
  record.opening_count += state == SaleState::kOpen && !is_continuing ? 1 : 0;
  record.state = state;
  store_change(std::move(record));
}

void RootState::store_change(SaleRecord record) {
  record.control_version = record.version = get_next_version();
  data_.state_versions.erase(record.id);
  if (const SaleRecord* previous = data_.directory.find_by_id(record.id)) {
    assert_valid_change(*previous, record);
  }
  if (record.state != SaleState::kDeleted) {
    assert_valid_allocation(record, data_.allocations.at(record.id));
  }
  data_.store_record(std::move(record));
}

std::uint64_t RootState::get_next_version() const {
  return std::max(entry_index_.get_value(), data_.directory.get_version() + 1);
}

}  // namespace tallytree
