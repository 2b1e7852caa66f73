#include "protocol/shard/leader/receipt_log.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

TEST(ReceiptLogTest, IsFullFromTheBatchThatReachesTheLimitUntilItIsApplied) {
  constexpr SeatCount kHalf = ReceiptLog::kMaxUnappliedSeatCount / 2;
  EntryBuilder entries;
  ReceiptLog log(entries);
  const Bytes receipt = encode(WrittenReceipt{1, {0, kHalf}});
  EXPECT_TRUE(log.append_receipts({}, receipt + receipt + receipt, {}));
  EXPECT_FALSE(log.append_receipts({}, receipt, {}));

  int answer_count = 0;
  const auto count_answers = [&answer_count](const Origin& /*origin*/) { ++answer_count; };
  log.record_applied(2, count_answers);
  EXPECT_FALSE(log.append_receipts({}, receipt, {}));
  log.record_applied(1, count_answers);
  EXPECT_TRUE(log.append_receipts({}, receipt, {}));
  EXPECT_EQ(answer_count, 1);
}

TEST(ReceiptLogTest, IsDueOnlyForARead) {
  EntryBuilder entries;
  ReceiptLog log(entries);
  ASSERT_TRUE(log.append_receipts({}, encode(WrittenReceipt{1, {0, 1}}), {}));
  EXPECT_FALSE(entries.is_due({}));
  log.request_commit();
  EXPECT_TRUE(entries.is_due({}));
}

TEST(ReceiptLogTest, LogsNothingOfATruncatedBatch) {
  EntryBuilder entries;
  ReceiptLog log(entries);
  const Bytes receipt = encode(WrittenReceipt{1, {0, 1}});
  EXPECT_THROW((void)log.append_receipts({}, receipt + "x", {}), DecodeError);
  EXPECT_THROW((void)log.append_receipts({}, "", {}), DecodeError);
  EXPECT_TRUE(entries.is_empty());
}

}  // namespace
}  // namespace tallytree
