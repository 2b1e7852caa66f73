#include <gmock/gmock.h>

#include "protocol/shard/state/hold_queries.h"
#include "protocol/shard/state/shard_state.h"

namespace tallytree {
namespace {

using enum HoldStatus;

constexpr SaleId kSaleId = 7;
constexpr std::int64_t kHoldUs = 10'000'000;

class HoldLedgerTest : public testing::Test {
 public:
  HoldLedgerTest() {
    apply_operation(CreateLedger{kSaleId});
    apply_operation(EnableHolds{kSaleId, 10});
  }

  // Also replaces the state with its snapshot.
  void apply_operation(const ShardOperation& operation) {
    state.apply_entry({1, 1, share_bytes(encode_shard_entry(operation))});
    const auto loader = state.create_loader();
    for (const SharedBytes& piece : state.create_snapshot()) {
      loader->add_piece(piece.view);
    }
    loader->finish_loading();
  }

  template <class BlockOperation = AddBlock>
  void grant_numbers(ByteView key, Quantity quantity, SeatNumber first_number) {
    const LedgerIndex index = get_ledger().keys.get_length();
    apply_operation(LoggedClaim{kSaleId, quantity, key});
    apply_operation(BlockOperation{kSaleId, {{index, quantity}, first_number, time}});
  }
  void advance_timers(std::int64_t service_time_us, SeatCount offered_position = 0) {
    time += service_time_us;
    apply_operation(
        AdvanceTimers{kSaleId, service_time_us, 0, offered_position, 100, true, time, time});
  }
  [[nodiscard]] const Ledger& get_ledger() const { return *state.get_ledgers().at(kSaleId); }
  [[nodiscard]] ClaimState get_claim(ByteView key) const {
    return describe_claim(get_ledger(), get_ledger().find_record(key).value());
  }

  ShardState state;
  WallTime time = 1;
};

TEST_F(HoldLedgerTest, NeedsTheServiceTimeWhateverTheWallTime) {
  grant_numbers("a", 1, 1);
  time += 100 * kHoldUs;
  advance_timers(kHoldUs);
  advance_timers(kHoldUs - 1);
  EXPECT_EQ(get_claim("a").status, kHeld);
  advance_timers(1);
  EXPECT_EQ(get_claim("a").status, kExpired);
  EXPECT_EQ(get_claim("a").returned_at, time);
}

TEST_F(HoldLedgerTest, NeedsTheWallTimeWhateverTheServiceTime) {
  grant_numbers("a", 1, 1);
  advance_timers(0);
  --time;
  advance_timers(kHoldUs);
  EXPECT_EQ(get_claim("a").status, kHeld);
  advance_timers(1);
  EXPECT_EQ(get_claim("a").status, kExpired);
}

TEST_F(HoldLedgerTest, BlocksThatShareATimerExpireByTheirOwnTimes) {
  grant_numbers("a", 2, 1);
  time += kHoldUs / 2;
  grant_numbers("b", 2, 3);
  advance_timers(0);
  EXPECT_EQ(get_ledger().holds->get_timers().running.items.size(), 1);
  time -= kHoldUs / 2;
  advance_timers(kHoldUs);
  EXPECT_EQ(get_claim("a").status, kExpired);
  EXPECT_EQ(get_claim("b").status, kHeld);
  advance_timers(kHoldUs / 2);
  EXPECT_EQ(get_claim("b").status, kExpired);
}

TEST_F(HoldLedgerTest, BlocksWithDifferentHoldSecondsShareNoTimer) {
  grant_numbers("short", 1, 1);
  apply_operation(SetBlockHold{kSaleId, 1, 20});
  grant_numbers("long", 1, 2);
  time += 100 * kHoldUs;
  advance_timers(0);
  advance_timers(kHoldUs);
  EXPECT_EQ(get_claim("short").status, kExpired);
  EXPECT_EQ(get_claim("long").status, kHeld);
}

TEST_F(HoldLedgerTest, ReturnsTheUnconfirmedSeatsOfSeveralBlocksInOrderAndWithTheirTimes) {
  grant_numbers("released", 40, 1);
  grant_numbers("confirmed", 2, 41);
  grant_numbers("first", 70, 51);
  grant_numbers("second", 3, 201);
  grant_numbers("third", 1, 204);
  apply_operation(ConfirmKey{kSaleId, "confirmed", time + kHoldUs});
  apply_operation(ReleaseKey{kSaleId, "released", 5});
  advance_timers(0);
  advance_timers(kHoldUs);
  EXPECT_EQ(get_claim("first").returned_at, time);
  EXPECT_EQ(get_claim("second").status, kHeld);
  advance_timers(1);
  EXPECT_EQ(get_claim("released").returned_at, 5);
  EXPECT_EQ(get_claim("second").returned_at, time);
  EXPECT_EQ(get_claim("confirmed").status, kConfirmed);

  std::vector<SeatNumber> expected;
  for (const auto& [first, last] : {std::pair(1, 40), {51, 120}, {201, 204}}) {
    for (SeatNumber seat(first); seat <= SeatNumber(last); ++seat) {
      expected.push_back(seat);
    }
  }
  const NumberRuns& returns = get_ledger().holds->get_returns().get_events();
  ASSERT_EQ(returns.get_length(), expected.size());
  for (std::ptrdiff_t begin = 0; begin < std::ssize(expected); ++begin) {
    ASSERT_THAT(returns.list_numbers(begin, expected.size() - 1),
                testing::ElementsAreArray(expected.begin() + begin, expected.end() - 1));
  }
}

TEST_F(HoldLedgerTest, TimesAnOfferFromTheEventForItsLastPosition) {
  grant_numbers("pair", 2, kPositionBase + 4);
  apply_operation(AssignSeats{kSaleId, 0, {{0, 4, 8}, {1, 5, 9}}, time});
  advance_timers(kHoldUs, 4);
  advance_timers(kHoldUs, 5);
  advance_timers(kHoldUs - 1, 5);
  EXPECT_EQ(get_claim("pair").status, kOffered);
  advance_timers(1, 5);
  EXPECT_EQ(get_claim("pair").status, kExpired);
}

TEST_F(HoldLedgerTest, CountsAPositionAfterTheLastOneOfAReadAsWaiting) {
  grant_numbers("first", 1, kPositionBase + 4);
  grant_numbers("second", 1, kPositionBase + 5);
  apply_operation(AssignSeats{kSaleId, 0, {{0, 4, 8}, {1, 5, 9}}, time});
  for (const SeatCount last_position : {3U, 4U, 5U}) {
    const HoldCounts counts = get_ledger().holds->count_prefix(2, last_position);
    EXPECT_EQ(counts[kOffered], last_position - 3);
    EXPECT_EQ(counts[kWaiting], 5 - last_position);
  }
}

TEST_F(HoldLedgerTest, OffersAnIncompleteEntryWhatItHasAndVacatesTheRest) {
  grant_numbers("trio", 3, kPositionBase + 4);
  apply_operation(AssignSeats{kSaleId, 0, {{0, 4, 8}}, time});
  advance_timers(0);
  advance_timers(kHoldUs - 1);
  EXPECT_EQ(get_claim("trio").status, kWaiting);
  advance_timers(1);
  EXPECT_THAT(get_claim("trio").seats, testing::ElementsAre(8));
  // This seat was in transit.
  apply_operation(AssignSeats{kSaleId, 1, {{1, 5, 9}}, time});
  std::vector<SeatNumber> numbers;
  for (const ReturnLog& log = get_ledger().holds->get_returns();
       numbers.size() < log.get_length();) {
    numbers.push_back(log.get_return(numbers.size()).number);
  }
  EXPECT_THAT(numbers, testing::ElementsAre(kPositionBase + 5, kPositionBase + 6, 9));
  EXPECT_EQ(get_claim("trio").status, kOffered);
}

TEST_F(HoldLedgerTest, TimesAPartialOfferByTheOfferTime) {
  grant_numbers("pair", 2, kPositionBase + 4);
  apply_operation(AssignSeats{kSaleId, 0, {{0, 4, 8}}, time});
  advance_timers(0);
  const WallTime offer_time = time + 100 * kHoldUs;
  apply_operation(AdvanceTimers{kSaleId, kHoldUs, 0, 0, 100, true, time, offer_time});
  EXPECT_EQ(get_claim("pair").expires_at, offer_time + kHoldUs);
}

TEST_F(HoldLedgerTest, ReportsTheTimersThatOneCommandCouldNotStart) {
  for (SeatNumber seat = 1; seat <= 3; ++seat, ++time) {
    grant_numbers<AddTimedBlock>(std::to_string(seat.get_value()), 1, seat);
  }
  // A snapshot omits the backlog, so the entry bypasses apply_operation.
  const auto start_two_timers = [this] {
    state.apply_entry(
        {1, 1, share_bytes(encode_shard_entry(AdvanceTimers{.sale_id = kSaleId, .max_count = 2}))});
  };
  start_two_timers();
  EXPECT_TRUE(get_ledger().holds->has_timer_backlog());
  start_two_timers();
  EXPECT_FALSE(get_ledger().holds->has_timer_backlog());
}

TEST_F(HoldLedgerTest, ExpiresALargeBlockInPartsOfWholeKeys) {
  for (int index = 0; index < 70; ++index) {
    apply_operation(LoggedClaim{kSaleId, 1000, std::to_string(index)});
  }
  apply_operation(AddBlock{kSaleId, {{0, 70'000}, 1, time}});
  advance_timers(0);
  for (std::uint64_t count = 1000; count <= 70'000; count += 1000) {
    advance_timers(kHoldUs);
    const ReturnLog& returns = get_ledger().holds->get_returns();
    ASSERT_EQ(returns.get_length(), count);
    ASSERT_EQ(returns.get_return(count - 1).number.get_value(), count);
  }
}

TEST_F(HoldLedgerTest, ClientVoidsOnlyUnconfirmedKeysAndALimitedNumberOfUnknownOnes) {
  grant_numbers("paid", 1, 1);
  grant_numbers("held", 1, 2);
  apply_operation(ConfirmKey{kSaleId, "paid", time + kHoldUs});
  for (const ByteView key : {"unknown", "excess", "paid", "held"}) {
    apply_operation(ClientVoid{kSaleId, key, time, 1});
  }
  EXPECT_EQ(get_claim("paid").status, kConfirmed);
  EXPECT_EQ(get_claim("held").status, kVoided);
  EXPECT_EQ(get_ledger().holds->get_returns().get_length(), 1);
  EXPECT_TRUE(get_ledger().is_voided("unknown"));
  EXPECT_FALSE(get_ledger().is_voided("excess"));
}

TEST_F(HoldLedgerTest, ReplaysAnExpiryOfFormat2ByWallTime) {
  grant_numbers<AddTimedBlock>("a", 1, 1);
  time += kHoldUs;
  grant_numbers<AddTimedBlock>("b", 1, 2);
  apply_operation(ExpireByWallTime{kSaleId, time});
  EXPECT_EQ(get_claim("a").status, kExpired);
  EXPECT_EQ(get_claim("b").status, kHeld);
}

}  // namespace
}  // namespace tallytree
