// The limits per customer of a tour; docs/tours.md has the rules.
#include "tour_fixture.h"

namespace tallytree {
namespace {

using enum Status;
using testing::Each;
using testing::ElementsAre;

class CustomerLimitTest : public TourFixture {
 protected:
  CustomerLimitTest() { create_sale("other", kPlainSettings); }

  // Returns how many single seats the customer "ann" can still claim, and takes them.
  int take_remaining_seats() {
    for (int count = 0;; ++count) {
      const Status status = run_claim({"other", "{ann}probe" + std::to_string(++probe_count)});
      if (status != kGranted) {
        EXPECT_EQ(status, kCustomerLimit);
        return count;
      }
    }
  }

  int probe_count = 0;
};

TEST_F(CustomerLimitTest, CountsOneCustomerAcrossSalesAndNoOther) {
  create_sale("sale", kPlainSettings);
  create_sale("outside", kPlainSettings, "");
  EXPECT_THAT(run_claims({{"sale", "{ann}1", 3},
                          {"other", "{ann}1", 2},
                          {"other", "{bob}1", 4},
                          {"outside", "{ann}1", 4}}),
              ElementsAre(kGranted, kCustomerLimit, kGranted, kGranted));
  EXPECT_EQ(take_remaining_seats(), 1);
  EXPECT_EQ(read_sale("other").granted, 5);
}

TEST_F(CustomerLimitTest, ChecksTheLimitAfterEveryOtherRefusal) {
  create_sale("sold", {.capacity = 4, .max_quantity = 4});
  create_sale("paused", kPlainSettings);
  create_sale("closed", kPlainSettings);
  create_sale("held", create_hold_settings(1));
  expect_status(ControlSale{"paused", SaleAction::kPause});
  expect_status(ControlSale{"closed", SaleAction::kClose});
  expect_status(VoidKey{"other", "{ann}voided"});
  EXPECT_THAT(run_claims({{"sold", "{ann}1", 4}, {"held", "{bob}1"}}), Each(kGranted));
  EXPECT_THAT(run_claims({{"other", "{ann}voided"},
                          {"sold", "{ann}1", 4},
                          {"sold", "{ann}1", 3},
                          {"sold", "{ann}2"},
                          {"held", "{ann}2"},
                          {"closed", "{ann}2"},
                          {"paused", "{ann}2"},
                          {"other", "{ann}2"}}),
              ElementsAre(kVoided, kGranted, kKeyReused, kSoldOut, kSoldOut, kClosed, kNotOpen,
                          kCustomerLimit));
}

TEST_F(CustomerLimitTest, GrantsARetryThatIsLoggedWithItsOriginal) {
  EXPECT_THAT(run_claims({{"other", "{ann}1", 4}, {"other", "{ann}1", 4}}), Each(kGranted));
  EXPECT_EQ(read_sale("other").granted, 4);
}

TEST_F(CustomerLimitTest, HidesTheRefusalOfAResentClaim) {
  EXPECT_EQ(take_remaining_seats(), 4);
  cluster.stop_leader(Role::kShard);
  EXPECT_EQ(run_claim({"other", "{ann}resent"}), kUnavailable);
  EXPECT_EQ(run_claim({"other", "{ann}resent"}), kCustomerLimit);
}

TEST_F(CustomerLimitTest, ClaimWaitsForAReservationThatEndsWithFewerSeats) {
  create_sale("sale", {.capacity = 1, .max_quantity = 4});
  EXPECT_THAT(run_claims({{"sale", "{ann}1", 4}, {"other", "{ann}2", 3}}), Each(kGranted));
  EXPECT_EQ(take_remaining_seats(), 0);
}

TEST_F(CustomerLimitTest, ClaimWaitsForAReservationThatASealEnds) {
  create_sale("sale", kPlainSettings);
  EXPECT_THAT(run_claims({{"sale", "{bob}1"}, {"other", "{bob}1"}}), Each(kGranted));
  // The shard stores the key while the root commits the close.
  cluster.cut_root_links();
  start_claim({"sale", "{ann}1", 4});
  cluster.run_for(20ms);
  start_claim({"other", "{ann}2", 4});
  cluster.start_operation(ControlSale{"sale", SaleAction::kClose});
  cluster.run_for(50ms);
  cluster.reconnect_root_links();
  const std::vector<ClaimResult> results = cluster.take_claim_results();
  EXPECT_EQ(results.at(0).status, kClosed);
  EXPECT_EQ(results.at(1).status, kGranted);
}

TEST_F(CustomerLimitTest, CountsWaitingPositionsUntilTheyLeave) {
  create_sale("sale", create_hold_settings(1));
  EXPECT_EQ(run_claim({"sale", "{bob}1"}), kGranted);
  EXPECT_EQ(run_claim({"sale", "{ann}1", 3, 1, true}), kWaitlisted);
  EXPECT_EQ(take_remaining_seats(), 1);
  release_claim("sale", "{ann}1");
  EXPECT_EQ(take_remaining_seats(), 3);
}

TEST_F(CustomerLimitTest, DoesNotCountThePositionsThatTheLastSeatStraddles) {
  create_sale("sale", create_hold_settings(1));
  EXPECT_EQ(run_claim({"other", "{ann}1"}), kGranted);
  EXPECT_EQ(run_claim({"sale", "{ann}2", 3, 1, true}), kGranted);
  EXPECT_EQ(take_remaining_seats(), 2);
}

TEST_F(CustomerLimitTest, ReleaseRestoresTheAllowanceOnce) {
  create_sale("sale", create_hold_settings(100));
  EXPECT_THAT(run_claims({{"sale", "{ann}1", 2}, {"sale", "{ann}2", 2}}), Each(kGranted));
  release_claim("sale", "{ann}1");
  expect_status(VoidKey{"sale", "{ann}1"});
  EXPECT_EQ(take_remaining_seats(), 2);
}

TEST_F(CustomerLimitTest, ExpiryRestoresTheAllowance) {
  create_sale("sale", create_hold_settings(100, 1));
  EXPECT_EQ(run_claim({"sale", "{ann}1", 3}), kGranted);
  EXPECT_EQ(take_remaining_seats(), 1);
  cluster.run_for(2s);
  EXPECT_EQ(take_remaining_seats(), 3);
}

TEST_F(CustomerLimitTest, VoidRestoresTheAllowanceOnceInASaleWithoutHolds) {
  EXPECT_THAT(run_claims({{"other", "{ann}1", 2}, {"other", "{ann}2", 2}}), Each(kGranted));
  expect_status(VoidKey{"other", "{ann}1"});
  expect_status(VoidKey{"other", "{ann}1"});
  EXPECT_EQ(take_remaining_seats(), 2);
}

TEST_F(CustomerLimitTest, VoidBeforeTheBlockRestoresTheAllowance) {
  EXPECT_EQ(run_claim({"other", "{ann}1"}), kGranted);
  cluster.cut_root_links();
  start_claim({"other", "{ann}2", 3});
  cluster.run_for(20ms);
  cluster.start_operation(VoidKey{"other", "{ann}2"});
  cluster.run_for(20ms);
  cluster.reconnect_root_links();
  EXPECT_EQ(cluster.take_claim_results().at(0).status, kVoided);
  EXPECT_EQ(take_remaining_seats(), 3);
}

TEST_F(CustomerLimitTest, PartialOfferRestoresTheOtherPositions) {
  create_sale("sale", create_hold_settings(1, 2));
  EXPECT_EQ(run_claim({"sale", "{bob}1"}), kGranted);
  EXPECT_EQ(run_claim({"sale", "{ann}1", 4, 4, true}), kWaitlisted);
  release_claim("sale", "{bob}1");
  cluster.run_for(2500ms);
  // min_quantity does not affect an offer.
  EXPECT_EQ(look_up_claim("sale", "{ann}1").seats.size(), 1);
  EXPECT_EQ(take_remaining_seats(), 3);
}

TEST_F(CustomerLimitTest, ReleasedKeysStillCountAsClaims) {
  create_sale("sale", create_hold_settings(100));
  expect_status(EditTour{"tour", {.max_claims_per_customer = 3}});
  for (const char* key : {"{ann}1", "{ann}2"}) {
    EXPECT_EQ(run_claim({"sale", key}), kGranted);
    release_claim("sale", key);
  }
  EXPECT_EQ(take_remaining_seats(), 1);
}

TEST_F(CustomerLimitTest, DeclinedKeysUseNoAllowance) {
  create_sale("sale", create_hold_settings(1));
  expect_status(EditTour{"tour", {.max_claims_per_customer = 4}});
  EXPECT_EQ(run_claim({"sale", "{ann}1", 4, 2}), kSoldOut);
  EXPECT_EQ(take_remaining_seats(), 4);
}

TEST_F(CustomerLimitTest, DeletionFreesOnlyWhatWasNotConfirmed) {
  create_sale("sale", create_hold_settings(3));
  EXPECT_THAT(run_claims({{"sale", "{ann}2"}, {"sale", "{ann}1", 2}}), Each(kGranted));
  EXPECT_EQ(run_claim({"sale", "{ann}3", 1, 1, true}), kWaitlisted);
  expect_status(ChangeHold{"sale", "{ann}1", HoldAction::kConfirm,
                           look_up_claim("sale", "{ann}1").expires_at.value()});
  expect_status(ControlSale{"sale", SaleAction::kClose});
  expect_status(ControlSale{"sale", SaleAction::kDelete});
  cluster.run_for(100ms);
  cluster.restart_nodes();
  cluster.run_for(3s);
  EXPECT_EQ(take_remaining_seats(), 2);
}

TEST_F(CustomerLimitTest, DeletionRepliesOnceEveryShardHasFreedItsHolds) {
  create_sale("sale", create_hold_settings(4));
  EXPECT_EQ(run_claim({"sale", "{ann}1", 4}), kGranted);
  expect_status(ControlSale{"sale", SaleAction::kClose});
  cluster.cut_root_links();
  cluster.start_operation(ControlSale{"sale", SaleAction::kDelete});
  cluster.run_for(100ms);
  EXPECT_TRUE(cluster.has_pending_request());

  cluster.reconnect_root_links();
  ASSERT_TRUE(cluster.run_until([this] { return !cluster.has_pending_request(); }));
  EXPECT_EQ(cluster.get_last_result().status, Status::kOk);
  EXPECT_EQ(take_remaining_seats(), 4);
}

TEST_F(CustomerLimitTest, HoldsOfADeletedSaleCauseNoRefusalWhileTheShardLacksTheRoot) {
  create_sale("sale", create_hold_settings(4));
  EXPECT_EQ(run_claim({"other", "{bob}1"}), kGranted);
  EXPECT_EQ(run_claim({"sale", "{ann}1", 4}), kGranted);
  expect_status(ControlSale{"sale", SaleAction::kClose});
  cluster.cut_root_links();
  expect_status(ControlSale{"sale", SaleAction::kDelete}, kUnavailable);
  expect_status(ControlSale{"sale", SaleAction::kDelete}, Status::kUnknownSale);
  EXPECT_EQ(run_claim({"other", "{ann}2"}), kUnavailable);

  cluster.reconnect_root_links();
  cluster.run_for(3s);
  EXPECT_EQ(take_remaining_seats(), 4);
}

class DeletedSaleLossTest : public TourFixture {
 protected:
  void sell_and_delete_sale() {
    create_sale("first", kPlainSettings);
    EXPECT_EQ(run_claim({"first", "{ann}1", 4}), kGranted);
    expect_status(ControlSale{"first", SaleAction::kClose});
    expect_status(ControlSale{"first", SaleAction::kDelete});
  }
  void restart_replicas() {
    cluster.restart_nodes(true);
    cluster.run_for(3s);
  }
};

TEST_F(DeletedSaleLossTest, OldCopiesOfAShardStopTheToursNextSale) {
  cluster.back_up_disks(Role::kShard);
  sell_and_delete_sale();
  restart_replicas();
  create_sale("second", kPlainSettings);
  cluster.run_for(100ms);
  EXPECT_EQ(run_claim({"second", "{ann}2", 4}), Status::kDataLoss);
}

TEST_F(DeletedSaleLossTest, OldCopiesOfAShardStopTheToursUnusedSale) {
  create_sale("second", kPlainSettings);
  cluster.back_up_disks(Role::kShard);
  sell_and_delete_sale();
  restart_replicas();
  EXPECT_EQ(run_claim({"second", "{ann}2", 4}), Status::kDataLoss);
}

TEST_F(CustomerLimitTest, EditAppliesToWhatWasClaimedWithoutALimit) {
  expect_status(EditTour{"tour", {0, 0}});
  EXPECT_THAT(run_claims({{"other", "{ann}1", 4}, {"other", "{ann}2", 2}}), Each(kGranted));
  expect_status(EditTour{"tour", {5, 0}});
  EXPECT_EQ(take_remaining_seats(), 0);
  expect_status(EditTour{"tour", {8, 0}});
  EXPECT_EQ(take_remaining_seats(), 2);
  expect_status(EditTour{"tour", {9, 0}});
  EXPECT_THAT(run_claims({{"other", "{ann}3"}, {"other", "{ann}4"}}),
              ElementsAre(kGranted, kCustomerLimit));
}

TEST_F(CustomerLimitTest, LoweredLimitAppliesToClaimsOfOneEntry) {
  EXPECT_EQ(run_claim({"other", "{bob}1"}), kGranted);
  expect_status(EditTour{"tour", {.max_per_customer = 1}});
  EXPECT_THAT(run_claims({{"other", "{ann}1"}, {"other", "{ann}2"}}),
              ElementsAre(kGranted, kCustomerLimit));
}

TEST_F(CustomerLimitTest, LossInOneSaleStopsTheOthers) {
  create_sale("sale", kPlainSettings);
  EXPECT_EQ(run_claim({"other", "{bob}1"}), kGranted);
  cluster.back_up_disks(Role::kShard);
  EXPECT_EQ(run_claim({"sale", "{ann}1", 4}), kGranted);
  cluster.restart_nodes();
  for (Status status = kUnavailable; status != kDataLoss;) {
    status = run_claim({"other", "{ann}2", 4});
    ASSERT_THAT(status, testing::AnyOf(kUnavailable, kDataLoss));
  }
}

TEST_F(CustomerLimitTest, RefusesAFloodWithoutAWrite) {
  EXPECT_EQ(take_remaining_seats(), 4);
  cluster.run_for(100ms);
  cluster.stall_disks(Role::kShard, 1s);
  const TimePoint start_time = cluster.get_time();
  std::deque<std::string> keys;
  std::vector<BatchElement> elements(kMaxBatchSize);
  for (BatchElement& element : elements) {
    element = {"other", keys.emplace_back("{ann}" + std::to_string(keys.size()))};
  }
  EXPECT_THAT(run_claims(elements), Each(kCustomerLimit));
  EXPECT_LT(cluster.get_time() - start_time, 100ms);
}

}  // namespace
}  // namespace tallytree
