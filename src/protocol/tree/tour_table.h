#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <string_view>

#include "protocol/tree/shard_count_histogram.h"
#include "protocol/wire/tour.h"

namespace tallytree {

// The tours of a SaleDirectory. A pointer to a record shows its later versions, and stays valid
// until erase_tour.
class TourTable {
 public:
  [[nodiscard]] const TourRecord* find_by_id(TourId id) const;
  [[nodiscard]] const TourRecord* find_by_name(std::string_view name) const;
  // Returns the records in the order of their last change.
  [[nodiscard]] const std::map<std::uint64_t, const TourRecord*>& get_records() const {
    return by_version_;
  }
  [[nodiscard]] std::size_t get_live_count() const { return live_count_; }
  // Returns the highest shard_count of the tours that are not deleted, or 0.
  [[nodiscard]] std::uint8_t get_used_shard_count() const { return shard_counts_.get_maximum(); }

  // Returns false if the table has this version or a later one, or the tour's deletion.
  bool store_tour(const TourRecord& record);
  // Precondition: the table has the tour, which is deleted.
  void erase_tour(TourId id);

 private:
  void remove_from_indexes(const TourRecord& record);

  boost::unordered_flat_map<TourId, std::unique_ptr<TourRecord>> by_id_;
  boost::unordered_flat_map<std::string_view, const TourRecord*> by_name_;
  std::map<std::uint64_t, const TourRecord*> by_version_;
  std::size_t live_count_ = 0;
  ShardCountHistogram shard_counts_;
};

}  // namespace tallytree
