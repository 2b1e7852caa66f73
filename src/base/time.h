#pragma once

#include <chrono>
#include <cstdint>

namespace tallytree {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;
// Microseconds since the Unix epoch.
using WallTime = std::int64_t;

inline constexpr TimePoint kNever = TimePoint::max();

}  // namespace tallytree
