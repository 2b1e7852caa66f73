#include "base/partitioned_set.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

// Counts how often any key is hashed.
struct CountingKey {
  static inline std::size_t hash_count = 0;

  int value = 0;

  bool operator==(const CountingKey&) const = default;
  friend std::size_t hash_value(CountingKey key) {
    ++hash_count;
    return boost::hash<int>()(key.value);
  }
};

TEST(PartitionedSetTest, AnInsertionRehashesASmallPartOfTheKeys) {
  constexpr int kKeyCount = 100'000;
  PartitionedSet<CountingKey> keys;
  for (int value = 0; value < kKeyCount; ++value) {
    CountingKey::hash_count = 0;
    keys.insert({2 * value});
    ASSERT_LT(CountingKey::hash_count, kKeyCount / 50);
  }
  keys.insert({0});
  EXPECT_EQ(keys.size(), kKeyCount);
  for (int value = 0; value < 2 * kKeyCount; ++value) {
    ASSERT_EQ(keys.contains({value}), value % 2 == 0);
  }
}

}  // namespace
}  // namespace tallytree
