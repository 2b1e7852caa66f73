// With many sales, nearly every operation finds its sale's state outside the cache. A replica
// therefore handles operations in batches and stages: it prefetches every sale's objects, then the
// memory that those point to, and only then does the work. Each stage is a short loop of its own,
// because a prefetch that misses the TLB overlaps only with the instructions close to it. See
// journal/many-sales.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

namespace tallytree {

inline constexpr std::size_t kCacheLineSize = 64;

inline void prefetch_address(const void* address) {
  __builtin_prefetch(address);
  // Without a side effect, g++ 12 removes every call of a function that only prefetches.
  asm volatile("");
}

// `size` is at least 1. The range may extend beyond its allocation.
inline void prefetch_bytes(const void* address, std::size_t size) {
  const auto* begin = static_cast<const char*>(address);
  prefetch_address(begin);
  for (std::size_t offset = kCacheLineSize; offset < size; offset += kCacheLineSize) {
    prefetch_address(begin + offset);
  }
  prefetch_address(begin + size - 1);
}

// `address` is the start of a cache line.
inline void prefetch_lines(const void* address, std::size_t line_count) {
  for (std::size_t line = 0; line < line_count; ++line) {
    prefetch_address(static_cast<const char*>(address) + line * kCacheLineSize);
  }
}

// Prefetches the members of one object from `first` through `last`.
template <class First, class Last>
inline void prefetch_members(const First& first, const Last& last) {
  prefetch_bytes(&first,
                 reinterpret_cast<const char*>(&last + 1) - reinterpret_cast<const char*>(&first));
}

template <class T>
inline void prefetch_object(const T& object) {
  prefetch_members(object, object);
}

// For each batch of `keys`, calls each of `passes` with every result of find(key) that is not null.
template <class Keys, class Find, class... Pass>
void visit_in_passes(const Keys& keys, Find&& find, Pass&&... passes) {
  // The objects of one batch fit the first-level cache.
  constexpr std::size_t kBatchSize = 16;
  for (auto key = keys.begin(); key != keys.end();) {
    std::array<decltype(find(*key)), kBatchSize> objects{};
    std::size_t count = 0;
    for (; key != keys.end() && count < kBatchSize; ++key) {
      objects[count] = find(*key);
      count += objects[count] != nullptr ? 1 : 0;
    }
    (std::for_each_n(objects.begin(), count, passes), ...);
  }
}

}  // namespace tallytree
