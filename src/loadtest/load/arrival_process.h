#pragma once

#include <boost/random/exponential_distribution.hpp>
#include <cmath>
#include <cstdint>
#include <limits>
#include <vector>

#include "loadtest/check/history.h"
#include "loadtest/load/scenario.h"

namespace tallytree {

// SplitMix64, a uniform random bit generator with one word of state.
class FastRandom {
 public:
  using result_type = std::uint64_t;  // NOLINT(readability-identifier-naming)

  explicit FastRandom(std::uint64_t seed) : state_(seed) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }

  result_type operator()() {
    std::uint64_t value = state_ += 0x9E3779B97F4A7C15U;
    value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9U;
    value = (value ^ (value >> 27U)) * 0x94D049BB133111EBU;
    return value ^ (value >> 31U);
  }

  // Returns a value from 0 to `bound` - 1, or 0 if `bound` is 0.
  std::uint32_t draw_below(std::uint32_t bound) {
    return static_cast<std::uint32_t>((((*this)() >> 32U) * bound) >> 32U);
  }

  // Returns a value from 0 up to, but not including, 1.
  double draw_fraction() { return static_cast<double>((*this)() >> 11U) * 0x1p-53; }

  bool draw_boolean(double probability) { return probability > 0 && draw_fraction() < probability; }

 private:
  std::uint64_t state_;
};

// A Poisson process whose rate is `share` times the rate of `phases`, which must outlive it.
class ArrivalProcess {
 public:
  ArrivalProcess(const std::vector<LoadPhase>& phases, double share, FastRandom& random)
      : phases_(&phases), mean_step_(1 / share), phase_index_(share > 0 ? 0 : phases.size()) {
    draw_next_arrival(random);
  }

  // Returns kNoTime after the last arrival.
  [[nodiscard]] RunTime get_next_time() const { return next_time_; }

  // Steps through the expected request count of all gateways, and inverts that function of time.
  void draw_next_arrival(FastRandom& random) {
    position_ += boost::random::exponential_distribution<double>()(random) * mean_step_;
    for (; phase_index_ < phases_->size(); ++phase_index_) {
      const LoadPhase& phase = (*phases_)[phase_index_];
      const double request_count = phase.seconds * (phase.start_rate + phase.end_rate) / 2;
      if (position_ < request_count) {
        next_time_ = static_cast<RunTime>((phase_start_ + find_offset(phase)) * kRunTimePerSecond);
        return;
      }
      position_ -= request_count;
      phase_start_ += phase.seconds;
    }
    next_time_ = kNoTime;
  }

 private:
  // Solves start_rate * t + slope * t^2 / 2 = position_ for t.
  [[nodiscard]] double find_offset(const LoadPhase& phase) const {
    if (phase.start_rate == phase.end_rate) {
      return position_ / phase.start_rate;
    }
    const double slope = (phase.end_rate - phase.start_rate) / phase.seconds;
    const double rate =
        std::sqrt(std::max(1e-18, phase.start_rate * phase.start_rate + 2 * slope * position_));
    return 2 * position_ / (phase.start_rate + rate);
  }

  const std::vector<LoadPhase>* phases_;
  double mean_step_;
  std::size_t phase_index_;
  double phase_start_ = 0;
  double position_ = 0;  // Within the current phase.
  RunTime next_time_ = kNoTime;
};

}  // namespace tallytree
