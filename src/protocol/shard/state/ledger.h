#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "protocol/shard/state/change_history.h"
#include "protocol/shard/state/chunked_array.h"
#include "protocol/shard/state/delivery_map.h"
#include "protocol/shard/state/hold_ledger.h"
#include "protocol/shard/state/key_store.h"
#include "protocol/shard/state/ledger_memory.h"
#include "protocol/shard/state/open_attempts.h"
#include "protocol/shard/state/void_list.h"
#include "protocol/storage/shard_log.h"

namespace tallytree {

// One shard's part of one sale: key -> ledger index -> seat. Only ShardState changes it.
struct Ledger {
  explicit Ledger(const HashKey& sale_hash_key)
      : hash_key(sale_hash_key), keys(sale_hash_key), voids(hash_key, keys) {}

  // Returns the length of the prefix that has blocks.
  [[nodiscard]] LedgerIndex get_allocated_length() const { return last_block.range.get_end(); }
  // Returns the same without the waitlist positions.
  [[nodiscard]] LedgerIndex get_allocated_seat_length() const {
    return holds ? holds->get_seat_length() : get_allocated_length();
  }
  // Returns the length of the prefix whose seats a reply may have shown. A reply follows the commit
  // of its block, except under the disk formats without TrackChanges.
  [[nodiscard]] LedgerIndex get_deliverable_length() const {
    return changes.is_enabled ? std::max(get_allocated_length(), changes.initial_length)
                              : keys.get_length();
  }
  [[nodiscard]] bool has_keys(IndexRange range) const {
    return range.count > 0 && std::uint64_t{range.first_index.get_value()} + range.count <=
                                  keys.get_length().get_value();
  }
  [[nodiscard]] bool is_voided(ByteView key) const { return voids.contains(key); }
  // Returns the first index of `range` whose key is voided, or the end of `range`.
  [[nodiscard]] LedgerIndex find_voided_index(IndexRange range) const {
    return voids.is_empty() ? range.get_end()
                            : voids.find_index(range.first_index, range.get_end());
  }
  [[nodiscard]] std::optional<KeyRecord> find_record(ByteView key) const {
    return keys.find_key(hash_claim_key(hash_key, key), key);
  }

  // Each of these prefetches the members that one kind of work reads.
  void prefetch_keys() const {
    prefetch_members(hash_key, voids.is_empty());
    prefetch_address(&attempts);
  }
  void prefetch_blocks() const {
    prefetch_address(this);
    prefetch_members(blocks, changes.is_enabled);
  }
  void prefetch_deliveries() const {
    prefetch_address(this);
    prefetch_address(&keys);
    prefetch_object(deliveries);
  }
  // Reads the members of prefetch_blocks.
  void prefetch_block(LedgerIndex index) const {
    if (index < last_block.range.first_index) {
      blocks.prefetch_element(estimate_block_index(index));
    }
  }

  // These three require that `index` is in the allocated prefix.
  [[nodiscard]] Block find_block(LedgerIndex index) const {
    return index >= last_block.range.first_index ? last_block : find_earlier_block(index);
  }
  // Returns the seat of `index`, or the number of its position.
  [[nodiscard]] SeatNumber get_number(LedgerIndex index) const;
  [[nodiscard]] std::uint32_t get_hold_seconds(LedgerIndex index) const {
    return index >= last_hold_index ? last_hold_seconds
                                    : std::prev(hold_durations.upper_bound(index))->second;
  }
  // Returns the seats of `record`, without a delivery id. Precondition: it is in the allocated
  // prefix.
  [[nodiscard]] Grant create_grant(SaleId sale_id, const KeyRecord& record) const {
    return create_grant(sale_id, record, find_block(record.first_index));
  }
  // `block` is that of record.first_index.
  [[nodiscard]] Grant create_grant(SaleId sale_id, const KeyRecord& record,
                                   const Block& block) const;
  // Returns the encoded PagePart for `request`.
  [[nodiscard]] Bytes encode_page(const PageRequest& request) const;
  // Returns the first index with a number above `number`, or the allocated length.
  [[nodiscard]] LedgerIndex find_index_after(SeatNumber number) const;

  // Precondition: the first call has first_index 0.
  void set_hold_seconds(LedgerIndex first_index, std::uint32_t hold_seconds);
  // No claim adds the key afterwards, so its indexes are final.
  void void_key(ByteView key, std::optional<WallTime> time);
  void void_unconfirmed_key(const ClientVoid& operation);
  // Returns false, with no effect, if `block` does not continue the ledger.
  [[nodiscard]] bool add_block(const Block& block);

  // In the order of use: each frequent operation reads the first cache line.
  alignas(kCacheLineSize) HashKey hash_key;
  // A copy of blocks.back(), which saves a cache miss; empty while there is none.
  Block last_block{.first_seat = 1};
  // Null unless the sale has holds.
  std::unique_ptr<HoldLedger> holds;
  // A copy of the last element of hold_durations.
  LedgerIndex last_hold_index = 0;
  std::uint32_t last_hold_seconds = 0;
  // True if hold_durations has a value other than 0.
  bool has_expiry = false;
  // Set by a void and by a change of a HoldStatus, until ShardState adds the entry to `changes`.
  bool has_new_change = false;
  // Set by MarkDeletion: the root may have deleted the sale without this shard's knowledge.
  bool is_deletion_prepared = false;
  // False from an operation until ShardState updates `measured_memory`.
  bool is_measured = true;
  KeyStore keys;
  VoidList voids;
  // Ascending in both ledger index and seat.
  ChunkedArray<Block> blocks;
  // The last result of a search in `blocks`. Keys that act together are often neighbors.
  mutable Block found_block;
  ChangeHistory changes;
  DeliveryMap deliveries;
  alignas(32) OpenAttempts attempts{*this};
  // Maps a ledger index to the hold_seconds of the blocks or offers from there on.
  std::map<LedgerIndex, std::uint32_t> hold_durations;
  // This ledger's part of the shard's totals.
  LedgerMemory measured_memory;

 private:
  // Precondition: there is a block.
  [[nodiscard]] std::size_t estimate_block_index(LedgerIndex index) const {
    return std::uint64_t{index.get_value()} * blocks.size() / get_allocated_length().get_value();
  }
  [[nodiscard]] Block find_earlier_block(LedgerIndex index) const;
};

using LedgerMap = boost::unordered_flat_map<SaleId, std::unique_ptr<Ledger>>;

}  // namespace tallytree
