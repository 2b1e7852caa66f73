#include "protocol/tree/claim_tracer.h"

#include <gmock/gmock.h>

#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

using testing::ElementsAre;

constexpr LaneIndex kLane = 2;
constexpr GroupMask kAllGroups = ~GroupMask{0};
constexpr LinkKey kChildLink = 7;
constexpr Origin kClaim{.lane = kLane, .sequence = 1000};

// A node whose wall clock has a fixed offset from `true_time`.
class TracingNode : public CpuEnvironment, public AnswerHandler {
 public:
  TracingNode(Role role, const WallTime& true_time, WallTime offset)
      : tracer({role, 0, 0}, *this), true_time_(true_time), offset_(offset) {}

  [[nodiscard]] WallTime get_wall_time() const override { return true_time_ + offset_; }
  void handle_answer(const Origin& /*origin*/, ByteView /*request*/,
                     const Answer& /*answer*/) override {}
  [[nodiscard]] Bytes list_ids() { return Bytes(tracer.list_unsent_ids(kAllGroups, lanes)); }

  ClaimTracer tracer;
  LaneTable lanes{*this, {}};

 private:
  const WallTime& true_time_;
  WallTime offset_;
};

class ClaimTracerTest : public testing::Test {
 public:
  // Sends the claim with sequence number 5 at the gateway and 102 at the combiner, and returns the
  // combiner's replies. Each step takes another power of two.
  Bytes trace_claim() {
    gateway.tracer.start_claim(kClaim, {kLane, 5}, "sale");
    Bytes bytes = pass_time(1, [&] { return gateway.list_ids(); });
    pass_time(2, [&] { combiner.tracer.receive_ids(kChildLink, bytes); });
    combiner.tracer.start_run({.origin = {.link = kChildLink, .lane = kLane}, .count = 3}, 50);
    combiner.tracer.start_run(
        {.origin = {.link = kChildLink, .lane = kLane, .sequence = 3}, .count = 3}, 100);
    bytes = pass_time(4, [&] { return combiner.list_ids(); });
    pass_time(8, [&] { shard.tracer.receive_ids(kChildLink, bytes); });
    shard.tracer.start_run(
        {.origin = {.link = kChildLink, .lane = kLane, .sequence = 102}, .count = 1});
    pass_time(16, [&] { shard.tracer.record_proposal(9); });
    shard.tracer.record_commit(8);
    EXPECT_EQ(shard.list_ids(), "");
    pass_time(32, [&] { shard.tracer.record_commit(9); });
    bytes = pass_time(64, [&] { return shard.list_ids(); });
    pass_time(128, [&] { root.tracer.receive_ids(kChildLink, bytes); });
    root.tracer.record_proposal(3);
    pass_time(256, [&] { root.tracer.record_commit(3); });
    EXPECT_EQ(root.tracer.take_replies(kChildLink + 1), "");
    bytes = pass_time(512, [&] { return root.tracer.take_replies(kChildLink); });
    pass_time(1024, [&] { shard.tracer.receive_replies(bytes); });
    // The shard answers once it has committed the block.
    shard.tracer.record_commit(9);
    shard.tracer.record_proposal(10);
    shard.tracer.record_commit(9);
    EXPECT_EQ(shard.tracer.take_replies(kChildLink), "");
    pass_time(32'768, [&] { shard.tracer.record_commit(10); });
    bytes = pass_time(2048, [&] { return shard.tracer.take_replies(kChildLink); });
    pass_time(4096, [&] { combiner.tracer.receive_replies(bytes); });
    return Bytes(pass_time(8192, [&] { return combiner.tracer.take_replies(kChildLink); }));
  }

  template <class Step>
  auto pass_time(WallTime duration_us, Step step) -> decltype(step()) {
    true_time += duration_us;
    return step();
  }

  WallTime true_time = 1'000'000'000;
  TracingNode gateway{Role::kGateway, true_time, 0};
  TracingNode combiner{Role::kCombiner, true_time, 50'000};
  TracingNode shard{Role::kShard, true_time, -30'000'000};
  TracingNode root{Role::kRoot, true_time, 7'000'000};
};

TEST_F(ClaimTracerTest, AttributesEachDurationToItsStageDespiteClockOffsets) {
  const Bytes replies = trace_claim();
  pass_time(16'384, [&] { gateway.tracer.receive_replies(replies); });
  gateway.tracer.finish_claim(kClaim, 41, {});
  ASSERT_EQ(gateway.tracer.get_log().total_count, 1);
  EXPECT_THAT(gateway.tracer.get_log().recent_traces.front().durations,
              ElementsAre(1, 2 + 16'384, 4, 8 + 4096, 16, 32, 64, 128 + 1024, 256, 512,
                          32'768 + 2048, 8192));
}

TEST_F(ClaimTracerTest, MeasuresEachReplysWaitUntilItsFirstWrite) {
  std::vector<std::uint16_t> numbers;
  for (const SeatCount seat : {41U, 42U}) {
    gateway.tracer.receive_replies(trace_claim());
    numbers.push_back(gateway.tracer.finish_claim(kClaim, seat, {}));
  }
  const auto& traces = gateway.tracer.get_log().recent_traces;
  pass_time(300, [&] { gateway.tracer.record_write(numbers[1]); });
  EXPECT_EQ(traces[0].reply_order_us, std::nullopt);
  pass_time(20, [&] { gateway.tracer.record_write(numbers[1]); });
  gateway.tracer.record_write(numbers[0]);
  EXPECT_EQ(traces[0].reply_order_us, traces[1].started_at - traces[0].started_at + 320);
  EXPECT_EQ(traces[1].reply_order_us, 300);
  EXPECT_EQ(std::pair(traces[1].sale, traces[1].seat), std::pair(std::string("sale"), 42U));
}

TEST_F(ClaimTracerTest, ReplacesExpiredSpansOfAFullTable) {
  for (SequenceNumber sequence = 0; sequence < 300; ++sequence) {
    combiner.tracer.receive_ids(kChildLink + 1, encode(TraceId{kLane, sequence}));
  }
  true_time += kRequestTimeout / 1us;
  gateway.tracer.receive_replies(trace_claim());
  EXPECT_NE(gateway.tracer.finish_claim(kClaim, 41, {}), 0);
}

TEST_F(ClaimTracerTest, DiscardsTheTraceOfARefusedClaim) {
  gateway.tracer.receive_replies(trace_claim());
  gateway.tracer.finish_claim(kClaim, 0, {});
  EXPECT_EQ(gateway.tracer.get_log().total_count, 0);
}

TEST_F(ClaimTracerTest, DiscardsATraceThatReturnsBeforeItsAnswer) {
  gateway.tracer.receive_replies(trace_claim());
  gateway.tracer.receive_replies({});
  gateway.tracer.finish_claim(kClaim, 41, {});
  EXPECT_EQ(gateway.tracer.get_log().total_count, 0);
}

TEST_F(ClaimTracerTest, RepeatsAnIdOnlyWhileItsRequestIsUnsent) {
  RequestLane& lane = gateway.lanes.get_or_create_lane(kLane);
  gateway.tracer.start_claim(kClaim, {kLane, lane.get_next_sequence()}, "sale");
  lane.submit_request(kClaim, encode(Request(ClaimRequest{1, 1, "key"})), TimePoint(1s), {});
  const Bytes ids = encode(TraceId{kLane, 0});
  EXPECT_EQ(gateway.list_ids(), ids);
  EXPECT_EQ(gateway.list_ids(), ids);
  Bytes frame;
  lane.append_unsent(frame, 0, 1, {});
  EXPECT_EQ(gateway.list_ids(), "");
  lane.rewind_requests(0);
  EXPECT_EQ(gateway.list_ids(), ids);
}

TEST_F(ClaimTracerTest, RejectsAFrameWithTooManyTraces) {
  EXPECT_THROW(root.tracer.receive_ids(kChildLink, Bytes(257 * encode(TraceId()).size(), '\0')),
               DecodeError);
}

}  // namespace
}  // namespace tallytree
