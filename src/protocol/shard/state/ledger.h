#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "protocol/shard/state/change_history.h"
#include "protocol/shard/state/chunked_array.h"
#include "protocol/shard/state/delivery_map.h"
#include "protocol/shard/state/hold_ledger.h"
#include "protocol/shard/state/key_store.h"
#include "protocol/shard/state/shard_operations.h"
#include "protocol/shard/state/void_list.h"
#include "protocol/wire/root_messages.h"

namespace tallytree {

// One shard's part of one sale: key -> ledger index -> seat.
//
// A leader adds blocks and acknowledgements before it has committed them. Both are facts that were
// established elsewhere, so they hold whatever becomes of its log.
struct Ledger {
  explicit Ledger(const HashKey& sale_hash_key)
      : hash_key(sale_hash_key), keys(sale_hash_key), voids(hash_key, keys) {}

  // Returns the length of the prefix that has blocks.
  [[nodiscard]] LedgerIndex get_allocated_length() const { return last_block.range.get_end(); }
  // Returns the same without the waitlist positions.
  [[nodiscard]] LedgerIndex get_allocated_seat_length() const;
  // Returns the length of the prefix whose seats a reply may have shown. A reply follows the commit
  // of its block, except under the disk formats without TrackChanges.
  [[nodiscard]] LedgerIndex get_deliverable_length() const {
    return changes.is_enabled ? std::max(logged_block_length, changes.initial_length)
                              : keys.get_length();
  }
  [[nodiscard]] bool is_voided(ByteView key) const { return voids.contains(key); }
  void prefetch_for_new_claim() const { prefetch_address(this); }
  void prefetch_for_applied_claim() const { prefetch_members(hash_key, voids.is_empty()); }
  void prefetch_for_block() const {
    prefetch_address(this);
    prefetch_members(blocks, logged_block_length);
  }
  void prefetch_for_receipt() const {
    prefetch_address(this);
    prefetch_object(deliveries);
  }
  void prefetch_last_block() const { blocks.prefetch_back(); }
  [[nodiscard]] std::optional<KeyRecord> find_record(ByteView key) const {
    return keys.find_key(hash_claim_key(hash_key, key), key);
  }
  // These two require that `index` is in the allocated prefix.
  [[nodiscard]] Block find_block(LedgerIndex index) const;
  // Returns the seat of `index`, or the number of its position.
  [[nodiscard]] SeatNumber get_number(LedgerIndex index) const;
  [[nodiscard]] std::uint32_t get_hold_seconds(LedgerIndex index) const {
    return has_expiry ? std::prev(hold_durations.upper_bound(index))->second : 0;
  }
  // Precondition: the first call has first_index 0.
  void set_hold_seconds(LedgerIndex first_index, std::uint32_t hold_seconds) {
    hold_durations[first_index] = hold_seconds;
    has_expiry = hold_seconds != 0;
  }
  // No claim adds the key afterwards, so its indexes are final.
  void void_key(ByteView key, std::optional<WallTime> time);
  void void_unconfirmed_key(const ClientVoid& operation);
  // Ignores a block that the ledger has. Returns false if `block` does not continue the ledger.
  bool add_block(const Block& block);
  // Returns the seats of `record`, without a delivery id. Precondition: it is in the allocated
  // prefix.
  [[nodiscard]] Grant create_grant(SaleId sale_id, const KeyRecord& record) const;
  // Returns the encoded PagePart for `request`.
  [[nodiscard]] Bytes encode_page(const PageRequest& request) const;
  // Returns the first index with a number above `number`, or the allocated length.
  [[nodiscard]] LedgerIndex find_index_after(SeatNumber number) const;

  // In the order of use: a leader that logs a claim reads only the first cache line.
  alignas(kCacheLineSize) HashKey hash_key;
  // A copy of blocks.back(), which saves a cache miss; empty while there is none.
  Block last_block{.first_seat = 1};
  // True if hold_durations has a value other than 0.
  bool has_expiry = false;
  // Set by a void and by a change of a HoldStatus, until ShardState adds the entry to `changes`.
  bool has_new_change = false;
  // Set by PrepareDeletion: the root may have deleted the sale without this shard's knowledge.
  bool is_deletion_prepared = false;
  KeyStore keys;
  VoidList voids;
  // Ascending in both ledger index and seat.
  ChunkedArray<Block> blocks;
  // The length of the prefix whose blocks are committed in the shard's own log.
  LedgerIndex logged_block_length = 0;
  DeliveryMap deliveries;
  // Maps a ledger index to the hold_seconds of the blocks or offers from there on. A leader sets a
  // block's value before it adds the block.
  std::map<LedgerIndex, std::uint32_t> hold_durations;
  // Null unless the sale has holds.
  std::unique_ptr<HoldLedger> holds;
  ChangeHistory changes;
  // The last result of a search in `blocks`. Keys that act together are often neighbors.
  mutable Block found_block;
};

using LedgerMap = boost::unordered_flat_map<SaleId, std::unique_ptr<Ledger>>;

}  // namespace tallytree
