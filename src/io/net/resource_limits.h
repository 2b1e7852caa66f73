#pragma once

#include <cstddef>

namespace tallytree::net {

// What the operating system allows this process.
struct ResourceLimits {
  std::size_t descriptor_count = 0;
  // The lowest of the MemoryLimits.
  std::size_t memory_size = 0;
};

// `resource` is an argument of getrlimit.
[[nodiscard]] std::size_t read_soft_limit(int resource);
[[nodiscard]] ResourceLimits read_resource_limits();

}  // namespace tallytree::net
