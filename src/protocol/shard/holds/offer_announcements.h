#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <utility>

#include "protocol/wire/sale.h"

namespace tallytree {

// Tracks up to which position a gateway has sent each sale's `offered` event. A shard gets its
// directory from the root, so its own record says nothing about that.
class OfferAnnouncements {
 public:
  void record_sale(const SaleRecord& record) {
    if (record.offered_position > 0 && record.offered_position > positions_[record.id]) {
      pending_positions_.try_emplace({record.version, record.id}, record.offered_position);
    }
  }
  void remove_sale(SaleId sale_id) { positions_.erase(sale_id); }

  // Calls handle_change(sale_id) for each position that a gateway with `directory_version` has
  // announced since the last call.
  template <class Handler>
  void advance_version(std::uint64_t directory_version, Handler&& handle_change) {
    while (!pending_positions_.empty() &&
           pending_positions_.begin()->first.first <= directory_version) {
      const auto entry = pending_positions_.extract(pending_positions_.begin());
      const SaleId sale_id = entry.key().second;
      if (const auto position = positions_.find(sale_id); position != positions_.end()) {
        position->second = entry.mapped();
        handle_change(sale_id);
      }
    }
  }

  [[nodiscard]] SeatCount get_position(SaleId sale_id) const {
    const auto position = positions_.find(sale_id);
    return position == positions_.end() ? 0 : position->second;
  }

 private:
  boost::unordered_flat_map<SaleId, SeatCount> positions_;
  // By the version of the record, then its id.
  std::map<std::pair<std::uint64_t, SaleId>, SeatCount> pending_positions_;
};

}  // namespace tallytree
