#include "protocol/shard/state/key_index.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

namespace tallytree {
namespace {

constexpr std::uint32_t kMinBucketCount = 2;

}  // namespace

KeyIndex::KeyIndex(std::size_t table_count, std::size_t key_count) : tables_(table_count) {
  for (std::size_t index = 0; key_count > 0 && index < table_count; ++index) {
    std::uint32_t bucket_count = kMinBucketCount;
    while (is_full(index, (key_count - 1) / table_count, bucket_count)) {
      bucket_count *= 2;
    }
    tables_[index].resize(bucket_count);
  }
}

void KeyIndex::Table::add_entry(Entry entry) {
  find_slot(entry, [](Location /*location*/) { return false; }) = entry;
  ++entry_count;
}

[[gnu::noinline]] void KeyIndex::Table::resize(std::uint32_t new_bucket_count) {
  const Table old =
      std::exchange(*this, {std::max(kMinBucketCount, new_bucket_count), entry_count});
  const std::size_t page_size = std::min(kMemoryBlockSize, bucket_count * sizeof(Bucket));
  while (pages.size() * kPageBucketCount < bucket_count) {
    pages.push_back(allocate_block(page_size));
    std::memset(pages.back().get(), 0, page_size);
  }
  // Homes are in the order of the hash bits, so this reads and writes sequentially.
  std::vector<std::uint8_t> counts(old.entry_count > 0 ? bucket_count : 0);
  for (const MemoryBlock& page : old.pages) {
    const std::span slots(
        static_cast<Entry*>(page.get()),
        std::min<std::size_t>(old.bucket_count, kPageBucketCount) * kBucketSlotCount);
    // Removing the empty slots first, without a branch, avoids a misprediction for each bucket.
    std::size_t count = 0;
    for (const Entry entry : slots) {
      slots[count] = entry;
      count += entry != 0 ? 1 : 0;
    }
    for (const Entry entry : slots.first(count)) {
      std::size_t position = get_home(entry);
      while (counts[position] == kBucketSlotCount) {
        position = (position + 1) % bucket_count;
      }
      get_bucket(position)[counts[position]++] = entry;
    }
  }
}

}  // namespace tallytree
