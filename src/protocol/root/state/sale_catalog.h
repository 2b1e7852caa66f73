#pragma once

#include <optional>
#include <set>
#include <utility>

#include "protocol/tree/sale_directory.h"

namespace tallytree {

// The root's SaleDirectory, and the indexes and totals that follow from its records.
class SaleCatalog {
 public:
  SaleCatalog() { directory_.advance_version(0); }

  void store_record(SaleRecord record);
  void store_offer(SaleId sale_id, std::uint64_t version, SeatCount offered_position) {
    directory_.advance_version(version);
    directory_.store_change({sale_id, version, offered_position});
  }
  void store_tour(const TourRecord& tour) {
    directory_.advance_version(tour.version);
    directory_.store_tour(tour);
  }
  void advance_version(std::uint64_t version) { directory_.advance_version(version); }

  [[nodiscard]] const SaleDirectory& get_directory() const { return directory_; }
  // Returns copies of the matching records, in the order of their last change.
  [[nodiscard]] std::vector<SaleRecord> list_records(bool (*is_match)(const SaleRecord&)) const;
  [[nodiscard]] bool has_open_sale() const { return open_sale_count_ > 0; }
  [[nodiscard]] std::size_t get_failed_sale_count() const { return failed_sale_count_; }
  // Returns the earliest time at which a ScheduleCommand opens or closes a sale.
  [[nodiscard]] std::optional<WallTime> get_next_scheduled_time() const {
    return schedule_.empty() ? std::nullopt : std::optional(schedule_.begin()->first);
  }
  // Returns the sale of that time. Precondition: there is one.
  [[nodiscard]] const SaleRecord& get_next_scheduled_sale() const {
    return *directory_.find_by_id(schedule_.begin()->second);
  }

 private:
  SaleDirectory directory_;
  // The opens_at of each scheduled sale, and the closes_at of each other unfinished one.
  std::set<std::pair<WallTime, SaleId>> schedule_;
  std::size_t open_sale_count_ = 0;
  std::size_t failed_sale_count_ = 0;
};

}  // namespace tallytree
