#pragma once

#include <span>

#include "base/bytes.h"
#include "protocol/gateway/client_port.h"

namespace tallytree {

// Parses the JSON body of a batch request. The result refers to `body`, and is valid until this
// thread's next call. Throws InvalidRequest.
[[nodiscard]] std::span<const BatchElement> parse_batch_body(KeyAction action, ByteView body);

}  // namespace tallytree
