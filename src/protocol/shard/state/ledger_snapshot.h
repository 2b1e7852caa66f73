// The snapshot format of a shard.
#pragma once

#include <functional>

#include "protocol/raft/state_machine.h"
#include "protocol/shard/state/ledger.h"
#include "protocol/shard/state/shard_operations.h"

namespace tallytree {

[[nodiscard]] std::vector<SharedBytes> create_ledger_snapshot(const LedgerMap& ledgers,
                                                              RootTick root_tick,
                                                              SeenDirectory directory);
[[nodiscard]] std::uint64_t estimate_ledger_size(const Ledger& ledger);
// Returns the part of estimate_ledger_size that the keys take, voided ones included.
[[nodiscard]] std::uint64_t estimate_key_size(const Ledger& ledger);
// The loader's `finish` passes the arguments of create_ledger_snapshot to `install`.
[[nodiscard]] std::unique_ptr<raft::SnapshotLoader> create_ledger_loader(
    std::function<void(LedgerMap, RootTick, SeenDirectory)> install);

}  // namespace tallytree
