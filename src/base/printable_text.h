#pragma once

#include <bit>
#include <climits>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace tallytree {

// Returns the size of the prefix of `text` whose characters are between `min` and '~'.
[[nodiscard]] inline std::size_t measure_printable_prefix(std::string_view text, char min) {
  constexpr std::uint64_t kOnes = 0x0101010101010101;
  std::size_t size = 0;
  for (std::uint64_t word = 0; size + sizeof(word) <= text.size(); size += sizeof(word)) {
    std::memcpy(&word, &text[size], sizeof(word));
    // The lowest set bit is in the first byte that is out of range.
    static_assert(std::endian::native == std::endian::little);
    if (const std::uint64_t flags = ((word - kOnes * min) | (word + kOnes) | word) & (kOnes * 0x80);
        flags != 0) {
      return size + static_cast<std::size_t>(std::countr_zero(flags)) / CHAR_BIT;
    }
  }
  // One more word, which overlaps the previous one, replaces the loop over the last bytes.
  if (std::uint64_t word = 0; text.size() >= sizeof(word)) {
    std::memcpy(&word, &text[text.size() - sizeof(word)], sizeof(word));
    if ((((word - kOnes * min) | (word + kOnes) | word) & (kOnes * 0x80)) == 0) {
      return text.size();
    }
  }
  while (size < text.size() && text[size] >= min && text[size] <= '~') {
    ++size;
  }
  return size;
}

}  // namespace tallytree
