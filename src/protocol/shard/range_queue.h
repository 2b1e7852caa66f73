#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "protocol/wire/requests.h"

namespace tallytree {

// A priority queue of disjoint ledger ranges, lowest key first. Stored in snapshots.
struct RangeQueue {
  struct Item {
    std::int64_t key = 0;
    IndexRange range;
  };

  [[nodiscard]] bool is_empty() const { return items.empty(); }
  [[nodiscard]] bool has_key_up_to(std::int64_t key) const {
    return !items.empty() && items.front().key <= key;
  }
  [[nodiscard]] std::uint64_t estimate_size() const { return items.size() * sizeof(Item); }

  void push_range(std::int64_t key, IndexRange range) {
    items.push_back({key, range});
    std::push_heap(items.begin(), items.end(), is_later);
  }
  Item pop_item() {
    std::pop_heap(items.begin(), items.end(), is_later);
    const Item item = items.back();
    items.pop_back();
    return item;
  }
  // Must be called after decoding: another standard library may have written the heap.
  void restore_heap() { std::make_heap(items.begin(), items.end(), is_later); }

  // A total order, so that every replica pops the same sequence.
  static bool is_later(const Item& left, const Item& right) {
    return std::pair(left.key, left.range.first_index) >
           std::pair(right.key, right.range.first_index);
  }

  // A deque grows without copying its elements.
  std::deque<Item> items;
};

}  // namespace tallytree
