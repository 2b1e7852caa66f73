#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "protocol/root/state/seat_transfers.h"

namespace tallytree {

// How the seats of one sale are divided among its shards.
struct Allocation {
  struct ShardPrefix {
    LedgerIndex allocated_length = 0;
    // The blocks that the shard has not yet copied into its own log.
    std::vector<Block> retained_blocks;
    // From the last LedgerReport that got a block.
    LedgerIndex reported_length = 0;
    std::uint32_t key_checksum = 0;
  };

  [[nodiscard]] SeatTransfers& get_or_create_transfers() {
    if (!transfers) {
      transfers = std::make_unique<SeatTransfers>();
      transfers->shards.resize(shards.size());
    }
    return *transfers;
  }

  SeatCount granted = 0;
  std::vector<ShardPrefix> shards;
  // The latest change that each shard has reported, with index 0 for none. Empty until the first.
  std::vector<EntryId> last_changes;
  // Exists once the sale has had a return or a position.
  std::unique_ptr<SeatTransfers> transfers;
};

using AllocationMap = boost::unordered_flat_map<SaleId, Allocation>;

}  // namespace tallytree
