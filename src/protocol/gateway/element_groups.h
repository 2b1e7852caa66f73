#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "protocol/gateway/client_port.h"
#include "protocol/wire/frames.h"

namespace tallytree {

// Partitions up to kMaxRequestRunCount elements of a batch by a one-byte key, in constant time per
// element.
template <class Key>
class ElementGroups {
 public:
  struct Group {
    Key key{};
    ElementMask elements = 0;
  };

  void add_element(Key key, unsigned index) {
    std::uint8_t& number = group_numbers_[static_cast<std::uint8_t>(key)];
    if (number == 0) {
      groups_.push_back({key});
      number = static_cast<std::uint8_t>(groups_.size());
    }
    groups_[number - 1].elements |= create_mask(index, 1);
  }
  // In the order of their first elements.
  [[nodiscard]] const auto& get_groups() const { return groups_; }

 private:
  static_assert(sizeof(Key) == 1);

  // By key: the index in groups_ plus 1, or 0 if the key has no group.
  std::array<std::uint8_t, UINT8_MAX + 1> group_numbers_{};
  boost::container::static_vector<Group, kMaxRequestRunCount> groups_;
};

}  // namespace tallytree
