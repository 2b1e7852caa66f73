#include "protocol/tree/uplink.h"

#include <gmock/gmock.h>

#include <map>

#include "cpu_environment.h"

namespace tallytree {
namespace {

using testing::ElementsAre;

constexpr NodeId kPreferred{Role::kCombiner, 0, 0};
constexpr NodeId kSubstitute{Role::kCombiner, 0, 1};
constexpr GroupIndex kShardGroup = 1;
constexpr std::uint32_t kClaimCount = 100;

// An Uplink below two combiners, which echo each frame at once and answer no request.
class UplinkTest : public testing::Test, public CpuEnvironment, public UplinkHandler {
 public:
  explicit UplinkTest(Role role = Role::kGateway, Routing routing = Routing::kTree)
      : uplink({.id = {role, 0, 2}, .parents = {kPreferred, kSubstitute}, .routing = routing},
               *this, *this) {
    uplink.handle_connect(kPreferred);
    uplink.handle_connect(kSubstitute);
  }

  void send_frame(NodeId peer, ByteView frame) override {
    const ByteView encoded_demands = Decoder(frame).read<UpHeader>().demands;
    sent_watermark = Decoder(frame).read<UpHeader>().watermark;
    demands[peer] = encoded_demands.empty() ? 0 : decode<LaneDemand>(encoded_demands).count;
    if (peer != silent_parent) {
      unechoed_frames.emplace_back(peer, Decoder(frame).read<UpHeader>().frame_number);
    }
  }
  void handle_answer(const Origin& /*origin*/, ByteView /*request*/,
                     const Answer& answer) override {
    statuses.push_back(answer.status);
  }
  void handle_answer_set(const Origin& origin, MemberMask /*members*/,
                         const Answer& /*answer*/) override {
    answered_sales.push_back(origin.sequence);
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      for (const auto& [parent, frame_number] : std::exchange(unechoed_frames, {})) {
        const Bytes quotas = encode(QuotaAssignment{get_request_lane(kShardGroup), quota});
        const DownHeader header{
            .echoed_frame_number = frame_number, .service = {.groups = 0b11}, .quotas = quotas};
        uplink.handle_frame(parent, encode(header), now);
      }
      std::ignore = uplink.flush(now);
    }
  }
  void submit_claims(std::size_t count) {
    const LaneIndex lane = get_request_lane(kShardGroup);
    for (; count > 0; --count) {
      uplink.submit_request(lane, {.lane = lane}, encode(Request(ClaimRequest{})), now);
    }
  }
  // Submits each claim as a set, whose Origin::sequence is `sale_id`.
  void submit_sets(SaleId sale_id, std::size_t count, ClientTimeout timeout = std::nullopt) {
    for (; count > 0; --count) {
      uplink.submit_set(
          {.lane = get_request_lane(kShardGroup), .sequence = sale_id.get_value()}, 1,
          [sale_id](unsigned /*index*/) { return ClaimRequest{sale_id}; }, now, timeout);
    }
  }
  void silence_preferred_parent() {
    run_for(kReturnDelay + kIdleHeartbeatInterval / 2);
    silent_parent = kPreferred;
    submit_claims(kClaimCount);
  }
  Duration measure_request_timeout() {
    const TimePoint start_time = now;
    statuses.clear();
    submit_claims(1);
    while (statuses.empty()) {
      run_for(1ms);
    }
    EXPECT_THAT(statuses, ElementsAre(Status::kUnavailable));
    return now - 1ms - start_time;
  }
  void check_trimming() {
    const LaneQuota small_quota = quota;
    quota.max_pending_count *= 2;
    run_for(100ms);
    submit_claims(quota.max_pending_count);
    run_for(100ms);
    EXPECT_THAT(statuses, ElementsAre());
    quota = small_quota;
    run_for(100ms);
    // The link's round trip is one step of run_for.
    const std::size_t queued_count = quota.max_pending_count - extend_quota(quota, 1ms).window;
    EXPECT_EQ(uplink.get_status().pending_claims, quota.max_pending_count + queued_count / 8);
    EXPECT_THAT(statuses, testing::Each(Status::kOverloaded));
  }

  Uplink uplink;
  TimePoint now{1h};
  LaneQuota quota = compute_quota(kMinRate, 0ns);
  std::optional<NodeId> silent_parent;
  std::vector<std::pair<NodeId, std::uint64_t>> unechoed_frames;
  std::vector<Status> statuses;
  std::vector<SequenceNumber> answered_sales;
  Watermark sent_watermark;
  // The last one that each parent has received.
  std::map<NodeId, std::uint32_t> demands;
};

TEST_F(UplinkTest, RefusesABusySaleWithoutItsKeysOnlyWhileEveryShardsLaneIsFull) {
  const auto try_refuse_claims = [this](SaleId sale_id, std::uint8_t shard_count) {
    SaleRecord record;
    record.id = sale_id;
    record.shard_count = shard_count;
    return uplink.try_refuse_claims(record, 100, std::nullopt);
  };
  run_for(100ms);
  submit_sets(1, quota.max_pending_count - 1);
  EXPECT_FALSE(try_refuse_claims(1, 1));
  submit_sets(1, 1);
  const Duration delay = uplink.schedule_retries(get_request_lane(kShardGroup), 0);
  EXPECT_TRUE(try_refuse_claims(1, 1));
  EXPECT_GT(uplink.schedule_retries(get_request_lane(kShardGroup), 0), delay);
  EXPECT_FALSE(try_refuse_claims(1, 2));
  EXPECT_FALSE(try_refuse_claims(2, 1));
  quota.max_pending_count *= 2;
  run_for(100ms);
  EXPECT_FALSE(try_refuse_claims(1, 1));
}

TEST_F(UplinkTest, TrimmingKeepsTheClaimsOfAQuietSale) {
  const LaneQuota small_quota = quota;
  quota.max_pending_count *= 2;
  run_for(100ms);
  submit_sets(1, quota.max_pending_count - 10);
  submit_sets(2, 10);
  quota = small_quota;
  run_for(100ms);
  EXPECT_THAT(answered_sales, testing::AllOf(testing::Contains(1), testing::Each(1)));
}

TEST_F(UplinkTest, ClaimExpiresBeforeItsClientsTimeout) {
  run_for(100ms);
  submit_sets(1, 1, 200ms);
  run_for(189ms);
  EXPECT_THAT(answered_sales, ElementsAre());
  run_for(3ms);
  EXPECT_THAT(answered_sales, ElementsAre(1));
}

TEST_F(UplinkTest, LaneIsStalledOnlyWhileItGetsNoAnswer) {
  run_for(500ms);
  submit_sets(1, 2);
  run_for(200ms);
  EXPECT_FALSE(uplink.has_stalled_lane(250ms));
  run_for(100ms);
  EXPECT_TRUE(uplink.has_stalled_lane(250ms));
  const AnswerRun answer{get_request_lane(kShardGroup), 0, 1, {Status::kNotOpen}};
  uplink.handle_frame(kPreferred, encode(DownHeader{.service = {.groups = 0b11}}, answer), now);
  run_for(200ms);
  EXPECT_FALSE(uplink.has_stalled_lane(250ms));
}

TEST_F(UplinkTest, QuietSalesClaimOutlastsTheBusyClaimsBeforeIt) {
  run_for(100ms);
  submit_sets(1, 2 * quota.window, 300ms);
  submit_sets(2, 1, 300ms);
  run_for(160ms);
  EXPECT_THAT(answered_sales, testing::AllOf(testing::Contains(1), testing::Each(1)));
}

TEST_F(UplinkTest, QueuesTheBacklogOfAStallAndAnswersItsExpiredClaimsWithUnavailable) {
  run_for(100ms);
  submit_claims(quota.max_pending_count);
  run_for(600ms);
  submit_sets(1, quota.max_pending_count, 3s);
  run_for(100ms);
  EXPECT_THAT(answered_sales, ElementsAre());
  run_for(800ms);
  EXPECT_THAT(statuses, testing::AllOf(testing::Not(testing::IsEmpty()),
                                       testing::Each(Status::kUnavailable)));
}

TEST_F(UplinkTest, ConfirmationRetriesSoonerThanAClaim) {
  EXPECT_EQ(uplink.schedule_retries(get_request_lane(kShardGroup), 1000), kMaxRetryDelay);
  EXPECT_EQ(uplink.schedule_retries(get_confirmation_lane(kShardGroup), 1000), kMaxQueueDelay);
}

TEST_F(UplinkTest, LeavesASilentCombinerAfterTheHedgeDelay) {
  silence_preferred_parent();
  run_for(kDefaultHedgeDelay - 2ms);
  EXPECT_THAT(uplink.get_status().active_parents, ElementsAre(kPreferred));
  run_for(4ms);
  EXPECT_THAT(uplink.get_status().active_parents, ElementsAre(kSubstitute));
}

TEST_F(UplinkTest, SuspectsNoParentAfterItsOwnPause) {
  silence_preferred_parent();
  now = uplink.flush(now) + 2 * kDefaultHedgeDelay;
  run_for(1ms);
  EXPECT_THAT(uplink.get_status().active_parents, ElementsAre(kPreferred));
  run_for(kEchoTimeout + kMaxTimeoutMargin);
  EXPECT_THAT(uplink.get_status().active_parents, ElementsAre(kSubstitute));
}

TEST_F(UplinkTest, RefusesAtThePendingLimitWithoutAFlush) {
  run_for(100ms);
  submit_claims(quota.max_pending_count + 1);
  EXPECT_THAT(statuses, ElementsAre(Status::kOverloaded));
}

TEST_F(UplinkTest, TrimsItsQueueAfterAStepInTheQuota) { check_trimming(); }

class PyramidUplinkTest : public UplinkTest {
 public:
  PyramidUplinkTest() : UplinkTest(Role::kGateway, Routing::kPyramid) { run_for(100ms); }
};

TEST_F(PyramidUplinkTest, DividesItsDemandAmongItsParents) {
  submit_claims(kClaimCount);
  run_for(200ms);
  EXPECT_EQ(demands[kPreferred] + demands[kSubstitute], kClaimCount);
}

TEST_F(PyramidUplinkTest, AdmitsTheSumOfItsParentsQuotas) {
  submit_claims(std::size_t{2} * quota.max_pending_count + 1);
  EXPECT_THAT(statuses, ElementsAre(Status::kOverloaded));
}

class CombinerUplinkTest : public UplinkTest {
 public:
  CombinerUplinkTest() : UplinkTest(Role::kCombiner) {}
};

TEST_F(CombinerUplinkTest, TrimsItsQueueAfterAStepInTheQuota) { check_trimming(); }

TEST_F(CombinerUplinkTest, RelaysItsChildrensWatermarkWithoutKeepingIt) {
  for (const std::uint64_t cut_count : {6, 5}) {
    uplink.set_child_watermark({.cut_count = cut_count});
    run_for(2 * kIdleHeartbeatInterval);
    EXPECT_EQ(sent_watermark.cut_count, cut_count);
    // This is the one that the children get.
    EXPECT_EQ(uplink.get_watermark().cut_count, 0);
  }
}

TEST_F(UplinkTest, ShortensTheRequestTimeoutOnlyAfterALateFlush) {
  run_for(100ms);
  EXPECT_EQ(measure_request_timeout(), kRequestTimeout);

  now = uplink.flush(now) + 300ms;
  std::ignore = uplink.flush(now);
  EXPECT_EQ(measure_request_timeout(), kRequestTimeout - kMaxTimeoutMargin);

  run_for(2min);
  EXPECT_EQ(measure_request_timeout(), kRequestTimeout);
}

TEST_F(UplinkTest, ClosesOnlyTheTunnelAfterAMalformedPayload) {
  constexpr NodeId kLeader{Role::kShard, 0, 0};
  constexpr NodeId kRelay{Role::kShard, 0, 1};
  Uplink top_uplink({.id = kPreferred, .shard_count = 1}, *this, *this);
  top_uplink.handle_connect(kRelay);
  const auto receive_frame = [&](TunnelFrame::Kind kind, std::uint64_t sequence, ByteView payload) {
    const TunnelFrame frame{
        .kind = kind, .remote = kLeader, .session = 1, .sequence = sequence, .payload = payload};
    top_uplink.handle_frame(kRelay, encode(frame), now);
  };
  receive_frame(TunnelFrame::Kind::kOpen, 0, {});
  EXPECT_NO_THROW(
      receive_frame(TunnelFrame::Kind::kDownData, 0, encode(DownHeader{.echoed_frame_number = 1})));
  receive_frame(TunnelFrame::Kind::kDownData, 1, encode(DownHeader{.cut_count = 7}));
  EXPECT_EQ(top_uplink.get_watermark().cut_count, 0U);
}

}  // namespace
}  // namespace tallytree
