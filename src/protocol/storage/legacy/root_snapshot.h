#pragma once

#include "protocol/storage/root_snapshot.h"

namespace tallytree::root_format {

// Like open_snapshot, for disk formats 1 to 5.
[[nodiscard]] OpenedSnapshot open_legacy_snapshot(ByteView first_piece);

}  // namespace tallytree::root_format
