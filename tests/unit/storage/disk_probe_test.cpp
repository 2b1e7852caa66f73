#include "io/storage/disk_probe.h"

#include <gtest/gtest.h>

#include <cerrno>
#include <future>

#include "support/system_call_hook.h"
#include "support/temporary_directory.h"

namespace tallytree::storage {
namespace {

// Returns whether a probe whose first sync fails with `error_number` is stalled 3 s after it.
bool is_stalled_after_error(int error_number) {
  const TemporaryDirectory directory;
  int sync_count = 0;
  TimePoint failure_time;
  std::promise<void> second_sync;
  std::promise<void> resumption;
  const SystemCallHook hook([&](SystemCall call, const std::filesystem::path& /*path*/) {
    if (call != SystemCall::kSync) {
      return 0;
    }
    if (++sync_count == 1) {
      failure_time = std::chrono::steady_clock::now();
    } else if (sync_count == 2) {
      second_sync.set_value();
      resumption.get_future().wait();
    }
    return error_number;
  });
  const DiskProbe probe(directory.get_path());
  EXPECT_EQ(second_sync.get_future().wait_for(60s), std::future_status::ready);
  const bool is_stalled = probe.is_stalled(failure_time + 3s);
  resumption.set_value();
  return is_stalled;
}

TEST(DiskProbe, FailedSyncDoesNotCountAsCompleted) { EXPECT_TRUE(is_stalled_after_error(EIO)); }

TEST(DiskProbe, FullDiskIsNotStalled) { EXPECT_FALSE(is_stalled_after_error(ENOSPC)); }

}  // namespace
}  // namespace tallytree::storage
