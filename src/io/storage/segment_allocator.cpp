#include "io/storage/segment_allocator.h"

#include <algorithm>
#include <array>

#include "base/invariant.h"
#include "base/mapped_memory.h"

namespace tallytree::storage {
namespace {

constexpr std::uint64_t kFillSize = std::uint64_t{256} << 10U;
// The pause between two fills above the low watermark: 4 MiB/s.
constexpr Duration kIdleFillInterval = 62500us;
// Every fill is followed by a pause of this many times its duration. On a congested disk,
// zero-filling therefore yields its bandwidth.
constexpr int kFillPauseFactor = 24;
constexpr Duration kMaxFillPause = 250ms;
// Zero-filling pauses for kMaxFillPause when records of this size take less than this time: 16
// MiB/s.
constexpr std::uint64_t kRateSampleSize = std::uint64_t{1} << 20U;
constexpr Duration kMinRateSampleTime = 62500us;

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
  Duration pause{};
  for (SegmentNumber number = first_number_; wait_for_demand(pause, stop_token); ++number) {
    File file = directory_.create_file(directory_.get_segment_path(number));
    file.enable_direct_io();
    file.allocate_space(size);
    for (std::uint64_t offset = 0; offset < size; offset += kFillSize) {
      if (offset > 0 && !wait_for_demand(pause, stop_token)) {
        return;
      }
      if (!wait_for_slow_writer(stop_token)) {
        break;
      }
      const ByteView chunk(zeros.get_bytes().data(), std::min(kFillSize, size - offset));
      const TimePoint start_time = std::chrono::steady_clock::now();
      file.write_at(offset, chunk);
      pause = std::min(kFillPauseFactor * (std::chrono::steady_clock::now() - start_time),
                       kMaxFillPause);
      const std::scoped_lock lock(mutex_);
      filled_size_ += chunk.size();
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
  measure_write_rate(record_size);
  if (list_conditions() != previous_conditions) {
    condition_.notify_all();
  }
  return allocation;
}

// Below the low watermark, zero-filling follows the writer's rate instead of running in bursts.
bool SegmentAllocator::wait_for_demand(Duration min_pause, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, stop_token, min_pause,
                      [this] { return segments_.empty() || is_segment_needed(); });
  condition_.wait(lock, stop_token, [this] {
    return is_below_low_watermark() || get_unused_size() < sizes_.reserve_size;
  });
  condition_.wait_for(lock, stop_token, kIdleFillInterval,
                      [this] { return is_below_low_watermark(); });
  return !stop_token.stop_requested();
}

bool SegmentAllocator::wait_for_slow_writer(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested() && !is_segment_needed()) {
    const TimePoint resume_time = fill_resume_time_;
    if (std::chrono::steady_clock::now() >= resume_time) {
      return true;
    }
    condition_.wait_until(lock, stop_token, resume_time, [this] { return is_segment_needed(); });
  }
  return false;
}

void SegmentAllocator::measure_write_rate(std::uint64_t record_size) {
  sample_size_ += record_size;
  if (sample_size_ < kRateSampleSize) {
    return;
  }
  const TimePoint now = std::chrono::steady_clock::now();
  if (now - sample_start_time_ <
      kMinRateSampleTime * static_cast<Duration::rep>(sample_size_ / kRateSampleSize)) {
    fill_resume_time_ = now + kMaxFillPause;
  }
  sample_start_time_ = now;
  sample_size_ = 0;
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
