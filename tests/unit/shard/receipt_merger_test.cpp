#include "protocol/shard/leader/receipt_merger.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

TEST(ReceiptMergerTest, ActionWaitsForTheCommitOfEarlierReceiptsOnly) {
  ReceiptMerger merger;
  EntryBuilder entries;
  int call_count = 0;
  const auto count_call = [&call_count] { ++call_count; };
  merger.run_after_commit(count_call);
  EXPECT_EQ(call_count, 1);

  merger.add_receipt({1, {0, 3}});
  merger.run_after_commit(count_call);
  EXPECT_EQ(merger.flush(entries, TimePoint()), kNever);
  EXPECT_TRUE(entries.is_due(TimePoint()));
  merger.run_after_commit(count_call);
  EXPECT_EQ(call_count, 1);

  merger.add_receipt({1, {3, 1}});
  merger.pop_origins(1, [](const OriginRun& /*run*/) {});
  EXPECT_EQ(call_count, 3);
}

TEST(ReceiptMergerTest, IsFullFromTheRequestThatReachesTheLimitUntilItIsApplied) {
  constexpr SeatCount kHalf = ReceiptMerger::kMaxUnappliedSeatCount / 2;
  ReceiptMerger merger;
  EntryBuilder entries;
  for (SeatCount index = 0; index < 3; ++index) {
    merger.add_receipt({1, {LedgerIndex(index * kHalf), kHalf}});
    EXPECT_FALSE(merger.is_full());
  }
  merger.add_origin({});
  EXPECT_TRUE(merger.is_full());
  (void)merger.flush(entries, TimePoint());
  EXPECT_EQ(merger.flush(entries, TimePoint(kMaxEntryDeferral)), kNever);

  int answer_count = 0;
  const auto count_answers = [&answer_count](const OriginRun& /*run*/) { ++answer_count; };
  merger.pop_origins(2, count_answers);
  EXPECT_TRUE(merger.is_full());
  merger.pop_origins(1, count_answers);
  EXPECT_FALSE(merger.is_full());
  EXPECT_EQ(answer_count, 1);
}

}  // namespace
}  // namespace tallytree
