#pragma once

#include <cstdint>

namespace tallytree {

// Each generator thread is a source that numbers its keys from 0. A key belongs to one sale or one
// sale list, and has one quantity.
struct KeyId {
  std::uint32_t index = 0;
  std::uint16_t source = 0;

  friend bool operator==(const KeyId&, const KeyId&) = default;
};
// The source of the keys that all threads of all generators share.
inline constexpr std::uint16_t kHotKeySource = 0;

[[nodiscard]] inline std::uint64_t pack_key(KeyId key) {
  return (std::uint64_t{key.source} << 32U) | key.index;
}

[[nodiscard]] inline std::uint64_t hash_number(std::uint64_t number) {
  constexpr std::uint64_t kOddMultiplier = 0x9E3779B97F4A7C15;
  const std::uint64_t product = number * kOddMultiplier;
  return (product ^ (product >> 32U)) * kOddMultiplier;
}

}  // namespace tallytree
