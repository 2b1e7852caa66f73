// The commands that create, edit and control a sale.
#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "protocol/root/state/command_rules.h"
#include "protocol/root/state/edit_rules.h"
#include "protocol/storage/convert_fields.h"

namespace tallytree {
namespace {

using root_format::ControlCommand;
using root_format::CreateCommand;
using root_format::EditCommand;

SaleState get_initial_state(const CreateCommand& command) {
  return command.settings.opens_at > command.time ? SaleState::kScheduled : SaleState::kOpen;
}

// Offers change a record's version too often for an admin request to name the latest one.
bool is_current_version(const SaleRecord& record, std::uint64_t version) {
  return version >= record.control_version && version <= record.version;
}

bool has_current_version(const RootData& data, const SaleRecord& record,
                         const ControlCommand& command) {
  const auto entry = data.state_versions.find(record.id);
  // A deletion does undo a repetition of the settings.
  return entry == data.state_versions.end() || command.action == SaleAction::kDelete
             ? is_current_version(record, command.expected_version)
             : command.expected_version >= entry->second &&
                   command.expected_version <= record.version;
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

// Returns why the waitlist cannot take the seats that `settings` adds after the last one.
std::optional<SaleConflict> find_addition_conflict(const SaleRecord& record,
                                                   const Allocation& allocation,
                                                   const SaleSettings& settings) {
  if (!record.has_granted_last_seat) {
    return std::nullopt;
  }
  const SeatCount unused_count =
      allocation.transfers
          ? allocation.transfers->count_unused_positions(settings.waitlist_capacity)
          : settings.waitlist_capacity;
  if (settings.capacity - record.settings.capacity <= unused_count) {
    return std::nullopt;
  }
  return SaleConflict{ConflictRule::kTooFewPositions, SettingsField::kCapacity,
                      get_seat_state(record), record.settings, unused_count};
}

// Returns the former_holds of `record` for an edit of its hold_seconds.
std::vector<FormerHold> list_former_holds(const SaleRecord& record, const Allocation& allocation) {
  std::vector<FormerHold> holds;
  for (const Allocation::ShardPrefix& prefix : allocation.shards) {
    for (const Block& block : prefix.retained_blocks) {
      if (!is_position_number(block.first_seat)) {
        holds.push_back({block.first_seat + block.range.count - 1,
                         get_block_hold_seconds(record, block.first_seat)});
      }
    }
  }
  std::ranges::sort(holds, {}, &FormerHold::last_seat);
  // Of consecutive blocks with one value, the last covers the others.
  holds.erase(holds.begin(),
              std::unique(holds.rbegin(), holds.rend(), [](const auto& left, const auto& right) {
                return left.hold_seconds == right.hold_seconds;
              }).base());
  return holds;
}

template <class Command>
Status change_settings(const RootUpdate& update, SaleRecord record, const SaleSettings& settings,
                       const Command& command) {
  if (settings == record.settings) {
    return Status::kOk;
  }
  if (!is_current_version(record, command.expected_version)) {
    return Status::kVersionConflict;
  }
  Allocation& allocation = update.data.allocations.at(record.id);
  TALLYTREE_ASSERT(is_unfinished(record) &&
                   (record.has_granted_last_seat ? settings.capacity >= record.settings.capacity
                                                 : settings.capacity > allocation.granted));
  if (settings.hold_seconds != record.settings.hold_seconds) {
    record.former_holds = list_former_holds(record, allocation);
  }
  const SeatCount added_count =
      record.has_granted_last_seat ? settings.capacity - record.settings.capacity : 0;
  record.added_count += added_count;
  record.settings = settings;
  update.store_change(record);
  if (added_count > 0) {
    SeatTransfers& transfers = allocation.get_or_create_transfers();
    transfers.queue_seats(get_last_seat(settings, settings.capacity) - added_count + 1,
                          added_count);
    assign_seats(update, record.id, allocation);
  }
  return Status::kOk;
}

CommandResult create_sale(const RootUpdate& update, const CreateCommand& command) {
  if (update.data.has_lost_commits) {
    return {Status::kDataLoss};
  }
  if (update.get_directory().get_live_count() >= kMaxLiveSaleCount ||
      update.get_directory().get_name_count() >= kMaxSaleNameCount) {
    return {Status::kTooManySales};
  }
  if (has_time_passed(command.settings.closes_at, command.time)) {
    return {Status::kInvalidState,
            SaleConflict{ConflictRule::kNotInFuture, SettingsField::kClosesAt}};
  }
  update.data.catalog.advance_version(update.get_next_version() - 1 + command.id_offset);
  const SaleId id(update.get_next_version());
  Allocation& allocation = update.data.allocations[id];
  allocation.shards = std::vector<Allocation::ShardPrefix>(command.shard_count);
  update.data.update_size(allocation);
  update.change_state({.id = id,
                       .name = command.name,
                       .settings = convert_fields<SaleSettings>(command.settings),
                       .hash_key = command.hash_key,
                       .shard_count = command.shard_count,
                       .can_extend_waitlist = command.can_extend_waitlist},
                      get_initial_state(command));
  return {Status::kCreated};
}

CommandResult repeat_creation(const RootUpdate& update, const SaleRecord& record,
                              const CreateCommand& command) {
  const auto settings = convert_fields<SaleSettings>(command.settings);
  if (command.is_fencing && record.state != SaleState::kDeleted &&
      record.hash_key == command.hash_key) {
    // Another copy of this request has created the sale.
    return {Status::kCreated};
  }
  if (command.is_rescheduling) {
    SaleRecord edited = record;
    edited.settings.opens_at = settings.opens_at;
    if (record.state == SaleState::kScheduled && record.settings != settings &&
        edited.settings == settings && record.version == command.expected_version) {
      update.change_state(std::move(edited), get_initial_state(command));
    }
    return {Status::kOk};
  }
  if (const auto conflict = find_repetition_conflict(record, settings, command.time)) {
    return {Status::kSaleExists, conflict};
  }
  return {change_settings(update, record, settings, command)};
}

CommandResult edit_sale(const RootUpdate& update, const SaleRecord& record,
                        const EditCommand& command) {
  if (record.state == SaleState::kDeleted) {
    return {Status::kUnknownSale};
  }
  const SaleSettings settings = merge_edit(record.settings, convert_fields<SaleEdit>(command.edit));
  if (!command.can_edit_holds && is_edit_of_running_holds(record, settings)) {
    return {Status::kInvalidState};
  }
  if (const auto conflict = find_edit_conflict(record, settings, command.time)) {
    return {Status::kInvalidState, conflict};
  }
  if (const auto conflict =
          find_addition_conflict(record, update.data.allocations.at(record.id), settings)) {
    return {Status::kInvalidState, conflict};
  }
  if (command.can_edit_holds && !has_holds(record.settings) && settings.hold_seconds != 0 &&
      !command.edit.waitlist_capacity) {
    return {Status::kInvalidState,
            SaleConflict{ConflictRule::kNeedsWaitlistCapacity, SettingsField::kWaitlistCapacity,
                         record.state, record.settings}};
  }
  return {change_settings(update, record, settings, command)};
}

// Pauses or resumes a sale with holds that has opened.
Status change_pause(const RootUpdate& update, SaleRecord record, const ControlCommand& command) {
  const bool is_pause = command.action == SaleAction::kPause;
  if (is_pause ? record.paused_at.has_value() : !is_paused(record)) {
    return Status::kOk;
  }
  if (!has_current_version(update.data, record, command)) {
    return Status::kVersionConflict;
  }
  record.paused_at = is_pause ? std::optional(command.time) : std::nullopt;
  const SaleState state = is_sealed(record.state) ? record.state
                          : is_pause              ? SaleState::kPaused
                                                  : SaleState::kOpen;
  update.change_state(std::move(record), state);
  return Status::kOk;
}

CommandResult control_sale(const RootUpdate& update, const SaleRecord& record,
                           const ControlCommand& command) {
  if (record.state == SaleState::kDeleted && command.action != SaleAction::kDelete) {
    return {Status::kUnknownSale};
  }
  const bool is_pause_change =
      command.action == SaleAction::kPause || command.action == SaleAction::kResume;
  if (is_pause_change && command.can_pause_holds && has_holds(record.settings) &&
      record.state >= SaleState::kOpen && record.state <= SaleState::kClosed) {
    return {change_pause(update, record, command)};
  }
  const auto state = find_next_state(record, command.action);
  if (!state) {
    return {Status::kInvalidState,
            SaleConflict{.state = get_seat_state(record), .settings = record.settings}};
  }
  if (*state == get_seat_state(record)) {
    return {Status::kOk};
  }
  if (!has_current_version(update.data, record, command)) {
    return {Status::kVersionConflict};
  }
  update.change_state(record, *state, command.time);
  return {Status::kOk};
}

// Calls `execute`, and reports its result. If that is kOk, the sale gets a new version even if
// nothing has changed, so that no copy of an earlier request can take effect afterwards.
template <class Command>
void change_sale(const RootUpdate& update, const SaleRecord* record, const Command& command,
                 CommandResult (*execute)(const RootUpdate&, const SaleRecord&, const Command&)) {
  // A gateway has seen this id committed, and a deleted sale keeps its record.
  if (record == nullptr) {
    update.observer.handle_command_result({Status::kDataLoss});
    return;
  }
  const std::uint64_t previous_version = update.get_directory().get_version();
  const CommandResult result = execute(update, *record, command);
  // No request can change a deleted sale.
  if (command.is_fencing && result.status == Status::kOk &&
      update.get_directory().get_version() == previous_version &&
      record->state != SaleState::kDeleted) {
    const std::uint64_t state_version =
        update.data.state_versions.try_emplace(record->id, record->control_version).first->second;
    update.store_change(*record);
    if (!std::is_same_v<Command, ControlCommand>) {
      update.data.state_versions[record->id] = state_version;
    }
  }
  update.observer.handle_command_result(result);
}

}  // namespace

void apply_command(const RootUpdate& update, const CreateCommand& command) {
  if (const SaleRecord* existing = update.get_directory().find_by_name(command.name)) {
    change_sale(update, existing, command, repeat_creation);
  } else {
    update.observer.handle_command_result(create_sale(update, command));
  }
}

void apply_command(const RootUpdate& update, const EditCommand& command) {
  update.data.limits_assignments |= command.limits_assignments;
  change_sale(update, update.get_directory().find_by_id(command.sale_id), command, edit_sale);
}

void apply_command(const RootUpdate& update, const ControlCommand& command) {
  change_sale(update, update.get_directory().find_by_id(command.sale_id), command, control_sale);
}

void apply_command(const RootUpdate& update, const root_format::TimestampPausesCommand& command) {
  for (SaleRecord& record : update.data.catalog.list_records(lacks_pause_time)) {
    record.paused_at = command.time;
    update.store_change(std::move(record));
  }
}

}  // namespace tallytree
