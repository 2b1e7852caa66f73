#include "io/storage/disk_probe.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <tuple>
#include <utility>

#include "io/storage/data_directory.h"
#include "io/storage/storage_error.h"
#include "protocol/wire/timing.h"

namespace tallytree::storage {
namespace {

constexpr Duration kProbeInterval = 1s;
// Exceeds the 2 s within which every request completes.
constexpr Duration kStallTimeout = 3s;
// A claim waits for two commits of its shard and one of the root, which can share their disks.
// Each waits for the sync in progress and then for its own.
constexpr int kSyncsPerClaim = 3 * 2;
constexpr Duration kNetworkAllowance = 100ms;
constexpr Duration kMaxSyncTime = (kRequestTimeout - kNetworkAllowance) / kSyncsPerClaim;
// One error of its log ends a replica, so a disk that fails only some writes is not usable either.
constexpr Duration kFailureMemory = 60s;
// An empty file, whose modification time is that of the last fatal error.
constexpr const char* kErrorMarkName = "io-error";

TimePoint read_failure_end_time(const std::filesystem::path& directory) {
  std::error_code error;
  const auto mark_time = std::filesystem::last_write_time(directory / kErrorMarkName, error);
  if (error) {
    return TimePoint::min();
  }
  // After a step of the wall clock, the mark can be in the future.
  const Duration age = std::chrono::abs(std::filesystem::file_time_type::clock::now() - mark_time);
  return std::chrono::steady_clock::now() + kFailureMemory - age;
}

}  // namespace

DiskProbe::DiskProbe(const std::filesystem::path& directory)
    : failure_end_time_(read_failure_end_time(directory)),
      thread_([this, directory](const std::stop_token& token) {
        probe_until_stopped(token, directory);
      }) {}

void DiskProbe::record_fatal_error(const DataDirectory& directory, const std::exception& error) {
  if (dynamic_cast<const StorageError*>(&error) == nullptr) {
    return;
  }
  try {
    std::ignore = directory.create_file(directory.get_path() / kErrorMarkName);
  } catch (const StorageError& mark_error) {
    spdlog::warn("cannot record the I/O error: {}", mark_error.what());
  }
}

bool DiskProbe::is_stalled(TimePoint now) const {
  return write_start_time_.load() <= now - kStallTimeout || now < failure_end_time_.load();
}

void DiskProbe::probe_until_stopped(const std::stop_token& stop_token,
                                    const std::filesystem::path& directory) {
  pthread_setname_np(pthread_self(), "disk-probe");
  const Bytes block(kBlockSize, '\0');
  std::optional<File> file;
  bool has_logged_error = false;
  std::mutex mutex;
  std::condition_variable_any condition;
  std::unique_lock lock(mutex);
  bool was_slow = false;
  while (!condition.wait_for(lock, stop_token, was_slow ? Duration() : kProbeInterval,
                             [&stop_token] { return stop_token.stop_requested(); })) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    write_start_time_ = std::min(write_start_time_.load(), start_time);
    try {
      if (!file) {
        file = File::create_unnamed(directory);
      }
      // Overwriting the same block needs no commit of the file system's journal.
      file->write_at(0, block);
      file->sync_data();
      sync_time_ = std::chrono::steady_clock::now() - start_time;
    } catch (const StorageError& error) {
      if (!std::exchange(has_logged_error, true)) {
        spdlog::warn("cannot probe the disk: {}", error.what());
      }
      // The log needs no unnamed file, and has its own space. Any other error would fail it too.
      if (file && error.get_error_number() != ENOSPC && error.get_error_number() != EDQUOT) {
        failure_end_time_ = std::chrono::steady_clock::now() + kFailureMemory;
      }
    }
    was_slow = std::chrono::steady_clock::now() - start_time > kMaxSyncTime;
    if (!was_slow) {
      write_start_time_ = kNever;
    }
  }
}

}  // namespace tallytree::storage
