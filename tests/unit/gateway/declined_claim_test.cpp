// What a shard does with a claim's waitlist and min_quantity.
#include "tour_fixture.h"

namespace tallytree {
namespace {

using enum Status;
using testing::ElementsAre;

// The sale "sale" has 3 seats, and is outside a tour.
class DeclinedClaimTest : public TourFixture {
 protected:
  DeclinedClaimTest() { create_sale("sale", create_hold_settings(3), ""); }

  void expect_final_refusal(const BatchElement& claim) {
    const std::string key(claim.key);
    EXPECT_EQ(run_claim(claim), kSoldOut);
    expect_status(LookUpKey{"sale", key}, kNoSeatFinal);
    expect_status(ChangeHold{"sale", key, HoldAction::kRelease}, kNoSeatFinal);
  }
};

TEST_F(DeclinedClaimTest, ClaimWithoutWaitlistGetsSoldOutAlsoWhilePaused) {
  EXPECT_THAT(run_claims({{"sale", "a", 3, 1, false}, {"sale", "b", 1, 1, false}}),
              ElementsAre(kGranted, kSoldOut));
  expect_status(ControlSale{"sale", SaleAction::kPause});
  EXPECT_THAT(run_claims({{"sale", "c", 1, 1, false}, {"sale", "d"}, {"sale", "a", 3, 1, false}}),
              ElementsAre(kSoldOut, kNotOpen, kGranted));
  EXPECT_EQ(read_sale("sale").holds.position_count, 0);
}

TEST_F(DeclinedClaimTest, LastGrantBelowMinQuantityReturnsAsGapsAndIsOffered) {
  EXPECT_THAT(run_claims({{"sale", "a", 1}, {"sale", "b", 4, 3}}), ElementsAre(kGranted, kSoldOut));
  const SaleReading reading = read_sale("sale");
  EXPECT_EQ(reading.gaps, 2);
  EXPECT_EQ(reading.holds.get_live_count(), 1);
  EXPECT_EQ(run_claim({"sale", "c", 2}), kWaitlisted);
  cluster.run_for(100ms);
  EXPECT_THAT(look_up_claim("sale", "c").seats, ElementsAre(2, 3));

  expect_final_refusal({"sale", "b", 4, 3});
  cluster.restart_nodes();
  cluster.run_for(3s);
  expect_final_refusal({"sale", "b", 4, 3});
}

TEST_F(DeclinedClaimTest, LastGrantOfMinQuantityIsKept) {
  EXPECT_THAT(run_claims({{"sale", "a", 1}, {"sale", "b", 4, 2}}), ElementsAre(kGranted, kGranted));
  EXPECT_EQ(look_up_claim("sale", "b").status, HoldStatus::kHeld);
}

TEST_F(DeclinedClaimTest, StoredKeyWithOtherOptionsGetsKeyReused) {
  EXPECT_THAT(run_claims({{"sale", "a", 2, 2}, {"sale", "a", 2, 1}, {"sale", "b", 2, 2}}),
              ElementsAre(kGranted, kKeyReused, kSoldOut));
  EXPECT_THAT(run_claims({{"sale", "a", 2, 2, false}, {"sale", "b", 2, 1}, {"sale", "a", 2, 2}}),
              ElementsAre(kKeyReused, kKeyReused, kGranted));
}

TEST_F(DeclinedClaimTest, SoldOutIsFinalForAKeyThatLaterJoinsTheWaitlist) {
  EXPECT_EQ(run_claim({"sale", "a", 3}), kGranted);
  EXPECT_EQ(run_claim({"sale", "b", 1, 1, false}), kSoldOut);
  EXPECT_EQ(run_claim({"sale", "b"}), kWaitlisted);
  EXPECT_EQ(run_claim({"sale", "b", 1, 1, false}), kSoldOut);
}

TEST_F(DeclinedClaimTest, MinQuantityNeedsHolds) {
  create_sale("plain", kPlainSettings, "");
  EXPECT_THAT(run_claims({{"plain", "a", 2, 2}, {"plain", "b", 2, 1, false}}),
              ElementsAre(kNoHolds, kGranted));
  EXPECT_EQ(run_claim({"plain", "c", 2, 2}), kNoHolds);
}

TEST_F(DeclinedClaimTest, FilterOfTheLastSeatKeepsAReleasedWinner) {
  EXPECT_EQ(run_claim({"sale", "a", 3, 1, false}), kGranted);
  release_claim("sale", "a");
  EXPECT_EQ(run_claim({"sale", "b", 4}), kWaitlisted);
  for (int index = 0; cluster.get_gateway().get_status().filtered_claim_count == 0; ++index) {
    ASSERT_LT(index, 100);
    EXPECT_EQ(run_claim({"sale", "late" + std::to_string(index), 1, 1, false}), kSoldOut);
  }
  EXPECT_THAT(run_claims({{"sale", "a", 3, 1, false}, {"sale", "b", 4}, {"sale", "c"}}),
              ElementsAre(kReleased, kWaitlisted, kWaitlisted));

  // The filter of the seal has the waitlist too.
  expect_status(ControlSale{"sale", SaleAction::kClose});
  const std::uint64_t filtered_count = cluster.get_gateway().get_status().filtered_claim_count;
  for (int index = 0; cluster.get_gateway().get_status().filtered_claim_count == filtered_count;
       ++index) {
    ASSERT_LT(index, 100);
    EXPECT_EQ(run_claim({"sale", "last" + std::to_string(index)}), kClosed);
  }
  EXPECT_EQ(run_claim({"sale", "c"}), kWaitlisted);
}

}  // namespace
}  // namespace tallytree
