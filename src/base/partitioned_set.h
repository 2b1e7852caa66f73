#pragma once

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstddef>

namespace tallytree {

// A hash set for an event loop: an insertion rehashes at most one of kTableCount tables.
template <class Key>
class PartitionedSet {
 public:
  void insert(const Key& key) { size_ += tables_[select_table(key)].insert(key).second ? 1 : 0; }
  [[nodiscard]] bool contains(const Key& key) const {
    return size_ != 0 && tables_[select_table(key)].contains(key);
  }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

 private:
  // A prime, because a table selects its slots by other bits of the same hash.
  static constexpr std::size_t kTableCount = 61;

  static std::size_t select_table(const Key& key) { return boost::hash<Key>()(key) % kTableCount; }

  std::array<boost::unordered_flat_set<Key>, kTableCount> tables_;
  std::size_t size_ = 0;
};

}  // namespace tallytree
