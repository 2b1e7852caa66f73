#include "protocol/shard/state/key_index.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

namespace tallytree {
namespace {

constexpr std::uint32_t kMinSlotCount = 16;

// The tables fill at the same rate. Load limits from 9/16 to 13/16 keep them from all growing, and
// allocating, at the same time.
bool is_full(std::size_t table_index, std::size_t entry_count, std::size_t slot_count) {
  constexpr std::size_t kCount = KeyIndex::kLargeTableCount;
  return entry_count * 16 * kCount >= slot_count * (9 * kCount + 4 * table_index);
}

}  // namespace

KeyIndex::KeyIndex(std::size_t table_count, std::size_t key_count) : tables_(table_count) {
  for (std::size_t index = 0; key_count > 0 && index < table_count; ++index) {
    std::uint32_t slot_count = kMinSlotCount;
    while (is_full(index, (key_count - 1) / table_count, slot_count)) {
      slot_count *= 2;
    }
    tables_[index].resize(slot_count);
  }
}

KeyIndex::Table& KeyIndex::reserve_slot(std::uint64_t key_hash) {
  const std::size_t table_index = get_table_index(key_hash);
  Table& table = tables_[table_index];
  if (is_full(table_index, table.entry_count, table.slot_count)) {
    table.resize(std::max(kMinSlotCount, 2 * table.slot_count));
  }
  return table;
}

void KeyIndex::Table::add_entry(Entry entry) {
  std::size_t position = get_home(entry);
  while (get_slot(position) != 0) {
    ++position;
  }
  get_slot(position) = entry;
  ++entry_count;
}

void KeyIndex::Table::resize(std::uint32_t new_slot_count) {
  const Table old = std::exchange(*this, {.slot_count = new_slot_count});
  const std::size_t page_size = std::min(kMemoryBlockSize, slot_count * sizeof(Entry));
  while (pages.size() * kPageSlotCount < slot_count) {
    pages.push_back(allocate_block(page_size));
    std::memset(pages.back().get(), 0, page_size);
  }
  // Homes are in the order of the hash bits, so this reads and writes sequentially.
  // Removing the empty slots first, without a branch, avoids a misprediction for every third slot.
  for (const MemoryBlock& page : old.pages) {
    const std::span slots(static_cast<Entry*>(page.get()),
                          std::min<std::size_t>(old.slot_count, kPageSlotCount));
    std::size_t count = 0;
    for (const Entry entry : slots) {
      slots[count] = entry;
      count += entry != 0 ? 1 : 0;
    }
    for (const Entry entry : slots.first(count)) {
      add_entry(entry);
    }
  }
}

}  // namespace tallytree
