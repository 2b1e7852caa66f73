#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "protocol/shard/state/block_list.h"
#include "protocol/shard/state/change_history.h"
#include "protocol/shard/state/change_journal.h"
#include "protocol/shard/state/customer_ledger.h"
#include "protocol/shard/state/delivery_map.h"
#include "protocol/shard/state/hold_ledger.h"
#include "protocol/shard/state/key_locator.h"
#include "protocol/shard/state/key_store.h"
#include "protocol/shard/state/ledger_memory.h"
#include "protocol/shard/state/open_attempts.h"
#include "protocol/shard/state/option_runs.h"
#include "protocol/shard/state/void_list.h"
#include "protocol/storage/shard_log.h"

namespace tallytree {

class SaleServer;

// One shard's part of one sale: key -> ledger index -> seat. Only ShardState changes it.
struct Ledger {
  explicit Ledger(const HashKey& sale_hash_key)
      : keys(sale_hash_key), voids(hash_key, keys, has_voids) {}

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
  [[nodiscard]] bool is_voided(ByteView key) const { return has_voids && voids.contains(key); }
  [[nodiscard]] bool is_voided(ByteView key, std::uint64_t key_hash) const {
    return has_voids && voids.contains(key, key_hash);
  }
  // Returns the first index of `range` whose key is voided, or the end of `range`.
  [[nodiscard]] LedgerIndex find_voided_index(IndexRange range) const {
    return has_voids ? voids.find_index(range.first_index, range.get_end()) : range.get_end();
  }
  [[nodiscard]] std::optional<KeyRecord> find_record(ByteView key) const {
    return keys.find_key(hash_claim_key(hash_key, key), key);
  }
  // These two return whether the key of `range` is declined; see OptionRuns. `block` is that of its
  // first index.
  [[nodiscard]] bool is_declined(const Block& block, IndexRange range) const {
    return has_options &&
           (is_position_number(block.first_seat) || range.get_end() > block.range.get_end()) &&
           options.is_declined(block, range.first_index);
  }
  [[nodiscard]] bool is_declined(LedgerIndex first_index) const {
    return has_options && first_index < get_allocated_length() &&
           options.is_declined(find_block(first_index), first_index);
  }
  // Returns whether a claim is a retry of the one that has added `record`.
  [[nodiscard]] bool is_retry(const KeyRecord& record, Quantity quantity,
                              ClaimOptions claim_options) const {
    return record.quantity == quantity &&
           claim_options ==
               (has_options ? options.find_options(record.first_index) : ClaimOptions());
  }

  // Each of these prefetches the members that one kind of work reads.
  void prefetch_keys() const { prefetch_lines(this, 4); }
  void prefetch_blocks() const {
    prefetch_address(this);
    prefetch_lines(&blocks, 2);
  }
  void prefetch_deliveries() const {
    prefetch_address(this);
    prefetch_lines(&deliveries, 1);
  }
  void prefetch_changes() const {
    prefetch_address(this);
    prefetch_address(&journal);
    prefetch_address(&changes);
  }

  // These three require that `index` is in the allocated prefix.
  [[nodiscard]] Block find_block(LedgerIndex index) const {
    return index >= last_block.range.first_index ? last_block : blocks.find_block(index);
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
                                   const Block& block) const {
    const LedgerIndex index = record.first_index;
    // Only the block that takes a sale's last seat or last position ends inside a record.
    const auto quantity =
        static_cast<Quantity>(std::min<SeatCount>(record.quantity, block.range.get_end() - index));
    return {.sale_id = sale_id,
            .granted_at = block.granted_at,
            .first_seat = block.first_seat + (index - block.range.first_index),
            .first_index = index,
            .quantity = quantity,
            .hold_seconds = get_hold_seconds(index)};
  }
  // Returns false if the statuses of `request` need holds, and the seats were granted without. In a
  // stopped sale, only the ledger knows that.
  [[nodiscard]] bool accepts_filter(const PageRequest& request) const {
    return holds || get_allocated_length() == 0 || request.statuses == kEveryHoldStatus ||
           request.statuses == kVoidedStatus;
  }
  // Returns the encoded PagePart for `request`.
  [[nodiscard]] Bytes encode_page(const PageRequest& request) const;
  // Returns the first index with a number above `number`, or the allocated length.
  [[nodiscard]] LedgerIndex find_index_after(SeatNumber number) const;

  // Precondition: the first call has first_index 0.
  void set_hold_seconds(LedgerIndex first_index, std::uint32_t hold_seconds);
  // Precondition: the ledger has no keys, or `data` describes them.
  void join_tour(CustomerTable& table, CustomerLedger::Data data = {}) {
    customers = std::make_unique<CustomerLedger>(*this, table, std::move(data));
    is_in_tour = true;
  }
  // No claim adds the key afterwards, so its indexes are final.
  void void_key(ByteView key, std::optional<WallTime> time);
  void void_unconfirmed_key(const ClientVoid& operation);
  // Returns false, with no effect, if `block` does not continue the ledger.
  [[nodiscard]] bool add_block(const Block& block);
  // Appends the grants of `block` to the journal, and the voids that have preceded it.
  void record_grants(const Block& block) const;

  // In the order of use: each frequent operation reads the first cache line, which ends with the
  // length and checksum of `keys`.
  // A copy of the last of `blocks`, which saves a cache miss; empty while there is none.
  alignas(kCacheLineSize) Block last_block{.first_seat = 1};
  // Null unless the sale has holds.
  std::unique_ptr<HoldLedger> holds;
  // Not replicated: the leader's server of the sale, if it has one.
  mutable SaleServer* server = nullptr;
  // A copy of the last element of hold_durations.
  LedgerIndex last_hold_index = 0;
  std::uint32_t last_hold_seconds = 0;
  // True if hold_durations has a value other than 0.
  bool has_expiry = false;
  // Set by `voids`.
  bool has_voids = false;
  // Set by a void and by a change of a HoldStatus, until ShardState adds the entry to `changes`.
  bool has_new_change = false;
  // Set by MarkDeletion: the root may have deleted the sale without this shard's knowledge.
  bool is_deletion_prepared = false;
  // False from an operation until ShardState updates `measured_memory`.
  bool is_measured = true;
  // Whether `options` has a run, and whether `customers` is set. Only then are those read.
  bool has_options = false;
  bool is_in_tour = false;
  KeyStore keys;
  OpenAttempts attempts{*this};
  alignas(kCacheLineSize) BlockList blocks;
  JournalWriter journal;
  alignas(kCacheLineSize) DeliveryMap deliveries;
  ChangeHistory changes;
  const HashKey& hash_key = keys.get_hash_key();
  VoidList voids;
  // Maps a ledger index to the hold_seconds of the blocks or offers from there on.
  std::map<LedgerIndex, std::uint32_t> hold_durations;
  // This ledger's part of the shard's totals.
  LedgerMemory measured_memory;
  // These two share a cache line.
  alignas(32) OptionRuns options;
  std::unique_ptr<CustomerLedger> customers;
  // Not replicated: the leader's cache for reading the journal.
  mutable KeyLocator key_locator;
};

using LedgerMap = boost::unordered_flat_map<SaleId, std::unique_ptr<Ledger>>;

}  // namespace tallytree
