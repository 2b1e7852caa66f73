#pragma once

#include <cstdint>

namespace tallytree::storage {

// The sizes in bytes are multiples of 4096. journal/log-storage.md has the measurements behind
// them.
struct SegmentSizes {
  // Each segment is twice as large as the previous one, from initial_size up to max_size.
  std::uint64_t initial_size = std::uint64_t{1} << 20U;
  std::uint64_t max_size = std::uint64_t{8} << 20U;
  // An idle store slowly prewrites this much, so that a burst does not compete with zero-filling.
  std::uint64_t reserve_size = std::uint64_t{32} << 20U;
  // The logs on this disk, which share the time that it spends on zero-filling.
  int disk_log_count = 1;
};

}  // namespace tallytree::storage
