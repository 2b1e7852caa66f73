#include "protocol/shard/state/ledger_memory.h"

#include <gtest/gtest.h>

#include <set>

#include "protocol/shard/state/hold_queries.h"
#include "protocol/shard/state/shard_state.h"

namespace tallytree {
namespace {

constexpr SaleId kSaleId = 7;
constexpr SeatCount kKeyCount = 20'000;
constexpr std::int64_t kHoldUs = 1'000'000;

// The parameter is the quantity of each key. Half of the keys have seats, and half positions. Each
// key has a block of its own, and no two offered seats are consecutive.
class LedgerMemoryTest : public testing::TestWithParam<Quantity> {
 public:
  LedgerMemoryTest() {
    apply_operation(CreateLedger{kSaleId});
    apply_operation(EnableHolds{kSaleId, 1});
    for (SeatCount key = 0; key < kKeyCount; ++key) {
      const SeatCount index = key * quantity;
      apply_operation(LoggedClaim{kSaleId, quantity, std::to_string(key)});
      const SeatNumber number =
          index < seat_count ? SeatNumber(index + 1) : kPositionBase + (index - seat_count + 1);
      apply_operation(AddBlock{kSaleId, {{LedgerIndex(index), quantity}, number, ++time}});
    }
  }

  void apply_operation(const ShardOperation& operation) {
    state.apply_entry({1, 1, share_bytes(encode_shard_entry(operation))});
  }

  void expire_holds() {
    for (SeatCount step = 0; step < kKeyCount; ++step, time += kHoldUs) {
      ++time;
      apply_operation(AdvanceTimers{kSaleId, kHoldUs, 0, seat_count, quantity, true, time, time});
    }
  }
  void offer_seats() {
    for (SeatCount offset = 0; offset < seat_count; ++offset) {
      apply_operation(AssignSeats{
          kSaleId,
          offset,
          {{LedgerIndex(seat_count + offset), offset + 1, SeatNumber(seat_count - offset)}},
          ++time});
    }
  }
  void void_keys() {
    for (SeatCount key = 0; key < kKeyCount; ++key) {
      apply_operation(AdminVoid{kSaleId, std::to_string(key), "admin", ++time});
    }
  }
  void void_unknown_keys() {
    for (SeatCount key = 0; key < kKeyCount; ++key) {
      apply_operation(AdminVoid{kSaleId, std::to_string(key) + std::string(250, 'x'), "", key});
    }
  }
  [[nodiscard]] const Ledger& get_ledger() const { return *state.get_ledgers().at(kSaleId); }
  [[nodiscard]] LedgerMemory measure_memory() { return state.measure_memory(); }

  Quantity quantity = GetParam();
  SeatCount seat_count = kKeyCount / 2 * quantity;
  ShardState state;
  WallTime time = 1;
};

TEST_P(LedgerMemoryTest, GrowsByNoMoreThanItsReservation) {
  LedgerMemory previous = measure_memory();
  EXPECT_LE(previous.reserved_size, kKeyCount * (kVoidMemorySize + kHeldKeyMemorySize) +
                                        seat_count * (kHeldSeatMemorySize + kPositionMemorySize));
  for (const auto step : {&LedgerMemoryTest::expire_holds, &LedgerMemoryTest::offer_seats,
                          &LedgerMemoryTest::expire_holds, &LedgerMemoryTest::void_keys}) {
    const std::uint64_t limit = previous.stored_size + previous.reserved_size;
    (this->*step)();
    const LedgerMemory memory = measure_memory();
    EXPECT_LE(memory.stored_size + memory.reserved_size, limit);
    previous = memory;
  }
  EXPECT_EQ(get_ledger().holds->get_counts()[HoldStatus::kExpired], 2 * seat_count);
  EXPECT_LT(previous.reserved_size, seat_count);
}

TEST_P(LedgerMemoryTest, SnapshotSharesTheStateAndHasTheEstimatedSize) {
  expire_holds();
  offer_seats();
  void_keys();
  void_unknown_keys();
  std::set<const char*> addresses;
  const std::vector<SharedBytes> first_pieces = state.create_snapshot();
  for (const SharedBytes& piece : first_pieces) {
    addresses.insert(piece.view.data());
  }
  std::size_t size = 0;
  std::size_t copied_size = 0;
  for (const SharedBytes& piece : state.create_snapshot()) {
    size += piece.view.size();
    copied_size += addresses.contains(piece.view.data()) ? 0 : piece.view.size();
  }
  EXPECT_LT(copied_size, 1000);
  EXPECT_NEAR(static_cast<double>(measure_memory().stored_size), static_cast<double>(size), 1000);
}

TEST_P(LedgerMemoryTest, RestoresASnapshotThatLaterCommandsDoNotChange) {
  const auto describe_ledger = [this] {
    Bytes description = encode(get_ledger().holds->get_counts(), measure_memory().reserved_size);
    for (SeatCount key = 0; key < kKeyCount; ++key) {
      const auto record = get_ledger().find_record(std::to_string(key));
      append_encoded(description, describe_claim(get_ledger(), record.value()),
                     get_ledger().voids.find_time(std::to_string(key) + std::string(250, 'x')));
    }
    return description;
  };
  expire_holds();
  offer_seats();
  void_unknown_keys();
  const std::vector<SharedBytes> pieces = state.create_snapshot();
  const WallTime snapshot_time = time;
  const Bytes expected_at_snapshot = describe_ledger();
  expire_holds();
  void_keys();
  const Bytes expected_at_end = describe_ledger();

  const auto loader = state.create_loader();
  for (const SharedBytes& piece : pieces) {
    loader->add_piece(piece.view);
  }
  loader->finish_loading();
  EXPECT_TRUE(describe_ledger() == expected_at_snapshot);
  time = snapshot_time;
  expire_holds();
  void_keys();
  EXPECT_TRUE(describe_ledger() == expected_at_end);
}

TEST_P(LedgerMemoryTest, SnapshotFitsTheDocumentedDiskSize) {
  // A key of up to 5 bytes, its void and its holds; then the seats and the positions.
  const std::uint64_t limit = kKeyCount * (5 + 32 + 14 + 36) + seat_count * (2 + 42);
  for (const auto step : {&LedgerMemoryTest::expire_holds, &LedgerMemoryTest::offer_seats,
                          &LedgerMemoryTest::expire_holds, &LedgerMemoryTest::void_keys}) {
    (this->*step)();
    EXPECT_LE(measure_memory().stored_size, limit);
  }
}

TEST_P(LedgerMemoryTest, OnlyKeysDelayAnErasure) {
  const std::uint64_t key_size = get_ledger().keys.get_record_size();
  expire_holds();
  offer_seats();
  EXPECT_EQ(measure_memory().key_size, key_size);
  void_unknown_keys();
  EXPECT_GT(measure_memory().key_size, key_size + kKeyCount * 250);
}

TEST(ReturnLogTest, RecognizesEachOfItsPrefixes) {
  ReturnLog log;
  std::vector<StreamPrefix> prefixes(1);
  for (SeatCount index = 0; index < 40'000; ++index) {
    log.append_return({SeatNumber(index + 1), LedgerIndex(index), 1});
    prefixes.push_back(prefixes.back());
    prefixes.back().append_item(index + 1);
  }
  for (const std::size_t length : {0, 1, 16'383, 16'384, 16'385, 32'768, 39'999, 40'000}) {
    EXPECT_TRUE(log.has_prefix(prefixes[length]));
    EXPECT_FALSE(log.has_prefix({length, prefixes[length].checksum + 1}));
  }
  EXPECT_FALSE(log.has_prefix({40'001, prefixes.back().checksum}));
}

INSTANTIATE_TEST_SUITE_P(Quantities, LedgerMemoryTest, testing::Values(1, 5));

}  // namespace
}  // namespace tallytree
