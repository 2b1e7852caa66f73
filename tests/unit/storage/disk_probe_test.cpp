#include "io/storage/disk_probe.h"

#include <gtest/gtest.h>

#include <cerrno>
#include <functional>
#include <future>
#include <thread>
#include <vector>

#include "protocol/wire/timing.h"
#include "support/system_call_hook.h"
#include "support/temporary_directory.h"

namespace tallytree::storage {
namespace {

// Calls `check` with a probe whose syncs have returned the results of `syncs` in turn, and whose
// next sync is in progress.
void check_after_syncs(const std::vector<std::function<int()>>& syncs,
                       const std::function<void(const DiskProbe&)>& check) {
  const TemporaryDirectory directory;
  std::size_t sync_count = 0;
  std::promise<void> last_sync;
  std::promise<void> resumption;
  const SystemCallHook hook([&](SystemCall call, const std::filesystem::path& /*path*/) {
    if (call != SystemCall::kSync) {
      return 0;
    }
    if (++sync_count <= syncs.size()) {
      return syncs[sync_count - 1]();
    }
    if (sync_count == syncs.size() + 1) {
      last_sync.set_value();
      resumption.get_future().wait();
    }
    return 0;
  });
  const DiskProbe probe(directory.get_path());
  EXPECT_EQ(last_sync.get_future().wait_for(60s), std::future_status::ready);
  check(probe);
  resumption.set_value();
}

// Returns whether a probe whose first sync fails with `error_number` is stalled 3 s after it.
// `success_count` syncs follow that one.
bool is_stalled_after_error(int error_number, std::size_t success_count = 0) {
  TimePoint failure_time;
  std::vector<std::function<int()>> syncs(1 + success_count, [] { return 0; });
  syncs.front() = [&failure_time, error_number] {
    failure_time = std::chrono::steady_clock::now();
    return error_number;
  };
  bool is_stalled = false;
  check_after_syncs(
      syncs, [&](const DiskProbe& probe) { is_stalled = probe.is_stalled(failure_time + 3s); });
  return is_stalled;
}

TEST(DiskProbe, FailedSyncDoesNotCountAsCompleted) { EXPECT_TRUE(is_stalled_after_error(EIO)); }

TEST(DiskProbe, FullDiskIsNotStalled) { EXPECT_FALSE(is_stalled_after_error(ENOSPC)); }

// A claim can wait for six syncs.
TEST(DiskProbe, SyncThatOutlastsASixthOfARequestDoesNotCountAsCompleted) {
  TimePoint start_time;
  const auto sync_slowly = [&start_time] {
    start_time = std::chrono::steady_clock::now();
    std::this_thread::sleep_for(kRequestTimeout / 6);
    return 0;
  };
  check_after_syncs({sync_slowly}, [&start_time](const DiskProbe& probe) {
    EXPECT_TRUE(probe.is_stalled(start_time + 3s));
  });
}

TEST(DiskProbe, SuccessfulSyncDoesNotHideARecentError) {
  EXPECT_TRUE(is_stalled_after_error(EIO, 1));
}

}  // namespace
}  // namespace tallytree::storage
