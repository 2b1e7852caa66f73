#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

namespace tallytree {

// Hashes a name or a key for a table in memory, 16 bytes per multiplication. Unlike std::hash, it
// is inlined and has no branch on the size from 4 to 16 bytes, which the names of a batch's sales
// would mispredict. It resists chosen collisions only as far as `seed` is secret.
[[nodiscard]] inline std::uint64_t hash_text(std::string_view text, std::uint64_t seed = 0) {
  // The fractional parts of the square roots of 3 and 5.
  constexpr std::uint64_t kFirstConstant = 0xBB67AE8584CAA73B;
  constexpr std::uint64_t kSecondConstant = 0x3C6EF372FE94F82B;
  const auto mix_words = [](std::uint64_t first, std::uint64_t second) {
    const auto product = __uint128_t{first ^ kFirstConstant} * (second ^ kSecondConstant);
    return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
  };
  const auto load_bytes = [text](std::size_t offset, std::size_t byte_count) {
    std::uint64_t word = 0;
    std::memcpy(&word, text.data() + offset, byte_count);
    return word;
  };
  const auto load_word = [&](std::size_t offset) { return load_bytes(offset, 8); };
  const auto load_half = [&](std::size_t offset) { return load_bytes(offset, 4); };
  const std::size_t size = text.size();
  std::uint64_t state = seed;
  std::uint64_t first = 0;
  std::uint64_t second = 0;
  if (size > 16) {
    for (std::size_t offset = 0; offset + 16 < size; offset += 16) {
      state = mix_words(load_word(offset) ^ seed, load_word(offset + 8) ^ state);
    }
    first = load_word(size - 16);
    second = load_word(size - 8);
  } else if (size >= 4) {
    // Four loads that overlap cover every byte.
    const std::size_t step = (size - 2) / 3;
    first = load_half(0) << 32U | load_half(step);
    second = load_half(size - 4) << 32U | load_half(size - 4 - step);
  } else {
    for (const char character : text) {
      first = first << 8U | static_cast<std::uint8_t>(character);
    }
  }
  return mix_words(mix_words(first ^ seed, second ^ state), size);
}

}  // namespace tallytree
