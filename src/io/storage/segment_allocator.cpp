#include "io/storage/segment_allocator.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/invariant.h"

namespace tallytree::storage {
namespace {

constexpr std::uint64_t kFillSize = std::uint64_t{512} << 10U;
// The pause between two fills above the low watermark: 4 MiB/s.
constexpr Duration kIdleFillInterval = 125ms;
// Every fill is followed by a pause of this many times its duration for each log of the disk, so
// that zeros take less than a third of the disk's time.
constexpr int kFillPauseFactor = 3;
constexpr Duration kMaxFillPause = 250ms;
// After the writer has overtaken the zero-filling, up to this many segments are only allocated,
// unless the writer takes longer than kMaxSkipWait to need one.
constexpr int kMaxSkipCount = 16;
constexpr Duration kMaxSkipWait = 500ms;

}  // namespace

SegmentAllocator::SegmentAllocator(const DataDirectory& directory, SegmentSizes sizes,
                                   SegmentNumber first_number)
    : directory_(directory), sizes_(sizes), first_number_(first_number) {
  TALLYTREE_ASSERT(sizes.initial_size > 0 && sizes.initial_size <= sizes.max_size);
  TALLYTREE_ASSERT(sizes.initial_size % kBlockSize == 0 && sizes.max_size % kBlockSize == 0);
}

void SegmentAllocator::prepare_segments(const std::stop_token& stop_token) {
  const MappedMemory zeros = map_resident_memory(kFillSize);
  std::uint64_t size = sizes_.initial_size;
  int skip_count = 0;
  int next_skip_count = 1;
  for (SegmentNumber number = first_number_; wait_for_demand(stop_token); ++number) {
    File file = directory_.create_file(directory_.get_segment_path(number));
    file.enable_direct_io();
    file.allocate_space(size);
    if (skip_count > 0 && wait_until_needed(kMaxSkipWait, stop_token)) {
      --skip_count;
    } else if (fill_segment(file, size, zeros, stop_token)) {
      skip_count = 0;
      next_skip_count = 1;
    } else {
      skip_count = std::exchange(next_skip_count, std::min(2 * next_skip_count, kMaxSkipCount));
    }
    if (stop_token.stop_requested()) {
      return;
    }
    file.sync_all();
    directory_.sync_entries();
    {
      const std::scoped_lock lock(mutex_);
      segments_.push_back({std::move(file), number, size});
      filled_size_ = 0;
    }
    condition_.notify_all();
    size = std::min(2 * size, sizes_.max_size);
  }
}

bool SegmentAllocator::fill_segment(const File& file, std::uint64_t size, const MappedMemory& zeros,
                                    const std::stop_token& stop_token) {
  for (std::uint64_t offset = 0; offset < size; offset += kFillSize) {
    if ((offset > 0 && !wait_for_demand(stop_token)) || wait_until_needed(0ns, stop_token)) {
      return false;
    }
    const ByteView chunk(zeros.get_bytes().data(), std::min(kFillSize, size - offset));
    const TimePoint start_time = std::chrono::steady_clock::now();
    file.write_at(offset, chunk);
    const TimePoint end_time = std::chrono::steady_clock::now();
    const std::scoped_lock lock(mutex_);
    next_fill_time_ =
        end_time +
        std::min(kFillPauseFactor * sizes_.disk_log_count * (end_time - start_time), kMaxFillPause);
    filled_size_ += chunk.size();
  }
  return true;
}

std::optional<SegmentAllocator::Allocation> SegmentAllocator::allocate_record(
    std::uint64_t record_size, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (!condition_.wait(lock, stop_token, [this] { return !segments_.empty(); })) {
    return std::nullopt;
  }
  // The preparing thread waits for these, and a wakeup for every record costs CPU time.
  const auto list_conditions = [this] {
    return std::array{is_below_low_watermark(), is_segment_needed(),
                      get_unused_size() < sizes_.reserve_size};
  };
  const auto previous_conditions = list_conditions();
  // A segment is never left empty, because replay stops at one that is.
  if (offset_ > 0 && offset_ + record_size > segments_.front().size && segments_.size() > 1) {
    segments_.pop_front();
    offset_ = 0;
  }
  const Allocation allocation{&segments_.front().file, segments_.front().number, offset_};
  offset_ += record_size;
  if (list_conditions() != previous_conditions) {
    condition_.notify_all();
  }
  return allocation;
}

// Below the low watermark, zero-filling follows the writer's rate instead of running in bursts.
bool SegmentAllocator::wait_for_demand(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  condition_.wait_until(lock, stop_token, next_fill_time_,
                        [this] { return segments_.empty() || is_segment_needed(); });
  condition_.wait(lock, stop_token, [this] {
    return is_below_low_watermark() || get_unused_size() < sizes_.reserve_size;
  });
  condition_.wait_for(lock, stop_token, kIdleFillInterval,
                      [this] { return is_below_low_watermark(); });
  return !stop_token.stop_requested();
}

bool SegmentAllocator::wait_until_needed(Duration timeout, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  return condition_.wait_for(lock, stop_token, timeout, [this] { return is_segment_needed(); });
}

bool SegmentAllocator::is_segment_needed() const {
  return segments_.size() == 1 && offset_ > segments_.front().size / 2;
}

std::uint64_t SegmentAllocator::get_unused_size() const {
  std::uint64_t size = filled_size_;
  for (const Segment& segment : segments_) {
    size += segment.size;
  }
  return segments_.empty() ? size : size - std::min(offset_, segments_.front().size);
}

// The watermark leaves the next segment complete before the current one is full.
bool SegmentAllocator::is_below_low_watermark() const {
  return segments_.empty() ||
         get_unused_size() < std::min(3 * segments_.front().size, 2 * sizes_.max_size);
}

}  // namespace tallytree::storage
