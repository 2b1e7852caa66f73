// Finds removed and corrupted files under a running replica.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <stop_token>

#include "base/time.h"
#include "io/storage/data_directory.h"

namespace tallytree::storage {

// The data that a restart would read.
struct LiveFiles {
  // Increases whenever the snapshot is replaced, which makes earlier files obsolete.
  std::uint64_t generation = 0;
  // 0 if there is no snapshot.
  std::uint64_t snapshot_size = 0;
  LogPosition log_start;
  LogPosition log_end;
  std::set<SegmentNumber> segment_numbers;
};

using LiveFilesGetter = std::function<LiveFiles()>;

// Throws DamageError if the directory or a live file is not at its path. Reads no content.
void verify_presence(const DataDirectory& directory, const LiveFilesGetter& get_live_files);

// Verifies the presence of the live files at short intervals, and their checksums in passes at a
// bounded read rate. Reads bypass the page cache.
class Scrubber {
 public:
  // `get_live_files` must not return between a replacement of the snapshot and the increase of
  // LiveFiles::generation. `directory` must outlive this object.
  Scrubber(const DataDirectory& directory, Duration pass_interval, LiveFilesGetter get_live_files,
           std::stop_token stop_token);

  // Returns after a stop request. Throws DamageError at the first damage.
  void scrub_until_stopped();

 private:
  void verify_content(const LiveFiles& files);
  // Reads until `is_complete` or an invalid record. Returns false after a stop request, and once
  // `generation` is obsolete, so that neither the reader's buffer nor its file retains erased keys.
  [[nodiscard]] bool read_records(RecordReader& reader, std::uint64_t generation,
                                  const std::function<bool()>& is_complete);
  // Verifies the presence of the files meanwhile. Returns false after a stop request.
  [[nodiscard]] bool pause_reading(Duration duration);

  const DataDirectory& directory_;
  const Duration pass_interval_;
  const LiveFilesGetter get_live_files_;
  const std::stop_token stop_token_;
  TimePoint presence_check_time_;
  // The bytes that were verified since the last pause.
  std::uint64_t unpaced_size_ = 0;
};

}  // namespace tallytree::storage
