#include "protocol/shard/state/key_index.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

namespace tallytree {
namespace {

constexpr std::uint32_t kMinSlotCount = 16;

}  // namespace

KeyIndex::Table& KeyIndex::reserve_slot(std::uint64_t key_hash) {
  const std::size_t table_index = get_table_index(key_hash);
  Table& table = tables_[table_index];
  // The tables fill at the same rate. Load limits from 9/16 to 13/16 keep them from all growing,
  // and allocating, at the same time.
  if (std::size_t{table.entry_count} * 16 * kLargeTableCount >=
      table.slot_count * (9 * kLargeTableCount + 4 * table_index)) {
    table.grow();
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

void KeyIndex::Table::grow() {
  const Table old = std::exchange(*this, {.slot_count = std::max(kMinSlotCount, 2 * slot_count)});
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
