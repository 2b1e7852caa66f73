#include <gtest/gtest.h>

#include <queue>
#include <random>
#include <set>

#include "protocol/shard/state/offer_log.h"
#include "protocol/shard/state/range_queue.h"

namespace tallytree {
namespace {

Bytes join_pieces(const std::vector<SharedBytes>& pieces) {
  Bytes bytes;
  for (const SharedBytes& piece : pieces) {
    bytes.append(piece.view);
  }
  return bytes;
}

// Keeps snapshots, and checks at its end that no later write has changed them.
class SharedArrayTest : public testing::Test {
 public:
  void keep_snapshot(std::vector<SharedBytes> pieces, Bytes expected) {
    snapshots_.emplace_back(std::move(pieces), std::move(expected));
  }
  void TearDown() override {
    for (const auto& [pieces, expected] : snapshots_) {
      EXPECT_TRUE(join_pieces(pieces) == expected);
    }
  }

  std::mt19937 random{std::random_device::result_type{1}};  // NOLINT(cert-msc51-cpp)

 private:
  std::vector<std::pair<std::vector<SharedBytes>, Bytes>> snapshots_;
};

TEST_F(SharedArrayTest, ChunkedArrayMatchesAVector) {
  ChunkedArray<std::uint64_t> array;
  std::vector<std::uint64_t> expected;
  for (std::uint64_t step = 1; step <= 240'000; ++step) {
    // It grows to several chunks, shrinks to none, and grows again.
    const bool is_growing = step / 80'000 != 1;
    if (expected.empty() || (random() % 4 != 0) == is_growing) {
      array.push_back(step);
      expected.push_back(step);
    } else {
      ASSERT_EQ(array.back(), expected.back());
      array.pop_back();
      expected.pop_back();
    }
    if (!expected.empty()) {
      const std::size_t index = random() % expected.size();
      ASSERT_EQ(array[index], expected[index]);
      array.set_element(index, expected[index] = random());
    }
    if (step % 9973 == 0 || step < 100) {
      keep_snapshot(array.share_chunks(),
                    Bytes(reinterpret_cast<const char*>(expected.data()), expected.size() * 8));
    }
  }
}

TEST_F(SharedArrayTest, SortedArrayMatchesASet) {
  SortedArray<OfferLog::Holder> array;
  std::set<std::pair<SeatNumber, LedgerIndex>> expected;
  for (LedgerIndex index = 0; index < 20'000; ++index) {
    const SeatNumber seat(index.get_value() % 2 == 0 ? random() % 5000 : index.get_value());
    array.insert_element({seat, index});
    expected.emplace(seat, index);
    const OfferLog::Holder probe{SeatNumber(random() % 21'000), 0};
    auto cursor = array.seek_key(probe.get_key());
    auto entry = expected.lower_bound({probe.seat, 0});
    for (int count = 0; count < 3 && entry != expected.end(); ++count, ++entry, cursor.advance()) {
      ASSERT_FALSE(cursor.is_at_end());
      ASSERT_EQ(cursor.get_element().index, entry->second);
    }
    ASSERT_EQ(cursor.is_at_end(), entry == expected.end());
    if (index.get_value() % 997 == 0) {
      Bytes encoding;
      for (const auto& [first, second] : expected) {
        append_encoded(encoding, first, second);
      }
      keep_snapshot(array.share_leaves(), encoding);
    }
  }
}

TEST_F(SharedArrayTest, RangeQueueMatchesAPriorityQueue) {
  RangeQueue queue;
  std::priority_queue<RangeQueue::Item, std::vector<RangeQueue::Item>,
                      decltype(&RangeQueue::is_later)>
      expected(&RangeQueue::is_later);
  for (LedgerIndex index = 0; index < 30'000 || !expected.empty(); ++index) {
    if (index < 30'000 && (expected.empty() || random() % 3 != 0)) {
      const RangeQueue::Item item{static_cast<std::int64_t>(random() % 1000), {index, 1}};
      queue.push_range(item.key, item.range);
      expected.push(item);
    } else {
      ASSERT_EQ(queue.pop_item().range.first_index, expected.top().range.first_index);
      expected.pop();
    }
  }
  EXPECT_TRUE(queue.is_empty());
}

TEST_F(SharedArrayTest, NumberRunsReturnEveryEvent) {
  NumberRuns runs;
  std::vector<NumberEvent> expected;
  for (NumberEvent event{1, 1, 1}; expected.size() < 20'000; ++event.number, ++event.index) {
    event.number += random() % 100 == 0 ? 1 : 0;
    event.time += random() % 100 == 0 ? 1 : 0;
    event.index += random() % 100 == 0 ? 1 : 0;
    runs.append_events(expected.emplace_back(event));
  }
  EXPECT_LT(runs.get_runs().size(), expected.size() / 10);
  EXPECT_FALSE(runs.find_event(0));
  for (std::size_t step = 0; step < 2 * expected.size(); ++step) {
    const std::size_t offset = step < expected.size() ? step : random() % expected.size();
    const NumberEvent& event = expected[offset];
    ASSERT_EQ(encode(runs.get_event(offset)), encode(event));
    ASSERT_EQ(encode(runs.find_event(event.index)), encode(std::optional(event)));
    ASSERT_EQ(runs.find_event(event.index + 1).has_value(),
              offset + 1 < expected.size() && expected[offset + 1].index == event.index + 1);
  }
}

}  // namespace
}  // namespace tallytree
