// With many sales, nearly every operation finds its sale's state outside the cache. A replica
// therefore handles operations in batches and stages: it prefetches every sale's objects, then the
// memory that those point to, and only then does the work. Each stage is a short loop of its own,
// because a prefetch that misses the TLB overlaps only with the instructions close to it. See
// journal/many-sales.md.
#pragma once

#include <cstddef>

namespace tallytree {

inline constexpr std::size_t kCacheLineSize = 64;

inline void prefetch_address(const void* address) {
  __builtin_prefetch(address);
  // Without a side effect, g++ 12 removes every call of a function that only prefetches.
  asm volatile("");
}

template <class T>
inline void prefetch_object(const T& object) {
  const auto* bytes = reinterpret_cast<const char*>(&object);
  for (std::size_t offset = 0; offset < sizeof(T); offset += kCacheLineSize) {
    prefetch_address(bytes + offset);
  }
  prefetch_address(bytes + sizeof(T) - 1);
}

}  // namespace tallytree
