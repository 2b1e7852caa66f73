#include "protocol/gateway/receipt_queue.h"

#include <gtest/gtest.h>

#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

class ReceiptQueueTest : public testing::Test, public CpuEnvironment, public UplinkHandler {
 public:
  void handle_answer(const Origin& origin, ByteView request, const Answer& /*answer*/) override {
    expired_requests.emplace_back(origin, request);
  }

  // Returns the submitted requests. Without a parent, each goes to handle_answer when it expires.
  auto flush_requests() {
    receipts.flush(now);
    now += kRequestTimeout;
    (void)uplink.flush(now);
    return std::exchange(expired_requests, {});
  }
  void add_failed_claims(AttemptId count) {
    for (AttemptId attempt = 1; attempt <= count; ++attempt) {
      receipts.add_failed_claim(get_shard_group(0), {.key = "a", .attempt = attempt});
    }
  }
  // Answers each submitted FailedClaim with `status`, and returns their attempts.
  std::vector<AttemptId> answer_failed_claims(Status status) {
    std::vector<AttemptId> attempts;
    for (const auto& [origin, request] : flush_requests()) {
      attempts.push_back(std::get<FailedClaim>(decode<Request>(request)).attempt);
      receipts.handle_answer(origin, request, {status});
    }
    return attempts;
  }

  Uplink uplink{{.id = {Role::kGateway, 0, 0}}, *this, *this};
  ReceiptQueue receipts{uplink};
  TimePoint now{1h};
  std::vector<std::pair<Origin, Bytes>> expired_requests;
};

TEST_F(ReceiptQueueTest, MergesConsecutiveDeliveriesUpToALimit) {
  constexpr SeatCount kSeatCount = 10'000 * kMaxQuantity;
  for (SeatCount index = 0; index < kSeatCount; index += kMaxQuantity) {
    receipts.add_delivery({7, 1, LedgerIndex(index), kMaxQuantity}, true);
  }
  const auto requests = flush_requests();

  LedgerIndex end = 0;
  for (const auto& [origin, request] : requests) {
    // These receipts are too large to share a request.
    const auto batch = std::get<ReceiptBatch>(decode<Request>(request));
    const IndexRange range = decode<WrittenReceipt>(batch.receipts).range;
    EXPECT_EQ(range.first_index, std::exchange(end, range.get_end()));
    EXPECT_LE(range.count, 65'536);
  }
  EXPECT_EQ(end.get_value(), kSeatCount);
  EXPECT_LT(requests.size(), 200);
}

TEST_F(ReceiptQueueTest, SubmitsOneWindowOfFailedClaimsAtATime) {
  add_failed_claims(ReceiptQueue::kFailedClaimWindow + 1);
  EXPECT_EQ(answer_failed_claims(Status::kOk).size(), ReceiptQueue::kFailedClaimWindow);
  EXPECT_FALSE(receipts.is_empty());
  EXPECT_LE(receipts.get_deadline(), now);
  EXPECT_EQ(answer_failed_claims(Status::kOk).size(), 1);
  EXPECT_TRUE(receipts.is_empty());
  EXPECT_EQ(receipts.get_deadline(), kNever);
}

TEST_F(ReceiptQueueTest, RepeatsRefusedFailedClaimsAfterTheOthers) {
  constexpr AttemptId kLastAttempt = ReceiptQueue::kFailedClaimWindow + 1;
  add_failed_claims(kLastAttempt);
  (void)answer_failed_claims(Status::kUnavailable);
  const std::vector<AttemptId> attempts = answer_failed_claims(Status::kOk);
  ASSERT_EQ(attempts.size(), ReceiptQueue::kFailedClaimWindow);
  EXPECT_EQ(attempts.front(), kLastAttempt);
  EXPECT_EQ(answer_failed_claims(Status::kOk), std::vector{kLastAttempt - 1});
}

}  // namespace
}  // namespace tallytree
