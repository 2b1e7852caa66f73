#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>

#include "cpu_environment.h"
#include "protocol/tree/downlink.h"

namespace tallytree {
namespace {

constexpr std::uint16_t kChildCount = 8;

class DownlinkLimitsTest : public testing::Test, public CpuEnvironment, public DownlinkHandler {
 protected:
  DownlinkLimitsTest() {
    for (std::uint16_t index = 0; index < kChildCount; ++index) {
      downlink.handle_connect({Role::kGateway, 0, index});
      downlink.handle_frame({Role::kGateway, 0, index},
                            encode(UpHeader{.frame_number = 1, .is_active = true}), now);
    }
  }

  void handle_run(const ReceivedRun& /*run*/, TimePoint /*now*/) override {}
  void send_frame(NodeId peer, ByteView frame) override {
    Decoder decoder(frame);
    if (const auto update = decoder.read<DownHeader>().directory_update) {
      record_count += update->records.size();
      versions.at(peer.index) = update->version.value_or(versions.at(peer.index));
    }
    while (!decoder.is_empty()) {
      const auto run = decoder.read<AnswerRun>();
      body_sizes[peer.index] += run.answer.body.size();
      answer_count += run.count;
    }
  }
  TimePoint flush(const SaleDirectory* directory = nullptr) {
    return downlink.flush({.directory = directory, .message_rate = kMessageBudget}, now);
  }

  // Changes every sale before each flush. Returns how many flushes the most outdated child lacks.
  std::uint64_t measure_missed_flushes(Duration flush_interval) {
    constexpr std::uint64_t kSaleCount = 2000;
    constexpr std::uint64_t kFlushCount = 20;
    SaleDirectory directory;
    for (std::uint64_t version = 0; version < kFlushCount * kSaleCount; now += flush_interval) {
      for (std::uint64_t sale = 1; sale <= kSaleCount; ++sale) {
        directory.store_record(
            {.id = SaleId(sale), .version = ++version, .name = std::to_string(sale)});
      }
      directory.advance_version(version);
      std::ignore = flush(&directory);
    }
    return kFlushCount - std::ranges::min(versions) / kSaleCount;
  }

  TimePoint now{1h};
  Downlink downlink{*this, *this};
  std::size_t record_count = 0;
  std::size_t answer_count = 0;
  std::map<std::uint16_t, std::size_t> body_sizes;
  // The directory version that each child has.
  std::array<std::uint64_t, kChildCount> versions{};
};

TEST_F(DownlinkLimitsTest, BoundsLargeAnswersWithoutDisplacingOtherChildren) {
  constexpr SequenceNumber kAnswerCount = 10'000;
  const Bytes body(4000, 'x');
  const Answer answer{.status = Status::kOk, .body = body};
  const LaneIndex lane = get_confirmation_lane(get_shard_group(0));
  for (SequenceNumber sequence = 0; sequence < kAnswerCount; ++sequence) {
    downlink.send_answer({.link = 0, .lane = lane, .sequence = sequence}, answer);
  }
  downlink.send_answer({.link = 1, .lane = lane}, answer);
  for (; downlink.has_unsent_answers(); now += 1ms) {
    std::ignore = flush();
  }
  EXPECT_EQ(answer_count, kAnswerCount + 1);
  EXPECT_LE(body_sizes[0], Downlink::kMaxUnsentAnswerSize + body.size());
  EXPECT_EQ(body_sizes[1], body.size());
  EXPECT_TRUE(downlink.has_answer_capacity(0));
}

TEST_F(DownlinkLimitsTest, SendsOnePartOfALongDirectoryPerFlush) {
  constexpr std::uint64_t kDeletionCount = 20'000;
  SaleDirectory directory;
  for (std::uint64_t version = 1; version <= kDeletionCount; ++version) {
    directory.store_record({.id = SaleId(version),
                            .version = version,
                            .name = std::to_string(version),
                            .state = SaleState::kDeleted});
    directory.advance_version(version);
    directory.compact_deleted_records();
  }
  std::size_t max_record_count = 0;
  for (const TimePoint end_time = now + 100ms; now < end_time;) {
    const std::size_t previous_count = record_count;
    now = flush(&directory);
    max_record_count = std::max(max_record_count, record_count - previous_count);
  }
  EXPECT_EQ(record_count, kChildCount * kDeletionCount);
  EXPECT_LT(max_record_count, kDeletionCount / 2);
}

TEST_F(DownlinkLimitsTest, UpdatesEveryChildWhileChangesExceedTheRecordsPerFlush) {
  EXPECT_LE(measure_missed_flushes(4ms), 3);
}

TEST_F(DownlinkLimitsTest, SendsMoreRecordsInRareFlushes) {
  EXPECT_LE(measure_missed_flushes(20ms), 1);
}

}  // namespace
}  // namespace tallytree
