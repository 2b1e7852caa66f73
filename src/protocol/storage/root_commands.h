// The entries of the root's Raft log; each entry is one Command. The leader supplies times and
// random values, so that applying is deterministic. The time of a cut is GroupClock's
// estimate, and every other is its confirmed time.
//
// A field can be appended to a command, and a command to the variant, without a migration. A field
// that is marked "replay" has its default value unless the entry is of an earlier disk format.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "protocol/wire/raft_types.h"
#include "protocol/wire/tour.h"

namespace tallytree::root_format {

// The stored SaleSettings.
struct Settings {
  SeatCount capacity = 0;
  Quantity max_quantity = 1;
  std::optional<WallTime> opens_at;
  std::optional<WallTime> closes_at;
  std::uint32_t hold_seconds = 0;
  SeatCount waitlist_capacity = 0;
  SeatCount first_seat = 1;
};

// The stored SaleEdit.
struct Edit {
  std::optional<SeatCount> capacity;
  std::optional<Quantity> max_quantity;
  std::optional<std::optional<WallTime>> opens_at;
  std::optional<std::optional<WallTime>> closes_at;
  std::optional<std::uint32_t> hold_seconds;
  std::optional<SeatCount> waitlist_capacity;
  std::optional<SeatCount> first_seat;
};

// The stored LedgerReport.
struct Report {
  SaleId sale_id = 0;
  LedgerIndex ledger_length = 0;
  LedgerIndex logged_block_length = 0;
  std::uint32_t key_checksum = 0;
};

// The stored LedgerChange.
struct Change {
  SaleId sale_id = 0;
  raft::Term term = 0;
  raft::LogIndex index = 0;
};

struct CutSection {
  std::uint8_t shard = 0;
  // Packed lists of Reports and of Changes. A ledger can occur more than once.
  ByteView reports;
  ByteView changes;
};

// The count of the Watermark that a cut increments.
enum class CutCounter : std::uint8_t { kCuts, kChanges, kNone };

// Gives each report a block, in the order listed, until the sale's seats run out. Stores each
// change, unless the root has a later one of that ledger.
struct CutCommand {
  WallTime time = 0;
  // A packed list of CutSections.
  ByteView sections;
  CutCounter counter = CutCounter::kCuts;
  // Replay: the blocks get a later time than those of the previous such cut, even if `time` is not
  // later. Clients have seen those times.
  bool has_increasing_time = false;
};

// Creates a sale, or replaces the settings of a scheduled one.
struct CreateCommand {
  WallTime time = 0;
  std::string name;
  Settings settings;
  std::uint64_t expected_version = 0;
  HashKey hash_key{};
  std::uint8_t shard_count = 0;
  // Added to the new sale's id. It is random, so that a root which has lost a sale does not give
  // its id to another. kMaxSaleNameCount offsets leave ids below 2^53, where JSON numbers are
  // exact.
  std::uint32_t id_offset = 0;
  // Replay, here and in the next two commands: if false, an accepted command that changes nothing
  // keeps the sale's version.
  bool is_fencing = true;
  // Replay: the value of SaleRecord::can_extend_waitlist.
  bool can_extend_waitlist = true;
  // Replay: of a scheduled sale, only opens_at can change, and a past one opens the sale.
  bool is_rescheduling = false;
  // Unless 0, the sale gets the hash key and the shards of this tour.
  TourId tour_id = 0;
  // A scheduled sale gets this SaleRecord::is_movable. Disk formats 1 to 6 lack the field: their
  // voids pinned no sale.
  bool is_movable = false;
};

struct ControlCommand {
  WallTime time = 0;
  SaleId sale_id = 0;
  SaleAction action = SaleAction::kPause;
  std::uint64_t expected_version = 0;
  bool is_fencing = true;
  // Replay: if false, a pause sets no paused_at. It then ends with the last seat, and is refused
  // afterwards.
  bool can_pause_holds = true;
};

struct EditCommand {
  WallTime time = 0;
  SaleId sale_id = 0;
  Edit edit;
  std::uint64_t expected_version = 0;
  bool is_fencing = true;
  // Replay: if false, hold_seconds and waitlist_capacity are final from the opening, and the
  // capacity from the last seat.
  bool can_edit_holds = true;
  // Replay, here and in TransferCommand: until a command has this set, the root assigns any number
  // of seats at once.
  bool limits_assignments = true;
};

// Sets paused_at in each paused sale with holds that lacks it; see can_pause_holds.
struct TimestampPausesCommand {
  WallTime time = 0;
};

// Opens every scheduled sale whose opens_at is not after `time`, and closes every unfinished sale
// whose closes_at is not.
struct ScheduleCommand {
  WallTime time = 0;
};

struct AlarmCommand {
  std::vector<SaleId> sale_ids;
};

// Stops one sale of which a group has lost committed data, and its tour.
struct FailSaleCommand {
  SaleId sale_id = 0;
};

// The root has lost commits; another node has seen the directory version `seen_version`. Stops
// every tour and every sale that is unfinished or has holds, and refuses new ones, whose names may
// belong to lost ones.
struct FailDirectoryCommand {
  std::uint64_t seen_version = 0;
  // Replay: if false, a closed sale with holds continues.
  bool stops_closed_holds = true;
};

// Increments the tick count.
struct TickCommand {};

// The stored ReturnReport of one shard.
struct ReturnRun {
  std::uint8_t shard = 0;
  SaleId sale_id = 0;
  std::uint64_t logged_assignment_count = 0;
  std::uint64_t first_return = 0;
  // A packed list of SeatNumbers.
  ByteView returns;
};

// Queues the returns in the order listed, and assigns the queued seats to positions.
struct TransferCommand {
  // A packed list of ReturnRuns.
  ByteView runs;
  bool limits_assignments = true;
  // Replay: if false, a vacated position is passed only when there is a seat for a later one.
  bool passes_vacated_positions = true;
};

// Updates the offered_position of the sales' records.
struct PublishOffersCommand {
  std::vector<SaleId> sale_ids;
};

// The stored TourSettings.
struct TourSettings {
  std::uint32_t max_per_customer = 0;
  std::uint32_t max_claims_per_customer = 0;
  bool has_public_availability = false;
};

// The stored TourEdit.
struct TourEdit {
  std::optional<std::uint32_t> max_per_customer;
  std::optional<std::uint32_t> max_claims_per_customer;
  std::optional<bool> has_public_availability;
};

struct CreateTourCommand {
  std::string name;
  TourSettings settings;
  HashKey hash_key{};
  std::uint8_t shard_count = 0;
  // See CreateCommand.
  std::uint32_t id_offset = 0;
};

struct EditTourCommand {
  TourId tour_id = 0;
  TourEdit edit;
  std::uint64_t expected_version = 0;
};

// Applies `action` to each of the tour's sales whose state allows it. A deletion applies to all of
// them and to the tour, or to none.
struct ControlTourCommand {
  WallTime time = 0;
  TourId tour_id = 0;
  SaleAction action = SaleAction::kPause;
  std::uint64_t expected_version = 0;
};

// Sets the shard count of new sales and tours, and of the movable ones.
struct SetShardCountCommand {
  std::uint8_t shard_count = 0;
};

struct PinSaleCommand {
  SaleId sale_id = 0;
};

// Admin commands that share an entry, and apply in their order.
struct CommandList {
  // A packed list of strings, each from encode_command.
  ByteView commands;
};

using Command =
    std::variant<CutCommand, CreateCommand, ControlCommand, EditCommand, TimestampPausesCommand,
                 ScheduleCommand, AlarmCommand, FailSaleCommand, FailDirectoryCommand, TickCommand,
                 TransferCommand, PublishOffersCommand, CreateTourCommand, EditTourCommand,
                 ControlTourCommand, SetShardCountCommand, PinSaleCommand, CommandList>;

// An entry starts with this value plus its command's index in the variant. The entries of disk
// formats 1 to 5 have lower tags.
inline constexpr std::uint8_t kFirstCommandTag = 32;

[[nodiscard]] Bytes encode_command(const Command& command);
// Accepts every disk format. The result points into `entry` or `storage`. Throws DecodeError.
[[nodiscard]] Command decode_command(ByteView entry, Bytes& storage);

}  // namespace tallytree::root_format
