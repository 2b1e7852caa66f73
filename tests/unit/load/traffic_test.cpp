#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <numeric>
#include <set>

#include "loadtest/load/record_log.h"
#include "loadtest/load/request_encoder.h"
#include "loadtest/load/retry_delay.h"
#include "loadtest/load/traffic_model.h"

namespace tallytree {
namespace {

TEST(ArrivalProcessTest, FollowsRampsPausesAndConstantRates) {
  const std::vector<LoadPhase> phases = {{2, 0, 4e5}, {1, 0, 0}, {1, 2e5, 2e5}, {2, 4e5, 0}};
  const std::array<double, 6> expected_counts = {5e4, 15e4, 0, 1e5, 15e4, 5e4};
  std::array<double, 6> counts{};
  FastRandom random(1);
  RunTime previous_time = 0;
  for (ArrivalProcess arrivals(phases, 0.5, random); arrivals.get_next_time() != kNoTime;
       arrivals.draw_next_arrival(random)) {
    ASSERT_GE(arrivals.get_next_time(), previous_time);
    previous_time = arrivals.get_next_time();
    ++counts.at(previous_time / kRunTimePerSecond);
  }
  for (std::size_t second = 0; second < counts.size(); ++second) {
    EXPECT_NEAR(counts.at(second), expected_counts.at(second), 0.02 * expected_counts.at(second));
  }
}

TEST(TrafficModelTest, GivesEachKeyOneSaleAndOneQuantity) {
  Scenario scenario;
  scenario.sales = {.count = 2, .skew = 1, .max_quantity = 3};
  scenario.traffic.hot_key_fraction = 0.25;
  TrafficModel model(scenario, 7);
  FastRandom random(1);
  std::uint32_t new_key_count = 0;
  double first_sale_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    const ClaimRecord claim = model.draw_claim(random, 0);
    first_sale_count += claim.sale == 0 ? 1 : 0;
    ASSERT_EQ(claim.quantity, 1 + claim.key_index % 3);
    if (claim.key_source == kHotKeySource) {
      ASSERT_EQ(claim.key_index / scenario.traffic.hot_key_count, claim.sale);
    } else {
      ASSERT_EQ(get_key_id(claim), (KeyId{new_key_count++, 7}));
    }
  }
  EXPECT_NEAR(new_key_count, 75'000, 1000);
  EXPECT_NEAR(first_sale_count, 66'667, 1000);
}

TEST(TrafficModelTest, DividesRateAmongOpenSales) {
  Scenario scenario;
  scenario.sales = {.count = 5, .skew = 1, .opening_count = 3, .opening_interval = 1s};
  scenario.phases = {{2, 0, 0}, {9, 1, 1}};
  const TrafficModel model(scenario, 7);
  FastRandom random(1);
  const auto draw_shares = [&](RunTime time) {
    std::vector<double> shares(5);
    for (int index = 0; index < 100'000; ++index) {
      shares.at(model.draw_sale(random, time)) += 1e-5;
    }
    return shares;
  };
  const auto are_near = [](const std::vector<double>& expected_shares) {
    return testing::Pointwise(testing::DoubleNear(0.01), expected_shares);
  };
  EXPECT_THAT(draw_shares(2'999'999), are_near({0.8, 0, 0, 0.2, 0}));
  EXPECT_THAT(draw_shares(3'000'000), are_near({0.513, 0.256, 0, 0.128, 0.103}));
  EXPECT_THAT(draw_shares(9'000'000), are_near(create_zipf_weights(5, 1)));
}

TEST(TrafficModelTest, SpreadsCapacitiesAroundTheirMean) {
  EXPECT_THAT(list_capacities({.count = 3, .capacity = 7}), testing::ElementsAre(7, 7, 7));
  const auto capacities = list_capacities({.count = 1000, .capacity = 2000, .capacity_ratio = 15});
  const auto [smallest, largest] = std::ranges::minmax(capacities);
  EXPECT_NEAR(static_cast<double>(largest) / smallest, 15, 0.1);
  EXPECT_NEAR(std::reduce(capacities.begin(), capacities.end()), 2'000'000, 100);
}

TEST(RequestEncoderTest, InsertsKeyIntoTemplate) {
  const RequestEncoder encoder(ClientProtocol::kResp, "token", 1, {{"a", 1}, {"b", 1}},
                               {.max_quantity = 2});
  Bytes output;
  encoder.append_request(ClaimRecord{.key_index = 9, .key_source = 3, .sale = 1, .quantity = 2},
                         output);
  EXPECT_EQ(output, encode_resp_command({"SALE.CLAIMN", "b", format_key(1, {9, 3}), "2"}));
}

TEST(RequestEncoderTest, VariesKeySizesUpToMaximum) {
  const RequestEncoder encoder(ClientProtocol::kResp, "token", 1, {{"a", 1}}, {}, 128);
  std::set<std::size_t> sizes;
  for (std::uint32_t index = 0; index < 100; ++index) {
    Bytes output;
    encoder.append_request(ClaimRecord{.key_index = index}, output);
    output.resize(output.size() - 2);
    const std::string key = output.substr(output.rfind('\n') + 1);
    EXPECT_EQ(output + "\r\n", encode_resp_command({"SALE.CLAIM", "a", key}));
    EXPECT_EQ(KeyParser(1).parse_key(key), (KeyId{index, 0}));
    sizes.insert(key.size());
  }
  EXPECT_EQ(sizes, (std::set<std::size_t>{36, 49, 62, 75, 88, 101, 114, 128}));
}

Bytes encode_claim_batch(ClientProtocol protocol, const std::vector<HistorySale>& sales) {
  ClaimRecord first{.key_index = 1, .sale = static_cast<SaleIndex>(sales.size() - 1)};
  ClaimRecord second{.key_index = 2};
  Bytes output;
  RequestEncoder(protocol, "token", 1, sales, {}).append_batch(std::array{&first, &second}, output);
  return output;
}

TEST(RequestEncoderTest, BatchNamesASalePerKeyUnlessThereIsOnlyOne) {
  const std::string first = format_key(1, {1, 0});
  const std::string second = format_key(1, {2, 0});
  EXPECT_EQ(encode_claim_batch(ClientProtocol::kResp, {{"a", 1}, {"b", 1}}),
            encode_resp_command({"SALES.MCLAIM", "b", first, "1", "a", second, "1"}));
  EXPECT_EQ(encode_claim_batch(ClientProtocol::kResp, {{"a", 1}}),
            encode_resp_command({"SALE.MCLAIM", "a", first, second}));
  const std::string keys = fmt::format(R"({{"keys":["{}","{}"])", first, second);
  EXPECT_THAT(encode_claim_batch(ClientProtocol::kHttp, {{"a", 1}, {"b", 1}}),
              testing::AllOf(testing::StartsWith("POST /v1/batch/claim "),
                             testing::EndsWith(keys + R"(,"sales":["b","a"]})")));
  EXPECT_THAT(encode_claim_batch(ClientProtocol::kHttp, {{"a", 1}}),
              testing::AllOf(testing::StartsWith("POST /v1/sales/a/batch/claim "),
                             testing::EndsWith(keys + "}")));
}

TEST(RetryDelayTest, HonoursRetryAfterUnlessIgnored) {
  FastRandom random(1);
  const ClaimRecord claim{.seat = 700, .outcome = Outcome::kOverloaded};
  EXPECT_NEAR(draw_retry_delay({.backoff = 10ms}, claim, random), 705'000, 5000);
  EXPECT_NEAR(draw_retry_delay({.backoff = 10ms, .ignores_retry_after = true}, claim, random),
              10'000, 5000);
}

TEST(RecordLogTest, KeepsAddressesBeyondExpectedCount) {
  RecordLog<int> log(1);
  const int* first = &log.append(0);
  for (int value = 1; value < 10'000; ++value) {
    log.append(value);
  }
  const Segments<int> segments = log.take_segments();
  EXPECT_EQ(first, segments.front().data());
  int expected_value = 0;
  visit_records(segments, [&](int value) { EXPECT_EQ(value, expected_value++); });
  EXPECT_EQ(expected_value, 10'000);
}

}  // namespace
}  // namespace tallytree
