#include "server/node/wakeup_monitor.h"

#include <algorithm>
#include <fstream>
#include <string>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

constexpr Duration kSampleInterval = 10ms;
// Timer slack and a core's exit from its idle state, which differ between healthy machines.
constexpr Duration kNormalDelay = 250us;
// One pause of the process must not look like lasting contention.
static_assert(kSampleInterval / (kWakeupAveragingTime / kSampleInterval) < kMinWakeupDelay / 2);

// The containers of a machine share its boot id. Without the file, all machines count as one.
std::uint64_t read_machine_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return std::hash<std::string>()(boot_id);
}

}  // namespace

WakeupMonitor::WakeupMonitor()
    : machine_id_(read_machine_id()),
      thread_([this](const std::stop_token& stop_token) { measure_wakeups(stop_token); }) {}

void WakeupMonitor::measure_wakeups(const std::stop_token& stop_token) {
  Duration mean_delay{};
  Duration recent_delay{};
  while (!stop_token.stop_requested()) {
    const TimePoint deadline = std::chrono::steady_clock::now() + kSampleInterval;
    std::this_thread::sleep_until(deadline);
    const Duration delay = std::clamp(std::chrono::steady_clock::now() - deadline - kNormalDelay,
                                      Duration::zero(), kSampleInterval);
    mean_delay += (delay - mean_delay) / (kWakeupAveragingTime / kSampleInterval);
    delay_us_.store(static_cast<std::uint32_t>(mean_delay / 1us), std::memory_order_relaxed);
    recent_delay += (delay - recent_delay) / (kCpuAveragingTime / kSampleInterval);
    recent_delay_.store(recent_delay, std::memory_order_relaxed);
  }
}

}  // namespace tallytree
