// If-Match and If-None-Match (RFC 9110, section 13). Only a tour's availability has an entity tag.
// It is weak, so it never satisfies If-Match, and its route evaluates cached_tag.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace tallytree::http {

enum class TagList : std::uint8_t { kAbsent, kEntityTags, kWildcard };

enum class PreconditionResult : std::uint8_t { kTrue, kIfMatchFalse, kIfNoneMatchFalse };

struct Preconditions {
  TagList if_match = TagList::kAbsent;
  TagList if_none_match = TagList::kAbsent;
  // The Sale-Version header, which the root evaluates.
  std::optional<std::uint64_t> sale_version;
  // The last tag in If-None-Match that is a hexadecimal number, as this server's are.
  std::optional<std::uint64_t> cached_tag;

  // Follows the order of section 13.2.2.
  [[nodiscard]] PreconditionResult get_result(bool has_representation) const {
    if (if_match == TagList::kEntityTags ||
        (if_match == TagList::kWildcard && !has_representation)) {
      return PreconditionResult::kIfMatchFalse;
    }
    return if_none_match == TagList::kWildcard && has_representation
               ? PreconditionResult::kIfNoneMatchFalse
               : PreconditionResult::kTrue;
  }
  [[nodiscard]] bool is_true(bool has_representation) const {
    return get_result(has_representation) == PreconditionResult::kTrue;
  }
};

inline void add_field_line(std::string_view value, TagList& list) {
  list = value == "*" || list == TagList::kWildcard ? TagList::kWildcard : TagList::kEntityTags;
}

}  // namespace tallytree::http
