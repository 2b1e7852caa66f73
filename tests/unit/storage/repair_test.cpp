// Damage to the files of an open store, and its repair.
#include <gmock/gmock.h>

#include <atomic>
#include <cerrno>
#include <thread>

#include "io/storage/data_directory.h"
#include "store_fixture.h"
#include "support/system_call_hook.h"

namespace tallytree::storage {
namespace {

namespace fs = std::filesystem;
using raft::StoreCondition;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Holds a snapshot at index 2, and entries 3 to 20 in several segments.
class RepairTest : public StoreTest {
 protected:
  RepairTest() {
    reopen_store();
    write_durably(create_append(1, 2, 1));
    compact_store(create_snapshot(2, 1));
    for (raft::LogIndex index = 3; index <= 20; ++index) {
      write_durably(create_append(index, 1, 1));
      // The start after each of these begins a new segment.
      if (index.get_value() % 6 == 0) {
        reopen_store();
      }
    }
  }

  // Returns the segment that holds the entry with this index.
  [[nodiscard]] fs::path find_segment(raft::LogIndex index) const {
    for (const auto& entry : fs::directory_iterator(directory)) {
      if (read_file(entry.path()).find(fmt::format("{}/1x", index)) != Bytes::npos) {
        return entry.path();
      }
    }
    return {};
  }

  void wait_for_damage() {
    wait_until([this] { return store->get_condition() == StoreCondition::kDamaged; });
  }

  void submit_repair() {
    raft::LogWrite repair = create_append(11, model.get_last_index().get_value() - 10, 1);
    repair.installed_snapshot = create_snapshot(10, 1);
    repair.is_repair = true;
    submit_write(repair);
  }

  void expect_successful_repair() {
    submit_repair();
    wait_until_idle();
    EXPECT_EQ(store->get_condition(), StoreCondition::kIntact);
    EXPECT_EQ(store->get_repair_count(), 1);
    write_durably(create_append(model.get_last_index() + 1, 1, 1));
    const std::string expected = model.describe_state();
    EXPECT_EQ(reopen_store(), expected);
  }

  void expect_unacknowledged_write() {
    const raft::WriteNumber durable_write = store->get_durable_write();
    submit_write(create_append(21, 1, 1));
    wait_for_damage();
    EXPECT_EQ(store->get_durable_write(), durable_write);
  }

  void expect_scrub_to_find_flipped_bit(const fs::path& path, std::uint64_t offset) {
    scrub_interval = 1ms;
    reopen_store();
    const char byte = static_cast<char>(read_file(path).at(offset) ^ 1);
    File::open_for_reading(path.parent_path())
        .open_entry_for_writing(path.filename())
        .write_at(offset, {&byte, 1});
    wait_for_damage();
    EXPECT_THAT(take_log_output(), HasSubstr(path.string()));
    expect_successful_repair();
  }
};

TEST_F(RepairTest, WriteIntoARemovedSegmentIsNotAcknowledged) {
  fs::remove(find_segment(20));
  expect_unacknowledged_write();
  expect_successful_repair();
}

TEST_F(RepairTest, WriteAfterARemovedSegmentIsNotAcknowledged) {
  // Exceeds the resolution of the directory's change time.
  std::this_thread::sleep_for(20ms);
  fs::remove(find_segment(10));
  expect_unacknowledged_write();
  expect_successful_repair();
}

TEST_F(RepairTest, RenamedDirectoryIsCreatedAndLockedAgain) {
  fs::rename(directory, temporary_directory.get_path() / "moved");
  expect_unacknowledged_write();
  submit_repair();
  wait_until_idle();
  EXPECT_THAT([this] { DataDirectory(directory, "cluster", kNodeId); },
              ThrowsMessage<StorageError>(HasSubstr("in use")));
  const std::string expected = model.describe_state();
  EXPECT_EQ(reopen_store(), expected);
}

TEST_F(RepairTest, DirectoryOfAnotherNodeIsNotOverwritten) {
  const fs::path other_directory = temporary_directory.get_path() / "other";
  std::ignore = DataDirectory(other_directory, "cluster", {Role::kRoot});
  fs::rename(directory, temporary_directory.get_path() / "moved");
  fs::rename(other_directory, directory);
  expect_unacknowledged_write();
  submit_repair();
  EXPECT_THAT([this] { wait_until_idle(); },
              ThrowsMessage<StorageError>(HasSubstr("belongs to another node")));
  EXPECT_FALSE(fs::exists(directory / "snapshot"));
}

TEST_F(RepairTest, IdleStoreFindsARemovedSnapshot) {
  fs::remove(directory / "snapshot");
  wait_for_damage();
  expect_successful_repair();
}

TEST_F(RepairTest, ScrubFindsAFlippedBitInASegment) {
  expect_scrub_to_find_flipped_bit(find_segment(14), kBlockSize + 20);
}

TEST_F(RepairTest, ScrubFindsAFlippedBitInTheSnapshot) {
  expect_scrub_to_find_flipped_bit(directory / "snapshot", kBlockSize + 20);
}

TEST_F(RepairTest, ScrubFindsAFlippedBitInTheIdentity) {
  expect_scrub_to_find_flipped_bit(directory / "identity", 3);
}

class ReadErrorTest : public RepairTest, public testing::WithParamInterface<int> {};

TEST_P(ReadErrorTest, ScrubRepairsAnUnreadableFile) {
  store.reset();
  std::atomic<int> error_number = 0;
  const SystemCallHook hook([&](SystemCall call, const fs::path& path) {
    return call == SystemCall::kRead && path.filename() == "snapshot" ? error_number.exchange(0)
                                                                      : 0;
  });
  scrub_interval = 1ms;
  reopen_store();
  error_number = GetParam();
  wait_for_damage();
  expect_successful_repair();
  store.reset();
}

TEST_P(ReadErrorTest, UnreadableIdentityIsReplaced) {
  store.reset();
  std::atomic<int> error_number = 0;
  const SystemCallHook hook([&](SystemCall call, const fs::path& path) {
    if (call == SystemCall::kWrite && path.filename().string().starts_with("identity")) {
      error_number = 0;
    }
    return call == SystemCall::kRead && path.filename() == "identity" ? error_number.load() : 0;
  });
  scrub_interval = 1ms;
  reopen_store();
  error_number = GetParam();
  wait_for_damage();
  expect_successful_repair();
  store.reset();
}

INSTANTIATE_TEST_SUITE_P(MediumAndIntegrityErrors, ReadErrorTest,
                         testing::Values(EIO, ENODATA, EILSEQ, EBADMSG, EUCLEAN));

TEST_F(StoreTest, ScrubClosesAReplacedSnapshotBeforeItsPassEnds) {
  reopen_store();
  write_durably(create_append(1, 2, 1));
  compact_store(create_snapshot(1, 1, 8, std::size_t{520} << 10U));
  store.reset();
  std::atomic<int> read_count = 0;
  std::atomic<int> obsolete_read_count = 0;
  const SystemCallHook hook([&](SystemCall call, const fs::path& path) {
    if (call == SystemCall::kRead && path.filename().string().starts_with("snapshot")) {
      ++(path.filename() == "snapshot" ? read_count : obsolete_read_count);
      read_count.notify_all();
    }
    return 0;
  });
  scrub_interval = 1ms;
  reopen_store();
  read_count.wait(read_count);
  compact_store(create_snapshot(2, 1));
  read_count.wait(read_count);
  // At most the rest of one record; the whole file takes 17 reads.
  EXPECT_LE(obsolete_read_count, 4);
  store.reset();
}

// The path changes during a sync, so that the store's threads continue before any check notices it.
TEST_F(RepairTest, ChangesNothingInTheDirectoryOfAnotherNode) {
  const fs::path foreign_directory = temporary_directory.get_path() / "foreign";
  const auto read_foreign_files = [&foreign_directory] {
    DirectoryImage image;
    for (const auto& entry : fs::directory_iterator(foreign_directory)) {
      image[entry.path().filename()] = read_file(entry.path());
    }
    return image;
  };
  {
    const DataDirectory foreign(foreign_directory, "cluster", {Role::kRoot, 0, 0});
    foreign.create_file(foreign.get_snapshot_path()).write_at(0, "snapshot");
    for (SegmentNumber number = 1; number < 20; ++number) {
      foreign.create_file(foreign.get_segment_path(number)).write_at(0, "segment");
    }
  }
  const DirectoryImage expected = read_foreign_files();
  store.reset();
  std::once_flag replacement;
  const SystemCallHook hook([&](SystemCall call, const fs::path& path) {
    if (call == SystemCall::kSync && path.filename() == kTemporaryCompactionName) {
      std::call_once(replacement, [&] {
        fs::rename(directory, temporary_directory.get_path() / "moved");
        fs::create_directory_symlink(foreign_directory, directory);
      });
    }
    return 0;
  });
  reopen_store();
  compact_store(create_snapshot(10, 1));
  submit_write(create_append(21, 1, 1));
  wait_for_damage();
  submit_repair();
  EXPECT_THROW(wait_until_idle(), StorageError);
  store.reset();
  EXPECT_EQ(read_foreign_files(), expected);
}

TEST_F(RepairTest, InterruptedRepairKeepsTheOldContent) {
  const std::string expected = model.describe_state();
  fs::remove(directory / "identity");
  wait_for_damage();
  {
    const SystemCallHook hook([](SystemCall /*call*/, const fs::path& path) {
      return path.filename() == kTemporaryInstallationName ? ENOSPC : 0;
    });
    submit_repair();
    EXPECT_THROW(wait_until_idle(), StorageError);
    store.reset();
  }
  EXPECT_EQ(reopen_store(), expected);
}

TEST_F(RepairTest, ScrubReportsNothingDuringWritesCompactionsAndInstallations) {
  scrub_interval = {};
  reopen_store();
  for (raft::LogIndex index = 21; index <= 200; ++index) {
    write_durably(create_append(index, 1, 1));
    if (index.get_value() % 7 == 0) {
      compact_store(create_snapshot(index - 1, 1));
    } else if (index.get_value() % 31 == 0) {
      write_durably({.installed_snapshot = create_snapshot(++index, 1)});
    }
  }
  EXPECT_EQ(store->get_condition(), StoreCondition::kIntact);
}

}  // namespace
}  // namespace tallytree::storage
