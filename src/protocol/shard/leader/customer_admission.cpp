#include "protocol/shard/leader/customer_admission.h"

namespace tallytree {

void TourLogger::log_sale(SaleId sale_id, const TourRecord& tour) {
  log_limits(tour);
  entries_.append_deferrable(JoinTour{sale_id, tour.id});
}

void TourLogger::handle_tour_change(const TourRecord& tour) {
  const bool is_used = proposed_limits_.contains(tour.id);
  if (tour.state != TourState::kDeleted) {
    if (is_used) {
      log_limits(tour);
    }
  } else if (is_used || state_.get_tours().contains(tour.id)) {
    proposed_limits_.erase(tour.id);
    entries_.append_urgent(DeleteTour{tour.id});
  }
}

void TourLogger::log_deletions() {
  for (const auto& [tour_id, table] : state_.get_tours()) {
    if (const TourRecord* tour = directory_.find_tour(tour_id)) {
      handle_tour_change(*tour);
    }
  }
}

bool TourLogger::has_lost_counts(const SaleRecord& record) const {
  const TourRecord* tour = directory_.find_tour(record.tour_id);
  if (tour == nullptr || tour->state != TourState::kActive) {
    return false;
  }
  const auto table = state_.get_tours().find(tour->id);
  return tour->deleted_sale_count >
         (table != state_.get_tours().end() ? table->second->get_deletion_count() : 0);
}

void TourLogger::log_limits(const TourRecord& tour) {
  const CustomerLimits limits = get_customer_limits(tour);
  if (const auto [entry, is_new] = proposed_limits_.try_emplace(tour.id, limits);
      is_new || std::exchange(entry->second, limits) != limits) {
    entries_.append_deferrable(SetTourLimits{tour.id, tour.version, limits});
  }
}

}  // namespace tallytree
