#pragma once

#include <boost/describe/class.hpp>
#include <cstdint>

namespace tallytree::metrics {

// The time of all cores since the boot, in clock ticks. All 0 if /proc is not mounted.
struct MachineTicks {
  std::uint64_t user = 0;
  // Includes interrupts, and so most of the network's work.
  std::uint64_t kernel = 0;
  std::uint64_t disk_wait = 0;
  // A core was runnable and the hypervisor ran something else.
  std::uint64_t steal = 0;
  std::uint64_t idle = 0;

  [[nodiscard]] std::uint64_t get_total() const { return user + kernel + disk_wait + steal + idle; }
};
BOOST_DESCRIBE_STRUCT(MachineTicks, (), (user, kernel, disk_wait, steal, idle))

[[nodiscard]] MachineTicks read_machine_ticks();

// The body of GET /v1/usage; docs/monitoring.md describes each field.
struct UsageSample {
  std::int64_t clock_us = 0;
  std::int64_t handling_us = 0;
  std::int64_t loop_running_us = 0;
  std::int64_t loop_runnable_us = 0;
  std::uint64_t bytes_sent = 0;
  std::int64_t sync_us = 0;
  MachineTicks machine_ticks;
};
BOOST_DESCRIBE_STRUCT(UsageSample, (),
                      (clock_us, handling_us, loop_running_us, loop_runnable_us, bytes_sent,
                       sync_us, machine_ticks))

}  // namespace tallytree::metrics
