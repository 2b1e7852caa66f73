#include "protocol/tree/sale_directory.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "protocol/tree/parent_link.h"
#include "protocol/wire/packed_list.h"

namespace tallytree {
namespace {

SaleRecord create_record(SaleId id, std::uint64_t version) {
  return {id, version, "sale-" + std::to_string(id.get_value()), {.capacity = 1}, SaleState::kOpen,
          {}, 1};
}

constexpr std::size_t kRetainedCount = SaleDirectory::kRetainedDeletionCount;

SaleRecord create_deletion(SaleId id, std::uint64_t version) {
  SaleRecord record = create_record(id, version);
  record.state = SaleState::kDeleted;
  record.has_alarm_fired = true;
  return record;
}

// Stores one change as the root does.
void store_change(SaleDirectory& directory, const SaleRecord& record) {
  directory.advance_version(record.version);
  directory.store_record(record);
  directory.compact_deleted_records();
}

// Creates and deletes `count` sales. Each id is the version of the sale's creation.
void delete_new_sales(SaleDirectory& directory, std::size_t count) {
  for (; count > 0; --count) {
    const SaleId id(directory.get_version() + 1);
    store_change(directory, create_record(id, id.get_value()));
    store_change(directory, create_deletion(id, id.get_value() + 1));
  }
}

// Passes updates from a parent to a child as Downlink and Uplink do.
struct Subscription {
  Subscription(const SaleDirectory& parent_directory, SaleDirectory& child_directory)
      : parent(parent_directory), child(child_directory), cursor(child.get_version()) {}

  // Returns true if the part completes an update.
  bool transfer_part() {
    DirectoryUpdate update = parent.create_update(cursor);
    child.extract_deletions(update,
                            [this](const SaleRecord& record) { changes.push_back(record); });
    for (const SaleRecord& record : link.assemble_update(update).records) {
      if (child.store_record(record) != nullptr) {
        changes.push_back(record);
      }
    }
    if (update.version) {
      child.advance_version(*update.version);
    }
    child.compact_deleted_records();
    return update.version.has_value();
  }

  void transfer_update() {
    while (!transfer_part()) {
    }
  }

  const SaleDirectory& parent;
  SaleDirectory& child;
  std::uint64_t cursor;
  ParentLink link{{}, kEchoTimeout};
  std::vector<SaleRecord> changes;
};

TEST(SaleDirectoryTest, IgnoresAnOlderVersion) {
  SaleDirectory directory;
  const SaleRecord* record = directory.store_record(create_record(1, 5));
  EXPECT_EQ(directory.store_record(create_record(1, 4)), nullptr);
  EXPECT_EQ(directory.store_record(create_record(1, 6)), record);
  EXPECT_EQ(directory.find_by_name("sale-1")->version, 6);
  EXPECT_EQ(directory.get_live_count(), 1);
}

TEST(SaleDirectoryTest, ReleasesALargeUpdateOnlyWhenItIsComplete) {
  constexpr std::size_t kSaleCount = 5000;
  SaleDirectory directory;
  for (SaleId id = 1; id <= SaleId(kSaleCount); ++id) {
    directory.store_record(create_record(id, id.get_value()));
  }
  directory.advance_version(kSaleCount);
  ParentLink link({}, kEchoTimeout);
  std::uint64_t cursor = 0;
  DirectoryUpdate update = directory.create_update(cursor);
  EXPECT_FALSE(update.version);
  EXPECT_TRUE(link.assemble_update(update).records.empty());
  update = directory.create_update(cursor);
  EXPECT_EQ(update.version, kSaleCount);
  EXPECT_EQ(link.assemble_update(update).records.size(), kSaleCount);
}

TEST(SaleDirectoryTest, BoundsTheMemoryOfADeletedSaleByRole) {
  constexpr std::size_t kSaleCount = 50'000;
  const auto get_heap_size = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  for (const auto& [role, max_size] : {std::pair<Role, std::size_t>{Role::kGateway, 1},
                                       {Role::kShard, 20},
                                       {Role::kCombiner, 32},
                                       {Role::kRoot, 90}}) {
    SaleDirectory directory(role);
    delete_new_sales(directory, 2 * kRetainedCount);
    const std::size_t initial_size = get_heap_size();
    delete_new_sales(directory, kSaleCount);
    EXPECT_LE(get_heap_size(), initial_size + max_size * kSaleCount) << format_role(role);
    EXPECT_EQ(directory.get_records().size(), kRetainedCount);
  }
}

TEST(SaleDirectoryTest, RootAndShardRecognizeACompactedSale) {
  SaleDirectory root(Role::kRoot);
  SaleDirectory shard(Role::kShard);
  delete_new_sales(root, 2 * kRetainedCount);
  Subscription(root, shard).transfer_update();
  EXPECT_EQ(root.find_by_name("sale-1")->state, SaleState::kDeleted);
  EXPECT_EQ(root.get_name_count(), 2 * kRetainedCount);
  for (const SaleDirectory* directory : {&root, &shard}) {
    EXPECT_EQ(directory->find_by_id(1)->state, SaleState::kDeleted);
    EXPECT_EQ(directory->find_by_id(2), nullptr);
  }
}

TEST(SaleDirectoryTest, LaggingChildLearnsACompactedDeletionAndItsAlarm) {
  SaleDirectory combiner(Role::kCombiner);
  SaleDirectory gateway(Role::kGateway);
  store_change(combiner, create_record(1, 1));
  store_change(combiner, create_record(2, 2));
  Subscription(combiner, gateway).transfer_update();
  store_change(combiner, create_deletion(1, 3));
  store_change(combiner, create_record(4, 4));
  delete_new_sales(combiner, 10'000);

  Subscription subscription(combiner, gateway);
  subscription.transfer_update();
  ASSERT_EQ(subscription.changes.size(), 10'002);
  EXPECT_EQ(subscription.changes.front().name, "sale-1");
  EXPECT_EQ(subscription.changes.front().state, SaleState::kDeleted);
  EXPECT_TRUE(subscription.changes.front().has_alarm_fired);
  EXPECT_EQ(gateway.find_by_name("sale-1"), nullptr);
  EXPECT_EQ(gateway.get_live_count(), 2);
  EXPECT_EQ(gateway.get_version(), combiner.get_version());
}

TEST(SaleDirectoryTest, LaggingParentDoesNotRestoreACompactedSale) {
  SaleDirectory lagging_parent;
  SaleDirectory parent;
  store_change(lagging_parent, create_record(1, 1));
  delete_new_sales(parent, 10'000);
  for (const Role role : {Role::kShard, Role::kCombiner, Role::kGateway}) {
    for (const bool is_update_complete : {false, true}) {
      SaleDirectory child(role);
      Subscription lagging_subscription(lagging_parent, child);
      Subscription subscription(parent, child);
      ASSERT_FALSE(subscription.transfer_part());
      EXPECT_EQ(child.get_records().size(), kRetainedCount);
      if (is_update_complete) {
        subscription.transfer_update();
      }
      lagging_subscription.transfer_update();
      EXPECT_TRUE(lagging_subscription.changes.empty());
      EXPECT_EQ(child.is_synchronized(), is_update_complete);
      subscription.transfer_update();
      EXPECT_TRUE(child.is_synchronized());
      EXPECT_EQ(child.get_live_count(), 0);
      EXPECT_EQ(subscription.changes.size(), 10'000);
    }
  }
}

TEST(SaleDirectoryNamesTest, FindsEachOfManyNamesAndNoOther) {
  constexpr std::size_t kCount = 20'000;
  SaleDirectory directory(Role::kGateway);
  std::vector<std::string> names;
  for (std::size_t index = 0; index < kCount; ++index) {
    names.push_back("sale-" + std::to_string(index));
    if (index % 2 == 0) {
      directory.store_record({.id = SaleId(index + 1), .version = index + 1, .name = names.back()});
    }
  }
  std::vector<const SaleRecord*> records(kCount);
  directory.find_by_names(std::vector<std::string_view>(names.begin(), names.end()), records);
  for (std::size_t index = 0; index < kCount; ++index) {
    ASSERT_EQ(records[index], directory.find_by_id(SaleId(index + 1))) << names[index];
  }
}

TEST(SaleChangeTest, ReplacesOnlyARecordWhoseOtherFieldsTheReceiverHas) {
  SaleDirectory parent;
  SaleDirectory child(Role::kGateway);
  for (SaleDirectory* directory : {&parent, &child}) {
    directory->store_record({.id = 1, .version = 1, .name = "known", .control_version = 1});
  }
  parent.store_record({.id = 2, .version = 2, .name = "new", .control_version = 2});
  parent.store_change({1, 3, 70});
  parent.store_change({2, 4, 80});
  parent.advance_version(4);

  std::uint64_t cursor = 1;
  const DirectoryUpdate update = parent.create_update(cursor, true);
  ASSERT_EQ(update.records.size(), 1);
  EXPECT_EQ(update.records.front().offered_position, 80);
  const auto changes = unpack_list<SaleChange>(update.changes);
  ASSERT_EQ(changes.size(), 1);
  EXPECT_FALSE(changes.front().state);
  EXPECT_EQ(child.store_change(changes.front()), child.find_by_name("known"));
  EXPECT_EQ(child.store_change({1, 2, 60}), nullptr);
  EXPECT_EQ(child.get_records().at(3)->offered_position, 70);

  // A partial update has ended at this cursor, so the receiver lacks the later records.
  cursor = 2;
  EXPECT_EQ(parent.create_update(cursor, false).records.size(), 2);
}

TEST(SaleChangeTest, RejectsASealWithoutLengthsAndKeepsTheRecord) {
  SaleDirectory directory;
  const SaleRecord* record = directory.store_record(create_record(1, 1));
  EXPECT_THROW(directory.store_change({1, 2, 0, StateChange{.state = SaleState::kSealed}}),
               DecodeError);
  EXPECT_EQ(encode(*record), encode(create_record(1, 1)));
}

}  // namespace
}  // namespace tallytree
