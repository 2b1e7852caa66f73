#include "loadtest/load/traffic_model.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "loadtest/load/run_context.h"

namespace tallytree {

std::vector<double> create_zipf_weights(std::size_t count, double skew) {
  std::vector<double> weights;
  double sum = 0;
  for (std::size_t rank = 1; rank <= count; ++rank) {
    sum += weights.emplace_back(std::pow(static_cast<double>(rank), -skew));
  }
  for (double& weight : weights) {
    weight /= sum;
  }
  return weights;
}

std::vector<SeatCount> list_capacities(const SaleOptions& options) {
  std::vector<double> sizes(options.count);
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    // Multiples of the golden ratio spread the exponents of any range of indexes evenly.
    sizes[index] = std::pow(options.capacity_ratio,
                            std::fmod(static_cast<double>(index) * std::numbers::phi, 1.0));
  }
  const double mean_size = std::reduce(sizes.begin(), sizes.end()) / options.count;
  std::vector<SeatCount> capacities(sizes.size());
  std::ranges::transform(sizes, capacities.begin(), [&](double size) {
    return static_cast<SeatCount>(
        std::clamp<double>(std::round(options.capacity * size / mean_size), 1, kMaxCapacity));
  });
  return capacities;
}

TrafficModel::TrafficModel(const Scenario& scenario, std::uint16_t key_source)
    : traffic_(scenario.traffic),
      sales_(scenario.sales),
      tour_(scenario.tour),
      key_source_(key_source) {
  const std::vector<double> weights = create_zipf_weights(sales_.count, sales_.skew);
  double cumulative_weight = 0;
  for (std::uint32_t group = 0; group < sales_.opening_count; ++group) {
    std::vector<double> member_weights;
    for (std::size_t sale = group; sale < weights.size(); sale += sales_.opening_count) {
      cumulative_weight += member_weights.emplace_back(weights[sale]);
    }
    groups_.push_back({to_run_time(get_opening_time(scenario, group)), cumulative_weight,
                       boost::random::discrete_distribution<SaleIndex>(member_weights)});
  }
}

std::size_t TrafficModel::draw_group(FastRandom& random, RunTime time) const {
  const auto last_open = std::prev(std::ranges::upper_bound(groups_.begin() + 1, groups_.end(),
                                                            time, {}, &OpeningGroup::opening_time));
  const double weight = random.draw_fraction() * last_open->cumulative_weight;
  return static_cast<std::size_t>(std::ranges::upper_bound(groups_.begin(), last_open, weight, {},
                                                           &OpeningGroup::cumulative_weight) -
                                  groups_.begin());
}

}  // namespace tallytree
