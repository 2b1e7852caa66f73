#include <gmock/gmock.h>

#include "protocol/shard/leader/journal_reader.h"
#include "protocol/shard/state/shard_state.h"

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr SaleId kSaleId = 7;
constexpr SaleId kOtherSaleId = 8;
constexpr std::uint64_t kDirectoryVersion = 20;

class ChangeJournalTest : public testing::Test {
 protected:
  ChangeJournalTest() {
    apply_entry(StartJournalEpoch{1}, LimitJournal{10'000});
    for (const SaleId sale_id : {kSaleId, kOtherSaleId}) {
      store_sale(sale_id, sale_id.get_value(), SaleState::kOpen);
      apply_entry(CreateLedger{sale_id});
    }
  }

  void store_sale(SaleId sale_id, std::uint64_t version, SaleState sale_state) {
    directory.store_record({.id = sale_id,
                            .version = version,
                            .name = fmt::format("sale{}", sale_id.get_value()),
                            .settings = {.capacity = 1'000'000},
                            .state = sale_state,
                            .shard_count = 1});
  }
  template <class... Operations>
  void apply_entry(const Operations&... operations) {
    state->apply_entry({1, 1, share_bytes(encode_shard_entry(operations...))});
  }
  // Grants each key 2 seats, in one block.
  void grant_keys(SaleId sale_id, const std::vector<std::string>& keys) {
    const LedgerIndex index = state->find_ledger(sale_id)->keys.get_length();
    for (const std::string& key : keys) {
      apply_entry(LoggedClaim{sale_id, 2, key});
    }
    apply_entry(AddBlock{
        sale_id,
        {{index, static_cast<SeatCount>(2 * keys.size())}, SeatNumber(index.get_value() + 1)}});
  }
  void delete_sale(SaleId sale_id) {
    const std::string name = directory.find_by_id(sale_id)->name;
    store_sale(sale_id, sale_id.get_value() + 10, SaleState::kDeleted);
    apply_entry(NameDeletion{sale_id, name}, DeleteLedger{sale_id});
  }
  void load_snapshot(const std::vector<SharedBytes>& pieces) {
    state = std::make_unique<ShardState>();
    const auto loader = state->create_loader();
    for (const SharedBytes& piece : pieces) {
      loader->add_piece(piece.view);
    }
    loader->finish_loading();
  }
  // Advances `request`. Returns the keys, the names of the deleted sales, or only "expired".
  std::vector<std::string> read_changes(std::uint32_t max_count = UINT32_MAX) {
    request.max_count = max_count;
    Bytes buffer;
    const auto reading =
        read_journal({*state, directory, deletion_version, UINT32_MAX}, request, buffer);
    if (!reading) {
      return {"expired"};
    }
    const auto part = decode<JournalPart>(reading->part);
    request.start = JournalStart::kPosition;
    request.position = part.end;
    has_more = part.has_more;
    std::vector<std::string> names;
    for (const StampedChange& stamped : unpack_list<StampedChange>(part.changes)) {
      const Change& change = stamped.change;
      names.emplace_back(change.type == ChangeType::kDeleted ? change.sale : change.key);
    }
    return names;
  }

  std::unique_ptr<ShardState> state = std::make_unique<ShardState>();
  SaleDirectory directory{Role::kShard};
  std::uint64_t deletion_version = 0;
  bool has_more = false;
  JournalRequest request{.directory_version = kDirectoryVersion, .max_size = UINT32_MAX};
};

TEST_F(ChangeJournalTest, ContinuesWithinARecordAfterASnapshot) {
  grant_keys(kSaleId, {"a", "b", "c"});
  EXPECT_THAT(read_changes(2), ElementsAre("a", "b"));
  load_snapshot(state->create_snapshot());
  grant_keys(kSaleId, {"d"});
  EXPECT_THAT(read_changes(), ElementsAre("c", "d"));
  EXPECT_THAT(read_changes(), IsEmpty());
}

TEST_F(ChangeJournalTest, KeepsTheLatestRecordsAcrossChunksAndSnapshots) {
  constexpr std::size_t kCapacity = 3000;
  apply_entry(LimitJournal{kCapacity});
  std::vector<std::string> keys;
  for (int index = 0; index < 9000; ++index) {
    grant_keys(kSaleId, {keys.emplace_back(fmt::format("{:040}", index))});
    if (index % 1024 == 1023) {
      load_snapshot(state->create_snapshot());
    }
  }
  EXPECT_EQ(read_changes(), std::vector(keys.end() - kCapacity, keys.end()));
  EXPECT_EQ(state->measure_memory().stored_size,
            estimate_ledger_size(*state->find_ledger(kSaleId)) +
                estimate_ledger_size(*state->find_ledger(kOtherSaleId)) +
                kCapacity * sizeof(ChangeJournal::Record));
}

TEST_F(ChangeJournalTest, RefusesAPositionOnceAKeyAfterItHasExpired) {
  apply_entry(LimitJournal{1});
  grant_keys(kSaleId, {"a", "b"});
  EXPECT_THAT(read_changes(1), ElementsAre("a"));
  const JournalRequest incomplete_request = request;
  EXPECT_THAT(read_changes(), ElementsAre("b"));
  grant_keys(kSaleId, {"c"});
  EXPECT_THAT(read_changes(), ElementsAre("c"));
  request = incomplete_request;
  EXPECT_THAT(read_changes(), ElementsAre("expired"));
}

TEST_F(ChangeJournalTest, RefusesAPositionWhoseRecordsTheShardHasLost) {
  grant_keys(kSaleId, {"a"});
  EXPECT_THAT(read_changes(), ElementsAre("a"));
  const JournalRequest early_request = request;
  const auto backup = state->create_snapshot();
  grant_keys(kSaleId, {"lost"});
  EXPECT_THAT(read_changes(), ElementsAre("lost"));
  load_snapshot(backup);
  apply_entry(StartJournalEpoch{2});
  grant_keys(kSaleId, {"b"});
  EXPECT_THAT(read_changes(), ElementsAre("expired"));
  request = early_request;
  EXPECT_THAT(read_changes(), ElementsAre("b"));
}

TEST_F(ChangeJournalTest, StartsAnUnreadShardUnlessAnExistingSaleHasExpiredRecords) {
  apply_entry(LimitJournal{1});
  grant_keys(kSaleId, {"a"});
  grant_keys(kOtherSaleId, {"b"});
  request.start = JournalStart::kUnreadSales;
  request.oldest_sale_id = kSaleId;
  EXPECT_THAT(read_changes(), ElementsAre("expired"));
  request.oldest_sale_id = kOtherSaleId;
  EXPECT_THAT(read_changes(), ElementsAre("b"));
}

TEST_F(ChangeJournalTest, FreesTheRecordsOfDeletedSalesAndExpiresNoPosition) {
  EXPECT_THAT(read_changes(), IsEmpty());
  grant_keys(kSaleId, {"erased-key"});
  grant_keys(kOtherSaleId, {"b"});
  const JournalRequest first_request = request;
  delete_sale(kSaleId);
  EXPECT_THAT(read_changes(), ElementsAre("b", "sale7"));
  for (const SharedBytes& piece : state->create_snapshot()) {
    EXPECT_EQ(piece.view.find("erased-key"), ByteView::npos);
  }
  delete_sale(kOtherSaleId);
  load_snapshot(state->create_snapshot());
  EXPECT_EQ(state->get_journal().get_record_count(), 0);
  request = first_request;
  EXPECT_THAT(read_changes(), ElementsAre("sale7", "sale8"));
}

TEST_F(ChangeJournalTest, EndsBeforeADeletionThatAnotherShardMayNotKnow) {
  grant_keys(kOtherSaleId, {"a"});
  grant_keys(kSaleId, {"erased-key"});
  grant_keys(kOtherSaleId, {"b"});
  delete_sale(kSaleId);
  deletion_version = kDirectoryVersion + 1;
  EXPECT_THAT(read_changes(), ElementsAre("a"));
  request.directory_version = deletion_version;
  EXPECT_THAT(read_changes(), ElementsAre("b", "sale7"));
}

TEST_F(ChangeJournalTest, HasMoreUntilADeletionOfTheRootIsRead) {
  apply_entry(NameDeletion{kSaleId, "sale7"});
  EXPECT_THAT(read_changes(), IsEmpty());
  EXPECT_FALSE(has_more);
  store_sale(kSaleId, kDirectoryVersion, SaleState::kDeleted);
  EXPECT_THAT(read_changes(), IsEmpty());
  EXPECT_TRUE(has_more);
  apply_entry(SeenTick{5}, DeleteLedger{kSaleId});
  EXPECT_THAT(read_changes(), IsEmpty());
  EXPECT_TRUE(has_more);
  request.max_stamp = 5;
  EXPECT_THAT(read_changes(), ElementsAre("sale7"));
  EXPECT_FALSE(has_more);
}

TEST_F(ChangeJournalTest, EndsBeforeALaterStampAlsoAfterASnapshot) {
  grant_keys(kSaleId, {"a"});
  apply_entry(SeenTick{5});
  load_snapshot(state->create_snapshot());
  grant_keys(kSaleId, {"b"});
  request.start = JournalStart::kLatest;
  EXPECT_THAT(read_changes(), IsEmpty());
  request.max_stamp = 5;
  EXPECT_THAT(read_changes(), ElementsAre("b"));
}

}  // namespace
}  // namespace tallytree
