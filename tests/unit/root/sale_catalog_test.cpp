#include "protocol/root/state/sale_catalog.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

#include "protocol/wire/packed_list.h"

namespace tallytree {
namespace {

constexpr std::uint8_t kShardCount = 20;

SaleRecord create_record() {
  return {.id = 1,
          .version = 1,
          .name = "sale",
          .settings = {.capacity = 100},
          .shard_count = kShardCount,
          .control_version = 1};
}

// Stores `record` with the next version, and returns the update for a child that lacks only that.
DirectoryUpdate store_next_version(SaleCatalog& catalog, SaleRecord& record) {
  std::uint64_t cursor = catalog.get_directory().get_version();
  record.control_version = record.version = cursor + 1;
  catalog.store_record(record);
  return catalog.get_directory().create_update(cursor, true);
}

void update_child(const SaleDirectory& parent, SaleDirectory& child, std::uint64_t& cursor) {
  const auto update = decode<DirectoryUpdate>(encode(parent.create_update(cursor, true)));
  for (const SaleRecord& record : update.records) {
    child.store_record(record);
  }
  visit_packed_list<SaleChange>(update.changes,
                                [&child](const SaleChange& change) { child.store_change(change); });
  child.advance_version(update.version.value());
}

TEST(SaleCatalogTest, SendsOnlyTheChangedPartOfARecord) {
  SaleCatalog catalog;
  SaleRecord record = create_record();
  EXPECT_EQ(store_next_version(catalog, record).records.size(), 1);
  record.state = SaleState::kSealed;
  record.final_lengths.assign(kShardCount, 5);
  const DirectoryUpdate seal = store_next_version(catalog, record);
  EXPECT_TRUE(seal.records.empty());
  EXPECT_LE(seal.changes.size(), 50 + 4 * kShardCount);
}

TEST(SaleCatalogTest, SendsWholeRecordsAfterALossOfCommits) {
  SaleCatalog catalog;
  SaleRecord record = create_record();
  store_next_version(catalog, record);
  catalog.advance_version(SaleDirectory::kLostVersionMargin);
  EXPECT_EQ(store_next_version(catalog, record).records.size(), 1);
}

// Each field has two values, so a record often returns to an earlier value between two updates.
TEST(SaleCatalogTest, GatewayWithTwoLaggingCombinersHasAnExactVersionOfTheRecord) {
  std::mt19937 random(kShardCount);
  SaleCatalog catalog;
  SaleRecord record = create_record();
  std::map<std::uint64_t, Bytes> encoded_records;
  std::array combiners{SaleDirectory(Role::kCombiner), SaleDirectory(Role::kCombiner)};
  SaleDirectory gateway(Role::kGateway);
  std::array<std::uint64_t, 2> root_cursors{};
  std::array<std::uint64_t, 2> combiner_cursors{};
  for (int step = 0; step < 20'000; ++step) {
    const SeatCount value = random() % 2;
    const auto field = random() % 8;
    if (field == 0 && step > 0) {
      catalog.store_offer(record.id, ++record.version, ++record.offered_position);
    } else {
      record.settings.max_quantity = field == 1 ? value + 1 : record.settings.max_quantity;
      record.added_count = field == 2 ? value : record.added_count;
      record.former_holds.resize(field == 3 ? value : record.former_holds.size());
      record.seat_lengths.resize(field == 4 ? value * kShardCount : record.seat_lengths.size());
      record.paused_at = field == 5 ? std::optional<WallTime>(value) : record.paused_at;
      record.opening_count = field == 6 ? value : record.opening_count;
      record.is_movable = field == 7 ? value != 0 : record.is_movable;
      store_next_version(catalog, record);
    }
    encoded_records[record.version] = encode(record);
    if (const auto index = random() % 4; index < combiners.size()) {
      update_child(catalog.get_directory(), combiners.at(index), root_cursors.at(index));
    }
    if (const auto index = random() % 4; index < combiners.size()) {
      update_child(combiners.at(index), gateway, combiner_cursors.at(index));
    }
    if (const SaleRecord* copy = gateway.find_by_id(record.id)) {
      ASSERT_EQ(encode(*copy), encoded_records.at(gateway.get_version())) << "step " << step;
    }
  }
}

}  // namespace
}  // namespace tallytree
