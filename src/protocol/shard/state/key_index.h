#pragma once

#include <array>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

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

  // Where a key is, or would be inserted. Valid until the next find_slot or insertion.
  class Slot {
   public:
    Slot(std::uint64_t& entry, std::uint32_t& entry_count, std::uint64_t key_hash)
        : entry_(entry), entry_count_(entry_count), key_hash_(key_hash) {}

    [[nodiscard]] bool is_empty() const { return entry_ == 0; }
    // Precondition: !is_empty().
    [[nodiscard]] Location get_location() const { return KeyIndex::get_location(entry_); }
    // Precondition: is_empty().
    void set_location(Location location) const {
      entry_ = create_entry(key_hash_, location);
      ++entry_count_;
    }

   private:
    std::uint64_t& entry_;
    std::uint32_t& entry_count_;
    std::uint64_t key_hash_;
  };

  // `table_count` is a power of two, at most kLargeTableCount.
  // The tables start with the size that they would have after `key_count` insertions.
  explicit KeyIndex(std::size_t table_count, std::size_t key_count = 0);

  [[nodiscard]] bool is_split() const { return tables_.size() > 1; }

  void prefetch_slots(std::uint64_t key_hash) const {
    const Table& table = tables_[get_table_index(key_hash)];
    if (table.bucket_count > 0) {
      prefetch_address(&table.get_bucket(table.get_home(create_entry(key_hash, 0))));
    }
  }

  // Reads the bucket that prefetch_slots has prefetched. If that is full, as a tenth of them are,
  // prefetches the next.
  void prefetch_overflow(std::uint64_t key_hash) const {
    const Table& table = tables_[get_table_index(key_hash)];
    if (table.bucket_count > 0) {
      const std::size_t home = table.get_home(create_entry(key_hash, 0));
      prefetch_address(&table.get_bucket(home + (table.get_bucket(home).back() != 0 ? 1 : 0)));
    }
  }

  // Returns the location that was inserted with `key_hash` and satisfies `is_match`.
  template <class Predicate>
  [[nodiscard]] std::optional<Location> find(std::uint64_t key_hash, Predicate is_match) const {
    const Table& table = tables_[get_table_index(key_hash)];
    if (table.bucket_count == 0) {
      return std::nullopt;
    }
    const Entry entry = table.find_slot(create_entry(key_hash, 0), is_match);
    return entry != 0 ? std::optional(get_location(entry)) : std::nullopt;
  }

  // Like find, but the result can also insert a location.
  template <class Predicate>
  [[nodiscard]] Slot find_slot(std::uint64_t key_hash, Predicate is_match) {
    Table& table = reserve_slot(key_hash);
    return {table.find_slot(create_entry(key_hash, 0), is_match), table.entry_count, key_hash};
  }

  void insert(std::uint64_t key_hash, Location location) {
    reserve_slot(key_hash).add_entry(create_entry(key_hash, location));
  }

 private:
  // 24 bits of the key's hash, so that growing reads no key, then the location plus 1. 0 is empty.
  using Entry = std::uint64_t;
  static constexpr Entry kLocationMask = (Entry{1} << kLocationBits) - 1;

  // One cache line. Its entries precede its empty slots.
  using Bucket = std::array<Entry, kCacheLineSize / sizeof(Entry)>;
  static constexpr std::size_t kBucketSlotCount = std::tuple_size_v<Bucket>;
  static constexpr std::size_t kPageBucketCount = kMemoryBlockSize / sizeof(Bucket);

  // Linear probing over a power of two of buckets.
  struct Table {
    std::uint32_t bucket_count = 0;
    std::uint32_t entry_count = 0;
    boost::container::small_vector<MemoryBlock, 1> pages;

    [[nodiscard]] std::size_t get_home(Entry entry) const {
      return ((entry >> kLocationBits) * bucket_count) >> (64 - kLocationBits);
    }
    [[nodiscard]] Bucket& get_bucket(std::size_t position) const {
      position &= bucket_count - 1;
      return static_cast<Bucket*>(
          pages[position / kPageBucketCount].get())[position % kPageBucketCount];
    }
    // Returns the slot with the hash bits of `probe` whose location satisfies `is_match`, or else
    // the empty slot that ends the search. No branch depends on the position within a bucket.
    template <class Predicate>
    [[nodiscard]] Entry& find_slot(Entry probe, Predicate is_match) const {
      for (std::size_t position = get_home(probe);; ++position) {
        Bucket& bucket = get_bucket(position);
        const auto [candidates, count] = scan_bucket(bucket, probe);
        for (unsigned mask = candidates; mask != 0; mask &= mask - 1) {
          if (Entry& slot = bucket[std::countr_zero(mask)]; is_match(get_location(slot))) {
            return slot;
          }
        }
        if (count < kBucketSlotCount) [[likely]] {
          return bucket[count];
        }
      }
    }
    void add_entry(Entry entry);
    void resize(std::uint32_t new_bucket_count);
  };

  // Returns a mask of the entries with the hash bits of `probe`, and the number of all entries.
  [[nodiscard]] static std::pair<unsigned, unsigned> scan_bucket(const Bucket& bucket,
                                                                 Entry probe) {
#ifdef __SSE2__
    // A quarter of the instructions of the loop below.
    const auto probe_bits = _mm_set1_epi32(static_cast<int>(probe >> kLocationBits));
    const auto scan_half = [probe_bits](const Entry* slots) {
      const __m128 first = _mm_load_ps(reinterpret_cast<const float*>(slots));
      const __m128 second = _mm_load_ps(reinterpret_cast<const float*>(slots + 2));
      const __m128i low = _mm_castps_si128(_mm_shuffle_ps(first, second, 0x88));
      const __m128i high = _mm_castps_si128(_mm_shuffle_ps(first, second, 0xDD));
      // The matches, then the empty slots, in 16 bits each.
      return _mm_packs_epi32(_mm_cmpeq_epi32(_mm_srli_epi32(high, kLocationBits - 32), probe_bits),
                             _mm_cmpeq_epi32(_mm_or_si128(low, high), _mm_setzero_si128()));
    };
    const __m128i bytes = _mm_packs_epi16(scan_half(bucket.data()), scan_half(&bucket[4]));
    const auto masks = static_cast<unsigned>(_mm_movemask_epi8(_mm_shuffle_epi32(bytes, 0xD8)));
    const unsigned matches = masks & 0xFFU;
    const unsigned empty_slots = masks >> kBucketSlotCount;
#else
    unsigned matches = 0;
    unsigned empty_slots = 0;
#pragma GCC unroll 8
    for (unsigned slot = 0; slot < kBucketSlotCount; ++slot) {
      matches |= ((bucket[slot] ^ probe) <= kLocationMask ? 1U : 0U) << slot;
      empty_slots |= (bucket[slot] == 0 ? 1U : 0U) << slot;
    }
#endif
    return {matches & ~empty_slots, std::countr_zero(empty_slots | 1U << kBucketSlotCount)};
  }

  // The tables fill at the same rate. Load limits from 9/16 to 13/16 keep them from all growing,
  // and allocating, at the same time.
  [[nodiscard]] static bool is_full(std::size_t table_index, std::size_t entry_count,
                                    std::size_t bucket_count) {
    return entry_count * 16 * kLargeTableCount >=
           bucket_count * kBucketSlotCount * (9 * kLargeTableCount + 4 * table_index);
  }
  // Returns the table of `key_hash`, with room for one more entry.
  Table& reserve_slot(std::uint64_t key_hash) {
    const std::size_t table_index = get_table_index(key_hash);
    Table& table = tables_[table_index];
    if (is_full(table_index, table.entry_count, table.bucket_count)) [[unlikely]] {
      table.resize(2 * table.bucket_count);
    }
    return table;
  }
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
