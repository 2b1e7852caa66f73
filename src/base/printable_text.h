#pragma once

#include <array>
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

// Returns whether measure_printable_prefix is the size of `text`.
[[nodiscard]] inline bool is_printable_text(std::string_view text, char min) {
  using Vector [[gnu::vector_size(16)]] = std::int8_t;
  if (text.size() < sizeof(Vector)) {
    return measure_printable_prefix(text, min) == text.size();
  }
  const auto find_errors = [text, min](std::size_t offset) {
    Vector bytes{};
    std::memcpy(&bytes, &text[offset], sizeof(bytes));
    return (bytes < static_cast<std::int8_t>(min)) | (bytes > std::int8_t{'~'});
  };
  auto errors = find_errors(text.size() - sizeof(Vector));
  for (std::size_t offset = 0; offset + sizeof(Vector) < text.size(); offset += sizeof(Vector)) {
    errors |= find_errors(offset);
  }
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(errors);
  return (words[0] | words[1]) == 0;
}

}  // namespace tallytree
