#include "protocol/filter/filter_fetcher.h"

#include <gtest/gtest.h>

#include "filter_fixture.h"

namespace tallytree {
namespace {

class FilterFetcherTest : public testing::Test {
 protected:
  static constexpr int kClaimCount = 1000;

  // Returns the number of refused claims.
  int claim_new_keys(const FinishedSale& sale, int claim_count = kClaimCount) {
    int refusal_count = 0;
    for (int index = 0; index < claim_count; ++index) {
      refusal_count += fetcher.find_refusal(sale.record, sale.hash_key("new", index)) ? 1 : 0;
    }
    return refusal_count;
  }

  void use_default_limits() {
    fetcher = FilterFetcher([this](LaneIndex /*lane*/, ByteView request, TimePoint /*now*/) {
      requests.push_back(std::get<FilterRequest>(decode<Request>(request)));
    });
  }

  // Gives each of 1,000 small sales `claim_count` claims, and then answers every request for
  // `duration`. Returns the number of sales whose filters are complete.
  int fetch_small_sales(int claim_count, Duration duration) {
    use_default_limits();
    FinishedSale sale(1, 1000, 2);
    for (sale.record.id = 1; sale.record.id <= 1000; ++sale.record.id) {
      claim_new_keys(sale, claim_count);
    }
    for (const TimePoint end_time = now + duration; now < end_time;) {
      for (const FilterRequest& request : take_requests(1ms)) {
        answer_request(request, sale.encode_chunk(request));
      }
    }
    int complete_count = 0;
    for (SaleId id = 1; id <= 1000; ++id) {
      complete_count += fetcher.has_whole_filter(id, 0) && fetcher.has_whole_filter(id, 1) ? 1 : 0;
    }
    return complete_count;
  }

  std::vector<FilterRequest> take_requests(Duration delay = 100ms) {
    now += delay;
    fetcher.flush(now);
    return std::exchange(requests, {});
  }

  std::vector<FilterRequest> take_request_per_shard() {
    return {take_requests(10ms).at(0), take_requests(10ms).at(0)};
  }

  void answer_request(const FilterRequest& request, ByteView body, Status status = Status::kOk) {
    fetcher.handle_answer(encode(Request(request)), {.status = status, .body = body});
  }

  // Returns the number of chunks. Checks after each that no winner is refused.
  int complete_transfer(const FinishedSale& sale) {
    int chunk_count = 0;
    for (auto batch = take_requests(); !batch.empty(); batch = take_requests()) {
      for (const FilterRequest& request : batch) {
        answer_request(request, sale.encode_chunk(request));
        ++chunk_count;
        for (const std::uint64_t key_hash : sale.winner_hashes) {
          EXPECT_FALSE(fetcher.find_refusal(sale.record, key_hash));
        }
      }
    }
    return chunk_count;
  }

  TimePoint now = TimePoint() + 1h;
  std::vector<FilterRequest> requests;
  // The budget holds one sale of 2,000 seats.
  FilterFetcher fetcher{[this](LaneIndex lane, ByteView request, TimePoint /*now*/) {
                          requests.push_back(std::get<FilterRequest>(decode<Request>(request)));
                          EXPECT_EQ(lane, get_receipt_lane(get_shard_group(requests.back().shard)));
                        },
                        {.budget_size = 5000, .chunk_block_count = 2}};
  FinishedSale first{1, 2000, 2};
  FinishedSale second{2, 2000, 2};
};

TEST_F(FilterFetcherTest, RefusesNewKeysWithTheStatusOfTheSale) {
  EXPECT_EQ(claim_new_keys(first), 0);
  EXPECT_GT(complete_transfer(first), 20);
  EXPECT_GT(claim_new_keys(first), 980);
  EXPECT_EQ(fetcher.get_memory_size(), WinnerFilter::compute_sale_size(first.record));
  EXPECT_EQ(fetcher.find_refusal(first.record, first.hash_key("new", 0)), Status::kSoldOut);
  first.record.state = SaleState::kClosed;
  EXPECT_EQ(fetcher.find_refusal(first.record, first.hash_key("new", 0)), Status::kClosed);
  claim_new_keys(second, 5);
  EXPECT_TRUE(fetcher.is_refusing_most_claims());
  claim_new_keys(second);
  claim_new_keys(first, 5);
  EXPECT_FALSE(fetcher.is_refusing_most_claims());
}

TEST_F(FilterFetcherTest, FetchesNothingBeforeTheSealOrForStrayClaims) {
  first.record.state = SaleState::kOpen;
  first.record.has_alarm_fired = false;
  claim_new_keys(first);
  claim_new_keys(second, 5);
  EXPECT_TRUE(take_requests().empty());
  first.record.state = SaleState::kSealed;
  claim_new_keys(first);
  EXPECT_FALSE(take_requests().empty());
}

TEST_F(FilterFetcherTest, FetchesTheBusiestSaleFirst) {
  for (SaleId id = 10; id < 12; ++id) {
    claim_new_keys(FinishedSale(id, 2, 2), 5);
  }
  const FinishedSale busy_sale(3, 200, 2);
  for (int shard = 0; shard < 2; ++shard) {
    claim_new_keys(busy_sale);
    EXPECT_EQ(take_requests(10ms).at(0).sale_id, busy_sale.record.id);
  }
}

TEST_F(FilterFetcherTest, ShardWithoutAnswerDelaysNoOther) {
  claim_new_keys(first);
  const auto batch = take_request_per_shard();
  answer_request(batch[1], first.encode_chunk(batch[1]));
  complete_transfer(first);
  EXPECT_NEAR(claim_new_keys(first), kClaimCount / 2.0, 60);
}

TEST_F(FilterFetcherTest, RetriesFailedAndCorruptedChunksAfterADelay) {
  claim_new_keys(first);
  const auto batch = take_request_per_shard();
  answer_request(batch.at(0), {}, Status::kUnavailable);
  answer_request(batch.at(1), Bytes(first.encode_chunk(batch[1]).size(), '\0'));
  EXPECT_TRUE(take_requests(20ms).empty());
  EXPECT_EQ(fetcher.get_deadline(now), now + 20ms);
  complete_transfer(first);
  EXPECT_GT(claim_new_keys(first), 980);
}

TEST_F(FilterFetcherTest, PacesChunksThatArriveAtOnce) {
  claim_new_keys(first);
  int chunk_count = 0;
  for (int step = 0; step < 10 * kMinChunkInterval / 1ms; ++step) {
    for (const FilterRequest& request : take_requests(1ms)) {
      answer_request(request, first.encode_chunk(request));
      ++chunk_count;
    }
  }
  EXPECT_NEAR(chunk_count, 10, 1);
}

TEST_F(FilterFetcherTest, FetchesEachSaleInProportionToItsClaimsAndAtAMinimumRate) {
  // A chunk takes 128 claims.
  fetcher = FilterFetcher(
      [this](LaneIndex /*lane*/, ByteView request, TimePoint /*now*/) {
        requests.push_back(std::get<FilterRequest>(decode<Request>(request)));
      },
      {.chunk_block_count = 2, .size_per_claim = 1, .min_rate_block_count = 2});
  const auto count_chunks = [this](Duration duration) {
    std::array<int, 2> counts{};
    for (const TimePoint end_time = now + duration; now < end_time;) {
      for (const FilterRequest& request : take_requests(20ms)) {
        const bool is_first = request.sale_id == first.record.id;
        answer_request(request, (is_first ? first : second).encode_chunk(request));
        counts.at(is_first ? 0 : 1) += request.first_block > 0 ? 1 : 0;
      }
    }
    return counts;
  };
  claim_new_keys(first, 50);
  claim_new_keys(second, 50);
  const std::array idle_counts = count_chunks(kMaxChunkInterval * 13 / 4);
  EXPECT_NEAR(idle_counts[0] + idle_counts[1], 3, 1);
  claim_new_keys(first, 6 * 128);
  claim_new_keys(second, 2 * 128);
  EXPECT_EQ(count_chunks(kMaxChunkInterval / 2), (std::array{6, 2}));
}

TEST_F(FilterFetcherTest, SmallFilterNeedsNoCreditForFullChunks) {
  use_default_limits();
  claim_new_keys(first, 2);
  for (int step = 0; step < 8; ++step) {
    for (const FilterRequest& request : take_requests(20ms)) {
      answer_request(request, first.encode_chunk(request));
    }
  }
  EXPECT_GT(claim_new_keys(first), 980);
}

TEST_F(FilterFetcherTest, FetchesAThousandSmallSalesWithTrafficWithinASecond) {
  EXPECT_EQ(fetch_small_sales(50, 1s), 1000);
}

TEST_F(FilterFetcherTest, SmallSalesWithStrayClaimsShareOneRequestPerInterval) {
  EXPECT_LE(fetch_small_sales(4, 1s), 1s / kMinChunkInterval + 1);
}

TEST_F(FilterFetcherTest, SaleOverTheBudgetWaitsUntilAnotherIsIdle) {
  claim_new_keys(first);
  complete_transfer(first);
  claim_new_keys(second);
  EXPECT_TRUE(take_requests(kFilterRetentionPeriod).empty());
  EXPECT_GT(fetcher.get_memory_size(), 0);
  claim_new_keys(second);
  EXPECT_TRUE(take_requests(kFilterRetentionPeriod).empty());
  EXPECT_EQ(fetcher.get_memory_size(), 0);
  claim_new_keys(second);
  complete_transfer(second);
  EXPECT_GT(claim_new_keys(second), 980);
}

TEST_F(FilterFetcherTest, DeletionDropsTheFilterAndTheChunksInFlight) {
  claim_new_keys(first);
  const auto batch = take_request_per_shard();
  answer_request(batch.at(0), first.encode_chunk(batch[0]));
  fetcher.handle_sale_change({.id = 1, .state = SaleState::kDeleted});
  answer_request(batch.at(1), first.encode_chunk(batch[1]));
  EXPECT_TRUE(take_requests().empty());
  EXPECT_EQ(fetcher.get_memory_size(), 0);
  EXPECT_EQ(fetcher.get_deadline(now), kNever);
}

}  // namespace
}  // namespace tallytree
