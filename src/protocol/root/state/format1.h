// The structs of disk format 1 (release 0.1.0) that format 2 has replaced. They are decoded from
// old log entries and snapshots, and never written.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/wire/sale.h"

namespace tallytree::format1 {

struct SaleSettings {
  SeatCount capacity = 0;
  Quantity max_quantity = 1;
  std::optional<WallTime> opens_at;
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
};

// For a scheduled sale, it can change only opens_at, and opens the sale if that is not after
// `time`.
struct CreateCommand {
  WallTime time = 0;
  std::string name;
  SaleSettings settings;
  std::uint64_t expected_version = 0;
  HashKey hash_key{};
  std::uint8_t shard_count = 0;
  std::uint32_t id_offset = 0;
};

[[nodiscard]] inline tallytree::SaleSettings migrate_settings(const SaleSettings& settings) {
  return {.capacity = settings.capacity,
          .max_quantity = settings.max_quantity,
          .opens_at = settings.opens_at};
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
          .has_granted_last_seat = record.has_alarm_fired || record.state == SaleState::kSealed,
          .control_version = record.version};
}

}  // namespace tallytree::format1
