#pragma once

#include "protocol/shard/state/customer_table.h"

namespace tallytree {

struct Ledger;

// The customer of each key in the ledger of a tour's sale. It keeps the tour's CustomerTable in
// step with that ledger: a key has a *reservation* until it has its block or can never get one.
class CustomerLedger {
 public:
  // Stored in snapshots.
  struct Key {
    LedgerIndex first_index = 0;
    Quantity quantity = 0;
    CustomerTable::CustomerIndex customer = 0;

    [[nodiscard]] LedgerIndex get_end() const { return first_index + quantity; }
  };
  struct Data {
    // Ascending. The ledger's keys from the seal on are omitted.
    ChunkedArray<Key> keys;
    // The keys after this many have a reservation.
    std::uint32_t settled_count = 0;
    bool is_sealed = false;
  };

  // `ledger` owns this object, and `table` outlives it.
  CustomerLedger(const Ledger& ledger, CustomerTable& table, Data data)
      : ledger_(ledger), table_(table), data_(std::move(data)) {}

  [[nodiscard]] const CustomerTable& get_table() const { return table_; }
  [[nodiscard]] CustomerTable& get_table() { return table_; }
  [[nodiscard]] const Data& get_data() const { return data_; }
  [[nodiscard]] bool has_reservations() const { return data_.settled_count < data_.keys.size(); }

  // The second reads the memory that the first has prefetched.
  void prefetch_reserved_key() const {
    data_.keys.prefetch_element(data_.settled_count);
    data_.keys.prefetch_element(data_.settled_count + kReservationPrefetchCount);
  }
  void prefetch_reserved_customers() const {
    for (std::size_t offset = 0; offset < kReservationPrefetchCount; ++offset) {
      prefetch_customer(data_.settled_count + offset);
    }
  }

  // Adds the Keys of a snapshot's piece. Throws DecodeError.
  void load_keys(ByteView piece);
  // Must be called for each key that the ledger adds. `customer` is the result of find_slot.
  void reserve_seats(const KeyIndex::Slot& customer, std::uint64_t tag_hash, IndexRange range) {
    if (data_.is_sealed) [[unlikely]] {
      return;
    }
    const auto quantity = static_cast<Quantity>(range.count);
    data_.keys.push_back(
        {range.first_index, quantity, table_.add_reservation(customer, tag_hash, quantity)});
  }
  // Must be called for each block that the ledger has added, before any of its indexes returns.
  void add_block(const Block& block);
  // Must be called once for each index with a block that returns. `range` has either only first
  // grants or only positions.
  void return_seats(IndexRange range);
  // Frees the reservations, because the ledger gets no further block.
  void seal_ledger();
  // Frees everything except the confirmed seats, because the ledger is being deleted.
  void free_unconfirmed_seats();

 private:
  static constexpr std::size_t kReservationPrefetchCount = 3;

  // No effect unless data_.keys has `rank`.
  void prefetch_customer(std::size_t rank) const {
    if (rank < data_.keys.size()) {
      table_.get_customers().prefetch_element(data_.keys[rank].customer);
    }
  }

  alignas(kCacheLineSize) const Ledger& ledger_;
  CustomerTable& table_;
  Data data_;
  // The end of the last key without a reservation.
  LedgerIndex settled_length_ = 0;
  // The last index that has returned, and the rank of its key in data_.keys.
  LedgerIndex found_index_ = 0;
  std::uint32_t found_rank_ = 0;
};

}  // namespace tallytree
