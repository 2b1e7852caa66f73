// The structs of disk format 2 (release 0.2.0) that format 3 has replaced. They are decoded from
// old log entries and snapshots, and never written.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "protocol/wire/sale.h"

namespace tallytree::format2 {

struct SaleSettings {
  SeatCount capacity = 0;
  Quantity max_quantity = 1;
  std::optional<WallTime> opens_at;
  std::optional<WallTime> closes_at;
  std::uint32_t hold_seconds = 0;
  SeatCount waitlist_capacity = 0;
};

struct SaleRecord {
  SaleId id = 0;
  std::uint64_t version = 0;
  std::string name;
  SaleSettings settings;
  SaleState state = SaleState::kOpen;
  HashKey hash_key{};
  std::uint8_t shard_count = 0;
  std::vector<LedgerIndex> final_lengths;
  WallTime sealed_at = 0;
  bool has_alarm_fired = false;
  std::uint32_t opening_count = 0;
  bool has_granted_last_seat = false;
  SeatCount offered_position = 0;
  std::uint64_t control_version = 0;
};

// Its pause sets no paused_at. It therefore ends with the last seat, and is refused afterwards.
struct ControlCommand {
  WallTime time = 0;
  SaleId sale_id = 0;
  SaleAction action = SaleAction::kPause;
  std::uint64_t expected_version = 0;
};

// Its sale cannot extend its waitlist.
struct CreateCommand {
  WallTime time = 0;
  std::string name;
  SaleSettings settings;
  std::uint64_t expected_version = 0;
  HashKey hash_key{};
  std::uint8_t shard_count = 0;
  std::uint32_t id_offset = 0;
};

// It cannot change hold_seconds or waitlist_capacity after the opening, or add seats after the
// last.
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

[[nodiscard]] inline tallytree::SaleSettings migrate_settings(const SaleSettings& settings) {
  return {settings.capacity,  settings.max_quantity, settings.opens_at,
          settings.closes_at, settings.hold_seconds, settings.waitlist_capacity};
}

[[nodiscard]] inline tallytree::SaleRecord migrate_record(SaleRecord record) {
  return {.id = record.id,
          .version = record.version,
          .name = std::move(record.name),
          .settings = migrate_settings(record.settings),
          .state = record.state,
          .hash_key = record.hash_key,
          .shard_count = record.shard_count,
          .final_lengths = std::move(record.final_lengths),
          .sealed_at = record.sealed_at,
          .has_alarm_fired = record.has_alarm_fired,
          .opening_count = record.opening_count,
          .has_granted_last_seat = record.has_granted_last_seat,
          .offered_position = record.offered_position,
          .control_version = record.control_version};
}

}  // namespace tallytree::format2
