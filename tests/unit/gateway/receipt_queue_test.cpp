#include "protocol/gateway/receipt_queue.h"

#include <gtest/gtest.h>

#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

class ReceiptQueueTest : public testing::Test, public CpuEnvironment, public UplinkHandler {
 public:
  void handle_answer(const Origin& /*origin*/, ByteView request,
                     const Answer& /*answer*/) override {
    // These receipts are too large to share a request.
    const auto batch = std::get<ReceiptBatch>(decode<Request>(request));
    ranges.push_back(decode<WrittenReceipt>(batch.receipts).range);
  }

  Uplink uplink{{.id = {Role::kGateway, 0, 0}}, *this, *this};
  std::vector<IndexRange> ranges;
};

TEST_F(ReceiptQueueTest, MergesConsecutiveDeliveriesUpToALimit) {
  constexpr SeatCount kSeatCount = 10'000 * kMaxQuantity;
  ReceiptQueue receipts(uplink);
  for (SeatCount index = 0; index < kSeatCount; index += kMaxQuantity) {
    receipts.add_delivery({7, 1, LedgerIndex(index), kMaxQuantity}, true);
  }
  const TimePoint now{1h};
  receipts.flush(now);
  // Without a parent, each receipt returns to handle_answer when it expires.
  (void)uplink.flush(now + kRequestTimeout);

  LedgerIndex end = 0;
  for (const IndexRange& range : ranges) {
    EXPECT_EQ(range.first_index, std::exchange(end, range.get_end()));
    EXPECT_LE(range.count, 65'536);
  }
  EXPECT_EQ(end.get_value(), kSeatCount);
  EXPECT_LT(ranges.size(), 200);
}

}  // namespace
}  // namespace tallytree
