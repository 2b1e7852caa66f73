#pragma once

#include <cstdint>
#include <functional>

namespace tallytree {

// What a replica's state tells the monitor of its memory budget.
struct StateMemory {
  // That of a snapshot.
  std::uint64_t stored_size = 0;
  // The memory that the state can still allocate, although every new key is refused.
  std::uint64_t reserved_size = 0;
};

using MemoryHandler = std::function<std::uint64_t(const StateMemory&)>;

}  // namespace tallytree
