// The commands that create, edit and control a tour.
#include <algorithm>
#include <utility>

#include "protocol/root/state/command_rules.h"
#include "protocol/storage/convert_fields.h"

namespace tallytree {
namespace {

using root_format::ControlTourCommand;
using root_format::CreateTourCommand;
using root_format::EditTourCommand;

// Storing a deletion can compact other records, so a pointer would not outlive a loop over them.
std::vector<SaleRecord> copy_tour_sales(const RootUpdate& update, TourId tour_id) {
  std::vector<SaleRecord> records;
  for (const SaleRecord* record : update.get_directory().list_tour_sales(tour_id)) {
    records.push_back(*record);
  }
  return records;
}

void store_settings(const RootUpdate& update, TourRecord tour) {
  update.data.settings_versions[tour.id] = update.get_next_version();
  update.store_tour(std::move(tour));
}

Status create_tour(const RootUpdate& update, const CreateTourCommand& command) {
  const TourTable& tours = update.get_directory().get_tours();
  const auto settings = convert_fields<TourSettings>(command.settings);
  if (const TourRecord* existing = tours.find_by_name(command.name)) {
    if (existing->state == TourState::kDeleted) {
      return Status::kTourExists;
    }
    if (existing->hash_key == command.hash_key) {
      // Another copy of this request has created the tour.
      return Status::kCreated;
    }
    if (existing->settings != settings) {
      return Status::kTourExists;
    }
    store_settings(update, *existing);
    return Status::kOk;
  }
  if (update.data.has_lost_commits) {
    return Status::kDataLoss;
  }
  if (tours.get_live_count() >= kMaxLiveTourCount ||
      tours.get_records().size() >= kMaxTourNameCount) {
    return Status::kTooManyTours;
  }
  store_settings(update, {.id = TourId(update.create_id(command.id_offset)),
                          .name = command.name,
                          .settings = settings,
                          .hash_key = command.hash_key,
                          .shard_count = command.shard_count});
  return Status::kCreated;
}

Status edit_tour(const RootUpdate& update, TourRecord tour, const EditTourCommand& command) {
  if (tour.state != TourState::kActive) {
    return tour.state == TourState::kDeleted ? Status::kUnknownTour : Status::kDataLoss;
  }
  const TourSettings settings =
      merge_tour_edit(tour.settings, convert_fields<TourEdit>(command.edit));
  if (settings != tour.settings &&
      (command.expected_version < update.data.settings_versions[tour.id] ||
       command.expected_version > tour.version)) {
    return Status::kVersionConflict;
  }
  tour.settings = settings;
  store_settings(update, std::move(tour));
  return Status::kOk;
}

Status control_tour(const RootUpdate& update, TourRecord tour, const ControlTourCommand& command) {
  const bool is_deletion = command.action == SaleAction::kDelete;
  if (tour.state == TourState::kDeleted) {
    return is_deletion ? Status::kOk : Status::kUnknownTour;
  }
  if (tour.state == TourState::kFailed && !is_deletion) {
    return Status::kDataLoss;
  }
  const std::vector<SaleRecord> sales = copy_tour_sales(update, tour.id);
  if (is_deletion && !std::ranges::all_of(sales, is_deletable)) {
    return Status::kInvalidState;
  }
  const auto is_changed = [&command](const SaleRecord& sale) {
    return is_changed_by_action(sale, command.action);
  };
  if (command.expected_version != tour.version &&
      (is_deletion || std::ranges::any_of(sales, is_changed))) {
    return Status::kVersionConflict;
  }
  for (const SaleRecord& sale : sales) {
    if (is_changed(sale)) {
      apply_action(update, sale, command.action, command.time);
    } else {
      // No copy of an earlier request to this sale may take effect afterwards.
      update.store_change(sale);
    }
  }
  tour.state = is_deletion ? TourState::kDeleted : tour.state;
  update.store_tour(std::move(tour));
  return Status::kOk;
}

template <class Command>
void change_tour(const RootUpdate& update, const Command& command,
                 Status (*execute)(const RootUpdate&, TourRecord, const Command&)) {
  // A gateway has seen this id committed, and a deleted tour keeps its record.
  const TourRecord* tour = update.get_directory().find_tour(command.tour_id);
  update.observer.handle_command_result(
      {tour == nullptr ? Status::kDataLoss : execute(update, *tour, command)});
}

}  // namespace

void apply_command(const RootUpdate& update, const CreateTourCommand& command) {
  update.observer.handle_command_result({create_tour(update, command)});
}

void apply_command(const RootUpdate& update, const EditTourCommand& command) {
  change_tour(update, command, edit_tour);
}

void apply_command(const RootUpdate& update, const ControlTourCommand& command) {
  change_tour(update, command, control_tour);
}

void fail_tour(const RootUpdate& update, TourId tour_id) {
  const TourRecord* stored = update.get_directory().find_tour(tour_id);
  if (stored == nullptr || stored->state != TourState::kActive) {
    return;
  }
  TourRecord tour = *stored;
  for (SaleRecord& sale : copy_tour_sales(update, tour_id)) {
    if (is_unfinished(sale)) {
      update.change_state(std::move(sale), SaleState::kFailed);
    }
  }
  tour.state = TourState::kFailed;
  update.store_tour(std::move(tour));
}

}  // namespace tallytree
