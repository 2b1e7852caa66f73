#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/block_pool.h"
#include "base/prefetch.h"

namespace tallytree {

// Maps key hashes to record locations. A lookup reads one cache line, whose address is known in
// advance, so a batch of lookups can overlap its cache misses; the packaged hash tables offer no
// such prefetch. A large index is many tables, so that growing one is a short pause; a small one is
// a single table, whose header stays in the cache even with 1,000 sales.
class KeyIndex {
 public:
  using Location = std::uint64_t;
  static constexpr unsigned kLocationBits = 40;

  static constexpr std::size_t kLargeTableCount = 128;

  // `table_count` is a power of two, at most kLargeTableCount.
  // The tables start with the size that they would have after `key_count` insertions.
  explicit KeyIndex(std::size_t table_count, std::size_t key_count = 0);

  [[nodiscard]] bool is_split() const { return tables_.size() > 1; }

  void prefetch_slots(std::uint64_t key_hash) const {
    const Table& table = tables_[get_table_index(key_hash)];
    if (table.slot_count > 0) {
      // A third of the searches for a new key continue in the next cache line.
      const std::size_t home = table.get_home(create_entry(key_hash, 0));
      prefetch_address(&table.get_slot(home));
      prefetch_address(&table.get_slot(home + kCacheLineSize / sizeof(Entry) - 1));
    }
  }

  // Returns the location that was inserted with `key_hash` and satisfies `is_match`.
  template <class Predicate>
  [[nodiscard]] std::optional<Location> find(std::uint64_t key_hash, Predicate is_match) const {
    const Table& table = tables_[get_table_index(key_hash)];
    if (table.slot_count == 0) {
      return std::nullopt;
    }
    const Entry entry = table.find_slot(create_entry(key_hash, 0), is_match);
    return entry != 0 ? std::optional(get_location(entry)) : std::nullopt;
  }

  // Like find, but if there is no such location, inserts the one that create_location() returns.
  template <class Predicate, class Factory>
  std::optional<Location> find_or_insert(std::uint64_t key_hash, Predicate is_match,
                                         Factory create_location) {
    Table& table = reserve_slot(key_hash);
    Entry& slot = table.find_slot(create_entry(key_hash, 0), is_match);
    if (slot != 0) {
      return get_location(slot);
    }
    slot = create_entry(key_hash, create_location());
    ++table.entry_count;
    return std::nullopt;
  }

  void insert(std::uint64_t key_hash, Location location) {
    reserve_slot(key_hash).add_entry(create_entry(key_hash, location));
  }

 private:
  // 24 bits of the key's hash, so that growing reads no key, then the location plus 1. 0 is empty.
  using Entry = std::uint64_t;
  static constexpr Entry kLocationMask = (Entry{1} << kLocationBits) - 1;

  static constexpr std::size_t kPageSlotCount = kMemoryBlockSize / sizeof(Entry);

  // Linear probing over a power of two of slots.
  struct Table {
    boost::container::small_vector<MemoryBlock, 1> pages;
    std::uint32_t slot_count = 0;
    std::uint32_t entry_count = 0;

    [[nodiscard]] std::size_t get_home(Entry entry) const {
      return ((entry >> kLocationBits) * slot_count) >> (64 - kLocationBits);
    }
    [[nodiscard]] Entry& get_slot(std::size_t position) const {
      position &= slot_count - 1;
      return static_cast<Entry*>(pages[position / kPageSlotCount].get())[position % kPageSlotCount];
    }
    // Returns the slot with the hash bits of `probe` whose location satisfies `is_match`, or else
    // the empty slot that ends the search.
    template <class Predicate>
    [[nodiscard]] Entry& find_slot(Entry probe, Predicate is_match) const {
      for (std::size_t position = get_home(probe);; ++position) {
        Entry& slot = get_slot(position);
        if (slot == 0 || ((slot ^ probe) <= kLocationMask && is_match(get_location(slot)))) {
          return slot;
        }
      }
    }
    void add_entry(Entry entry);
    void resize(std::uint32_t new_slot_count);
  };

  // Returns the table of `key_hash`, with room for one more entry.
  Table& reserve_slot(std::uint64_t key_hash);
  [[nodiscard]] static Location get_location(Entry entry) { return (entry & kLocationMask) - 1; }
  [[nodiscard]] std::size_t get_table_index(std::uint64_t key_hash) const {
    return (key_hash >> (64 - kLocationBits)) & (tables_.size() - 1);
  }
  [[nodiscard]] static Entry create_entry(std::uint64_t key_hash, Location location) {
    return (key_hash << kLocationBits) | (location + 1);
  }

  boost::container::small_vector<Table, 1> tables_;
};

}  // namespace tallytree
