#include "protocol/wire/tour.h"

#include "base/node_id.h"

namespace tallytree {

TourSettings merge_tour_edit(TourSettings settings, const TourEdit& edit) {
  if (settings.max_per_customer == 0 && edit.max_per_customer.value_or(0) != 0 &&
      settings.max_claims_per_customer == 0) {
    settings.max_claims_per_customer = kDefaultClaimLimit;
  }
  return {edit.max_per_customer.value_or(settings.max_per_customer),
          edit.max_claims_per_customer.value_or(settings.max_claims_per_customer),
          edit.has_public_availability.value_or(settings.has_public_availability)};
}

bool is_valid_tour_settings(const TourSettings& settings) {
  return settings.max_per_customer <= kMaxCustomerLimit &&
         settings.max_claims_per_customer <= kMaxCustomerLimit;
}

bool is_valid_tour(const TourRecord& record) {
  return record.id != 0 && is_valid_sale_name(record.name) &&
         is_valid_tour_settings(record.settings) && record.state <= TourState::kDeleted &&
         record.shard_count >= 1 && record.shard_count <= kMaxShardCount;
}

}  // namespace tallytree
