#include <gtest/gtest.h>

#include "cpu_environment.h"
#include "protocol/tree/uplink.h"

namespace tallytree {
namespace {

class FrameSizeTest : public testing::Test, public CpuEnvironment, public UplinkHandler {
 public:
  void send_frame(NodeId /*peer*/, ByteView frame) override {
    Decoder decoder(frame);
    frame_number = decoder.read<UpHeader>().frame_number;
    EXPECT_LE(frame.size(), kMaxFrameSize);
    while (!decoder.is_empty()) {
      sent_size += decoder.read<RequestRun>().requests.size();
    }
  }
  void handle_answer(const Origin& /*origin*/, ByteView /*request*/,
                     const Answer& /*answer*/) override {}

  std::uint64_t frame_number = 0;
  std::size_t sent_size = 0;
};

TEST_F(FrameSizeTest, FullLanesOfEveryShardTakeSeveralFrames) {
  constexpr NodeId kParent{Role::kCombiner, 0, 0};
  constexpr std::size_t kRequestCount = 192;
  Uplink uplink(
      {.id = {Role::kCombiner, 0, 1}, .parents = {kParent}, .shard_count = kMaxShardCount}, *this,
      *this);
  uplink.handle_connect(kParent);
  TimePoint now{1h};
  const Bytes request(kMaxRequestSize, '\0');
  Bytes quotas;
  std::size_t submitted_size = 0;
  for (std::uint8_t shard = 0; shard < kMaxShardCount; ++shard) {
    const GroupIndex group = get_shard_group(shard);
    append_encoded(quotas, QuotaAssignment{get_request_lane(group), compute_quota(kMinRate, 0ns)});
    for (const LaneIndex lane : {get_request_lane(group), get_receipt_lane(group)}) {
      for (std::size_t index = 0; index < kRequestCount; ++index) {
        uplink.submit_request(lane, {.lane = lane}, request, now);
        submitted_size += get_encoded_size(request);
      }
    }
  }
  ASSERT_GT(submitted_size, kMaxFrameSize);
  for (const TimePoint end_time = now + 500ms; now < end_time; now += 1ms) {
    const DownHeader header{.echoed_frame_number = frame_number,
                            .service = {.groups = ~GroupMask{0}},
                            .quotas = quotas};
    uplink.handle_frame(kParent, encode(header), now);
    (void)uplink.flush(now);
  }
  EXPECT_EQ(sent_size, submitted_size);
}

}  // namespace
}  // namespace tallytree
