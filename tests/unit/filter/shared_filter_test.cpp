#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>

#include "filter_fixture.h"
#include "protocol/filter/filter_fetcher.h"

namespace tallytree {
namespace {

// Three gateways of one host.
class SharedFilterTest : public testing::Test {
 protected:
  static constexpr std::size_t kGatewayCount = 3;

  SharedFilterTest() {
    for (std::size_t index = 0; index < kGatewayCount; ++index) {
      fetchers.emplace_back(
          [this, index](LaneIndex /*lane*/, ByteView request, TimePoint /*now*/) {
            requests.at(index).push_back(std::get<FilterRequest>(decode<Request>(request)));
          },
          FilterLimits{.chunk_block_count = 2},
          [this](std::uint64_t id, std::size_t size) {
            ++map_attempt_count;
            if (is_segment_pending) {
              return SharedSegment{.is_pending = true};
            }
            std::vector<char>& bytes = segments.try_emplace(id, size).first->second;
            return SharedSegment{.memory = {std::shared_ptr<void>(), bytes.data()}};
          });
    }
  }

  // Returns the number of refused claims among 1,000.
  static int claim_new_keys(FilterFetcher& fetcher, const FinishedSale& sale) {
    int refusal_count = 0;
    for (int index = 0; index < 1000; ++index) {
      refusal_count += fetcher.find_refusal(sale.record, sale.hash_key("new", index)) ? 1 : 0;
    }
    return refusal_count;
  }

  // Runs the gateways from `first_index` on for 2 s. Each round answers its requests in reverse
  // order. Returns the number of fetched blocks.
  std::size_t run_gateways(std::size_t first_index) {
    std::size_t block_count = 0;
    for (const TimePoint end_time = now + 2s; now < end_time; now += 20ms) {
      for (std::size_t index = first_index; index < kGatewayCount; ++index) {
        fetchers[index].flush(now);
      }
      for (std::size_t index = kGatewayCount; index-- > first_index;) {
        for (const FilterRequest& request : std::exchange(requests.at(index), {})) {
          block_count += request.block_count;
          fetchers[index].handle_answer(
              encode(Request(request)),
              {.status = Status::kOk, .body = sale.encode_chunk(request)});
        }
        EXPECT_TRUE(std::ranges::none_of(sale.winner_hashes, [&](std::uint64_t key_hash) {
          return fetchers[index].find_refusal(sale.record, key_hash).has_value();
        }));
      }
    }
    return block_count;
  }

  TimePoint now = TimePoint() + 1h;
  FinishedSale sale{1, 1000, 1};
  std::map<std::uint64_t, std::vector<char>> segments;
  bool is_segment_pending = false;
  int map_attempt_count = 0;
  std::array<std::vector<FilterRequest>, kGatewayCount> requests;
  std::vector<FilterFetcher> fetchers;
};

TEST_F(SharedFilterTest, HostFetchesEachBlockOnce) {
  for (FilterFetcher& fetcher : fetchers) {
    claim_new_keys(fetcher, sale);
  }
  EXPECT_EQ(run_gateways(0), sale.get_filter(0).get_loaded_block_count());
  for (FilterFetcher& fetcher : fetchers) {
    EXPECT_GT(claim_new_keys(fetcher, sale), 995);
    EXPECT_EQ(fetcher.take_updates().groups, get_group_bit(get_shard_group(0)));
    EXPECT_TRUE(fetcher.has_whole_filter(sale.record.id, 0));
  }
}

TEST_F(SharedFilterTest, GatewayFetchesNothingUntilAPendingSegmentIsComplete) {
  is_segment_pending = true;
  claim_new_keys(fetchers[0], sale);
  EXPECT_EQ(run_gateways(0), 0);
  EXPECT_EQ(fetchers[0].get_memory_size(), 0);
  is_segment_pending = false;
  EXPECT_EQ(run_gateways(0), sale.get_filter(0).get_loaded_block_count());
  EXPECT_TRUE(fetchers[0].has_whole_filter(sale.record.id, 0));
}

TEST_F(SharedFilterTest, PendingSegmentOfFewChunksIsNotPolledForEveryClaim) {
  const FinishedSale small_sale(2, 50, 1);
  ASSERT_LE(small_sale.get_filter(0).get_loaded_block_count(), 6);
  is_segment_pending = true;
  claim_new_keys(fetchers[0], small_sale);
  EXPECT_GE(map_attempt_count, 10);
  EXPECT_LE(map_attempt_count, 50);
}

TEST_F(SharedFilterTest, GatewayTakesOverTheChunkOfOneThatHasStopped) {
  for (FilterFetcher& fetcher : fetchers) {
    claim_new_keys(fetcher, sale);
    fetcher.flush(now);
  }
  ASSERT_EQ(requests[0].size(), 1);
  EXPECT_TRUE(requests[1].empty() && requests[2].empty());
  EXPECT_EQ(fetchers[1].get_deadline(now), now + kChunkRetryInterval);
  EXPECT_EQ(run_gateways(1), sale.get_filter(0).get_loaded_block_count());
  EXPECT_GT(claim_new_keys(fetchers[1], sale), 995);
  // The late failure must not make the stored chunk missing again.
  fetchers[0].handle_answer(encode(Request(requests[0][0])), {Status::kUnavailable});
  requests[0].clear();
  EXPECT_EQ(run_gateways(0), 0);
  EXPECT_GT(claim_new_keys(fetchers[0], sale), 995);
}

TEST_F(SharedFilterTest, BusySaleBehindAnIdleOneUsesTheChunksOfAnotherGateway) {
  claim_new_keys(fetchers[2], sale);
  ASSERT_EQ(run_gateways(2), sale.get_filter(0).get_loaded_block_count());
  claim_new_keys(fetchers[0], FinishedSale(2, 1000, 1));
  // `sale` has more credit at each flush, and so stays last in the queue.
  for (const TimePoint end_time = now + 100ms; now < end_time; now += 20ms) {
    claim_new_keys(fetchers[0], sale);
    claim_new_keys(fetchers[0], sale);
    fetchers[0].flush(now);
  }
  EXPECT_TRUE(fetchers[0].has_whole_filter(sale.record.id, 0));
  EXPECT_GT(claim_new_keys(fetchers[0], sale), 995);
}

TEST_F(SharedFilterTest, SalesThatDifferOnlyInTheirSealShareNoMemory) {
  claim_new_keys(fetchers[0], sale);
  ++sale.record.sealed_at;
  claim_new_keys(fetchers[1], sale);
  EXPECT_EQ(segments.size(), 2);
}

}  // namespace
}  // namespace tallytree
