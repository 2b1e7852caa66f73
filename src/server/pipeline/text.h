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
#include "base/decimal.h"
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
  // Each piece is text or an unsigned number. One call checks the capacity once, and lets the
  // compiler merge adjacent constant pieces.
  template <class... Piece>
  [[gnu::always_inline]] TextBuffer& append_pieces(const Piece&... pieces) {
    TALLYTREE_ASSERT(size_ + (get_max_size(pieces) + ...) <= bytes_.size());
    char* end = bytes_.data() + size_;
    ((end = write_piece(end, pieces)), ...);
    size_ = static_cast<std::size_t>(end - bytes_.data());
    return *this;
  }
  [[gnu::always_inline]] TextBuffer& operator<<(std::string_view text) {
    return append_pieces(text);
  }
  [[gnu::always_inline]] TextBuffer& operator<<(std::uint64_t number) {
    return append_pieces(number);
  }

  [[nodiscard]] std::string_view get_text() const { return {bytes_.data(), size_}; }
  // Appends the text to `output`, and empties this buffer.
  void move_text(Bytes& output) {
    output.append(bytes_.data(), hide_bound(std::exchange(size_, 0)));
  }
  // Does so if under half of the capacity is free.
  void move_long_text(Bytes& output) {
    if (size_ > kCapacity / 2) {
      move_text(output);
    }
  }

 private:
  // Returns `size`. g++ compiles a copy whose size has a known bound to `rep movsq`, which takes
  // several times as long as memcpy for short text.
  [[gnu::always_inline]] static std::size_t hide_bound(std::size_t size) {
    if (__builtin_constant_p(size) == 0) {
      asm("" : "+r"(size));
    }
    return size;
  }

  [[gnu::always_inline]] static std::size_t get_max_size(std::string_view text) {
    return text.size();
  }
  static std::size_t get_max_size(std::uint64_t /*number*/) { return kMaxDecimalSize; }
  [[gnu::always_inline]] static char* write_piece(char* output, std::string_view text) {
    std::memcpy(output, text.data(), hide_bound(text.size()));
    return output + text.size();
  }
  [[gnu::always_inline]] static char* write_piece(char* output, std::uint64_t number) {
    return write_decimal(output, number);
  }

  // The margin covers the unused digits of three numbers in one call.
  std::array<char, kCapacity + 3 * kMaxDecimalSize> bytes_;
  std::size_t size_ = 0;
};

}  // namespace tallytree
