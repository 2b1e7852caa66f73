#pragma once

#include <boost/random/discrete_distribution.hpp>
#include <vector>

#include "loadtest/check/history.h"
#include "loadtest/load/arrival_process.h"
#include "loadtest/load/scenario.h"

namespace tallytree {

// Returns `count` descending weights that sum to 1; rank r, from 1, is proportional to r^-skew.
[[nodiscard]] std::vector<double> create_zipf_weights(std::size_t count, double skew);
// Returns each sale's capacity. They are log-uniform, and unrelated to the sales' popularity.
[[nodiscard]] std::vector<SeatCount> list_capacities(const SaleOptions& options);

// Draws the sale, key and quantity of each request of one thread.
class TrafficModel {
 public:
  TrafficModel(const Scenario& scenario, std::uint16_t key_source);

  // Returns one of the sales that have opened by `time`.
  [[nodiscard]] SaleIndex draw_sale(FastRandom& random, RunTime time) const {
    if (sales_.count == 1) {
      return 0;
    }
    const std::size_t group = groups_.size() == 1 ? 0 : draw_group(random, time);
    return static_cast<SaleIndex>(group + groups_.size() * groups_[group].members(random));
  }

  [[nodiscard]] ClaimRecord draw_claim(FastRandom& random, RunTime time) {
    ClaimRecord claim{.scheduled_at = time, .sale = draw_sale(random, time)};
    if (random.draw_boolean(traffic_.hot_key_fraction)) {
      claim.key_source = kHotKeySource;
      claim.key_index =
          claim.sale * traffic_.hot_key_count + random.draw_below(traffic_.hot_key_count);
    } else {
      claim.key_source = key_source_;
      claim.key_index = next_key_index_++;
    }
    // A function of the key, so that all threads send a hot key with the same quantity.
    if (sales_.max_quantity > 1) {
      claim.quantity = static_cast<Quantity>(1 + claim.key_index % sales_.max_quantity);
    }
    claim.has_sale_list = derive_key_traits(tour_, get_key_id(claim)).has_sale_list ? 1 : 0;
    if (claim.has_sale_list != 0) {
      claim.sale = static_cast<SaleIndex>(get_sale_list(tour_, claim.sale, sales_.count).begin);
    }
    return claim;
  }

 private:
  // The sales that open together.
  struct OpeningGroup {
    RunTime opening_time = 0;
    // Of this group and the earlier ones.
    double cumulative_weight = 0;
    boost::random::discrete_distribution<SaleIndex> members;
  };

  [[nodiscard]] std::size_t draw_group(FastRandom& random, RunTime time) const;

  TrafficOptions traffic_;
  SaleOptions sales_;
  TourTraffic tour_;
  std::vector<OpeningGroup> groups_;
  std::uint16_t key_source_;
  std::uint32_t next_key_index_ = 0;
};

}  // namespace tallytree
