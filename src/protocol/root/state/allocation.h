#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "base/prefetch.h"
#include "protocol/root/state/seat_transfers.h"

namespace tallytree {

// How the seats of one sale are divided among its shards.
struct Allocation {
  // One cache line, which is all that a cut reads of most ledgers.
  struct alignas(kCacheLineSize) ShardPrefix {
    LedgerIndex allocated_length = 0;
    // From the last LedgerReport that got a block.
    LedgerIndex reported_length = 0;
    std::uint32_t key_checksum = 0;
    // Ascending: the blocks that the shard has not yet copied into its own log.
    boost::container::small_vector<Block, 1> retained_blocks;
  };
  // What the sale's record allows, so that a report or a return need not read the record.
  struct Limits {
    SeatNumber first_seat = 0;
    // The capacity while the sale grants seats, and the waitlist_capacity while it grants
    // positions. Otherwise each is 0.
    SeatCount seat_count = 0;
    SeatCount position_count = 0;
    // The last position that can get a seat, now or after an edit.
    SeatCount max_offered_position = 0;
    bool is_failed = false;
  };

  void update_limits(const SaleRecord& record);
  [[nodiscard]] std::vector<LedgerIndex> list_allocated_lengths() const;
  [[nodiscard]] SeatTransfers& get_or_create_transfers() {
    if (!transfers) {
      transfers = std::make_unique<SeatTransfers>();
      transfers->shards.resize(shards.size());
    }
    return *transfers;
  }

  SeatCount granted = 0;
  Limits limits;
  std::vector<ShardPrefix> shards;
  // The latest change that each shard has reported, with index 0 for none. Empty until the first.
  std::vector<EntryId> last_changes;
  // Exists once the sale has had a return or a position.
  std::unique_ptr<SeatTransfers> transfers;
  // Set by the close, unless a snapshot of an earlier disk format covered that.
  std::optional<WallTime> closed_at;
  // This sale's part of RootData::allocation_size.
  std::uint64_t estimated_size = 0;
};

using AllocationMap = boost::unordered_flat_map<SaleId, Allocation>;

}  // namespace tallytree
