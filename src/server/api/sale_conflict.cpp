#include "server/api/sale_conflict.h"

#include <fmt/format.h>

#include <array>
#include <boost/pfr/core.hpp>

#include "server/api/errors.h"
#include "server/api/timestamp.h"

namespace tallytree {
namespace {

std::string_view get_field_name(SettingsField field) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"capacity", "max_quantity", "opens_at", "closes_at",
                                       "hold_seconds", "waitlist_capacity", "first_seat"});
  static_assert(kNames.size() == static_cast<std::size_t>(SettingsField::kNone));
  return kNames.at(static_cast<std::size_t>(field));
}

std::string format_setting(std::uint32_t number) { return std::to_string(number); }

std::string format_setting(std::optional<WallTime> time) {
  return std::string(time ? format_timestamp(*time) : "null");
}

// Returns a clause such as "the sale is open with capacity 5".
std::string describe_sale(const SaleConflict& conflict) {
  std::string text = fmt::format("the sale is {}", format_sale_state(*conflict.state));
  boost::pfr::for_each_field(conflict.settings, [&]<class T>(const T& value, std::size_t index) {
    if (index == static_cast<std::size_t>(conflict.field)) {
      using Formatted = std::conditional_t<std::is_integral_v<T>, std::uint32_t, T>;
      text += fmt::format(" with {} {}", get_field_name(conflict.field),
                          format_setting(Formatted{value}));
    }
  });
  return text;
}

std::string describe_rule(const SaleConflict& conflict) {
  if (conflict.rule == ConflictRule::kOtherTour) {
    return "its tour differs from that of the request, and never changes";
  }
  if (conflict.field == SettingsField::kNone) {
    if (conflict.state == SaleState::kSealed) {
      return "its last seat is granted, which does not allow this action";
    }
    if (conflict.state == SaleState::kSoldOut && has_holds(conflict.settings)) {
      return "that state does not allow this action; a sale with holds can be deleted only after "
             "`sale close` (POST /v1/sales/{sale}/close)";
    }
    return conflict.state == SaleState::kDeleted ? "its name cannot be used again"
                                                 : "that state does not allow this action";
  }
  const std::string_view name = get_field_name(conflict.field);
  switch (conflict.rule) {
    case ConflictRule::kImmutable:
    case ConflictRule::kOtherTour:
      break;
    case ConflictRule::kCannotDecrease:
      return fmt::format("{} cannot decrease after the opening", name);
    case ConflictRule::kNotInFuture:
      return fmt::format(
          "{0} must be in the future; to {1} the sale now, use `sale {1}` "
          "(POST /v1/sales/{{sale}}/{1})",
          name, conflict.field == SettingsField::kOpensAt ? "open" : "close");
    case ConflictRule::kTimesOutOfOrder:
      return std::string(kTimesOutOfOrder);
    case ConflictRule::kSeatOutOfRange:
      return std::string(kSeatOutOfRange);
    case ConflictRule::kTooFewPositions:
      return fmt::format(
          "seats that are added after the last one go to the waitlist, which has {} unused "
          "positions",
          conflict.unused_position_count);
    case ConflictRule::kNeedsWaitlistCapacity:
      return std::string(kMissingWaitlistCapacity);
    case ConflictRule::kNeedsEdit:
      if (conflict.state == SaleState::kScheduled) {
        return fmt::format(
            "a repeated creation cannot remove {0}; include {0}, or use `sale edit` "
            "(PATCH /v1/sales/{{sale}})",
            name);
      }
      return fmt::format("to change {}, use `sale edit` (PATCH /v1/sales/{{sale}})", name);
  }
  if (conflict.field == SettingsField::kQuantityLimit ||
      conflict.field == SettingsField::kFirstSeat) {
    return fmt::format("{} never changes", name);
  }
  if (conflict.state < SaleState::kClosed && conflict.field == SettingsField::kHoldSeconds) {
    return "hold_seconds cannot change to or from 0 after the opening";
  }
  if (conflict.state < SaleState::kClosed && conflict.field == SettingsField::kWaitlistCapacity) {
    return "waitlist_capacity cannot change from 0, after the last position, or in a sale that "
           "0.2.0 created";
  }
  return fmt::format(
      "{} cannot change {}", name,
      conflict.state == SaleState::kSealed ? "after the last seat" : "in that state");
}

}  // namespace

std::string describe_conflict(const SaleConflict& conflict) {
  return conflict.state ? fmt::format("{}; {}", describe_sale(conflict), describe_rule(conflict))
                        : fmt::format("{} of a new sale must be in the future",
                                      get_field_name(conflict.field));
}

std::string format_conflict_members(const SaleConflict& conflict) {
  std::string members;
  if (conflict.state) {
    members += fmt::format(R"(,"state":"{}")", format_sale_state(*conflict.state));
  }
  if (conflict.field != SettingsField::kNone) {
    members += fmt::format(R"(,"field":"{}")", get_field_name(conflict.field));
  }
  return members;
}

}  // namespace tallytree
