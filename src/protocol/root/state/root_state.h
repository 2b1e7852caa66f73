#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "protocol/raft/state_machine.h"
#include "protocol/root/state/root_commands.h"
#include "protocol/root/state/seat_transfers.h"
#include "protocol/tree/sale_directory.h"

namespace tallytree {

// How the seats of one sale are divided among its shards.
struct Allocation {
  struct ShardPrefix {
    LedgerIndex allocated_length = 0;
    // The blocks that the shard has not yet copied into its own log.
    std::vector<Block> retained_blocks;
    // From the last Report that got a block.
    LedgerIndex reported_length = 0;
    std::uint32_t key_checksum = 0;
  };

  SeatCount granted = 0;
  std::vector<ShardPrefix> shards;
};

struct CommandResult {
  Status status = Status::kOk;
  // Set if status is kSaleExists or kInvalidState.
  std::optional<SaleConflict> conflict;
};

// Told about the entries of the leader's own term. Its methods must not call the Replica.
class RootObserver {
 public:
  virtual ~RootObserver() = default;

  [[nodiscard]] virtual raft::Term get_term() const = 0;
  virtual void handle_block(std::uint8_t shard, const SaleBlock& block) = 0;
  // Called at the sale's last seat.
  virtual void handle_seal(SaleId sale_id) = 0;
  // Called when the sale's SeatTransfers have changed or are erased.
  virtual void handle_transfer_change(SaleId /*sale_id*/) {}
  // Called once for each CreateCommand, EditCommand and ControlCommand.
  virtual void handle_command_result(const CommandResult& result) = 0;
};

// The root's replicated state: the only place where seat numbers are created.
class RootState final : public raft::StateMachine {
 public:
  void set_observer(RootObserver* observer) { observer_ = observer; }

  [[nodiscard]] const SaleDirectory& get_directory() const { return data_.directory; }
  // Has every sale that is not deleted.
  [[nodiscard]] const auto& get_allocations() const { return data_.allocations; }
  // Has the sales that are not deleted and have had a return or a position.
  [[nodiscard]] const auto& get_transfers() const { return data_.transfers; }
  [[nodiscard]] const SeatTransfers* find_transfers(SaleId sale_id) const;
  // Returns the latest change that `shard` has reported for each sale that is not deleted.
  [[nodiscard]] std::vector<LedgerChange> list_changes(std::uint8_t shard) const;
  [[nodiscard]] bool has_lost_commits() const { return data_.has_lost_commits; }
  [[nodiscard]] bool has_open_sale() const { return data_.open_sale_count > 0; }
  [[nodiscard]] std::size_t get_failed_sale_count() const { return data_.failed_sale_count; }
  // Counts the TickCommands and the changes of a sale to kOpen or kDeleted.
  [[nodiscard]] RootTick get_tick() const { return data_.tick; }
  // No node has a Watermark that is ahead of this one, unless commits are lost or not yet applied.
  [[nodiscard]] Watermark get_watermark() const {
    return {data_.directory.get_version(), data_.cut_count};
  }
  // Returns the earliest time at which a ScheduleCommand opens or closes a sale.
  [[nodiscard]] std::optional<WallTime> get_next_scheduled_time() const;

  void apply_entry(const raft::LogEntry& entry) override;
  [[nodiscard]] std::vector<SharedBytes> create_snapshot() const override;
  [[nodiscard]] std::uint64_t estimate_snapshot_size() const override;
  [[nodiscard]] std::unique_ptr<raft::SnapshotLoader> create_loader() override;

 private:
  struct Data {
    Data() { directory.advance_version(0); }
    void store_record(SaleRecord record);

    SaleDirectory directory;
    boost::unordered_flat_map<SaleId, Allocation> allocations;
    std::map<SaleId, SeatTransfers> transfers;
    // By shard. The index is 0 for a ledger without a change.
    std::map<SaleId, std::vector<EntryId>> last_changes;
    // For each sale whose latest requests have only repeated its settings: its control_version
    // before them. No change of its state can undo such a request.
    boost::unordered_flat_map<SaleId, std::uint64_t> state_versions;
    // The opens_at of each scheduled sale, and the closes_at of each other unfinished one.
    std::set<std::pair<WallTime, SaleId>> schedule;
    std::size_t open_sale_count = 0;
    std::size_t failed_sale_count = 0;
    RootTick tick;
    std::uint64_t cut_count = 0;
    // The time of the blocks of the last format1::CutCommand.
    WallTime format1_grant_time = 0;
    bool has_lost_commits = false;
    // Each shard has at most kStreamWindow assignments of a sale that it has not logged, which
    // bounds the work of a command and the wait of a read. Its next report continues the
    // assignment.
    bool limits_assignments = false;
  };
  class Loader;

  void apply_command(const CutCommand& command);
  void apply_command(const format1::CutCommand& command);
  void apply_command(const CreateCommand& command);
  void apply_command(const format3::CreateCommand& command) {
    report_result(create_sale(command.creation, false));
  }
  void apply_command(const format2::CreateCommand& command);
  void apply_command(const format1::CreateCommand& command);
  void apply_command(const EditCommand& command) {
    data_.limits_assignments = true;
    apply_command(format4::EditCommand{command});
  }
  void apply_command(const format4::EditCommand& command);
  void apply_command(const format3::EditCommand& command) {
    report_result(edit_sale(command.edit, false));
  }
  void apply_command(const format2::EditCommand& command);
  void apply_command(const ControlCommand& command);
  void apply_command(const format3::ControlCommand& command) {
    report_result(control_sale(command.control, false));
  }
  void apply_command(const format2::ControlCommand& command);
  void apply_command(const ScheduleCommand& command);
  void apply_command(const AlarmCommand& command);
  void apply_command(const FailSaleCommand& command);
  void apply_command(const FailDirectoryCommand& command);
  void apply_command(const TickCommand& /*command*/) { ++data_.tick.count; }
  void apply_command(const TransferCommand& command) {
    data_.limits_assignments = true;
    transfer_seats(command, false);
  }
  void apply_command(const format4::TransferCommand& command) {
    transfer_seats(command.transfer, false);
  }
  void apply_command(const format2::TransferCommand& command) {
    transfer_seats(command.transfer, true);
  }
  void apply_command(const PublishOffersCommand& command);
  void apply_command(const ChangeCommand& command);

  // Calls `execute`, and reports its result. If that is kOk, the sale gets a new version even if
  // nothing has changed, so that no copy of an earlier request can take effect afterwards.
  void run_admin_command(SaleId sale_id, bool is_control,
                         const std::function<CommandResult()>& execute);
  [[nodiscard]] bool has_current_version(const SaleRecord& record,
                                         const ControlCommand& command) const;
  void report_result(const CommandResult& result);
  void serve_reports(std::span<const ShardReport> reports, WallTime time);
  void prefetch_sales(std::span<const ShardReport> reports) const;
  void serve_report(const ShardReport& shard_report, WallTime time);
  void add_block(Allocation::ShardPrefix& prefix, const ShardReport& shard_report,
                 const Block& block);
  void finish_seats(SaleRecord record, WallTime time);
  // Precondition: the sale has granted its last seat.
  void serve_positions(const SaleRecord& record, const ShardReport& shard_report, WallTime time);
  SeatTransfers& create_transfers(const SaleRecord& record);
  void transfer_seats(const TransferCommand& command, bool is_format2);
  void assign_seats(const SaleRecord& record);
  // Returns why the waitlist cannot take the seats that `settings` adds after the last one.
  [[nodiscard]] std::optional<SaleConflict> find_addition_conflict(
      const SaleRecord& record, const SaleSettings& settings) const;
  // Queues the last `count` seats of the capacity for the waitlist.
  void add_seats(const SaleRecord& record, SeatCount count);
  // Returns the former_holds of `record` for an edit of its hold_seconds.
  [[nodiscard]] std::vector<FormerHold> list_former_holds(const SaleRecord& record) const;
  [[nodiscard]] CommandResult create_sale(const CreateCommand& command, bool is_format2);
  [[nodiscard]] CommandResult edit_sale(const EditCommand& command, bool is_format2);
  [[nodiscard]] CommandResult control_sale(const ControlCommand& command, bool is_format2);
  // Pauses or resumes a sale with holds that has opened.
  [[nodiscard]] Status change_pause(SaleRecord record, const ControlCommand& command);
  [[nodiscard]] Status change_settings(SaleRecord record, const SaleSettings& settings,
                                       std::uint64_t expected_version);
  void change_state(SaleRecord record, SaleState state, WallTime time = 0);
  // Gives `record` the next version and stores it.
  void store_change(SaleRecord record);
  [[nodiscard]] std::uint64_t get_next_version() const;

  Data data_;
  RootObserver* observer_ = nullptr;
  // Describe the entry that is being applied.
  raft::LogIndex entry_index_ = 0;
  RootObserver* entry_observer_ = nullptr;
};

}  // namespace tallytree
