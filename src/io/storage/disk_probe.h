#pragma once

#include <atomic>
#include <exception>
#include <filesystem>
#include <thread>

#include "base/time.h"

namespace tallytree::storage {

class DataDirectory;

// Detects a disk that could not serve requests, also while the log is idle: its thread syncs one
// block of an unnamed file each second. Thread-safe.
class DiskProbe {
 public:
  explicit DiskProbe(const std::filesystem::path& directory);

  // If `error` is a StorageError, leaves a mark in `directory`, so that the next process's
  // probe reports it. Only logs a failure to do so.
  static void record_fatal_error(const DataDirectory& directory, const std::exception& error);

  // Returns true if no write has completed promptly for longer than a request may last, or if one
  // has recently failed.
  [[nodiscard]] bool is_stalled(TimePoint now) const;
  // Returns the time of the last write with its sync, or 0 before the first.
  [[nodiscard]] Duration get_sync_time() const { return sync_time_; }

 private:
  void probe_until_stopped(const std::stop_token& stop_token,
                           const std::filesystem::path& directory);

  // kNever between two writes, unless the first was slow.
  std::atomic<TimePoint> write_start_time_ = kNever;
  std::atomic<TimePoint> failure_end_time_;
  std::atomic<Duration> sync_time_{};
  std::jthread thread_;
};

}  // namespace tallytree::storage
