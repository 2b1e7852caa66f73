// The entries of the root's Raft log; each entry is one RootCommand. The leader supplies times and
// random values, so that applying is deterministic. The time of a cut is GroupClock's estimate, and
// every other is its confirmed time.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "protocol/root/state/format1.h"
#include "protocol/root/state/format2.h"
#include "protocol/wire/root_messages.h"

namespace tallytree {

struct ShardReport {
  std::uint8_t shard = 0;
  LedgerReport report;
};

// Gives each report a block, in the order listed, until the sale's seats run out.
struct CutCommand {
  WallTime time = 0;
  std::vector<ShardReport> reports;
};

namespace format1 {
// Its blocks get a later time than those of the previous one, even if `time` is not later. Replay
// must repeat that, because clients have seen those times. Watermark::cut_count does not include
// it.
struct CutCommand {
  tallytree::CutCommand cut;
};
}  // namespace format1

// Creates a sale, or replaces the settings of a scheduled one.
struct CreateCommand {
  WallTime time = 0;
  std::string name;
  SaleSettings settings;
  std::uint64_t expected_version = 0;
  HashKey hash_key{};
  std::uint8_t shard_count = 0;
  // Added to the new sale's id. It is random, so that a root which has lost a sale does not give
  // its id to another. kMaxSaleNameCount offsets leave ids below 2^53, where JSON numbers are
  // exact.
  std::uint32_t id_offset = 0;
};

struct ControlCommand {
  WallTime time = 0;
  SaleId sale_id = 0;
  SaleAction action = SaleAction::kPause;
  std::uint64_t expected_version = 0;
};

struct EditCommand {
  WallTime time = 0;
  SaleId sale_id = 0;
  SaleEdit edit;
  std::uint64_t expected_version = 0;
};

// One of these that changes nothing keeps the sale's version, and a repeated creation gets kOk.
namespace format3 {
struct CreateCommand {
  tallytree::CreateCommand creation;
};
struct ControlCommand {
  tallytree::ControlCommand control;
};
struct EditCommand {
  tallytree::EditCommand edit;
};
}  // namespace format3

// Opens every scheduled sale whose opens_at is not after `time`, and closes every unfinished sale
// whose closes_at is not.
struct ScheduleCommand {
  WallTime time = 0;
};

struct AlarmCommand {
  SaleId sale_id = 0;
};

// Stops one sale of which a group has lost committed data.
struct FailSaleCommand {
  SaleId sale_id = 0;
};

// The root has lost commits; another node has seen the directory version `seen_version`. Stops
// every unfinished sale, and refuses new ones, whose names may belong to lost sales.
struct FailDirectoryCommand {
  std::uint64_t seen_version = 0;
};

// Increments the tick count.
struct TickCommand {};

struct ShardReturns {
  std::uint8_t shard = 0;
  ReturnReport report;
};

// Queues the reports' returns in the order listed, and assigns the queued seats to positions.
struct TransferCommand {
  std::vector<ShardReturns> reports;
};

namespace format2 {
// It passes a vacated position only when it has a seat for a later one.
struct TransferCommand {
  tallytree::TransferCommand transfer;
};
}  // namespace format2

// Until the log has a later version of one of these, the root assigns any number of seats at once.
namespace format4 {
struct EditCommand {
  tallytree::EditCommand edit;
};
struct TransferCommand {
  tallytree::TransferCommand transfer;
};
}  // namespace format4

// Updates the offered_position of the sale's record.
struct PublishOffersCommand {
  SaleId sale_id = 0;
};

// Stores each of `changes`, unless the root has a later one of that ledger.
struct ChangeCommand {
  std::uint8_t shard = 0;
  std::vector<LedgerChange> changes;
};

using RootCommand =
    std::variant<format1::CutCommand, format1::CreateCommand, format2::ControlCommand,
                 ScheduleCommand, AlarmCommand, FailSaleCommand, FailDirectoryCommand, TickCommand,
                 CutCommand, format2::CreateCommand, format2::EditCommand, format2::TransferCommand,
                 PublishOffersCommand, format3::ControlCommand, format3::CreateCommand,
                 format3::EditCommand, format4::TransferCommand, ControlCommand, CreateCommand,
                 format4::EditCommand, TransferCommand, EditCommand, ChangeCommand>;

}  // namespace tallytree
