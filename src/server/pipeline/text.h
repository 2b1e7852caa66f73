// Text helpers that HTTP and RESP share.
#pragma once

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/invariant.h"

namespace tallytree {

// Compares ASCII text without regard to case. `lower_case` must have no upper-case letter.
inline bool equals_ignoring_case(std::string_view text, std::string_view lower_case) {
  return text.size() == lower_case.size() &&
         std::equal(text.begin(), text.end(), lower_case.begin(), [](char left, char right) {
           return (left >= 'A' && left <= 'Z' ? left + ('a' - 'A') : left) == right;
         });
}

// Returns nullopt unless `text` consists of digits in `base` and is between `min` and `max`.
inline std::optional<std::uint64_t> parse_unsigned(std::string_view text, std::uint64_t min,
                                                   std::uint64_t max, int base = 10) {
  std::uint64_t value = 0;
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value, base);
  if (result.ec != std::errc() || result.ptr != end || value < min || value > max) {
    return std::nullopt;
  }
  return value;
}

// Concatenates short text on the stack, with inlined copies instead of one call per piece.
template <std::size_t kCapacity>
class TextBuffer {
 public:
  [[gnu::always_inline]] TextBuffer& operator<<(std::string_view text) {
    TALLYTREE_ASSERT(text.size() <= kCapacity - size_);
    std::memcpy(bytes_.data() + size_, text.data(), text.size());
    size_ += text.size();
    return *this;
  }

  TextBuffer& operator<<(std::uint64_t number) {
    const auto result = std::to_chars(bytes_.data() + size_, bytes_.data() + kCapacity, number);
    TALLYTREE_ASSERT(result.ec == std::errc());
    size_ = static_cast<std::size_t>(result.ptr - bytes_.data());
    return *this;
  }

  [[nodiscard]] std::string_view get_text() const { return {bytes_.data(), size_}; }
  // Appends the text to `output`, and empties this buffer.
  void move_text(Bytes& output) { output.append(bytes_.data(), std::exchange(size_, 0)); }
  // Does so if under half of the capacity is free.
  void move_long_text(Bytes& output) {
    if (size_ > kCapacity / 2) {
      move_text(output);
    }
  }

 private:
  std::array<char, kCapacity> bytes_;
  std::size_t size_ = 0;
};

}  // namespace tallytree
