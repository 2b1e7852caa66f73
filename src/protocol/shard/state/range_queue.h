#pragma once

#include <utility>

#include "protocol/shard/state/chunked_array.h"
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
    return !items.empty() && items[0].key <= key;
  }
  [[nodiscard]] std::uint64_t estimate_size() const { return items.get_byte_count(); }

  void push_range(std::int64_t key, IndexRange range) {
    const Item item{key, range};
    std::size_t index = items.size();
    items.push_back(item);
    // Keys mostly ascend.
    if (index == 0 || !is_later(items[(index - 1) / 2], item)) {
      return;
    }
    for (; index > 0 && is_later(items[(index - 1) / 2], item); index = (index - 1) / 2) {
      items.set_element(index, items[(index - 1) / 2]);
    }
    items.set_element(index, item);
  }
  Item pop_item() {
    const Item first = items[0];
    const Item last = items.back();
    const std::size_t count = items.size() - 1;
    std::size_t index = 0;
    for (std::size_t child = 1; child < count; child = 2 * index + 1) {
      child += child + 1 < count && is_later(items[child], items[child + 1]) ? 1 : 0;
      if (!is_later(last, items[child])) {
        break;
      }
      items.set_element(std::exchange(index, child), items[child]);
    }
    items.set_element(index, last);
    items.pop_back();
    return first;
  }

  // Removes the first `max_count` ranges, or all, and calls visit(range) for each in any order.
  template <class Visitor>
  void pop_ranges(std::size_t max_count, Visitor&& visit) {
    if (items.size() > max_count) {
      for (; max_count > 0; --max_count) {
        visit(pop_item().range);
      }
      return;
    }
    for (std::size_t index = 0; index < items.size(); ++index) {
      visit(items[index].range);
    }
    while (!items.empty()) {
      items.pop_back();
    }
  }

  // A total order, so that every replica pops the same sequence.
  static bool is_later(const Item& left, const Item& right) {
    return std::pair(left.key, left.range.first_index) >
           std::pair(right.key, right.range.first_index);
  }

  // A binary heap. The standard algorithms need mutable references, which would copy every shared
  // chunk that they read.
  ChunkedArray<Item> items;
};

}  // namespace tallytree
