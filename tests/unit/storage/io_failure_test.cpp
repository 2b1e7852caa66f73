// Failed and slow system calls.
#include <gmock/gmock.h>

#include <atomic>
#include <cerrno>
#include <optional>
#include <thread>
#include <vector>

#include "io/storage/data_directory.h"
#include "io/storage/disk_probe.h"
#include "io/storage/segment_allocator.h"
#include "store_fixture.h"
#include "support/system_call_hook.h"

namespace tallytree::storage {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

// The segment that these tests write is never prepared again while they run.
constexpr SegmentSizes kOneSegment{64 * kBlockSize, 64 * kBlockSize, 0};

// Fails or blocks one kind of call on one file, once enabled.
class IoFailureTest : public StoreTest {
 protected:
  ~IoFailureTest() override {
    resume_calls();
    store.reset();
  }

  // With error_number 0, the calls block until resume_calls.
  void intercept_calls(SystemCall call, const std::string& file_name, int error_number) {
    call_ = call;
    file_name_ = file_name;
    error_number_ = error_number;
    is_enabled_ = true;
  }
  void wait_for_interception() const { intercepted_count.wait(0); }
  void resume_calls() {
    is_enabled_ = false;
    is_enabled_.notify_all();
  }

  std::atomic<int> intercepted_count = 0;

 private:
  int handle_call(SystemCall call, const std::filesystem::path& path) {
    if (!is_enabled_ || call != call_ || path.filename() != file_name_) {
      return 0;
    }
    ++intercepted_count;
    intercepted_count.notify_all();
    if (error_number_ == 0) {
      is_enabled_.wait(true);
    }
    return error_number_;
  }

  SystemCall call_ = SystemCall::kWrite;
  std::string file_name_;
  int error_number_ = 0;
  std::atomic<bool> is_enabled_ = false;
  SystemCallHook hook_{
      [this](SystemCall call, const auto& path) { return handle_call(call, path); }};
};

TEST(DataDirectoryTest, SyncsThePathToADirectoryThatAnotherProcessCreated) {
  const TemporaryDirectory directory;
  const auto root = std::filesystem::canonical(directory.get_path());
  std::filesystem::create_directories(root / "data" / "node");
  std::vector<std::filesystem::path> synced_paths;
  const SystemCallHook hook([&](SystemCall call, const auto& path) {
    if (call == SystemCall::kSync) {
      synced_paths.push_back(path);
    }
    return 0;
  });
  const DataDirectory data_directory(root / "data" / "node", "cluster", kNodeId);
  EXPECT_THAT(synced_paths, testing::IsSupersetOf({root, root / "data", root / "data" / "node"}));
}

TEST_F(IoFailureTest, FailedSyncIsNeitherAcknowledgedNorRetried) {
  reopen_store(kOneSegment);
  write_durably(create_append(1, 1, 1));
  intercept_calls(SystemCall::kSync, "log-0000000001", EIO);
  const auto throws_sync_error = ThrowsMessage<StorageError>(
      HasSubstr("log-0000000001: fdatasync failed: Input/output error"));
  EXPECT_THAT([this] { write_durably(create_append(2, 1, 1)); }, throws_sync_error);
  EXPECT_THAT([this] { write_durably(create_append(3, 1, 1)); }, throws_sync_error);
  store.reset();
  EXPECT_EQ(intercepted_count, 1);
}

TEST_F(IoFailureTest, DiskProbeOfTheNextProcessReportsAFailedSync) {
  reopen_store(kOneSegment);
  write_durably(create_append(1, 1, 1));
  const TimePoint start_time = std::chrono::steady_clock::now();
  EXPECT_FALSE(DiskProbe(directory).is_stalled(start_time));
  intercept_calls(SystemCall::kSync, "log-0000000001", EIO);
  EXPECT_THROW(write_durably(create_append(2, 1, 1)), StorageError);
  store.reset();
  EXPECT_TRUE(DiskProbe(directory).is_stalled(start_time));
  std::filesystem::last_write_time(directory / "io-error",
                                   std::filesystem::file_time_type::clock::now() - 2min);
  EXPECT_FALSE(DiskProbe(directory).is_stalled(start_time));
}

TEST_F(IoFailureTest, DiskProbeOfTheNextProcessReportsAFullDisk) {
  reopen_store(kOneSegment);
  write_durably(create_append(1, 1, 1));
  const TimePoint start_time = std::chrono::steady_clock::now();
  intercept_calls(SystemCall::kWrite, "log-0000000001", ENOSPC);
  EXPECT_THROW(write_durably(create_append(2, 1, 1)), StorageError);
  store.reset();
  EXPECT_TRUE(DiskProbe(directory).is_stalled(start_time));
}

TEST_F(IoFailureTest, FullDiskDuringAnAppendKeepsTheDurableWrites) {
  reopen_store(kOneSegment);
  write_durably(create_append(1, 1, 1));
  const std::string expected = model.describe_state();
  intercept_calls(SystemCall::kWrite, "log-0000000001", ENOSPC);
  EXPECT_THAT([this] { write_durably(create_append(2, 1, 1)); },
              ThrowsMessage<StorageError>(HasSubstr("write failed: No space left on device")));
  resume_calls();
  EXPECT_EQ(reopen_store(), expected);
}

TEST_F(IoFailureTest, FullDiskDuringSegmentPreparationStopsTheStore) {
  intercept_calls(SystemCall::kAllocate, "log-0000000001", ENOSPC);
  reopen_store();
  EXPECT_THAT(
      [this] { write_durably(create_append(1, 1, 1)); },
      ThrowsMessage<StorageError>(AllOf(HasSubstr("log-0000000001"), HasSubstr("No space"))));
}

TEST_F(IoFailureTest, FullDiskDuringCompactionKeepsTheLog) {
  reopen_store();
  write_durably(create_append(1, 5, 1));
  const std::string expected = model.describe_state();
  intercept_calls(SystemCall::kWrite, "snapshot-compaction.tmp", ENOSPC);
  EXPECT_THAT([this] { compact_store(create_snapshot(5, 1)); },
              ThrowsMessage<StorageError>(HasSubstr("No space")));
  EXPECT_EQ(reopen_store(), expected);
  EXPECT_FALSE(read_image().contains("snapshot-compaction.tmp"));
}

TEST_F(IoFailureTest, FailedSyncDuringReplayThrows) {
  reopen_store();
  write_durably(create_append(1, 1, 1));
  intercept_calls(SystemCall::kSync, "log-0000000001", EIO);
  EXPECT_THROW(reopen_store(), StorageError);
}

TEST_F(IoFailureTest, WritesQueuedDuringASyncShareOneRecord) {
  reopen_store(kOneSegment);
  write_durably(create_append(1, 1, 1));
  intercept_calls(SystemCall::kSync, "log-0000000001", 0);
  submit_write(create_append(2, 3, 1));
  wait_for_interception();
  submit_write(create_append(5, 3, 1));
  submit_write(create_append(3, 3, 2));
  submit_write({.hard_state = raft::HardState{3, std::nullopt}, .commit_index = 2});
  submit_write(create_append(5, 1, 3));
  EXPECT_EQ(store->get_durable_write(), 1U);
  resume_calls();
  wait_until_idle();
  EXPECT_EQ(store->get_stored_size(), 3 * kBlockSize);
  const std::string expected = model.describe_state();
  EXPECT_EQ(reopen_store(), expected);
}

TEST_F(IoFailureTest, StalledSegmentPreparationDoesNotDelayWrites) {
  intercept_calls(SystemCall::kWrite, "log-0000000002", 0);
  reopen_store();
  wait_for_interception();
  for (raft::LogIndex index = 1; index <= 20; ++index) {
    write_durably(create_append(index, 1, 1));
  }
  resume_calls();
  const std::string expected = model.describe_state();
  EXPECT_EQ(reopen_store(), expected);
}

TEST(SegmentAllocatorTest, StopsZeroFillingASegmentThatTheWriterNeeds) {
  constexpr std::uint64_t kSegmentSize = std::uint64_t{1} << 20U;
  const TemporaryDirectory directory;
  const DataDirectory data_directory(directory.get_path() / "data", "cluster", kNodeId);
  std::atomic<int> fill_count = 0;
  std::atomic<bool> is_first_segment_full = false;
  const SystemCallHook hook([&](SystemCall call, const auto& path) {
    if (call == SystemCall::kWrite && path.filename() == "log-0000000002") {
      ++fill_count;
      fill_count.notify_all();
      is_first_segment_full.wait(false);
    }
    return 0;
  });
  SegmentAllocator allocator(data_directory, {kSegmentSize, kSegmentSize, 0}, 1);
  const std::jthread thread(
      [&](const std::stop_token& token) { allocator.prepare_segments(token); });
  fill_count.wait(0);
  EXPECT_EQ(allocator.allocate_record(kSegmentSize, {})->segment_number, 1);
  is_first_segment_full = true;
  is_first_segment_full.notify_all();
  while (allocator.allocate_record(kBlockSize, {})->segment_number == 1) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(fill_count, 1);
  EXPECT_EQ(read_file(data_directory.get_segment_path(2)).find_first_not_of('\0'), Bytes::npos);
}

TEST_F(IoFailureTest, StalledCompactionDelaysNoWriteAndYieldsToAnInstalledSnapshot) {
  reopen_store();
  write_durably(create_append(1, 5, 1));
  intercept_calls(SystemCall::kSync, "snapshot-compaction.tmp", 0);
  store->start_compaction(create_snapshot(5, 1, 0));
  wait_for_interception();
  write_durably(create_append(6, 1, 1));
  write_durably({.installed_snapshot = create_snapshot(9, 1)});
  EXPECT_TRUE(store->is_compacting());
  resume_calls();
  wait_until_idle();
  const std::string expected = model.describe_state();
  EXPECT_EQ(reopen_store(), expected);
}

}  // namespace
}  // namespace tallytree::storage
