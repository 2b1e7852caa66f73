#include "loadtest/check/checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tallytree {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// Starts from a valid history: keys 0 to 2 take the 3 seats one after another, key 3 is refused,
// and gateway 0 fires the alarm.
class CheckerTest : public testing::Test {
 protected:
  void SetUp() override {
    history.sales = {{"sale", 3}};
    history.generators.resize(1);
    history.claims.resize(1);
    history.reads.resize(1);
    history.subscriptions = {{{0, 5'000'000, 700, 0, 0}}};
    for (std::uint32_t index = 0; index < 3; ++index) {
      add_claim(index, 100 + 200 * index, 200 + 200 * index, Outcome::kGranted, index + 1);
      ledger.rows.push_back({index + 1, {index, 1}});
    }
    add_claim(3, 700, 800, Outcome::kSoldOut);
    ledger.granted = 3;
  }

  void add_claim(std::uint32_t key_index, RunTime sent_at, RunTime completed_at, Outcome outcome,
                 SeatCount seat = 0) {
    history.claims[0].push_back({.sent_at = sent_at,
                                 .completed_at = completed_at,
                                 .seat = seat,
                                 .key_index = key_index,
                                 .key_source = 1,
                                 .granted_quantity = static_cast<Quantity>(seat == 0 ? 0 : 1),
                                 .outcome = outcome});
  }

  ReadRecord& add_read(RunTime sent_at, RunTime completed_at, SeatCount count) {
    return history.reads[0].emplace_back(ReadRecord{.sent_at = sent_at,
                                                    .completed_at = completed_at,
                                                    .count = count,
                                                    .granted = count,
                                                    .outcome = Outcome::kGranted});
  }

  ClaimRecord& get_claim(std::size_t index) { return history.claims[0][index]; }
  SubscriptionRecord& get_subscription() { return history.subscriptions[0][0]; }

  void remove_reply(std::size_t index, Outcome outcome) {
    get_claim(index).outcome = outcome;
    get_claim(index).seat = 0;
  }

  void swap_first_seats() {
    std::swap(get_claim(0).seat, get_claim(1).seat);
    std::swap(ledger.rows[0].key, ledger.rows[1].key);
  }

  [[nodiscard]] std::vector<std::string_view> find_violations(RunTime clock_uncertainty = 0) const {
    const CheckResult result = check_history(history, {ledger}, clock_uncertainty);
    std::vector<std::string_view> names;
    for (std::size_t kind = 0; kind < kViolationKindCount; ++kind) {
      if (result.violation_counts.at(kind) != 0) {
        names.push_back(format_violation(static_cast<Violation>(kind)));
      }
    }
    return names;
  }

  History history;
  ExportedLedger ledger;
};

TEST_F(CheckerTest, AddsViolationsOfAllSalesAndLimitsTheirExamples) {
  history.sales = {{"a", 3}, {"b", 3}, {"c", 3}, {"d", 3}, {"e", 3}};
  const CheckResult result = check_history(history, std::vector(5, ledger), 0);
  EXPECT_EQ(count_violations(result), 12);
  EXPECT_EQ(result.seat_count, 15);
  EXPECT_THAT(result.examples,
              testing::AllOf(testing::SizeIs(3),
                             testing::Each(testing::StartsWith("unclaimed_seat: sale b"))));
}

TEST_F(CheckerTest, AcceptsValidHistory) {
  add_claim(0, 900, 1000, Outcome::kGranted, 1);
  add_read(10, 20, 0);
  add_read(210, 290, 1);
  add_read(900, 1000, 3).state = ReadRecord::State::kSoldOut;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsReceivedSeatMissingFromLedger) {
  ledger.rows.pop_back();
  ledger.granted = 2;
  EXPECT_THAT(find_violations(), Contains("lost_seat"));
}

TEST_F(CheckerTest, DetectsRetryWithAnotherSeat) {
  add_claim(0, 900, 1000, Outcome::kGranted, 2);
  EXPECT_THAT(find_violations(), ElementsAre("key_applied_twice"));
}

TEST_F(CheckerTest, DetectsKeyTwiceInLedger) {
  remove_reply(2, Outcome::kTimedOut);
  ledger.rows[2].key = ledger.rows[0].key;
  EXPECT_THAT(find_violations(), Contains("key_applied_twice"));
}

TEST_F(CheckerTest, DetectsSoldOutReplyToWinner) {
  add_claim(0, 900, 1000, Outcome::kSoldOut);
  EXPECT_THAT(find_violations(), ElementsAre("refused_key_has_seat"));
}

TEST_F(CheckerTest, DetectsUnclaimedSeatOnlyInCompleteHistory) {
  remove_reply(1, Outcome::kNotSent);
  EXPECT_THAT(find_violations(), ElementsAre("unclaimed_seat"));
  history.generator_count = 2;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsOneSeatReceivedByTwoKeys) {
  add_claim(4, 100, 200, Outcome::kGranted, 1);
  EXPECT_THAT(find_violations(), ElementsAre("duplicate_seat"));
}

TEST_F(CheckerTest, DetectsSeatAboveCapacity) {
  add_claim(4, 700, 800, Outcome::kGranted, 4);
  EXPECT_THAT(find_violations(), ElementsAre("seat_out_of_range"));
}

TEST_F(CheckerTest, AllowsPartialQuantityOnlyForLastSeat) {
  get_claim(2).quantity = 2;
  EXPECT_THAT(find_violations(), IsEmpty());
  get_claim(0).quantity = 2;
  EXPECT_THAT(find_violations(), ElementsAre("wrong_quantity"));
}

TEST_F(CheckerTest, AcceptsAdjacentSeatsOfOneKey) {
  remove_reply(1, Outcome::kTimedOut);
  get_claim(0).quantity = get_claim(0).granted_quantity = 2;
  ledger.rows[1].key = ledger.rows[0].key;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsOrderInversionBeyondClockUncertainty) {
  swap_first_seats();
  EXPECT_THAT(find_violations(99), ElementsAre("order_inversion"));
  EXPECT_THAT(find_violations(100), IsEmpty());
}

TEST_F(CheckerTest, CountsOrderFromFirstAttempt) {
  swap_first_seats();
  add_claim(1, 150, 160, Outcome::kUnavailable);
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsOrderInversionOfSeatThatNoClientReceived) {
  swap_first_seats();
  remove_reply(1, Outcome::kAbandoned);
  EXPECT_THAT(find_violations(), ElementsAre("order_inversion"));
}

TEST_F(CheckerTest, DetectsSoldOutBeforeLastGrant) {
  add_claim(4, 410, 420, Outcome::kSoldOut);
  EXPECT_THAT(find_violations(), ElementsAre("early_sold_out"));
}

TEST_F(CheckerTest, DetectsSoldOutAndAlarmWithSeatsRemaining) {
  history.sales[0].capacity = 4;
  EXPECT_THAT(find_violations(), ElementsAre("early_sold_out", "early_alarm"));
}

TEST_F(CheckerTest, DetectsMissingLedgerRow) {
  remove_reply(1, Outcome::kTimedOut);
  ledger.rows.erase(ledger.rows.begin() + 1);
  EXPECT_THAT(find_violations(), Contains("ledger_not_dense"));
}

TEST_F(CheckerTest, DetectsGapThatClientReceived) {
  ledger.rows[0].delivery = DeliveryState::kGap;
  ledger.gaps = 1;
  EXPECT_THAT(find_violations(), ElementsAre("false_gap"));
}

TEST_F(CheckerTest, DetectsAcknowledgedSeatThatNoGatewayWrote) {
  remove_reply(0, Outcome::kUnavailable);
  EXPECT_THAT(find_violations(), ElementsAre("unreported_gap"));
}

TEST_F(CheckerTest, AllowsEveryDeliveryStateAfterClientLeft) {
  remove_reply(0, Outcome::kAbandoned);
  for (const auto delivery :
       {DeliveryState::kAcknowledged, DeliveryState::kUnconfirmed, DeliveryState::kGap}) {
    ledger.rows[0].delivery = delivery;
    ledger.gaps = delivery == DeliveryState::kGap ? 1 : 0;
    EXPECT_THAT(find_violations(), IsEmpty());
  }
}

TEST_F(CheckerTest, DetectsGapCountThatDiffersFromLedger) {
  ledger.gaps = 1;
  EXPECT_THAT(find_violations(), ElementsAre("read_inconsistent"));
}

TEST_F(CheckerTest, DetectsAlarmBeforeLastWinnerWasSent) {
  get_subscription().alarm_at = 499;
  EXPECT_THAT(find_violations(), ElementsAre("early_alarm"));
}

TEST_F(CheckerTest, AllowsAlarmObservedBeforeLastReply) {
  get_subscription().alarm_at = 550;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsLateAndMissingAlarm) {
  get_subscription().alarm_at = 2'000'600;
  EXPECT_THAT(find_violations(), IsEmpty());
  get_subscription().alarm_at = 2'000'601;
  EXPECT_THAT(find_violations(), ElementsAre("late_alarm"));
  get_subscription().alarm_at = kNoTime;
  EXPECT_THAT(find_violations(), ElementsAre("late_alarm"));
}

TEST_F(CheckerTest, ExpectsNoAlarmFromFailedGateway) {
  get_subscription().alarm_at = kNoTime;
  history.faults.push_back({"pause", "gateway-0"});
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, ExemptsGatewayFromTheAlarmOnlyDuringItsFault) {
  get_subscription().alarm_at = 3'000'000;
  history.faults = {{"pause", "gateway-0", 10, 20}};
  EXPECT_THAT(find_violations(), ElementsAre("late_alarm"));
  history.faults = {{"pause", "gateway-0", 2'500'000, 2'900'000}};
  EXPECT_THAT(find_violations(), ElementsAre("late_alarm"));
  history.faults = {{"pause", "gateway-0", 2'500'000, 2'900'000},
                    {"pause", "gateway-0", 10, 900'000}};
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, ExpectsNoAlarmAfterSubscriptionEnded) {
  get_subscription().alarm_at = kNoTime;
  get_subscription().ended_at = 1'000'000;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsGatewayThatEndsItsSubscriptionAndAcceptsNoOther) {
  history.subscriptions[0].push_back({.ended_at = 500, .gateway = 1});
  EXPECT_THAT(find_violations(), ElementsAre("late_alarm"));
  history.subscriptions[0].push_back({1'000'000, 5'000'000, 1'000'100, 0, 1});
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsStaleRead) {
  add_read(410, 420, 1);
  EXPECT_THAT(find_violations(), ElementsAre("read_too_low"));
  EXPECT_THAT(find_violations(10), IsEmpty());
}

TEST_F(CheckerTest, DetectsReadThatCountsLaterClaim) {
  add_read(210, 290, 2);
  EXPECT_THAT(find_violations(), ElementsAre("read_too_high"));
}

TEST_F(CheckerTest, AllowsReadThatCountsReplyInTransit) {
  add_read(310, 320, 2);
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, RequiresUnwrittenSeatToBeUnconfirmedInRead) {
  remove_reply(0, Outcome::kUnavailable);
  ledger.rows[0].delivery = DeliveryState::kUnconfirmed;
  ReadRecord& read = add_read(210, 290, 1);
  EXPECT_THAT(find_violations(), ElementsAre("read_too_high"));
  read.unconfirmed = 1;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsDecreasingCount) {
  add_read(310, 320, 2);
  add_read(330, 340, 1);
  EXPECT_THAT(find_violations(), ElementsAre("read_decreased"));
}

TEST_F(CheckerTest, DetectsCountThatIsNotGrantedMinusGaps) {
  add_read(210, 290, 1).gaps = 1;
  EXPECT_THAT(find_violations(), ElementsAre("read_inconsistent"));
}

TEST_F(CheckerTest, DetectsOpenStateAfterAlarm) {
  add_read(900, 1000, 3);
  EXPECT_THAT(find_violations(), ElementsAre("read_inconsistent"));
}

TEST_F(CheckerTest, AcceptsClosedStateAfterAlarmOnlyWithHolds) {
  add_read(900, 1000, 3).state = ReadRecord::State::kClosed;
  ledger.is_closed = true;
  EXPECT_THAT(find_violations(), ElementsAre("read_inconsistent"));
  ledger.holds.emplace();
  EXPECT_THAT(find_violations(), testing::Not(Contains("read_inconsistent")));
}

TEST_F(CheckerTest, DetectsSoldOutStateWithSeatsRemaining) {
  add_read(210, 290, 1).state = ReadRecord::State::kSoldOut;
  EXPECT_THAT(find_violations(), ElementsAre("early_alarm"));
}

TEST_F(CheckerTest, AcceptsVoidedReplyOnlyToVoidedKey) {
  add_claim(0, 900, 1000, Outcome::kVoided);
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
  ledger.rows[0].is_voided = true;
  EXPECT_THAT(find_violations(), IsEmpty());
  add_claim(4, 900, 1000, Outcome::kVoided);
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
}

TEST_F(CheckerTest, AcceptsClosedReplyOnlyAfterClose) {
  add_claim(4, 900, 1000, Outcome::kClosed);
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
  ledger.is_closed = true;
  EXPECT_THAT(find_violations(), IsEmpty());
  add_claim(5, 210, 290, Outcome::kClosed);
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
}

TEST_F(CheckerTest, DetectsExpiredReplyWithoutHolds) {
  add_claim(0, 900, 1000, Outcome::kReturned);
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
}

}  // namespace
}  // namespace tallytree
