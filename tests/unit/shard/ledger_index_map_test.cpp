#include "protocol/shard/leader/ledger_index_map.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

constexpr SeatCount kIndexCount = 40;

// Leaves some pages full, some partly filled and one absent.
bool is_stored(SeatCount index) { return index < 10 || (index >= 24 && index % 3 == 0); }

LedgerIndexMap<SeatCount> create_map() {
  LedgerIndexMap<SeatCount> map;
  for (SeatCount index = 0; index < kIndexCount; ++index) {
    if (is_stored(index)) {
      map.set_value(LedgerIndex(index), index);
    }
  }
  return map;
}

bool is_odd(LedgerIndex index, SeatCount value) {
  EXPECT_EQ(index.get_value(), value);
  return value % 2 == 1;
}

TEST(LedgerIndexMap, ErasesOnlyTheMatchesWithinTheRange) {
  for (SeatCount begin = 0; begin <= kIndexCount; ++begin) {
    for (SeatCount end = begin; end <= kIndexCount; ++end) {
      LedgerIndexMap<SeatCount> map = create_map();
      map.erase_values(LedgerIndex(begin), LedgerIndex(end), is_odd);
      for (SeatCount index = 0; index < kIndexCount; ++index) {
        const bool is_erased = index >= begin && index < end && index % 2 == 1;
        const SeatCount* value = map.find_value(LedgerIndex(index));
        ASSERT_EQ(value != nullptr && *value == index, is_stored(index) && !is_erased);
      }
    }
  }
}

TEST(LedgerIndexMap, FindsTheLastMatchBeforeTheEnd) {
  const LedgerIndexMap<SeatCount> map = create_map();
  std::optional<LedgerIndex> expected_index;
  for (SeatCount end = 0; end <= kIndexCount; ++end) {
    ASSERT_EQ(map.find_last(LedgerIndex(end), is_odd), expected_index) << end;
    if (is_stored(end) && end % 2 == 1) {
      expected_index = LedgerIndex(end);
    }
  }
}

}  // namespace
}  // namespace tallytree
