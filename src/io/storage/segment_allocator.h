#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <stop_token>

#include "base/mapped_memory.h"
#include "base/time.h"
#include "io/storage/data_directory.h"
#include "io/storage/segment_sizes.h"

namespace tallytree::storage {

// Hands out space in segments that were zero-filled and synced in advance, so that syncing a record
// needs no file system metadata. Zeros double the disk's load, so if they cannot keep ahead of the
// writer in their share of the disk's time, the space is only allocated. One thread calls
// prepare_segments and another allocate_record.
class SegmentAllocator {
 public:
  // `file` is valid until the next call of allocate_record.
  struct Allocation {
    const File* file = nullptr;
    SegmentNumber segment_number = 0;
    std::uint64_t offset = 0;
  };

  SegmentAllocator(const DataDirectory& directory, SegmentSizes sizes, SegmentNumber first_number);

  // Runs until `stop_token` is set. Throws StorageError.
  void prepare_segments(const std::stop_token& stop_token);
  // Waits only for the first segment, and returns nullopt if `stop_token` is set before that. If no
  // later segment is ready, the record extends the current one.
  [[nodiscard]] std::optional<Allocation> allocate_record(std::uint64_t record_size,
                                                          const std::stop_token& stop_token);

 private:
  struct Segment {
    File file;
    SegmentNumber number = 0;
    std::uint64_t size = 0;
  };

  // Returns false if the writer needs the segment first, or `stop_token` is set.
  [[nodiscard]] bool fill_segment(const File& file, std::uint64_t size, const MappedMemory& zeros,
                                  const std::stop_token& stop_token);
  // Returns false if `stop_token` is set.
  [[nodiscard]] bool wait_for_demand(const std::stop_token& stop_token);
  // Returns whether the writer needs the next segment, filled or not.
  [[nodiscard]] bool wait_until_needed(Duration timeout, const std::stop_token& stop_token);
  // These require mutex_.
  [[nodiscard]] bool is_segment_needed() const;
  [[nodiscard]] std::uint64_t get_unused_size() const;
  [[nodiscard]] bool is_below_low_watermark() const;

  const DataDirectory& directory_;
  const SegmentSizes sizes_;
  const SegmentNumber first_number_;

  std::mutex mutex_;
  std::condition_variable_any condition_;
  // The segment being written, then the unused ones.
  std::deque<Segment> segments_;
  // The next record's offset in segments_.front().
  std::uint64_t offset_ = 0;
  // The zero-filled bytes of the segment being prepared.
  std::uint64_t filled_size_ = 0;
  TimePoint next_fill_time_;
};

}  // namespace tallytree::storage
