// The snapshot format of a shard. legacy/shard_snapshot.h has the pieces of earlier disk formats.
#pragma once

#include <functional>

#include "protocol/raft/state_machine.h"
#include "protocol/shard/state/ledger.h"

namespace tallytree {

using CustomerTableMap = boost::unordered_flat_map<TourId, std::unique_ptr<CustomerTable>>;

// What a snapshot stores.
struct ShardData {
  CustomerTableMap tours;
  LedgerMap ledgers;
  // The highest that are logged.
  SeenTick tick;
  SeenDirectory directory;
  // The ledgers point to it.
  std::unique_ptr<ChangeJournal> journal = std::make_unique<ChangeJournal>();
};

[[nodiscard]] std::vector<SharedBytes> create_shard_snapshot(const ShardData& data);
[[nodiscard]] std::uint64_t estimate_ledger_size(const Ledger& ledger);
// The loader's finish_loading calls `install`.
[[nodiscard]] std::unique_ptr<raft::SnapshotLoader> create_shard_loader(
    std::function<void(ShardData)> install);

}  // namespace tallytree
