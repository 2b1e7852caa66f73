// Checks the sizes of log entries and frames against the SizeLimits of a scenario.
#pragma once

#include "base/bytes.h"
#include "base/node_id.h"
#include "simulation/context.h"

namespace tallytree::simulation {

// `entry` is a command of a shard's log.
void check_entry_size(Context& context, ByteView entry);

}  // namespace tallytree::simulation
