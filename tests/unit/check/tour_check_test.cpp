// Each test starts from a valid history of a tour, and mutates it against one rule.
#include <gmock/gmock.h>

#include "loadtest/check/checker.h"

namespace tallytree {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using enum HoldStatus;

constexpr std::uint16_t kSource = 1;

// Two sales of three seats with holds, which form one sale list. Requests follow each other.
class TourCheckTest : public testing::Test {
 protected:
  void SetUp() override {
    history.sales = {{"a", 3, 1}, {"b", 3, 1}};
    history.tour = {.is_enabled = true, .bot_count = 1, .list_size = 2};
    history.generators.resize(1);
    history.claims.resize(1);
    history.holds.resize(1);
    ledgers.assign(2, {.holds = ExportedHolds{.hold_seconds = 1, .waitlist_capacity = 10}});
  }

  ClaimRecord& add_claim(std::uint32_t key, SaleIndex sale, Quantity quantity, Outcome outcome) {
    now += 100;
    return history.claims[0].emplace_back(
        ClaimRecord{.sent_at = now,
                    .completed_at = now + 50,
                    .key_index = key,
                    .key_source = kSource,
                    .sale = sale,
                    .quantity = quantity,
                    .outcome = outcome,
                    .has_sale_list = history.tour.best_available_fraction != 0});
  }
  // Returns the first seat.
  SeatCount add_seats(std::uint32_t key, SaleIndex sale, SeatCount count, HoldStatus status = kHeld,
                      DeliveryState delivery = DeliveryState::kAcknowledged) {
    ExportedLedger& ledger = ledgers[sale];
    for (SeatCount index = 0; index < count; ++index) {
      ledger.rows.push_back({++ledger.granted, {key, kSource}, delivery});
      ledger.gaps += delivery == DeliveryState::kGap ? 1 : 0;
      ledger.holds.value().holders.push_back(
          {ledger.granted, 0, {key, kSource}, false, status, 0, 1'000'000, 1'000'000});
    }
    return ledger.granted - count + 1;
  }
  void add_grant(std::uint32_t key, SaleIndex sale, Quantity quantity, HoldStatus status = kHeld) {
    ClaimRecord& claim = add_claim(key, sale, quantity, Outcome::kGranted);
    claim.granted_quantity = std::min<Quantity>(quantity, 3 - ledgers[sale].granted);
    claim.seat = add_seats(key, sale, claim.granted_quantity, status);
  }
  HolderRow& add_position(std::uint32_t key, SaleIndex sale, HoldStatus status) {
    std::vector<HolderRow>& waitlist = ledgers[sale].holds.value().waitlist;
    return waitlist.emplace_back(
        HolderRow{0, static_cast<SeatCount>(waitlist.size() + 1), {key, kSource}, false, status});
  }
  void add_release(std::uint32_t key, SaleIndex sale) {
    now += 100;
    history.holds[0].push_back({.sent_at = now,
                                .completed_at = now + 50,
                                .key_index = key,
                                .key_source = kSource,
                                .sale = sale,
                                .action = HoldRecord::Action::kRelease,
                                .outcome = Outcome::kGranted,
                                .status = kReleased});
  }
  // Every key then belongs to one customer.
  void set_limits(std::uint32_t seat_limit, std::uint32_t claim_limit) {
    history.tour.bot_fraction = 1;
    history.tour.max_per_customer = seat_limit;
    history.tour.max_claims_per_customer = claim_limit;
  }

  [[nodiscard]] std::vector<std::string> find_violations() const {
    std::vector<std::string> names;
    for (const std::string& example : check_history(history, ledgers, 0).examples) {
      names.push_back(example.substr(0, example.find(':')));
    }
    return names;
  }

  History history;
  std::vector<ExportedLedger> ledgers;
  RunTime now = 0;
};

TEST_F(TourCheckTest, DetectsSeatsBeyondTheLimitAcrossSales) {
  set_limits(4, 0);
  add_grant(0, 0, 2);
  add_grant(1, 1, 2);
  EXPECT_THAT(find_violations(), IsEmpty());
  add_grant(2, 0, 1);
  EXPECT_THAT(find_violations(), ElementsAre("limit_exceeded"));
  history.tour.bot_fraction = 0;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(TourCheckTest, DetectsOneClaimBeyondTheLimit) {
  history.tour.max_per_customer = 1;
  add_grant(0, 0, 2);
  EXPECT_THAT(find_violations(), ElementsAre("limit_exceeded"));
}

TEST_F(TourCheckTest, CountsSeatsWhoseReplyWasLost) {
  set_limits(2, 0);
  add_grant(0, 0, 2);
  add_claim(1, 1, 1, Outcome::kTimedOut);
  add_seats(1, 1, 1);
  EXPECT_THAT(find_violations(), ElementsAre("limit_exceeded"));
}

TEST_F(TourCheckTest, CountsWaitingPositions) {
  set_limits(4, 0);
  history.tour.waitlist_fraction = 1;
  add_grant(0, 0, 3);
  add_claim(1, 0, 1, Outcome::kWaitlisted).seat = add_position(1, 0, kWaiting).position;
  EXPECT_THAT(find_violations(), IsEmpty());
  history.tour.max_per_customer = 3;
  EXPECT_THAT(find_violations(), ElementsAre("limit_exceeded"));
}

TEST_F(TourCheckTest, DetectsAnExcessThatEndedBeforeTheExport) {
  set_limits(2, 0);
  add_grant(0, 0, 2, kReleased);
  add_release(0, 0);
  add_grant(1, 1, 2);
  EXPECT_THAT(find_violations(), IsEmpty());
  history.holds[0].clear();
  add_release(0, 0);
  EXPECT_THAT(find_violations(), ElementsAre("limit_exceeded"));
}

TEST_F(TourCheckTest, CountsAHoldUntilItsEarliestExpiry) {
  set_limits(2, 0);
  add_grant(0, 0, 2, kExpired);
  add_grant(1, 1, 2);
  EXPECT_THAT(find_violations(), ElementsAre("limit_exceeded"));
  history.claims[0].back().completed_at += kRunTimePerSecond;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(TourCheckTest, DetectsKeysBeyondTheClaimLimitEvenIfReleased) {
  set_limits(0, 1);
  add_grant(0, 0, 1, kReleased);
  add_release(0, 0);
  add_claim(1, 0, 1, Outcome::kCustomerLimit);
  EXPECT_THAT(find_violations(), IsEmpty());
  add_grant(2, 1, 1);
  EXPECT_THAT(find_violations(), ElementsAre("limit_exceeded"));
}

TEST_F(TourCheckTest, DetectsARefusalWithinTheLimit) {
  set_limits(2, 0);
  add_grant(0, 0, 1);
  add_claim(1, 0, 2, Outcome::kCustomerLimit);
  EXPECT_THAT(find_violations(), IsEmpty());
  add_claim(2, 0, 1, Outcome::kCustomerLimit);
  EXPECT_THAT(find_violations(), ElementsAre("false_limit"));
}

TEST_F(TourCheckTest, DetectsAReleaseThatDoesNotRestoreTheAllowance) {
  set_limits(2, 0);
  add_grant(0, 0, 2, kReleased);
  add_claim(1, 0, 1, Outcome::kCustomerLimit);
  add_release(0, 0);
  EXPECT_THAT(find_violations(), IsEmpty());
  add_claim(1, 0, 1, Outcome::kCustomerLimit);
  EXPECT_THAT(find_violations(), ElementsAre("false_limit"));
}

TEST_F(TourCheckTest, DetectsARefusedRetryOfAWinner) {
  set_limits(2, 2);
  add_grant(0, 0, 1);
  add_grant(1, 0, 1);
  add_claim(0, 0, 1, Outcome::kCustomerLimit);
  EXPECT_THAT(find_violations(), ElementsAre("false_limit"));
}

TEST_F(TourCheckTest, DetectsSeatsOfARefusedClaim) {
  set_limits(1, 0);
  add_grant(0, 0, 1, kReleased);
  add_claim(1, 0, 1, Outcome::kCustomerLimit);
  add_release(0, 0);
  add_seats(1, 0, 1, kHeld, DeliveryState::kGap);
  EXPECT_THAT(find_violations(), ElementsAre("refused_key_has_seat"));
  add_claim(1, 0, 1, Outcome::kUnavailable);
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(TourCheckTest, DetectsAPositionOfAClaimThatSkipsTheWaitlist) {
  add_grant(0, 0, 3);
  add_claim(1, 0, 1, Outcome::kSoldOut);
  HolderRow& position = add_position(1, 0, kReleased);
  EXPECT_THAT(find_violations(), IsEmpty());
  position.status = kWaiting;
  EXPECT_THAT(find_violations(), ElementsAre("option_ignored"));
  position.status = kReleased;
  add_claim(1, 0, 1, Outcome::kWaitlisted).seat = 1;
  EXPECT_THAT(find_violations(), Contains("option_ignored"));
}

TEST_F(TourCheckTest, DetectsSoldOutForAClaimThatJoinsTheWaitlist) {
  add_grant(0, 0, 3);
  add_claim(1, 0, 1, Outcome::kSoldOut);
  history.tour.waitlist_fraction = 1;
  EXPECT_THAT(find_violations(), ElementsAre("early_sold_out"));
}

TEST_F(TourCheckTest, DetectsAGrantBelowMinQuantity) {
  add_grant(0, 0, 2);
  add_grant(1, 0, 2);
  EXPECT_THAT(find_violations(), IsEmpty());
  history.tour.min_quantity_fraction = 1;
  EXPECT_THAT(find_violations(), Contains("option_ignored"));
}

TEST_F(TourCheckTest, DetectsDeclinedSeatsThatDoNotReturnAsGaps) {
  history.tour.min_quantity_fraction = 1;
  add_grant(0, 0, 2);
  add_claim(1, 0, 2, Outcome::kSoldOut);
  add_seats(1, 0, 1, kReleased, DeliveryState::kGap);
  EXPECT_THAT(find_violations(), IsEmpty());
  ledgers[0].holds.value().holders.back().status = kHeld;
  EXPECT_THAT(find_violations(), ElementsAre("option_ignored"));
  ledgers[0].rows.back().delivery = DeliveryState::kUnconfirmed;
  ledgers[0].gaps = 0;
  EXPECT_THAT(find_violations(), ElementsAre("option_ignored", "option_ignored"));
}

TEST_F(TourCheckTest, AcceptsAGrantAfterDeclinedSeatsOfAnEarlierSale) {
  history.tour.min_quantity_fraction = history.tour.best_available_fraction = 1;
  add_grant(0, 0, 2);
  add_grant(1, 1, 2);
  add_seats(1, 0, 1, kReleased, DeliveryState::kGap);
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(TourCheckTest, DetectsTwoGrantsOfOneKeyInItsList) {
  history.tour.best_available_fraction = 1;
  add_grant(0, 0, 2);
  add_claim(1, 0, 1, Outcome::kTimedOut);
  add_seats(1, 0, 1);
  EXPECT_THAT(find_violations(), IsEmpty());
  add_seats(1, 1, 1);
  EXPECT_THAT(find_violations(), Contains("key_applied_twice"));
}

TEST_F(TourCheckTest, DetectsRepliesFromTwoSales) {
  history.tour.best_available_fraction = 1;
  add_grant(0, 0, 3);
  ClaimRecord& retry = history.claims[0].emplace_back(history.claims[0].back());
  EXPECT_THAT(find_violations(), IsEmpty());
  retry.sale = 1;
  EXPECT_THAT(find_violations(), ElementsAre("key_applied_twice"));
}

TEST_F(TourCheckTest, DetectsAClaimThatSkipsASaleWithSeats) {
  history.tour.best_available_fraction = 1;
  add_grant(0, 1, 1);
  EXPECT_THAT(find_violations(), ElementsAre("early_sold_out"));
  add_grant(1, 0, 3);
  EXPECT_THAT(find_violations(), ElementsAre("early_sold_out"));
  history.claims[0].front().completed_at = now + 50;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(TourCheckTest, DetectsSoldOutWhileALaterSaleHasSeats) {
  history.tour.best_available_fraction = 1;
  add_grant(0, 0, 3);
  add_claim(1, 0, 1, Outcome::kSoldOut);
  EXPECT_THAT(find_violations(), ElementsAre("early_sold_out"));
  ledgers[1].is_closed = true;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(TourCheckTest, DetectsSoldOutForAWinnerOfALaterSale) {
  history.tour.best_available_fraction = 1;
  add_grant(0, 0, 3);
  add_grant(1, 1, 3, kReleased);
  add_release(1, 1);
  ClaimRecord& retry = add_claim(1, 0, 3, Outcome::kReturned);
  EXPECT_THAT(find_violations(), IsEmpty());
  retry.outcome = Outcome::kSoldOut;
  EXPECT_THAT(find_violations(), ElementsAre("refused_key_has_seat"));
}

TEST_F(TourCheckTest, DetectsAReturnOfAKeyWithoutSeatsInItsList) {
  history.tour.best_available_fraction = 1;
  add_claim(0, 0, 1, Outcome::kReturned);
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
}

}  // namespace
}  // namespace tallytree
