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
    // Also if no position has taken a seat.
    update.observer.handle_transfer_change(record.id, 0);
  }
  return Status::kOk;
}

// No copy of an earlier request to a tour may undo an accepted request to one of its sales.
void fence_tour(const RootUpdate& update, TourId tour_id, bool has_deleted_sale = false) {
  if (const TourRecord* stored = update.get_directory().find_tour(tour_id);
      stored != nullptr && stored->state != TourState::kDeleted) {
    TourRecord tour = *stored;
    tour.deleted_sale_count += has_deleted_sale ? 1 : 0;
    update.store_tour(std::move(tour));
  }
}

CommandResult create_sale(const RootUpdate& update, const CreateCommand& command) {
  const TourRecord* tour = update.get_directory().find_tour(command.tour_id);
  if (update.data.has_lost_commits ||
      (command.tour_id != 0 && (tour == nullptr || tour->state == TourState::kFailed))) {
    return {Status::kDataLoss};
  }
  if (tour != nullptr && tour->state == TourState::kDeleted) {
    return {Status::kUnknownTour};
  }
  if (update.get_directory().get_live_count() >= kMaxLiveSaleCount ||
      update.get_directory().get_name_count() >= kMaxSaleNameCount) {
    return {Status::kTooManySales};
  }
  if (has_time_passed(command.settings.closes_at, command.time)) {
    return {Status::kInvalidState,
            SaleConflict{ConflictRule::kNotInFuture, SettingsField::kClosesAt}};
  }
  SaleRecord record{.id = SaleId(update.create_id(command.id_offset)),
                    .name = command.name,
                    .settings = convert_fields<SaleSettings>(command.settings),
                    .hash_key = command.hash_key,
                    .shard_count = command.shard_count,
                    .can_extend_waitlist = command.can_extend_waitlist,
                    .is_movable = command.is_movable};
  if (tour != nullptr) {
    update.data.creation_keys[record.id] = std::exchange(record.hash_key, tour->hash_key);
    record.shard_count = tour->shard_count;
    record.tour_id = tour->id;
    record.tour = tour->name;
  }
  Allocation& allocation = update.data.allocations[record.id];
  allocation.shards = std::vector<Allocation::ShardPrefix>(record.shard_count);
  update.data.update_size(allocation);
  update.change_state(std::move(record), get_initial_state(command));
  fence_tour(update, command.tour_id);
  return {Status::kCreated};
}

CommandResult repeat_creation(const RootUpdate& update, const SaleRecord& record,
                              const CreateCommand& command) {
  const auto settings = convert_fields<SaleSettings>(command.settings);
  if (command.is_fencing && record.state != SaleState::kDeleted &&
      (record.tour_id == 0 ? record.hash_key : update.data.creation_keys.at(record.id)) ==
          command.hash_key) {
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
  if (record.state != SaleState::kDeleted && record.tour_id != command.tour_id) {
    return {Status::kSaleExists, SaleConflict{.rule = ConflictRule::kOtherTour,
                                              .state = get_seat_state(record),
                                              .settings = record.settings}};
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
  auto edit = convert_fields<SaleEdit>(command.edit);
  if (record.tour_id != 0 && !has_holds(record.settings)) {
    add_tour_defaults(edit);
  }
  const SaleSettings settings = merge_edit(record.settings, edit);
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
      !edit.waitlist_capacity) {
    return {Status::kInvalidState,
            SaleConflict{ConflictRule::kNeedsWaitlistCapacity, SettingsField::kWaitlistCapacity,
                         record.state, record.settings}};
  }
  return {change_settings(update, record, settings, command)};
}

// Returns true if `action` pauses or resumes a sale with holds that has opened.
bool is_hold_pause_action(const SaleRecord& record, SaleAction action) {
  return (action == SaleAction::kPause || action == SaleAction::kResume) &&
         has_holds(record.settings) && record.state >= SaleState::kOpen &&
         record.state <= SaleState::kClosed;
}

// Precondition: is_hold_pause_action.
bool is_pause_changed(const SaleRecord& record, SaleAction action) {
  return action == SaleAction::kPause ? !record.paused_at : is_paused(record);
}

Status change_pause(const RootUpdate& update, SaleRecord record, const ControlCommand& command) {
  const bool is_pause = command.action == SaleAction::kPause;
  if (!is_pause_changed(record, command.action)) {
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
  if (command.can_pause_holds && is_hold_pause_action(record, command.action)) {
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
  const bool was_deleted = record->state == SaleState::kDeleted;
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
  if (result.status == Status::kOk) {
    fence_tour(update, record->tour_id, !was_deleted && record->state == SaleState::kDeleted);
  }
  update.observer.handle_command_result(result);
}

}  // namespace

bool is_changed_by_action(const SaleRecord& record, SaleAction action) {
  const SaleState state = get_seat_state(record);
  return is_hold_pause_action(record, action)
             ? is_pause_changed(record, action)
             : find_next_state(record, action).value_or(state) != state;
}

void apply_action(const RootUpdate& update, const SaleRecord& record, SaleAction action,
                  WallTime time) {
  const Status status =
      control_sale(update, record, {time, record.id, action, record.version}).status;
  TALLYTREE_ASSERT(status == Status::kOk);
}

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
