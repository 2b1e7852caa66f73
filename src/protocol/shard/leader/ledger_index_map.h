#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <utility>

#include "protocol/wire/requests.h"

namespace tallytree {

// An ordered map for ledger indexes, which mostly come in consecutive runs. Unlike a hash table, it
// stores neighbors together and never rehashes. See journal/late-seats.md.
template <class Value>
class LedgerIndexMap {
 public:
  [[nodiscard]] bool is_empty() const { return pages_.empty(); }

  [[nodiscard]] Value* find_value(LedgerIndex index) {
    const auto page = pages_.find(get_page_start(index));
    if (page == pages_.end()) {
      return nullptr;
    }
    std::optional<Value>& slot = page->second[index - page->first];
    return slot ? &*slot : nullptr;
  }

  // The reference is valid until the value is erased.
  Value& set_value(LedgerIndex index, Value value) {
    const LedgerIndex start = get_page_start(index);
    return pages_[start][index - start].emplace(std::move(value));
  }

  // Erases each value from `begin` to before `end` for which should_erase(index, value) is true.
  template <class Predicate>
  void erase_values(LedgerIndex begin, LedgerIndex end, Predicate&& should_erase) {
    for (auto page = pages_.lower_bound(get_page_start(begin));
         page != pages_.end() && page->first < end;) {
      bool is_empty = true;
      for (LedgerIndex index = page->first; std::optional<Value> & slot : page->second) {
        if (slot && index >= begin && index < end && should_erase(index, *slot)) {
          slot.reset();
        }
        is_empty = is_empty && !slot;
        ++index;
      }
      page = is_empty ? pages_.erase(page) : std::next(page);
    }
  }

  // Returns the highest index before `end` for which is_match(index, value) is true.
  template <class Predicate>
  std::optional<LedgerIndex> find_last(LedgerIndex end, Predicate&& is_match) const {
    for (auto page = pages_.lower_bound(end); page != pages_.begin();) {
      const auto& [start, slots] = *--page;
      for (SeatCount offset = std::min<SeatCount>(kPageSize, end - start); offset-- > 0;) {
        if (const auto& slot = slots[offset]; slot && is_match(start + offset, *slot)) {
          return start + offset;
        }
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr SeatCount kPageSize = 8;

  static LedgerIndex get_page_start(LedgerIndex index) {
    return LedgerIndex(index.get_value() / kPageSize * kPageSize);
  }

  // By first index. No page is empty.
  std::map<LedgerIndex, std::array<std::optional<Value>, kPageSize>> pages_;
};

}  // namespace tallytree
