#pragma once

#include <span>

#include "base/bytes.h"
#include "protocol/gateway/client_port.h"

namespace tallytree {

// Parses the JSON body of a batch request. If `sale` is empty, the body names one for each key. The
// result refers to `sale` and `body`, and is valid until this thread's next call. Throws
// InvalidRequest.
[[nodiscard]] std::span<const BatchElement> parse_batch_body(KeyAction action,
                                                             std::string_view sale, ByteView body);

}  // namespace tallytree
