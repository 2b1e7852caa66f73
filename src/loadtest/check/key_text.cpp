#include "loadtest/check/key_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace tallytree {

std::string format_key(std::uint64_t run_id, KeyId key) {
  return fmt::format("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}", run_id >> 32U,
                     (run_id >> 16U) & 0xFFFFU, run_id & 0xFFFFU, key.source, key.index);
}

std::string format_tag(KeyId customer) {
  return fmt::format("{{{:04x}{:08x}}}", customer.source, customer.index);
}

std::string format_key(const History& history, KeyId key) {
  return (history.tour.is_enabled ? format_tag(derive_key_traits(history.tour, key).customer)
                                  : "") +
         format_key(history.run_id, key);
}

std::string format_tour_name(std::uint64_t run_id) {
  return fmt::format("load-{:08x}", run_id >> 32U);
}

std::optional<KeyId> KeyParser::parse_key(std::string_view text) const {
  text.remove_prefix(text.starts_with('{') ? std::min(kTagTextSize, text.size()) : 0);
  text = text.substr(0, text.find_last_not_of(kKeyPadding) + 1);
  if (text.size() != kKeyTextSize) {
    return std::nullopt;
  }
  KeyId key;
  std::from_chars(text.data() + 19, text.data() + 23, key.source, 16);
  std::from_chars(text.data() + 28, text.data() + 36, key.index, 16);
  std::array<char, kKeyTextSize> expected{};
  pattern_.copy(expected.data(), expected.size());
  replace_key_id(expected.data(), key);
  if (text != std::string_view(expected.data(), expected.size())) {
    return std::nullopt;
  }
  return key;
}

}  // namespace tallytree
