// The effect of each log command on RootData.
#pragma once

#include "protocol/root/state/root_data.h"
#include "protocol/root/state/root_observer.h"
#include "protocol/storage/root_commands.h"

namespace tallytree {

// The application of one log entry.
struct RootUpdate {
  [[nodiscard]] const SaleDirectory& get_directory() const { return data.catalog.get_directory(); }
  [[nodiscard]] std::uint64_t get_next_version() const;
  // Returns the id of a new sale or tour, which is the next version after skipping `offset`.
  [[nodiscard]] std::uint64_t create_id(std::uint32_t offset) const;
  // Gives `tour` the next version and stores it.
  void store_tour(TourRecord tour) const;
  // Gives `record` the next version and stores it.
  void store_change(SaleRecord record) const;
  // The same with a new state. `time` is that of a close.
  void change_state(SaleRecord record, SaleState state, WallTime time = 0) const;

  RootData& data;
  raft::LogIndex entry_index;
  RootObserver& observer;
};

// lifecycle_rules.cpp
void apply_command(const RootUpdate& update, const root_format::ScheduleCommand& command);
void apply_command(const RootUpdate& update, const root_format::AlarmCommand& command);
void apply_command(const RootUpdate& update, const root_format::FailSaleCommand& command);
void apply_command(const RootUpdate& update, const root_format::FailDirectoryCommand& command);
void apply_command(const RootUpdate& update, const root_format::TickCommand& command);
// Returns whether a FailDirectoryCommand stops the sale. The holds of a closed one would expire if
// the root had lost a pause.
[[nodiscard]] inline bool depends_on_root_log(const SaleRecord& record) {
  return is_unfinished(record) ||
         (has_holds(record.settings) && record.state == SaleState::kClosed);
}

// cut_rules.cpp
void apply_command(const RootUpdate& update, const root_format::CutCommand& command);

// transfer_rules.cpp
void apply_command(const RootUpdate& update, const root_format::TransferCommand& command);
void apply_command(const RootUpdate& update, const root_format::PublishOffersCommand& command);
// Gives the sale's unassigned seats to its open positions. Precondition: it has SeatTransfers.
// `changed_shards` has a bit for each shard whose streams the caller has changed.
void assign_seats(const RootUpdate& update, SaleId sale_id, Allocation& allocation,
                  std::uint64_t changed_shards = 0);

// tour_rules.cpp
void apply_command(const RootUpdate& update, const root_format::CreateTourCommand& command);
void apply_command(const RootUpdate& update, const root_format::EditTourCommand& command);
void apply_command(const RootUpdate& update, const root_format::ControlTourCommand& command);
// Stops the tour and its unfinished sales. Has no effect for tour_id 0.
void fail_tour(const RootUpdate& update, TourId tour_id);

// shard_count_rules.cpp
void apply_command(const RootUpdate& update, const root_format::SetShardCountCommand& command);
void apply_command(const RootUpdate& update, const root_format::PinSaleCommand& command);

// admin_rules.cpp
// Returns true if `record` allows `action`, and is not in the resulting state already.
[[nodiscard]] bool is_changed_by_action(const SaleRecord& record, SaleAction action);
// Precondition: is_changed_by_action.
void apply_action(const RootUpdate& update, const SaleRecord& record, SaleAction action,
                  WallTime time);
void apply_command(const RootUpdate& update, const root_format::CreateCommand& command);
void apply_command(const RootUpdate& update, const root_format::EditCommand& command);
void apply_command(const RootUpdate& update, const root_format::ControlCommand& command);
void apply_command(const RootUpdate& update, const root_format::TimestampPausesCommand& command);
// Returns whether a TimestampPausesCommand changes `record`.
[[nodiscard]] inline bool lacks_pause_time(const SaleRecord& record) {
  return record.state == SaleState::kPaused && has_holds(record.settings) && !record.paused_at;
}

}  // namespace tallytree
