// The text of a ChangeCursor: the hexadecimal digits of a version, the cursor and their CRC-32.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/wire/change_feed.h"

namespace tallytree {

[[nodiscard]] std::string format_change_cursor(const ChangeCursor& cursor);
// Returns nullopt unless `text` is a result of format_change_cursor with at least one position.
[[nodiscard]] std::optional<ChangeCursor> parse_change_cursor(std::string_view text);

}  // namespace tallytree
