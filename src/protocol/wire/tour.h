// A tour is a set of sales that share their shards, their hash key and a limit per customer.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/wire/sale.h"

namespace tallytree {

inline constexpr std::size_t kMaxCustomerTagSize = 64;
// Of max_per_customer and of max_claims_per_customer.
inline constexpr std::uint32_t kMaxCustomerLimit = 10'000;
inline constexpr std::uint32_t kDefaultClaimLimit = 10;
inline constexpr std::size_t kMaxLiveTourCount = 10'000;
// Includes deleted tours, whose names are never reused.
inline constexpr std::size_t kMaxTourNameCount = 100'000;

// The root stores it as root_format::TourSettings.
struct TourSettings {
  // In seats, and in keys that have got seats or a position. 0 disables each.
  std::uint32_t max_per_customer = 0;
  std::uint32_t max_claims_per_customer = 0;
  bool has_public_availability = false;

  friend bool operator==(const TourSettings&, const TourSettings&) = default;
};

// New values for some of a tour's settings; nullopt keeps the current one. The root stores it as
// root_format::TourEdit.
struct TourEdit {
  std::optional<std::uint32_t> max_per_customer;
  std::optional<std::uint32_t> max_claims_per_customer;
  std::optional<bool> has_public_availability;

  friend bool operator==(const TourEdit&, const TourEdit&) = default;
};

enum class TourState : std::uint8_t {
  kActive,
  kFailed,  // One of its sales has lost committed data, so the customers' counts may be wrong.
  kDeleted,
};

// The root's replicated description of a tour. Every node holds a copy in its SaleDirectory.
struct TourRecord {
  TourId id = 0;
  // The directory version of the last change, or of the last accepted admin request to the tour or
  // to one of its sales.
  std::uint64_t version = 0;
  std::string name;
  TourSettings settings;
  TourState state = TourState::kActive;
  // Those of each of its sales.
  HashKey hash_key{};
  std::uint8_t shard_count = 0;
  // Each shard has committed a MarkDeletion for each of these, unless it has lost commits.
  std::uint32_t deleted_sale_count = 0;
};

// Returns the text between the leading { of `key` and its first }. The result is empty unless that
// is 1 to kMaxCustomerTagSize characters without a brace.
[[nodiscard]] inline std::string_view find_customer_tag(std::string_view key) {
  if (!key.starts_with('{')) {
    return {};
  }
  const std::string_view window = key.substr(1, kMaxCustomerTagSize + 1);
  const std::string_view tag = window.substr(0, window.find('}'));
  return tag.size() == window.size() || tag.find('{') != std::string_view::npos ? std::string_view()
                                                                                : tag;
}

// Returns the shard of `key`. In a tour, the customer's tag alone selects it.
[[nodiscard]] inline std::uint8_t select_key_shard(const SaleRecord& record, std::string_view key) {
  return select_shard(
      hash_claim_key(record.hash_key, record.tour_id == 0 ? key : find_customer_tag(key)),
      record.shard_count);
}

// Sets what the first settings with hold_seconds imply for a sale in a tour. Its claims join the
// waitlist only on request, so the positions need no limit.
inline void add_tour_defaults(SaleEdit& edit) {
  if (edit.hold_seconds.value_or(0) != 0 && !edit.waitlist_capacity) {
    edit.waitlist_capacity = kMaxWaitlistCapacity;
  }
}

// An edit that enables max_per_customer also enables max_claims_per_customer, unless it states it.
[[nodiscard]] TourSettings merge_tour_edit(TourSettings settings, const TourEdit& edit);
[[nodiscard]] bool is_valid_tour_settings(const TourSettings& settings);
[[nodiscard]] bool is_valid_tour(const TourRecord& record);

}  // namespace tallytree
