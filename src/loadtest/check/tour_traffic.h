// The customer, the options and the sale list of a generated key are functions of its id. Every
// attempt of a key therefore repeats them, and the checker knows them for each row of a ledger.
#pragma once

#include <algorithm>
#include <cstdint>

#include "loadtest/check/key_id.h"

namespace tallytree {

// The [tour] table of a scenario.
struct TourTraffic {
  bool is_enabled = false;
  // 0 disables each.
  std::uint32_t max_per_customer = 0;
  std::uint32_t max_claims_per_customer = 0;
  // This fraction of the keys belongs to bot_count customers. Every other customer has one key.
  double bot_fraction = 0;
  std::uint32_t bot_count = 1000;
  // Of the keys without a sale list.
  double waitlist_fraction = 0;
  // The keys whose min_quantity equals their quantity.
  double min_quantity_fraction = 0;
  double best_available_fraction = 0;
  std::uint32_t list_size = 4;

  friend bool operator==(const TourTraffic&, const TourTraffic&) = default;
};

// No generator thread has this source.
inline constexpr std::uint16_t kBotSource = 0xFFFF;

struct KeyTraits {
  // The key's own id, or kBotSource with the bot's index.
  KeyId customer;
  bool joins_waitlist = true;
  bool has_min_quantity = false;
  bool has_sale_list = false;

  [[nodiscard]] bool is_bot() const { return customer.source == kBotSource; }
};

[[nodiscard]] inline KeyTraits derive_key_traits(const TourTraffic& tour, KeyId key) {
  if (!tour.is_enabled) {
    return {key};
  }
  const std::uint64_t hash = hash_number(hash_number(pack_key(key)));
  // Each 16 bits of `hash` are one independent draw.
  const auto is_drawn = [hash](unsigned draw_index, double fraction) {
    return static_cast<std::uint16_t>(hash >> (16 * draw_index)) < fraction * 0x10000;
  };
  const bool has_sale_list = is_drawn(0, tour.best_available_fraction);
  const auto bot_index =
      static_cast<std::uint32_t>((hash_number(hash) >> 32U) * tour.bot_count >> 32U);
  return {is_drawn(1, tour.bot_fraction) ? KeyId{bot_index, kBotSource} : key,
          !has_sale_list && is_drawn(2, tour.waitlist_fraction),
          is_drawn(3, tour.min_quantity_fraction), has_sale_list};
}

// The indexes of consecutive sales.
struct SaleRange {
  std::size_t begin = 0;
  std::size_t end = 0;

  [[nodiscard]] bool contains(std::size_t sale) const { return sale >= begin && sale < end; }
};

// Returns the one sale list that has `sale`. The lists partition the sales.
[[nodiscard]] inline SaleRange get_sale_list(const TourTraffic& tour, std::size_t sale,
                                             std::size_t sale_count) {
  const std::size_t begin = sale - sale % tour.list_size;
  return {begin, std::min(begin + tour.list_size, sale_count)};
}

}  // namespace tallytree
