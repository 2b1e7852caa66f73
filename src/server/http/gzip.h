#pragma once

#include <string_view>

#include "base/bytes.h"

namespace tallytree::http {

// Returns true if `field_value`, that of an Accept-Encoding header, allows gzip.
[[nodiscard]] bool accepts_gzip(std::string_view field_value);
// Precondition: `input` is smaller than 1 GiB.
[[nodiscard]] Bytes compress_gzip(ByteView input);

}  // namespace tallytree::http
