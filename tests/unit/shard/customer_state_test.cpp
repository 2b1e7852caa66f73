// The replicated state of the limit per customer and of the claim options.
#include <gmock/gmock.h>

#include "protocol/shard/state/shard_state.h"

namespace tallytree {
namespace {

using testing::FieldsAre;

constexpr TourId kTourId = 3;
constexpr SaleId kSaleId = 7;

class CustomerStateTest : public testing::Test {
 public:
  CustomerStateTest() {
    apply_entry(CreateLedger{kSaleId}, SetTourLimits{kTourId, 5, {4, 10}},
                JoinTour{kSaleId, kTourId}, EnableHolds{kSaleId, 10});
  }

  // Also replaces the state with its snapshot.
  template <class... Operations>
  void apply_entry(const Operations&... operations) {
    state.apply_entry({1, 1, share_bytes(encode_shard_entry(operations...))});
    const std::uint64_t stored_size = state.measure_memory().stored_size;
    const auto loader = state.create_loader();
    for (const SharedBytes& piece : state.create_snapshot()) {
      loader->add_piece(piece.view);
    }
    loader->finish_loading();
    EXPECT_EQ(state.measure_memory().stored_size, stored_size);
  }
  [[nodiscard]] const Ledger& get_ledger() const { return *state.find_ledger(kSaleId); }
  // Returns the seats, the claims, and the reserved ones of each.
  [[nodiscard]] auto get_counts(std::string_view tag) const {
    const CustomerTable& table = *state.get_tours().at(kTourId);
    const auto customer =
        table.get_customers()[table.find_customer(hash_claim_key({}, tag)).value()];
    return std::tuple(customer.seat_count, customer.claim_count, customer.reserved_seat_count,
                      customer.reserved_claim_count);
  }

  ShardState state;
};

TEST_F(CustomerStateTest, ReservesUntilTheBlockOrTheSeal) {
  apply_entry(LoggedClaim{kSaleId, 2, "{ann}1"}, NextClaim{"{ann}2"}, NextClaim{"{ann}3"});
  EXPECT_EQ(get_ledger().keys.get_key_count(), 2);
  EXPECT_THAT(get_counts("ann"), FieldsAre(0, 0, 4, 2));
  apply_entry(AddBlock{kSaleId, {{0, 1}, 1}});
  EXPECT_THAT(get_counts("ann"), FieldsAre(1, 1, 2, 1));
  apply_entry(SealLedger{kSaleId});
  apply_entry(LoggedClaim{kSaleId, 2, "{ann}4"});
  EXPECT_THAT(get_counts("ann"), FieldsAre(1, 1, 0, 0));
  apply_entry(ReleaseRecord{kSaleId, {0, 2}});
  EXPECT_THAT(get_counts("ann"), FieldsAre(0, 1, 0, 0));
}

TEST_F(CustomerStateTest, IgnoresEarlierLimits) {
  apply_entry(SetTourLimits{kTourId, 4, {100, 10}}, LoggedClaim{kSaleId, 5, "{ann}1"});
  EXPECT_EQ(get_ledger().keys.get_key_count(), 0);
  apply_entry(SetTourLimits{kTourId, 6, {5, 10}}, LoggedClaim{kSaleId, 5, "{ann}1"});
  EXPECT_EQ(get_ledger().keys.get_key_count(), 1);
}

TEST_F(CustomerStateTest, BlockVacatesThePositionsOfClaimsWithoutWaitlist) {
  apply_entry(LoggedClaim{kSaleId, 1, "{ann}1"}, SetClaimOptions{{.waitlist = false}},
              LoggedClaim{kSaleId, 2, "{bob}1"}, SetClaimOptions{}, NextClaim{"{cy}1"});
  apply_entry(AddBlock{kSaleId, {{0, 5}, kPositionBase + 1}});
  EXPECT_FALSE(get_ledger().is_declined(0));
  EXPECT_TRUE(get_ledger().is_declined(1));
  EXPECT_FALSE(get_ledger().is_declined(3));
  EXPECT_EQ(get_ledger().holds->get_counts()[HoldStatus::kWaiting], 3);
  EXPECT_EQ(get_ledger().holds->get_returns().get_length(), 2);
  EXPECT_THAT(get_counts("bob"), FieldsAre(0, 0, 0, 0));
  EXPECT_THAT(get_counts("cy"), FieldsAre(2, 1, 0, 0));
}

TEST_F(CustomerStateTest, DeclinesOnlyTheKeyThatTheLastSeatCutsShort) {
  apply_entry(SetClaimOptions{{.min_quantity = 3}}, LoggedClaim{kSaleId, 3, "{ann}1"},
              LoggedClaim{kSaleId, 4, "{bob}1"}, NextClaim{"{cy}1"});
  apply_entry(AddBlock{kSaleId, {{0, 7}, 1}});
  apply_entry(AddBlock{kSaleId, {{7, 2}, 8}});
  EXPECT_EQ(get_ledger().holds->get_counts()[HoldStatus::kHeld], 7);
  EXPECT_EQ(get_ledger().deliveries.get_gap_count(), 2);
  EXPECT_FALSE(get_ledger().is_declined(3));
  EXPECT_TRUE(get_ledger().is_declined(7));
}

TEST_F(CustomerStateTest, KeepsOnlyHashesAfterADeletionAndNothingAfterThatOfTheTour) {
  apply_entry(LoggedClaim{kSaleId, 1, "{customer}1"}, NextClaim{"{customer}2"},
              NextClaim{"{customer}3"}, AddBlock{kSaleId, {{0, 2}, 1}},
              ConfirmRecord{kSaleId, {0, 1}});
  apply_entry(DeleteLedger{kSaleId});
  EXPECT_THAT(get_counts("customer"), FieldsAre(1, 2, 0, 0));
  EXPECT_EQ(state.measure_memory().stored_size, kElementSize<CustomerTable::Customer>);
  for (const SharedBytes& piece : state.create_snapshot()) {
    EXPECT_THAT(std::string(piece.view), testing::Not(testing::HasSubstr("customer")));
  }
  apply_entry(DeleteTour{kTourId});
  EXPECT_TRUE(state.get_tours().empty());
  EXPECT_EQ(state.measure_memory().stored_size, 0);
}

TEST_F(CustomerStateTest, DeletesATourBeforeItsLedgers) {
  apply_entry(LoggedClaim{kSaleId, 1, "{ann}1"});
  apply_entry(DeleteTour{kTourId}, AddBlock{kSaleId, {{0, 1}, 1}});
  apply_entry(DeleteLedger{kSaleId});
  EXPECT_TRUE(state.get_tours().empty());
}

}  // namespace
}  // namespace tallytree
