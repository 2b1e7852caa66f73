// Formats the numbers of replies. std::to_chars branches on the number of digits, which the seats
// of a batch mispredict; see journal/gateway-cpu.md.
#pragma once

#include <bit>
#include <charconv>
#include <cstdint>
#include <cstring>

namespace tallytree {

static_assert(std::endian::native == std::endian::little);

// The space that write_decimal needs, whatever the number.
inline constexpr std::size_t kMaxDecimalSize = 20;

// Returns the eight ASCII digits of `number`, which is below 100,000,000, with leading zeros and
// the first digit in the lowest byte.
[[nodiscard, gnu::always_inline]] inline std::uint64_t format_eight_digits(std::uint32_t number) {
  // Each step splits all groups of digits at once: by 10,000, by 100 and by 10.
  const std::uint64_t halves = number / 10'000 | std::uint64_t{number % 10'000} << 32U;
  const std::uint64_t hundreds = (halves * 10'486 >> 20U) & 0x0000007F0000007F;
  const std::uint64_t pairs = hundreds | (halves - 100 * hundreds) << 16U;
  const std::uint64_t tens = (pairs * 103 >> 10U) & 0x000F000F000F000F;
  return tens | (pairs - 10 * tens) << 8U | 0x3030303030303030;
}

// Returns the end of the digits. May overwrite all kMaxDecimalSize bytes at `output`.
[[gnu::always_inline]] inline char* write_decimal(char* output, std::uint64_t number) {
  // Quantities and sizes.
  if (number < 100) {
    const std::size_t tens_count = number >= 10 ? 1 : 0;
    output[0] = static_cast<char>('0' + number / 10);
    output[tens_count] = static_cast<char>('0' + number % 10);
    return output + tens_count + 1;
  }
  if (number >= 100'000'000) [[unlikely]] {
    return std::to_chars(output, output + kMaxDecimalSize, number).ptr;
  }
  std::uint64_t digits = format_eight_digits(static_cast<std::uint32_t>(number));
  const unsigned zero_count = std::countr_zero(digits & 0x0F0F0F0F0F0F0F0F) / 8U;
  digits >>= 8 * zero_count;
  std::memcpy(output, &digits, sizeof(digits));
  return output + sizeof(digits) - zero_count;
}

}  // namespace tallytree
