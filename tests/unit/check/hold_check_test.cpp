#include <gmock/gmock.h>

#include "loadtest/check/checker.h"

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum HoldStatus;
using enum HoldRecord::Action;

// Starts from a valid history: key 0 releases the only seat at 1,000 us, key 1 is offered it at
// 3,000 us and confirms, key 2 waits, and key 3 is refused.
class HoldCheckTest : public testing::Test {
 protected:
  void SetUp() override {
    history.sales = {{"sale", 1}};
    history.generators.resize(1);
    history.claims = {
        {create_claim(0, Outcome::kGranted, 1), create_claim(1, Outcome::kWaitlisted, 1),
         create_claim(2, Outcome::kWaitlisted, 2), create_claim(3, Outcome::kSoldOut, 0)}};
    history.holds = {{create_record(0, kRelease, kReleased),
                      create_record(1, kConfirm, kConfirmed),
                      {.completed_at = 6000, .key_index = 1, .action = kOfferEvent}}};
    holds = {
        .hold_seconds = 1,
        .waitlist_capacity = 2,
        .offered_position = 1,
        .live_count = 1,
        .holders = {{1, 0, {0, 1}, false, kReleased, 100, 1000, 1'000'100},
                    {1, 1, {1, 1}, false, kConfirmed, 3000, 0, 1'003'000}},
        .waitlist = {{1, 1, {1, 1}, false, kConfirmed, 200}, {0, 2, {2, 1}, false, kWaiting, 300}}};
  }

  static ClaimRecord create_claim(std::uint32_t key_index, Outcome outcome, SeatCount number) {
    return {.sent_at = 100 * key_index,
            .completed_at = 100 * key_index + 50,
            .seat = number,
            .key_index = key_index,
            .key_source = 1,
            .granted_quantity = 1,
            .outcome = outcome};
  }
  static HoldRecord create_record(std::uint32_t key_index, HoldRecord::Action action,
                                  HoldStatus status) {
    return {.key_index = key_index,
            .key_source = 1,
            .action = action,
            .outcome = Outcome::kGranted,
            .status = status};
  }

  [[nodiscard]] CheckResult run_check() const {
    return check_history(history, {{.rows = {{1, {0, 1}}}, .granted = 1, .holds = holds}}, 0);
  }
  [[nodiscard]] std::vector<std::string> find_violations() const {
    std::vector<std::string> names;
    for (const std::string& example : run_check().examples) {
      names.push_back(example.substr(0, example.find(':')));
    }
    return names;
  }

  History history;
  ExportedHolds holds;
};

TEST_F(HoldCheckTest, AcceptsValidHistoryAndMeasuresTheOffer) {
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(run_check().offer_p99_ms, 2);
  EXPECT_EQ(run_check().offer_event_p99_ms, 5);
}

TEST_F(HoldCheckTest, DetectsTwoHolders) {
  history.holds[0].erase(history.holds[0].begin());
  holds.holders[0].status = kHeld;
  EXPECT_THAT(find_violations(), ElementsAre("two_holders", "read_inconsistent"));
}

TEST_F(HoldCheckTest, DetectsMoveOfConfirmedSeatUnlessVoided) {
  history.holds[0][0] = create_record(0, kConfirm, kConfirmed);
  EXPECT_THAT(find_violations(), ElementsAre("confirmation_lost"));
  holds.holders[0].status = kVoided;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(HoldCheckTest, DetectsReturnWithoutCause) {
  history.holds[0].erase(history.holds[0].begin());
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
  holds.holders[0].status = kExpired;
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
  holds.holders[0].returned_at = 1'000'100;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(HoldCheckTest, DetectsEntryPassedOverAndLostSeat) {
  holds.offered_position = 2;
  holds.is_stalled = true;
  EXPECT_THAT(find_violations(), ElementsAre("entry_passed_over", "returned_seat_lost"));
}

TEST_F(HoldCheckTest, AcceptsAnOfferBeyondTheFirstGrantsOnlyIfItsSeatWasAdded) {
  holds.holders[1].seat = holds.waitlist[0].seat = 2;
  holds.capacity = 2;
  EXPECT_THAT(find_violations(), IsEmpty());
  holds.capacity = 1;
  EXPECT_THAT(find_violations(), ElementsAre("seat_out_of_range"));
}

TEST_F(HoldCheckTest, DetectsLostPosition) {
  holds.waitlist.pop_back();
  EXPECT_THAT(find_violations(), ElementsAre("lost_seat", "early_sold_out"));
}

TEST_F(HoldCheckTest, DetectsPositionsOutOfOrder) {
  history.claims[0][1].sent_at = 260;
  history.claims[0][1].completed_at = 270;
  EXPECT_THAT(find_violations(), ElementsAre("order_inversion"));
}

TEST_F(HoldCheckTest, DetectsAnExpiryTimeThatDiffersFromHoldSeconds) {
  holds.holders[1].expires_at = 2'003'000;
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
}

TEST_F(HoldCheckTest, AcceptsOnlyTheTwoValuesOfAnEditedHoldSeconds) {
  history.sales[0].hold_seconds = 1;
  holds.hold_seconds = 3;
  holds.holders[1].expires_at = 3'003'000;
  EXPECT_THAT(find_violations(), IsEmpty());
  holds.holders[1].expires_at = 2'003'000;
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
}

TEST_F(HoldCheckTest, DetectsTheFormerHoldSecondsAfterAFirstGrantWithTheEditedOne) {
  history.sales[0].hold_seconds = 2;
  holds.live_count = 2;
  holds.holders.push_back({2, 0, {4, 1}, false, kHeld, 150, 0, 1'000'150});
  EXPECT_THAT(find_violations(), IsEmpty());
  holds.holders.back().expires_at = 2'000'150;
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
}

TEST_F(HoldCheckTest, DetectsAnOfferReplyWithOtherSeats) {
  holds.seat_offset = 1000;
  history.holds[0][1].seat_checksum = hash_number(1001);
  EXPECT_THAT(find_violations(), IsEmpty());
  history.holds[0][1].seat_checksum = hash_number(1002);
  EXPECT_THAT(find_violations(), ElementsAre("lost_seat"));
}

TEST_F(HoldCheckTest, DetectsAReturnedReplyToAKeyThatHasNotReturned) {
  history.claims[0].push_back(create_claim(0, Outcome::kReturned, 0));
  EXPECT_THAT(find_violations(), IsEmpty());
  for (const std::uint32_t key_index : {1, 2, 3}) {
    history.claims[0].back() = create_claim(key_index, Outcome::kReturned, 0);
    EXPECT_THAT(find_violations(), ElementsAre("wrong_status")) << key_index;
  }
}

TEST_F(HoldCheckTest, DetectsAnExpiredReplyToAWaitingEntry) {
  history.holds[0].push_back(create_record(2, kLookUp, kExpired));
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status"));
}

TEST_F(HoldCheckTest, AcceptsAVoidedReplyOnlyIfTheKeyIsVoided) {
  history.claims[0].push_back(create_claim(0, Outcome::kVoided, 0));
  history.holds[0].push_back(create_record(0, kLookUp, kVoided));
  EXPECT_THAT(find_violations(), ElementsAre("wrong_status", "wrong_status"));
  holds.holders[0].is_voided = true;
  EXPECT_THAT(find_violations(), IsEmpty());
}

}  // namespace
}  // namespace tallytree
