// The shard's log entries of disk formats 1 to 5.
#pragma once

#include "base/bytes.h"

namespace tallytree::legacy {

// Returns the entry of the current format that has the same effect. Throws DecodeError.
[[nodiscard]] Bytes convert_shard_entry(ByteView entry);

}  // namespace tallytree::legacy
