#pragma once

#include "base/cpu_sampler.h"
#include "io/net/socket.h"

namespace tallytree::net {

// Reads the scheduler's statistics of the thread that constructs it.
class CpuUsageReader {
 public:
  CpuUsageReader();

  // Reports only the running time if the kernel keeps no such statistics.
  [[nodiscard]] CpuUsage read_usage() const;

 private:
  Socket file_;
};

}  // namespace tallytree::net
