#include "protocol/root/state/edit_rules.h"

#include <array>
#include <boost/pfr/tuple_size.hpp>
#include <vector>

namespace tallytree {
namespace {

constexpr auto kFieldCount = static_cast<std::size_t>(SettingsField::kNone);
static_assert(boost::pfr::tuple_size_v<SaleSettings> == kFieldCount,
              "SettingsField and list_differences list the fields of SaleSettings, in their order");

std::vector<SettingsField> list_differences(const SaleSettings& left, const SaleSettings& right) {
  const std::array<bool, kFieldCount> differences = {
      left.capacity != right.capacity,         left.max_quantity != right.max_quantity,
      left.opens_at != right.opens_at,         left.closes_at != right.closes_at,
      left.hold_seconds != right.hold_seconds, left.waitlist_capacity != right.waitlist_capacity,
      left.first_seat != right.first_seat};
  std::vector<SettingsField> fields;
  for (std::size_t index = 0; index < kFieldCount; ++index) {
    if (differences.at(index)) {
      fields.push_back(static_cast<SettingsField>(index));
    }
  }
  return fields;
}

bool is_editable(const SaleRecord& record, SettingsField field, const SaleSettings& settings) {
  const bool is_scheduled = record.state == SaleState::kScheduled;
  const SaleSettings& current = record.settings;
  switch (field) {
    case SettingsField::kCapacity:
      return is_unfinished(record) &&
             (!record.has_granted_last_seat || current.waitlist_capacity != 0);
    case SettingsField::kOpensAt:
      return is_scheduled;
    case SettingsField::kClosesAt:
      return is_unfinished(record);
    case SettingsField::kHoldSeconds:
      return is_scheduled ||
             (is_unfinished(record) && current.hold_seconds != 0 && settings.hold_seconds != 0);
    case SettingsField::kWaitlistCapacity:
      return is_scheduled || (is_unfinished(record.state) && current.waitlist_capacity != 0 &&
                              record.can_extend_waitlist);
    case SettingsField::kQuantityLimit:
    case SettingsField::kFirstSeat:
    case SettingsField::kNone:
      break;
  }
  return false;
}

// Returns the rule that a change of `field` to its value in `settings` breaks.
std::optional<ConflictRule> find_broken_rule(const SaleRecord& record, SettingsField field,
                                             const SaleSettings& settings, WallTime time) {
  if (!is_editable(record, field, settings)) {
    return ConflictRule::kImmutable;
  }
  const SaleSettings& current = record.settings;
  if (record.state != SaleState::kScheduled &&
      ((field == SettingsField::kCapacity && settings.capacity < current.capacity) ||
       (field == SettingsField::kWaitlistCapacity &&
        settings.waitlist_capacity < current.waitlist_capacity))) {
    return ConflictRule::kCannotDecrease;
  }
  if (field == SettingsField::kCapacity && !has_valid_seat_numbers(settings)) {
    return ConflictRule::kSeatOutOfRange;
  }
  if ((field == SettingsField::kOpensAt && settings.opens_at <= time) ||
      (field == SettingsField::kClosesAt && has_time_passed(settings.closes_at, time))) {
    return ConflictRule::kNotInFuture;
  }
  return std::nullopt;
}

// Returns the first optional setting that `current` enables and `requested` disables.
std::optional<SettingsField> find_removed_setting(const SaleSettings& current,
                                                  const SaleSettings& requested) {
  if (current.closes_at && !requested.closes_at) {
    return SettingsField::kClosesAt;
  }
  if (current.hold_seconds != 0 && requested.hold_seconds == 0) {
    return SettingsField::kHoldSeconds;
  }
  if (current.waitlist_capacity != 0 && requested.waitlist_capacity == 0) {
    return SettingsField::kWaitlistCapacity;
  }
  return std::nullopt;
}

}  // namespace

std::optional<SaleConflict> find_edit_conflict(const SaleRecord& record,
                                               const SaleSettings& settings, WallTime time) {
  for (const SettingsField field : list_differences(record.settings, settings)) {
    if (const auto rule = find_broken_rule(record, field, settings, time)) {
      return SaleConflict{*rule, field, get_seat_state(record), record.settings};
    }
  }
  // The opens_at of a sale that has opened, possibly early, constrains nothing.
  if (record.state == SaleState::kScheduled && !has_ordered_times(settings)) {
    const bool is_opening_edit = settings.closes_at == record.settings.closes_at;
    return SaleConflict{ConflictRule::kTimesOutOfOrder,
                        is_opening_edit ? SettingsField::kOpensAt : SettingsField::kClosesAt,
                        record.state, record.settings};
  }
  return std::nullopt;
}

bool is_edit_of_running_holds(const SaleRecord& record, const SaleSettings& settings) {
  const SaleSettings& current = record.settings;
  return record.state != SaleState::kScheduled &&
         (settings.hold_seconds != current.hold_seconds ||
          settings.waitlist_capacity != current.waitlist_capacity ||
          (record.has_granted_last_seat && settings.capacity != current.capacity));
}

std::optional<SaleConflict> find_repetition_conflict(const SaleRecord& record,
                                                     const SaleSettings& settings, WallTime time) {
  if (record.state == SaleState::kDeleted) {
    return SaleConflict{.state = record.state};
  }
  if (const auto conflict = find_edit_conflict(record, settings, time)) {
    return conflict;
  }
  if (const auto field = find_removed_setting(record.settings, settings)) {
    return SaleConflict{ConflictRule::kNeedsEdit, *field, get_seat_state(record), record.settings};
  }
  if (record.state == SaleState::kScheduled || settings == record.settings) {
    return std::nullopt;
  }
  return SaleConflict{ConflictRule::kNeedsEdit, list_differences(record.settings, settings).front(),
                      get_seat_state(record), record.settings};
}

}  // namespace tallytree
