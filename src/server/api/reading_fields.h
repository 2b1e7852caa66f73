#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <string_view>

#include "protocol/gateway/client_port.h"

namespace tallytree {

struct CountField {
  std::string_view name;
  std::uint64_t value;
};

using CountFields = boost::container::static_vector<CountField, 24>;

// Adds nothing for a sale without holds.
inline void add_hold_settings(const SaleSettings& settings, CountFields& fields) {
  if (has_holds(settings)) {
    fields.push_back({"hold_seconds", settings.hold_seconds});
    fields.push_back({"waitlist_capacity", settings.waitlist_capacity});
  }
}

// Returns the fields of a read that follow sale, sale_id and state.
inline CountFields list_count_fields(const SaleReading& reading) {
  CountFields fields = {
      {"capacity", reading.settings.capacity},
      {"count", reading.granted - reading.gaps},
      {"granted", reading.granted},
      {"gaps", reading.gaps},
      {"unconfirmed", reading.unconfirmed},
      {"remaining", reading.settings.capacity - reading.granted - reading.added_count},
      {"max_quantity", reading.settings.max_quantity},
      {"first_seat", reading.settings.first_seat},
      {"voided", reading.holds[HoldStatus::kVoided]}};
  add_hold_settings(reading.settings, fields);
  if (has_holds(reading.settings)) {
    using enum HoldStatus;
    for (const HoldStatus status : {kHeld, kConfirmed, kOffered, kWaiting, kReleased, kExpired}) {
      fields.push_back({format_hold_status(status), reading.holds[status]});
    }
    fields.push_back({"added", reading.added_count});
    fields.push_back(
        {"returned", reading.granted + reading.added_count - reading.holds.get_live_count()});
    fields.push_back({"positions", reading.holds.position_count});
    fields.push_back({"through_position", reading.offered_position});
  }
  fields.push_back({"shard_count", reading.shard_count});
  return fields;
}

struct TimeField {
  std::string_view name;
  std::optional<WallTime> value;
};

// Returns the last fields of a read and of a sale.
inline boost::container::static_vector<TimeField, 3> list_time_fields(
    const SaleSettings& settings, std::optional<WallTime> paused_at) {
  boost::container::static_vector<TimeField, 3> fields = {{"opens_at", settings.opens_at},
                                                          {"closes_at", settings.closes_at}};
  if (has_holds(settings)) {
    fields.push_back({"paused_at", paused_at});
  }
  return fields;
}

}  // namespace tallytree
