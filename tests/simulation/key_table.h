#pragma once

#include <algorithm>
#include <boost/container/deque.hpp>
#include <string_view>
#include <utility>
#include <vector>

#include "simulation/violation.h"

namespace tallytree::simulation {

// Values with stable addresses, found by their member `key`. It is a chained hash table whose hash
// is the number in the key, so that consecutive keys share cache lines.
template <typename Value>
class KeyTable {
 public:
  [[nodiscard]] std::size_t get_size() const { return nodes_.size(); }

  [[nodiscard]] const Value* find_value(std::string_view key) const {
    const std::size_t index = get_bucket_index(key);
    return index < buckets_.size() ? find_in_chain(buckets_[index], key) : nullptr;
  }
  [[nodiscard]] const Value& get_value(std::string_view key) const {
    const Value* value = find_value(key);
    require(value != nullptr, "no client has used the key {}", key);
    return *value;
  }
  [[nodiscard]] Value& get_or_create_value(std::string_view key) {
    const std::size_t index = get_bucket_index(key);
    if (index >= buckets_.size()) {
      buckets_.resize(2 * index + 1);
    }
    if (Value* value = find_in_chain(buckets_[index], key)) {
      return *value;
    }
    Node& node = nodes_.emplace_back();
    node.next = std::exchange(buckets_[index], &node);
    node.value.key = key;
    return node.value;
  }

  // In ascending order of key.
  [[nodiscard]] std::vector<const Value*> list_values() const {
    std::vector<std::pair<std::string_view, const Value*>> entries;
    for (const Node& node : nodes_) {
      entries.emplace_back(node.value.key, &node.value);
    }
    std::sort(entries.begin(), entries.end());
    std::vector<const Value*> values(entries.size());
    std::transform(entries.begin(), entries.end(), values.begin(),
                   [](const auto& entry) { return entry.second; });
    return values;
  }

 private:
  struct Node {
    Node* next = nullptr;
    Value value;
  };

  static constexpr std::size_t kMaxBucketCount = 1 << 22;

  // Concatenates the digits before the padding.
  static std::size_t get_bucket_index(std::string_view key) {
    std::size_t number = 0;
    for (std::size_t index = 0; index < key.size() && key[index] != '.'; ++index) {
      if (key[index] >= '0' && key[index] <= '9') {
        number = 10 * number + (key[index] - '0');
      }
    }
    return number % kMaxBucketCount;
  }

  static Value* find_in_chain(Node* node, std::string_view key) {
    while (node != nullptr && node->value.key != key) {
      node = node->next;
    }
    return node == nullptr ? nullptr : &node->value;
  }

  boost::container::deque<Node, void,
                          boost::container::deque_options_t<boost::container::block_size<64>>>
      nodes_;
  std::vector<Node*> buckets_;
};

}  // namespace tallytree::simulation
