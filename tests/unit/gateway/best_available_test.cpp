#include <fmt/format.h>

#include <set>

#include "test_cluster.h"

namespace tallytree {
namespace {

using enum Status;
// A status, and the sale's index after a grant.
using Outcome = std::pair<Status, int>;
constexpr int kNoSale = -1;

// The tour "t" has the sales "a", "b" and "c", each with two seats and holds.
class BestAvailableTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster.run_operation(CreateTour{"t", {}, "admin"}).status, kCreated);
    for (const char* sale : {"a", "b", "c"}) {
      create_sale(sale, "t");
    }
  }

  void create_sale(const std::string& sale, const std::string& tour, Quantity max_quantity = 2) {
    const SaleSettings settings{.capacity = 2,
                                .max_quantity = max_quantity,
                                .hold_seconds = 600,
                                .waitlist_capacity = 1000};
    ASSERT_EQ(cluster
                  .run_operation(CreateSale{
                      .sale = sale, .settings = settings, .actor = "admin", .tour = tour})
                  .status,
              kCreated);
  }
  void control_sale(const std::string& sale, SaleAction action) {
    ASSERT_EQ(cluster.run_operation(ControlSale{sale, action, "admin"}).status, kOk);
  }
  void delete_sale(const std::string& sale) {
    control_sale(sale, SaleAction::kClose);
    control_sale(sale, SaleAction::kDelete);
  }
  static BatchElement create_claim(std::string_view sale, std::string_view key, Quantity quantity) {
    return {.sale = sale,
            .key = key,
            .quantity = quantity,
            .has_sale_list = sale.find('/') != std::string_view::npos};
  }
  static Outcome get_outcome(const ClaimResult& result) {
    return {result.status,
            result.status == kGranted && result.sale_index ? *result.sale_index : kNoSale};
  }
  Outcome run_claim(const BatchElement& claim) {
    const ClaimResult result = cluster.run_claims({&claim, 1}).front();
    cluster.report_deliveries();
    return get_outcome(result);
  }
  Outcome claim_seats(std::string_view sale, std::string_view key, Quantity quantity = 2) {
    return run_claim(create_claim(sale, key, quantity));
  }
  SeatCount count_granted_seats(const std::string& sale) {
    return std::get<SaleReading>(cluster.run_operation(ReadSale{sale}).value).granted;
  }
  // Claims until the gateway answers a new key without a round trip.
  void wait_for_filters(std::string_view list) {
    int index = 0;
    ASSERT_TRUE(cluster.run_until([&] {
      const std::string key = fmt::format("{{late}}{}", ++index);
      const TimePoint start_time = cluster.get_time();
      return claim_seats(list, key) == Outcome(kSoldOut, kNoSale) &&
             cluster.get_time() == start_time;
    }));
  }

  TestCluster cluster;
};

TEST_F(BestAvailableTest, TakesTheSalesInOrderAndRepeatsEachGrant) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(claim_seats("t/c,a", "{x}1"), Outcome(kGranted, 0));
    EXPECT_EQ(claim_seats("t/c,a", "{x}2"), Outcome(kGranted, 1));
    EXPECT_EQ(claim_seats("t/c,a", "{x}3"), Outcome(kSoldOut, kNoSale));
  }
  EXPECT_EQ(count_granted_seats("b"), 0);
}

TEST_F(BestAvailableTest, GivesEachKeyOfABatchOneSaleAlsoIfItRepeats) {
  std::vector<std::string> keys;
  std::vector<BatchElement> claims;
  keys.reserve(100);
  while (keys.size() < 100) {
    claims.push_back(
        create_claim("t/a,b,c", keys.emplace_back(fmt::format("{{x}}{}", keys.size() % 50)), 1));
  }
  const std::vector<ClaimResult> results = cluster.run_claims(claims);
  std::set<std::pair<Outcome, SeatCount>> seats;
  for (std::size_t index = 0; index < 50; ++index) {
    EXPECT_EQ(get_outcome(results[index]), get_outcome(results[index + 50]));
    EXPECT_EQ(results[index].seat, results[index + 50].seat);
    seats.emplace(get_outcome(results[index]), results[index].seat);
  }
  // Six seats, and sold_out.
  EXPECT_EQ(seats.size(), 7);
}

TEST_F(BestAvailableTest, IsClosedOnlyIfEverySaleIs) {
  control_sale("a", SaleAction::kClose);
  EXPECT_EQ(claim_seats("t/a,b", "{x}1"), Outcome(kGranted, 1));
  EXPECT_EQ(claim_seats("t/a,b", "{x}2"), Outcome(kSoldOut, kNoSale));
  EXPECT_EQ(claim_seats("t/b,a", "{x}2"), Outcome(kSoldOut, kNoSale));
  control_sale("c", SaleAction::kClose);
  EXPECT_EQ(claim_seats("t/a,c", "{x}2"), Outcome(kClosed, kNoSale));
}

TEST_F(BestAvailableTest, StopsAtAPausedSaleUnlessItIsSoldOut) {
  control_sale("a", SaleAction::kPause);
  EXPECT_EQ(claim_seats("t/a,b", "{x}1"), Outcome(kNotOpen, kNoSale));
  EXPECT_EQ(count_granted_seats("b"), 0);
  control_sale("a", SaleAction::kResume);
  EXPECT_EQ(claim_seats("t/a,b", "{x}1"), Outcome(kGranted, 0));
  control_sale("a", SaleAction::kPause);
  EXPECT_EQ(claim_seats("t/a,b", "{x}2"), Outcome(kGranted, 1));
}

TEST_F(BestAvailableTest, DoesNotAdvanceOnATimeout) {
  cluster.stall_disks(Role::kRoot, 3s);
  EXPECT_EQ(claim_seats("t/a,b", "{x}1"), Outcome(kUnavailable, kNoSale));
  cluster.run_for(5s);
  EXPECT_EQ(claim_seats("t/a,b", "{x}1"), Outcome(kGranted, 0));
  EXPECT_EQ(count_granted_seats("b"), 0);
}

TEST_F(BestAvailableTest, SoldOutSalesCostNoRoundTripAndStopTheirWinners) {
  EXPECT_EQ(claim_seats("t/a,b", "{x}1"), Outcome(kGranted, 0));
  EXPECT_EQ(claim_seats("t/a,b", "{x}2"), Outcome(kGranted, 1));
  ASSERT_EQ(cluster.run_operation(ChangeHold{"a", "{x}1", HoldAction::kRelease}).status, kOk);
  wait_for_filters("t/a,b");
  // The alarm has fired in both sales.
  EXPECT_EQ(claim_seats("t/a,b,c", "{x}1"), Outcome(kReleased, kNoSale));
  EXPECT_EQ(claim_seats("t/a,b,c", "{x}2"), Outcome(kGranted, 1));
  EXPECT_EQ(count_granted_seats("c"), 0);
}

TEST_F(BestAvailableTest, SoldOutSalesWithoutFiltersShareOneClaim) {
  EXPECT_EQ(claim_seats("a", "{x}1"), Outcome(kGranted, kNoSale));
  control_sale("b", SaleAction::kClose);
  cluster.run_for(100ms);
  const std::uint64_t claim_count = cluster.count_shard_claims();
  EXPECT_EQ(claim_seats("t/a,b,c", "{x}2"), Outcome(kGranted, 2));
  cluster.run_for(100ms);
  EXPECT_EQ(claim_seats("t/a,b,c", "{x}3"), Outcome(kSoldOut, kNoSale));
  EXPECT_EQ(cluster.count_shard_claims(), claim_count + 2);
}

TEST_F(BestAvailableTest, AWinnerOfASkippedSaleGetsItsSeatsAndNoOthers) {
  EXPECT_EQ(claim_seats("t/a,b,c", "{x}1"), Outcome(kGranted, 0));
  EXPECT_EQ(claim_seats("b", "{x}2"), Outcome(kGranted, kNoSale));
  cluster.run_for(100ms);
  EXPECT_EQ(claim_seats("t/a,b,c", "{x}1"), Outcome(kGranted, 0));
  EXPECT_EQ(count_granted_seats("c"), 0);
}

TEST_F(BestAvailableTest, AFilterThatArrivesDuringAStepDoesNotAnswerForItsSkippedSales) {
  EXPECT_EQ(claim_seats("t/a,b", "{x}1"), Outcome(kGranted, 0));
  EXPECT_EQ(claim_seats("b", "{x}2"), Outcome(kGranted, kNoSale));
  cluster.run_for(100ms);
  // The first of these starts the transfer of the filter of "b", and one is pending when it
  // arrives.
  const BatchElement claim = create_claim("t/a,b", "{x}1", 2);
  cluster.start_claim("b", "{y}1");
  for (int count = 0; count < 50; ++count) {
    cluster.run_for(1ms);
    cluster.start_claims({&claim, 1});
  }
  for (const ClaimResult& result : cluster.take_claim_results()) {
    EXPECT_EQ(get_outcome(result), Outcome(kGranted, 0));
  }
}

TEST_F(BestAvailableTest, AWaitingKeyWithoutWaitlistGetsSoldOutFromTheShardAndTheFilter) {
  EXPECT_EQ(claim_seats("a", "{x}1"), Outcome(kGranted, kNoSale));
  BatchElement entry = create_claim("a", "{y}1", 2);
  entry.waitlist = true;
  EXPECT_EQ(run_claim(entry), Outcome(kWaitlisted, kNoSale));
  EXPECT_EQ(claim_seats("a", "{y}1"), Outcome(kSoldOut, kNoSale));
  wait_for_filters("a");
  EXPECT_EQ(claim_seats("a", "{y}1"), Outcome(kSoldOut, kNoSale));
  EXPECT_EQ(run_claim(entry), Outcome(kWaitlisted, kNoSale));
}

TEST_F(BestAvailableTest, AClaimThatJoinsTheWaitlistPassesTheFilterOfTheFirstGrants) {
  EXPECT_EQ(claim_seats("a", "{x}1"), Outcome(kGranted, kNoSale));
  wait_for_filters("a");
  for (const std::string_view sale : {"a", "t/a"}) {
    BatchElement claim = create_claim(sale, "{y}1", 1);
    claim.waitlist = true;
    EXPECT_EQ(run_claim(claim), Outcome(kWaitlisted, kNoSale));
  }
}

TEST_F(BestAvailableTest, AdvancesPastSeatsBelowMinQuantity) {
  EXPECT_EQ(claim_seats("a", "{x}1", 1), Outcome(kGranted, kNoSale));
  BatchElement claim = create_claim("t/a,b", "{y}1", 2);
  claim.min_quantity = 2;
  EXPECT_EQ(run_claim(claim), Outcome(kGranted, 1));
  EXPECT_EQ(run_claim(claim), Outcome(kGranted, 1));
  claim.min_quantity = 1;
  EXPECT_EQ(run_claim(claim), Outcome(kKeyReused, kNoSale));
}

TEST_F(BestAvailableTest, ADeletedSaleReturnsOnlyTheEarlierGrantsOfLaterSales) {
  control_sale("a", SaleAction::kClose);
  control_sale("b", SaleAction::kClose);
  EXPECT_EQ(claim_seats("t/a,b,c", "{x}1", 1), Outcome(kGranted, 2));
  control_sale("a", SaleAction::kDelete);
  EXPECT_EQ(claim_seats("t/a,b,c", "{x}1", 1), Outcome(kGranted, 2));
  EXPECT_EQ(claim_seats("t/a,b,c", "{x}1", 2), Outcome(kKeyReused, kNoSale));
  EXPECT_EQ(claim_seats("t/a,b,c", "{x}2", 1), Outcome(kUnknownSale, kNoSale));
  EXPECT_EQ(claim_seats("t/b,missing,c", "{x}2", 1), Outcome(kUnknownSale, kNoSale));
  EXPECT_EQ(count_granted_seats("c"), 1);
}

TEST_F(BestAvailableTest, AnInvalidListTakesNoSeatAndHidesNoGrant) {
  EXPECT_EQ(claim_seats("t/a,other", "{x}1", 1), Outcome(kGranted, 0));
  create_sale("other", "");
  create_sale("single", "t", 1);
  EXPECT_EQ(claim_seats("t/a,other", "{x}1", 1), Outcome(kGranted, 0));
  EXPECT_EQ(claim_seats("t/a,other", "{x}2", 1), Outcome(kSaleNotInTour, kNoSale));
  EXPECT_EQ(claim_seats("t/a,single", "{x}2"), Outcome(kInvalidQuantity, kNoSale));
  EXPECT_EQ(claim_seats("missing/a", "{x}2"), Outcome(kUnknownTour, kNoSale));
  EXPECT_EQ(count_granted_seats("a") + count_granted_seats("other"), 1);
}

TEST_F(BestAvailableTest, EveryRequestOfAKeyNeedsItsTag) {
  for (const std::string key : {"x", "{}x", "{x", "x{y}", "{{x}}"}) {
    EXPECT_EQ(claim_seats("a", key), Outcome(kUntaggedKey, kNoSale));
    EXPECT_EQ(claim_seats("t/a", key), Outcome(kUntaggedKey, kNoSale));
    for (const Operation& operation :
         std::vector<Operation>{LookUpKey{"a", key}, VoidKey{"a", key}, VoidListedKey{"t/a", key},
                                ChangeHold{"a", key, HoldAction::kRelease}}) {
      EXPECT_EQ(cluster.run_operation(operation).status, kUntaggedKey);
    }
  }
}

TEST_F(BestAvailableTest, NoAttemptPassesTheVoidOfItsList) {
  ASSERT_EQ(cluster.run_operation(VoidListedKey{"t/a,b,missing", "{x}1", "", true}).status, kOk);
  EXPECT_EQ(claim_seats("a", "{y}1"), Outcome(kGranted, kNoSale));
  wait_for_filters("a");
  EXPECT_EQ(claim_seats("t/a,b", "{x}1"), Outcome(kVoided, kNoSale));
  EXPECT_EQ(count_granted_seats("b"), 0);
}

TEST_F(BestAvailableTest, AClientsVoidOfAListKeepsConfirmedSeatsAndTheirRetry) {
  EXPECT_EQ(claim_seats("a", "{y}1"), Outcome(kGranted, kNoSale));
  EXPECT_EQ(claim_seats("t/a,b", "{x}1"), Outcome(kGranted, 1));
  const auto hold = std::get<ClaimState>(cluster.run_operation(LookUpKey{"b", "{x}1"}).value);
  ASSERT_EQ(
      cluster.run_operation(ChangeHold{"b", "{x}1", HoldAction::kConfirm, hold.expires_at.value()})
          .status,
      kOk);
  EXPECT_EQ(cluster.run_operation(VoidListedKey{"t/a,b", "{x}1", "", true}).status, kConfirmed);
  EXPECT_NE(cluster.run_operation(LookUpKey{"a", "{x}1"}).status, kVoided);
  EXPECT_EQ(claim_seats("t/a,b", "{x}1"), Outcome(kGranted, 1));
  const OperationResult result = cluster.run_operation(VoidListedKey{"t/a,b", "{x}1", "admin"});
  EXPECT_EQ(std::get<ClaimResult>(result.value).sale_index, 1);
  EXPECT_EQ(claim_seats("b", "{x}1"), Outcome(kVoided, kNoSale));
}

TEST_F(BestAvailableTest, AVoidOfAnInvalidListHasNoEffect) {
  create_sale("other", "");
  delete_sale("c");
  EXPECT_EQ(cluster.run_operation(VoidListedKey{"t/a,other", "{x}1"}).status, kSaleNotInTour);
  EXPECT_EQ(cluster.run_operation(VoidListedKey{"missing/a", "{x}1"}).status, kUnknownTour);
  EXPECT_EQ(cluster.run_operation(VoidListedKey{"t/c,missing", "{x}1"}).status, kUnknownSale);
  EXPECT_EQ(claim_seats("a", "{x}1"), Outcome(kGranted, kNoSale));
}

}  // namespace
}  // namespace tallytree
