#pragma once

#include <cstdint>

#include "protocol/raft/log.h"

namespace tallytree::raft {

// Loads `store` into the empty `log` and `state_machine`, and returns the stored hard state.
// Applies committed entries as it reads them and keeps `retained_size` bytes of them in `log`.
// `log` ends before the first uncommitted command above kMaxCommandSize.
[[nodiscard]] HardState replay_log(LogStore& store, Log& log, StateMachine& state_machine,
                                   std::uint64_t retained_size);

}  // namespace tallytree::raft
