#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"

namespace tallytree {

inline constexpr std::size_t kTimestampSize = 27;

// Returns the kTimestampSize characters of format_timestamp.
[[nodiscard]] const char* format_timestamp_characters(WallTime time);
// Returns RFC 3339 UTC with microseconds, such as "2030-05-01T09:00:00.000000Z", clamped to the
// years 1970 to 9999. The result is valid until this thread's next call.
[[nodiscard]] inline std::string_view format_timestamp(WallTime time) {
  // A constant size lets the caller copy the text without a call.
  return {format_timestamp_characters(time), kTimestampSize};
}
// Parses an RFC 3339 date-time with any offset, in the years 1970 to 9999 UTC. Digits beyond
// microseconds are truncated.
[[nodiscard]] std::optional<WallTime> parse_timestamp(std::string_view text);

}  // namespace tallytree
