#include "protocol/shard/leader/delivery_tracker.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

// A ledger of one seat, logged and served in the tracker's term.
class DeliveryTrackerTest : public testing::Test {
 public:
  static constexpr IndexRange kSeat = {0, 1};

  DeliveryTrackerTest() {
    ledger.keys.insert_key(0, "key", 1);
    EXPECT_TRUE(ledger.add_block({kSeat, 1}));
    tracker.record_allocated_length(now);
  }

  // Returns "gaps/unconfirmed", or "waiting".
  std::string settle(DeliveryTracker& settling_tracker, std::uint64_t start_revocation_count = 0) {
    const auto reply = settling_tracker.settle_prefix(1, start_revocation_count, now);
    return reply ? std::to_string(reply->gaps) + "/" + std::to_string(reply->unconfirmed)
                 : "waiting";
  }
  void apply_receipt(IndexRange range) {
    ledger.deliveries.set_state(range, DeliveryState::kAcknowledged);
    tracker.handle_applied_receipt(range);
  }
  void apply_gap() {
    ledger.deliveries.set_state(kSeat, DeliveryState::kGap);
    tracker.handle_applied_gap(kSeat);
  }

  TimePoint now{1h};
  Ledger ledger{{}};
  EntryBuilder entries;
  ReceiptLog receipts{entries};
  DeliveryTracker tracker{1, ledger, entries, receipts, 1, now};
};

TEST_F(DeliveryTrackerTest, RecoveredTermHasOtherDeliveryIds) {
  const DeliveryTracker recovered{1, ledger, entries, receipts, raft::Term((1ULL << 32U) + 1), now};
  EXPECT_NE(recovered.get_original_delivery_id(), tracker.get_original_delivery_id());
}

TEST_F(DeliveryTrackerTest, WaitsForTheReceipt) {
  EXPECT_EQ(settle(tracker), "waiting");
  apply_receipt(kSeat);
  EXPECT_EQ(settle(tracker), "0/0");
}

TEST_F(DeliveryTrackerTest, CountsOnlyTimedOutSeatsAsUnconfirmedWithoutWaiting) {
  EXPECT_EQ(tracker.count_prefix(1, now).unconfirmed, 0);
  EXPECT_EQ(tracker.count_prefix(1, now).recent, 1);
  now += kDeliveryTimeout;
  EXPECT_EQ(tracker.count_prefix(1, now).unconfirmed, 1);
  EXPECT_EQ(tracker.count_prefix(1, now).recent, 0);
  EXPECT_EQ(tracker.count_prefix(1, now).recent_in_read_wait, 1);
  // The retry is on its way to a client.
  ASSERT_TRUE(tracker.begin_redelivery(kSeat, now));
  EXPECT_EQ(tracker.count_prefix(1, now + kUnconfirmedCountLifetime).unconfirmed, 0);
  EXPECT_EQ(tracker.count_prefix(1, now - kDeliveryTimeout + kMaxReadWait).recent_in_read_wait, 0);
}

TEST_F(DeliveryTrackerTest, AsksForReceiptsUntilOneIsApplied) {
  ASSERT_TRUE(receipts.append_receipts({}, encode(WrittenReceipt{1, kSeat}), now));
  EXPECT_NE(tracker.begin_redelivery(kSeat, now).value_or(kNoReceiptNeeded), kNoReceiptNeeded);
  apply_receipt(kSeat);
  EXPECT_EQ(tracker.begin_redelivery(kSeat, now), kNoReceiptNeeded);
}

TEST_F(DeliveryTrackerTest, SlowCommitOfAReceiptMakesNoSeatUnconfirmed) {
  ASSERT_TRUE(receipts.append_receipts({}, encode(WrittenReceipt{1, kSeat}), now));

  now += 2 * kDeliveryTimeout;
  EXPECT_EQ(settle(tracker), "waiting");
  EXPECT_EQ(tracker.count_prefix(1, now).unconfirmed, 0);
}

TEST_F(DeliveryTrackerTest, NeverMakesAGapOfACountedSeat) {
  now += kDeliveryTimeout;
  EXPECT_EQ(settle(tracker), "0/1");
  tracker.record_counted_prefix(1, 0);
  tracker.record_undelivered(kSeat, tracker.get_original_delivery_id());
  EXPECT_EQ(settle(tracker), "0/1");
}

TEST_F(DeliveryTrackerTest, NeverMakesAGapOfACountedSeatWithARetry) {
  const std::uint64_t retry_id = tracker.begin_redelivery(kSeat, now).value();
  now += kDeliveryTimeout;
  EXPECT_EQ(settle(tracker), "0/1");
  tracker.record_counted_prefix(1, 0);
  tracker.record_undelivered(kSeat, tracker.get_original_delivery_id());
  tracker.record_undelivered(kSeat, retry_id);
  EXPECT_EQ(settle(tracker), "0/1");
}

TEST_F(DeliveryTrackerTest, MakesAGapOfASettledSeatThatNoReadHasCounted) {
  now += kDeliveryTimeout;
  EXPECT_EQ(settle(tracker), "0/1");
  tracker.record_undelivered(kSeat, tracker.get_original_delivery_id());
  EXPECT_EQ(settle(tracker), "waiting");
  apply_gap();
  EXPECT_EQ(settle(tracker), "1/0");
}

TEST_F(DeliveryTrackerTest, RetryOfASettledSeatDelaysNothingAndPreventsItsGap) {
  now += kDeliveryTimeout;
  EXPECT_EQ(settle(tracker), "0/1");
  ASSERT_TRUE(tracker.begin_redelivery(kSeat, now));
  tracker.record_undelivered(kSeat, tracker.get_original_delivery_id());
  EXPECT_EQ(settle(tracker), "0/1");
}

TEST_F(DeliveryTrackerTest, WaitsForAProposedGapBeyondTheTimeout) {
  tracker.record_undelivered(kSeat, tracker.get_original_delivery_id());
  now += 10 * kDeliveryTimeout;
  EXPECT_EQ(settle(tracker), "waiting");
  apply_gap();
  EXPECT_EQ(settle(tracker), "1/0");
}

TEST_F(DeliveryTrackerTest, CountsARepeatedUndeliveredReceiptOnce) {
  ASSERT_TRUE(tracker.begin_redelivery(kSeat, now));
  tracker.record_undelivered(kSeat, tracker.get_original_delivery_id());
  tracker.record_undelivered(kSeat, tracker.get_original_delivery_id());
  now += kDeliveryTimeout;
  EXPECT_EQ(settle(tracker), "0/1");
}

TEST_F(DeliveryTrackerTest, RevokesAGapBeforeDeliveringIt) {
  tracker.record_undelivered(kSeat, tracker.get_original_delivery_id());
  apply_gap();
  EXPECT_EQ(settle(tracker), "1/0");
  EXPECT_FALSE(tracker.begin_redelivery(kSeat, now));
  ledger.deliveries.set_state(kSeat, DeliveryState::kUnconfirmed);
  tracker.handle_applied_revocation(kSeat.first_index, now);
  EXPECT_TRUE(tracker.begin_redelivery(kSeat, now));
  EXPECT_EQ(settle(tracker, 0), "1/0");
  EXPECT_EQ(settle(tracker, 1), "waiting");
}

TEST_F(DeliveryTrackerTest, DividesMergedGapsAndRevocationsByKey) {
  constexpr IndexRange kNextSeats = {1, 3};
  constexpr IndexRange kAllSeats = {0, 4};
  ledger.keys.insert_key(0, "next", 3);
  ASSERT_TRUE(ledger.add_block({kNextSeats, 2}));
  tracker.record_allocated_length(now);
  tracker.record_undelivered(kSeat, tracker.get_original_delivery_id());
  tracker.record_undelivered(kNextSeats, tracker.get_original_delivery_id());
  ledger.deliveries.set_state(kAllSeats, DeliveryState::kGap);
  tracker.handle_applied_gap(kAllSeats);
  EXPECT_EQ(tracker.settle_prefix(4, 0, now).value_or(PrefixCounts()).gaps, 4);

  EXPECT_FALSE(tracker.begin_redelivery(kSeat, now));
  EXPECT_FALSE(tracker.begin_redelivery(kNextSeats, now));
  ledger.deliveries.set_state(kAllSeats, DeliveryState::kUnconfirmed);
  EXPECT_EQ(tracker.handle_applied_revocation(0, now).count, 1);
  EXPECT_EQ(tracker.handle_applied_revocation(1, now).count, 3);
  apply_receipt(kAllSeats);
  const auto reply = tracker.settle_prefix(4, 0, now).value_or(PrefixCounts());
  EXPECT_EQ(std::tuple(reply.granted, reply.gaps, reply.unconfirmed), std::tuple(4U, 0U, 0U));
}

class InheritedKeyTest : public DeliveryTrackerTest {
 protected:
  // Returns the tracker of a next term, which logs the block of kSeat.
  DeliveryTracker start_next_term(bool tracks_changes) {
    inherited_ledger.changes.is_enabled = tracks_changes;
    inherited_ledger.keys.insert_key(0, "key", 1);
    DeliveryTracker successor(1, inherited_ledger, entries, receipts, 2, now);
    EXPECT_TRUE(inherited_ledger.add_block({kSeat, 1}));
    successor.record_allocated_length(now);
    now += kDeliveryTimeout / 2;
    return successor;
  }

  Ledger inherited_ledger{{}};
};

TEST_F(InheritedKeyTest, BecomesAGapOnceItsResentClaimIsUndelivered) {
  DeliveryTracker successor = start_next_term(true);
  const std::uint64_t delivery_id = successor.begin_redelivery(kSeat, now).value_or(0);
  successor.abandon_inherited_keys(kSeat);
  now += kDeliveryTimeout;
  EXPECT_EQ(settle(successor), "0/1");
  successor.record_undelivered(kSeat, delivery_id);
  EXPECT_EQ(settle(successor), "waiting");
}

TEST_F(InheritedKeyTest, StaysUnconfirmedAfterAnUpgrade) {
  DeliveryTracker successor = start_next_term(false);
  successor.abandon_inherited_keys(kSeat);
  now += kDeliveryTimeout;
  EXPECT_EQ(settle(successor), "0/1");
}

TEST_F(InheritedKeyTest, StaysUnconfirmedInTheSecondTermAfterAnUpgrade) {
  inherited_ledger.changes.initial_length = kSeat.get_end();
  DeliveryTracker successor = start_next_term(true);
  successor.abandon_inherited_keys(kSeat);
  now += kDeliveryTimeout;
  EXPECT_EQ(settle(successor), "0/1");
}

TEST_F(DeliveryTrackerTest, DeclaresNoGapForASeatOfAnEarlierTerm) {
  DeliveryTracker successor(1, ledger, entries, receipts, 2, now);
  successor.record_undelivered(kSeat, successor.get_original_delivery_id());
  successor.record_undelivered(kSeat, successor.begin_redelivery(kSeat, now).value_or(0));
  now += kDeliveryTimeout;
  EXPECT_EQ(settle(successor), "0/1");
}

}  // namespace
}  // namespace tallytree
