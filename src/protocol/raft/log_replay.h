#pragma once

#include <cstdint>
#include <functional>

#include "protocol/raft/log.h"

namespace tallytree::raft {

// Like LogStore::replay_log.
using LogReader = std::function<void(LogVisitor&)>;

// Loads a store into the empty `log` and `state_machine`, and returns the stored hard state.
// Applies committed entries as it reads them and keeps `retained_size` bytes of them in `log`.
// `log` ends before the first uncommitted command above kMaxCommandSize.
[[nodiscard]] HardState replay_log(const LogReader& read_log, Log& log, StateMachine& state_machine,
                                   std::uint64_t retained_size);
[[nodiscard]] inline HardState replay_log(LogStore& store, Log& log, StateMachine& state_machine,
                                          std::uint64_t retained_size) {
  return replay_log(std::bind_front(&LogStore::replay_log, &store), log, state_machine,
                    retained_size);
}

}  // namespace tallytree::raft
