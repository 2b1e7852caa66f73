#include "tree/sale_directory.h"

#include <gtest/gtest.h>

#include "tree/parent_link.h"

namespace tallytree {
namespace {

SaleRecord create_record(SaleId id, std::uint64_t version) {
  return {id, version, "sale-" + std::to_string(id), {.capacity = 1}, SaleState::kOpen, {}, 1};
}

TEST(SaleDirectoryTest, IgnoresAnOlderVersion) {
  SaleDirectory directory;
  const SaleRecord* record = directory.store_record(create_record(1, 5));
  EXPECT_EQ(directory.store_record(create_record(1, 4)), nullptr);
  EXPECT_EQ(directory.store_record(create_record(1, 6)), record);
  EXPECT_EQ(directory.find_by_name("sale-1")->version, 6);
  EXPECT_EQ(directory.get_live_count(), 1);
}

TEST(SaleDirectoryTest, ReleasesALargeUpdateOnlyWhenItIsComplete) {
  constexpr SaleId kSaleCount = 5000;
  SaleDirectory directory;
  for (SaleId id = 1; id <= kSaleCount; ++id) {
    directory.store_record(create_record(id, id));
  }
  directory.advance_version(kSaleCount);
  ParentLink link({});
  std::uint64_t cursor = 0;
  DirectoryUpdate update = directory.create_update(cursor);
  EXPECT_FALSE(update.version);
  EXPECT_TRUE(link.assemble_update(update).empty());
  update = directory.create_update(cursor);
  EXPECT_EQ(update.version, kSaleCount);
  EXPECT_EQ(link.assemble_update(update).size(), kSaleCount);
}

}  // namespace
}  // namespace tallytree
