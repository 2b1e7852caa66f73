#include "protocol/shard/state/shard_state.h"

#include <gmock/gmock.h>

namespace tallytree {
namespace {

constexpr SaleId kSaleId = 7;
constexpr HashKey kHashKey = {1, 2, 3};

class ShardStateTest : public testing::Test {
 public:
  ShardStateTest() { apply(CreateLedger{kSaleId, kHashKey}); }

  void apply(const ShardOperation& operation) {
    state.apply_entry({1, 1, share_bytes(encode_shard_entry(operation))});
  }
  void restore_snapshot(const std::vector<SharedBytes>& pieces) {
    const auto loader = state.create_loader();
    for (const SharedBytes& piece : pieces) {
      loader->add_piece(piece.view);
    }
    loader->finish_loading();
  }
  [[nodiscard]] const Ledger& get_ledger() const { return *state.get_ledgers().at(kSaleId); }
  [[nodiscard]] std::optional<LedgerIndex> find_index(ByteView key) const {
    const auto record = get_ledger().keys.find_key(hash_claim_key(kHashKey, key), key);
    return record ? std::optional(record->first_index) : std::nullopt;
  }
  // Returns "seat=key" for each row.
  [[nodiscard]] std::string list_rows(SeatNumber after, SeatNumber last, bool is_gaps_only) const {
    const Bytes page = get_ledger().encode_page({kSaleId, after, last, is_gaps_only});
    std::string text;
    for (const SeatRow& row : decode<PagePart>(page).rows) {
      text.append(std::to_string(row.seat.get_value())).append("=").append(row.key).append(" ");
    }
    return text;
  }

  ShardState state;
};

TEST_F(ShardStateTest, PageEndsAtItsScanLimit) {
  apply(LoggedClaim{kSaleId, kMaxQuantity, "key"});
  apply(AddBlock{kSaleId, {{0, kMaxQuantity}, 1}});
  const Bytes page = get_ledger().encode_page(
      {.sale_id = kSaleId, .last = SeatNumber(kMaxQuantity), .max_scan_count = 10});
  EXPECT_EQ(decode<PagePart>(page).rows.size(), 10);
  EXPECT_EQ(decode<PagePart>(page).end, RowCursor{10});
}

TEST_F(ShardStateTest, RecomputesTheChecksumOfEachEarlierLength) {
  std::vector<std::uint32_t> checksums;
  for (int index = 0; index < 1000; ++index) {
    checksums.push_back(get_ledger().keys.get_checksum());
    apply(LoggedClaim{kSaleId, 2, std::to_string(index) + std::string(200, 'x')});
  }
  const KeyStore& keys = get_ledger().keys;
  for (SeatCount index = 0; index < checksums.size(); index += 37) {
    EXPECT_EQ(keys.compute_prefix_checksum(LedgerIndex(2 * index)), checksums[index]);
    EXPECT_EQ(keys.compute_prefix_checksum(LedgerIndex(2 * index + 1)), std::nullopt);
  }
  EXPECT_EQ(keys.compute_prefix_checksum(2000), keys.get_checksum());
  EXPECT_EQ(keys.compute_prefix_checksum(2002), std::nullopt);
}

TEST_F(ShardStateTest, HasAnotherChecksumForAnotherOrderOfKeys) {
  apply(CreateLedger{kSaleId + 1, kHashKey});
  apply(LoggedClaim{kSaleId, 1, "a"});
  apply(LoggedClaim{kSaleId + 1, 1, "b"});
  apply(LoggedClaim{kSaleId, 1, "b"});
  apply(LoggedClaim{kSaleId + 1, 1, "a"});
  EXPECT_NE(get_ledger().keys.get_checksum(),
            state.get_ledgers().at(kSaleId + 1)->keys.get_checksum());
}

TEST_F(ShardStateTest, DeduplicatesKeysAndSkipsVoidedOnes) {
  apply(AdminVoid{kSaleId, "voided"});
  for (const ByteView key : {"a", "voided", "a", "b"}) {
    apply(LoggedClaim{kSaleId, 3, key});
  }
  EXPECT_EQ(find_index("a"), 0);
  EXPECT_EQ(find_index("b"), 3);
  EXPECT_FALSE(find_index("voided"));
}

TEST_F(ShardStateTest, NextClaimRepeatsTheSaleAndQuantityWithinItsEntry) {
  Bytes entry = encode_shard_entry();
  for (const ShardOperation& operation :
       std::vector<ShardOperation>{LoggedClaim{kSaleId, 3, "a"}, NextClaim{"b"}, SeenTick{1},
                                   NextClaim{"c"}, LoggedClaim{kSaleId, 1, "d"}, NextClaim{"e"}}) {
    append_encoded(entry, operation);
  }
  state.apply_entry({1, 1, share_bytes(entry)});
  EXPECT_EQ(find_index("c"), 6);
  EXPECT_EQ(find_index("e"), 10);
  apply(NextClaim{"f"});
  EXPECT_EQ(get_ledger().keys.get_length(), 11);
}

TEST_F(ShardStateTest, NextReceiptRepeatsTheSaleWithinItsEntry) {
  apply(LoggedClaim{kSaleId, 4, "a"});
  state.apply_entry({1, 1,
                     share_bytes(encode_shard_entry(AcknowledgeSeats{kSaleId, {0, 1}}, SeenTick{1},
                                                    NextReceipt{1, 2}))});
  apply(NextReceipt{3, 1});
  EXPECT_EQ(get_ledger().deliveries.count_prefix(4).acknowledged, 3);
}

TEST_F(ShardStateTest, IgnoresAReceiptBeyondTheKeysOrWithoutALedger) {
  apply(LoggedClaim{kSaleId, 2, "a"});
  apply(AcknowledgeSeats{kSaleId, {1, 2}});
  apply(AcknowledgeSeats{kSaleId, {1, UINT32_MAX}});
  apply(AcknowledgeSeats{kSaleId + 1, {0, 1}});
  EXPECT_EQ(get_ledger().deliveries.count_prefix(2).acknowledged, 0);
}

TEST_F(ShardStateTest, FindsTheBlockOfEachIndexWhateverTheBlockSizes) {
  std::vector<SeatNumber> numbers;
  for (SeatCount block = 0; block < 300; ++block) {
    const auto quantity = static_cast<Quantity>(block / 50 % 2 == 0 ? 1 : 1 + block % 40);
    const SeatNumber first_seat(1 + 100 * block);
    apply(LoggedClaim{kSaleId, quantity, std::to_string(block)});
    apply(AddBlock{kSaleId, {{LedgerIndex(numbers.size()), quantity}, first_seat}});
    for (SeatCount offset = 0; offset < quantity; ++offset) {
      numbers.push_back(first_seat + offset);
    }
  }
  for (std::size_t step = 0; step < numbers.size(); ++step) {
    const std::size_t index = step * 7919 % numbers.size();
    ASSERT_EQ(get_ledger().get_number(LedgerIndex(index)), numbers[index]);
  }
}

TEST_F(ShardStateTest, KeepsTheTotalsOfItsLedgers) {
  apply(CreateLedger{kSaleId + 1, kHashKey});
  apply(LoggedClaim{kSaleId, 2, "a"});
  EXPECT_EQ(state.measure_memory().key_count, 1);
  apply(LoggedClaim{kSaleId + 1, 1, "a"});
  apply(LoggedClaim{kSaleId, 1, "b"});
  apply(DeclareGap{kSaleId, {0, 2}});
  EXPECT_EQ(state.measure_memory().key_count, 3);
  EXPECT_EQ(state.measure_memory().gap_count, 2);
  apply(LoggedClaim{kSaleId, 1, "c"});
  const Ledger* ledger = state.find_ledger(kSaleId);
  apply(DeleteLedger{kSaleId});
  // The node destroys it on another thread.
  EXPECT_THAT(state.take_discarded_ledgers(), testing::ElementsAre(testing::Pointer(ledger)));
  EXPECT_EQ(state.measure_memory().key_count, 1);
  EXPECT_EQ(state.estimate_snapshot_size(), estimate_ledger_size(*state.find_ledger(kSaleId + 1)));
}

TEST_F(ShardStateTest, KeyIsAbandonedOnceEachOfItsAttemptsHasEnded) {
  apply(LoggedClaim{kSaleId, 2, "a", 11});
  apply(LoggedClaim{kSaleId, 2, "a", 11});
  apply(LoggedClaim{kSaleId, 2, "a", 12});
  apply(RepeatClaim{kSaleId, "a", 13});
  // It gets key_reused.
  apply(LoggedClaim{kSaleId, 1, "a", 14});
  for (const ShardOperation& operation : std::vector<ShardOperation>{
           FailClaim{kSaleId, "a", 99}, FailDelivery{kSaleId, {0, 2}, kUnknownAttempt},
           FailClaim{kSaleId, "a", 12}, FailClaim{kSaleId, "a", 12},
           FailDelivery{kSaleId, {0, 2}, 13}}) {
    restore_snapshot(state.create_snapshot());
    EXPECT_FALSE(get_ledger().attempts.is_abandoned(0));
    apply(operation);
  }
  EXPECT_TRUE(get_ledger().attempts.is_abandoned(0));
  apply(CountSeats{kSaleId, 2});
  restore_snapshot(state.create_snapshot());
  EXPECT_FALSE(get_ledger().attempts.is_abandoned(0));
}

TEST_F(ShardStateTest, KeyOfAnEarlierDiskFormatIsNeverAbandoned) {
  apply(LoggedClaim{kSaleId, 1, "old"});
  apply(LoggedClaim{kSaleId, 1, "new", 11});
  for (const ByteView key : {"old", "new"}) {
    apply(RepeatClaim{kSaleId, key, 11});
    apply(FailClaim{kSaleId, key, 11});
  }
  EXPECT_FALSE(get_ledger().attempts.is_abandoned(0));
  EXPECT_TRUE(get_ledger().attempts.is_abandoned(1));
}

TEST_F(ShardStateTest, KeepsOnlyTheAttemptsOfUnacknowledgedKeys) {
  constexpr SeatCount kKeyCount = 20'000;
  for (SeatCount index = 0; index < kKeyCount; ++index) {
    apply(LoggedClaim{kSaleId, 1, std::to_string(index), 11});
    apply(RepeatClaim{kSaleId, std::to_string(index), 12});
    if (index % 1000 != 0) {
      apply(AcknowledgeSeats{kSaleId, {LedgerIndex(index), 1}});
    }
  }
  const OpenAttempts& attempts = get_ledger().attempts;
  EXPECT_EQ(attempts.list_originals().size(), kKeyCount / 1000);
  EXPECT_EQ(attempts.list_retries().size(), kKeyCount / 1000);
  EXPECT_LT(attempts.get_memory_size(), kKeyCount / 2);
}

TEST_F(ShardStateTest, ListsSeatsAcrossBlocksAndClipsTheLastClaim) {
  apply(LoggedClaim{kSaleId, 2, "a"});
  apply(LoggedClaim{kSaleId, 3, "b"});
  apply(AddBlock{kSaleId, {{0, 2}, 1}});
  apply(AddBlock{kSaleId, {{2, 2}, 9}});
  apply(AcknowledgeSeats{kSaleId, {0, 2}});
  EXPECT_EQ(list_rows(0, 10, false), "1=a 2=a 9=b 10=b ");
  EXPECT_EQ(list_rows(1, 9, false), "2=a 9=b ");
  EXPECT_EQ(list_rows(0, 10, true), "9=b 10=b ");
  EXPECT_EQ(list_rows(10, 20, false), "");
  EXPECT_EQ(get_ledger().create_grant(kSaleId, {2, 3}).quantity, 2);
}

TEST_F(ShardStateTest, RestoresASnapshotThatLaterWritesDoNotChange) {
  constexpr SeatCount kKeyCount = 100'000;
  for (SeatCount index = 0; index < kKeyCount; ++index) {
    apply(LoggedClaim{kSaleId, 1, "key-" + std::to_string(index)});
    apply(AddBlock{kSaleId, {{LedgerIndex(index), 1}, SeatNumber(index * 2 + 1)}});
  }
  apply(AcknowledgeSeats{kSaleId, {0, kKeyCount - 1}});
  apply(DeclareGap{kSaleId, {LedgerIndex(kKeyCount - 1), 1}});
  apply(AdminVoid{kSaleId, "key-5"});
  apply(AdminVoid{kSaleId, "key-5", "admin", 10});
  apply(AdminVoid{kSaleId, "key-7", "admin", 20});
  apply(MarkDeletion{kSaleId});
  apply(SeenTick{5});
  apply(SeenTick{4});
  apply(SeenDirectory{7});
  const std::vector<SharedBytes> pieces = state.create_snapshot();
  apply(SeenTick{6});
  apply(SeenDirectory{8});
  apply(LoggedClaim{kSaleId, 1, "later"});
  apply(DeleteLedger{kSaleId});

  restore_snapshot(pieces);
  for (SeatCount index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(find_index("key-" + std::to_string(index)), LedgerIndex(index));
  }
  EXPECT_EQ(state.get_root_tick().count, 5);
  EXPECT_EQ(state.get_directory_version(), 7);
  EXPECT_FALSE(find_index("later"));
  EXPECT_TRUE(get_ledger().is_deletion_prepared);
  EXPECT_TRUE(get_ledger().is_voided("key-5"));
  const VoidList& voids = get_ledger().voids;
  EXPECT_EQ(voids.find_time("key-5"), std::nullopt);
  EXPECT_EQ(voids.find_time("key-7"), 20);
  EXPECT_EQ(voids.count_prefix(7), 1);
  EXPECT_EQ(voids.find_index(5, 100), 5);
  EXPECT_EQ(voids.find_index(6, 100), 7);
  EXPECT_EQ(voids.find_index(8, 100), 100);
  EXPECT_EQ(get_ledger().deliveries.get_gap_count(), 1);
  EXPECT_EQ(list_rows(0, SeatNumber(kKeyCount * 2), true), "199999=key-99999 ");
}

}  // namespace
}  // namespace tallytree
