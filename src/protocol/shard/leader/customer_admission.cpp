#include "protocol/shard/leader/customer_admission.h"

namespace tallytree {

TourLogger::TourLogger(const SaleDirectory& directory, const ShardState& state,
                       EntryBuilder& entries)
    : directory_(directory), state_(state), entries_(entries) {
  for (const auto& [sale_id, ledger] : state.get_ledgers()) {
    if (ledger->is_in_tour && ledger->is_deletion_prepared) {
      prepared_sales_.insert(sale_id);
    }
  }
}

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

bool TourLogger::may_count_deleted_sale(TourId tour_id, bool is_directory_confirmed) {
  for (auto position = prepared_sales_.begin(); position != prepared_sales_.end();) {
    const SaleRecord* record = directory_.find_by_id(*position);
    const bool is_deleted = record != nullptr && record->state == SaleState::kDeleted;
    if (is_deleted && state_.find_ledger(*position) == nullptr) {
      prepared_sales_.erase(position++);
    } else if (is_deleted ||
               (!is_directory_confirmed && (record == nullptr || record->tour_id == tour_id))) {
      return true;
    } else {
      ++position;
    }
  }
  return false;
}

void TourLogger::log_limits(const TourRecord& tour) {
  const CustomerLimits limits = get_customer_limits(tour);
  if (const auto [entry, is_new] = proposed_limits_.try_emplace(tour.id, limits);
      is_new || std::exchange(entry->second, limits) != limits) {
    entries_.append_deferrable(SetTourLimits{tour.id, tour.version, limits});
  }
}

}  // namespace tallytree
