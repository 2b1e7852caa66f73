#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/block_pool.h"
#include "protocol/shard/state/element_codec.h"

namespace tallytree {

// A set in ascending order of T::get_key, stored in copy-on-write leaves. In any order of
// insertion, it takes about a tenth more memory than the encoding of its elements.
template <class T>
class SortedArray {
  struct Leaf;
  // By the highest key that belongs to the leaf. No leaf is empty.
  using LeafMap = std::map<std::uint64_t, Leaf>;

 public:
  // Valid until the next insertion.
  class Cursor {
   public:
    [[nodiscard]] bool is_at_end() const { return leaf_ == end_; }
    [[nodiscard]] T get_element() const { return leaf_->second.get_element(index_); }
    void advance() {
      ++index_;
      skip_leaf_end();
    }

   private:
    friend SortedArray;

    Cursor(const LeafMap& leaves, std::uint64_t key)
        : leaf_(leaves.lower_bound(key)), end_(leaves.end()) {
      if (!is_at_end()) {
        index_ = leaf_->second.find_index(key);
        skip_leaf_end();
      }
    }
    void skip_leaf_end() {
      if (index_ == leaf_->second.count) {
        ++leaf_;
        index_ = 0;
      }
    }

    typename LeafMap::const_iterator leaf_;
    typename LeafMap::const_iterator end_;
    std::size_t index_ = 0;
  };

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  // Returns a cursor at the first element whose key is at least `key`.
  [[nodiscard]] Cursor seek_key(std::uint64_t key) const { return {leaves_, key}; }

  // Precondition: no element has the key of `value`.
  void insert_element(const T& value) {
    const auto entry = leaves_.empty() ? leaves_.try_emplace(UINT64_MAX).first
                                       : leaves_.lower_bound(value.get_key());
    Leaf& leaf = entry->second;
    if (leaf.count == leaf.capacity) {
      leaf = leaf.copy_range(0, leaf.count, std::min(leaf.count + 1, kGrowthCount));
    }
    const std::size_t index = leaf.find_index(value.get_key());
    std::copy_backward(leaf.get_address(index), leaf.get_address(leaf.count),
                       leaf.get_address(leaf.count + 1));
    write_encoded(leaf.get_address(index), value);
    ++size_;
    if (++leaf.count == kMaxLeafLength) {
      constexpr std::size_t kHalf = kMaxLeafLength / 2;
      leaves_.emplace_hint(entry, leaf.get_element(kHalf - 1).get_key(),
                           leaf.copy_range(0, kHalf, 0));
      leaf = leaf.copy_range(kHalf, kMaxLeafLength, 0);
    }
  }

  // Returns the encoded elements, in order. Later changes do not affect the result.
  [[nodiscard]] std::vector<SharedBytes> share_leaves() const {
    std::vector<SharedBytes> pieces;
    for (const auto& [key, leaf] : leaves_) {
      leaf.capacity = leaf.count;
      pieces.push_back({leaf.memory, {leaf.get_address(0), leaf.count * kElementSize<T>}});
    }
    return pieces;
  }

 private:
  static constexpr std::size_t kMaxLeafLength = 1024;
  static constexpr std::size_t kGrowthCount = 32;

  struct Leaf {
    MemoryBlock memory;
    std::size_t count = 0;
    // Equals `count` once the memory is shared, so that the next insertion copies it.
    mutable std::size_t capacity = 0;

    [[nodiscard]] char* get_address(std::size_t index) const {
      return static_cast<char*>(memory.get()) + index * kElementSize<T>;
    }
    [[nodiscard]] T get_element(std::size_t index) const {
      return read_element<T>(get_address(0), index);
    }
    [[nodiscard]] std::size_t find_index(std::uint64_t key) const {
      return find_partition_index(
          count, [this, key](std::size_t index) { return get_element(index).get_key() < key; });
    }
    [[nodiscard]] Leaf copy_range(std::size_t begin, std::size_t end,
                                  std::size_t free_count) const {
      const std::size_t new_capacity = end - begin + free_count;
      Leaf copy{allocate_block(new_capacity * kElementSize<T>), end - begin, new_capacity};
      std::copy(get_address(begin), get_address(end), copy.get_address(0));
      return copy;
    }
  };

  LeafMap leaves_;
  std::size_t size_ = 0;
};

}  // namespace tallytree
