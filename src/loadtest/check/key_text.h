// The text of a generated key has the size and layout of a UUID: the run id (16 hexadecimal
// digits), the source (4) and the index (12). Padding can follow. In a tour, a tag precedes it:
// the customer's source (4) and index (8) in braces.
#pragma once

#include <array>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "loadtest/check/history.h"

namespace tallytree {

inline constexpr std::size_t kKeyTextSize = 36;
inline constexpr std::size_t kTagTextSize = 14;
inline constexpr char kKeyPadding = 'x';

[[nodiscard]] std::string format_key(std::uint64_t run_id, KeyId key);
[[nodiscard]] std::string format_tag(KeyId customer);
// Includes the tag, in a tour.
[[nodiscard]] std::string format_key(const History& history, KeyId key);

// The sales of a run are named TOUR-INDEX, also if they are in no tour.
[[nodiscard]] std::string format_tour_name(std::uint64_t run_id);

// Writes the 4 digits of key.source and the 8 of key.index.
inline void write_id_digits(KeyId key, char* source_text, char* index_text) {
  // Converts all 8 nibbles in one register, because this runs once per claim.
  const auto encode_digits = [](std::uint32_t value) {
    std::uint64_t nibbles = value;
    nibbles = (nibbles | nibbles << 16U) & 0x0000FFFF0000FFFFU;
    nibbles = (nibbles | nibbles << 8U) & 0x00FF00FF00FF00FFU;
    nibbles = (nibbles | nibbles << 4U) & 0x0F0F0F0F0F0F0F0FU;
    const std::uint64_t is_letter = ((nibbles + 0x0606060606060606U) >> 4U) & 0x0101010101010101U;
    return __builtin_bswap64(nibbles + 0x3030303030303030U + is_letter * ('a' - '0' - 10));
  };
  const std::uint64_t source_digits = encode_digits(std::uint32_t{key.source} << 16U);
  const std::uint64_t index_digits = encode_digits(key.index);
  std::memcpy(source_text, &source_digits, 4);
  std::memcpy(index_text, &index_digits, 8);
}

// These overwrite the id in the result of format_key or format_tag at `text`.
inline void replace_key_id(char* text, KeyId key) { write_id_digits(key, text + 19, text + 28); }
inline void replace_customer_id(char* text, KeyId customer) {
  write_id_digits(customer, text + 1, text + 5);
}

// Recognizes the keys of one run.
class KeyParser {
 public:
  explicit KeyParser(std::uint64_t run_id) : pattern_(format_key(run_id, {})) {}

  // Returns nullopt unless format_key returns `text`, without its tag and padding, for some key of
  // the run.
  [[nodiscard]] std::optional<KeyId> parse_key(std::string_view text) const;

 private:
  std::string pattern_;
};

}  // namespace tallytree
