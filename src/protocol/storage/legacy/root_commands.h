// The root's log entries of disk formats 1 to 5, which are read and never written. Each namespace
// has the structs whose last format it names.
#pragma once

#include "protocol/storage/root_commands.h"

namespace tallytree::root_format {

namespace format5 {

struct ShardReport {
  std::uint8_t shard = 0;
  Report report;
};

struct CutCommand {
  WallTime time = 0;
  std::vector<ShardReport> reports;
};

template <class StoredSettings>
struct Creation {
  WallTime time = 0;
  std::string name;
  StoredSettings settings;
  std::uint64_t expected_version = 0;
  HashKey hash_key{};
  std::uint8_t shard_count = 0;
  std::uint32_t id_offset = 0;
};
using CreateCommand = Creation<Settings>;

struct ControlCommand {
  WallTime time = 0;
  SaleId sale_id = 0;
  SaleAction action = SaleAction::kPause;
  std::uint64_t expected_version = 0;
};

struct EditCommand {
  WallTime time = 0;
  SaleId sale_id = 0;
  Edit edit;
  std::uint64_t expected_version = 0;
};

struct ScheduleCommand {
  WallTime time = 0;
};
struct AlarmCommand {
  SaleId sale_id = 0;
};
struct FailSaleCommand {
  SaleId sale_id = 0;
};
struct FailDirectoryCommand {
  std::uint64_t seen_version = 0;
};
struct TickCommand {};
struct PublishOffersCommand {
  SaleId sale_id = 0;
};

struct ShardReturns {
  std::uint8_t shard = 0;
  SaleId sale_id = 0;
  std::uint64_t logged_assignment_count = 0;
  std::uint64_t first_return = 0;
  std::vector<SeatNumber> returns;
};

struct TransferCommand {
  std::vector<ShardReturns> reports;
};

struct ChangeCommand {
  std::uint8_t shard = 0;
  std::vector<Change> changes;
};

}  // namespace format5

namespace format4 {

struct EditCommand {
  format5::EditCommand edit;
};
struct TransferCommand {
  format5::TransferCommand transfer;
};

}  // namespace format4

namespace format3 {

struct CreateCommand {
  format5::CreateCommand creation;
};
struct ControlCommand {
  format5::ControlCommand control;
};
struct EditCommand {
  format5::EditCommand edit;
};

}  // namespace format3

namespace format2 {

struct Settings {
  SeatCount capacity = 0;
  Quantity max_quantity = 1;
  std::optional<WallTime> opens_at;
  std::optional<WallTime> closes_at;
  std::uint32_t hold_seconds = 0;
  SeatCount waitlist_capacity = 0;
};

using CreateCommand = format5::Creation<Settings>;

struct ControlCommand {
  format5::ControlCommand control;
};

struct EditCommand {
  WallTime time = 0;
  SaleId sale_id = 0;
  std::optional<SeatCount> capacity;
  std::optional<Quantity> max_quantity;
  std::optional<std::optional<WallTime>> opens_at;
  std::optional<std::optional<WallTime>> closes_at;
  std::optional<std::uint32_t> hold_seconds;
  std::optional<SeatCount> waitlist_capacity;
  std::uint64_t expected_version = 0;
};

struct TransferCommand {
  format5::TransferCommand transfer;
};

}  // namespace format2

namespace format1 {

struct Settings {
  SeatCount capacity = 0;
  Quantity max_quantity = 1;
  std::optional<WallTime> opens_at;
};

using CreateCommand = format5::Creation<Settings>;

struct CutCommand {
  format5::CutCommand cut;
};

}  // namespace format1

using LegacyCommand =
    std::variant<format1::CutCommand, format1::CreateCommand, format2::ControlCommand,
                 format5::ScheduleCommand, format5::AlarmCommand, format5::FailSaleCommand,
                 format5::FailDirectoryCommand, format5::TickCommand, format5::CutCommand,
                 format2::CreateCommand, format2::EditCommand, format2::TransferCommand,
                 format5::PublishOffersCommand, format3::ControlCommand, format3::CreateCommand,
                 format3::EditCommand, format4::TransferCommand, format5::ControlCommand,
                 format5::CreateCommand, format4::EditCommand, format5::TransferCommand,
                 format5::EditCommand, format5::ChangeCommand>;

[[nodiscard]] inline Settings convert_settings(const Settings& settings) { return settings; }
[[nodiscard]] inline Settings convert_settings(const format2::Settings& settings) {
  return {settings.capacity,  settings.max_quantity, settings.opens_at,
          settings.closes_at, settings.hold_seconds, settings.waitlist_capacity};
}
[[nodiscard]] inline Settings convert_settings(const format1::Settings& settings) {
  return {settings.capacity, settings.max_quantity, settings.opens_at};
}

// Returns the command with the effect of `entry`, an encoded LegacyCommand. The result points into
// `storage`. Throws DecodeError.
[[nodiscard]] Command convert_legacy_command(ByteView entry, Bytes& storage);

}  // namespace tallytree::root_format
