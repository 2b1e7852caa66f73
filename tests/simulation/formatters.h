// fmt formatters for the production types that traces and violations name.
#pragma once

#include <fmt/format.h>

#include <array>
#include <string_view>

#include "base/node_id.h"
#include "protocol/wire/sale.h"

namespace tallytree::simulation {

inline std::string_view get_status_name(Status status) {
  static constexpr auto kNames = std::to_array<std::string_view>({"ok",
                                                                  "created",
                                                                  "granted",
                                                                  "sold_out",
                                                                  "closed",
                                                                  "voided",
                                                                  "not_open",
                                                                  "key_reused",
                                                                  "unknown_sale",
                                                                  "sale_exists",
                                                                  "no_seat",
                                                                  "no_seat_final",
                                                                  "invalid_quantity",
                                                                  "invalid_state",
                                                                  "too_many_sales",
                                                                  "version_conflict",
                                                                  "data_loss",
                                                                  "waitlisted",
                                                                  "released",
                                                                  "expired",
                                                                  "confirmed",
                                                                  "hold_mismatch",
                                                                  "no_holds",
                                                                  "memory_full",
                                                                  "too_many_voids",
                                                                  "customer_limit",
                                                                  "untagged_key",
                                                                  "sale_not_in_tour",
                                                                  "unknown_tour",
                                                                  "tour_exists",
                                                                  "too_many_tours",
                                                                  "cursor_expired",
                                                                  "wrong_shard",
                                                                  "skip_conflict",
                                                                  "indeterminate",
                                                                  "overloaded",
                                                                  "unavailable"});
  static_assert(kNames.size() == static_cast<std::size_t>(Status::kUnavailable) + 1);
  return kNames.at(static_cast<std::size_t>(status));
}

}  // namespace tallytree::simulation

template <>
struct fmt::formatter<tallytree::NodeId> : fmt::formatter<std::string_view> {
  auto format(tallytree::NodeId id, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(tallytree::format_node_id(id), context);
  }
};

template <>
struct fmt::formatter<tallytree::Status> : fmt::formatter<std::string_view> {
  auto format(tallytree::Status status, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(tallytree::simulation::get_status_name(status),
                                                    context);
  }
};

template <>
struct fmt::formatter<tallytree::Duration> : fmt::formatter<std::string_view> {
  static auto format(tallytree::Duration duration, fmt::format_context& context) {
    return fmt::format_to(context.out(), "{:.3f} ms", static_cast<double>(duration.count()) / 1e6);
  }
};
