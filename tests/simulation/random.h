#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "base/time.h"

namespace tallytree::simulation {

// Avoids the standard distributions, whose results differ between library implementations.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  // Returns a value in [0, count).
  std::size_t draw_index(std::size_t count) { return draw_bits() % count; }
  // Returns a value in [min, max].
  int draw_integer(int min, int max) { return min + static_cast<int>(draw_index(max - min + 1)); }
  bool draw_chance(int percent) { return draw_integer(0, 99) < percent; }

  Duration draw_duration(Duration min, Duration max) {
    return min + Duration(draw_index((max - min).count() + 1));
  }
  // Returns a value in [0, max], about equally likely in each of the ten octaves below `max`.
  Duration draw_skewed_duration(Duration max) {
    return draw_duration(0ns, max / (1 << draw_integer(0, 9)));
  }

  // Precondition: `values` is not empty.
  template <typename Range>
  auto draw_element(const Range& values) {
    return *std::next(std::begin(values), static_cast<int>(draw_index(std::size(values))));
  }
  template <typename Value>
  Value draw_element(std::initializer_list<Value> values) {
    return draw_element<std::initializer_list<Value>>(values);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tallytree::simulation
