#include "base/metrics/usage_sample.h"

#include <array>
#include <fstream>
#include <string>

namespace tallytree::metrics {

MachineTicks read_machine_ticks() {
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  std::array<std::uint64_t, 8> fields{};
  for (std::uint64_t& field : fields) {
    file >> field;
  }
  // The first two include guest time.
  const auto [user, nice, system, idle, iowait, irq, softirq, steal] = fields;
  return {user + nice, system + irq + softirq, iowait, steal, idle};
}

}  // namespace tallytree::metrics
