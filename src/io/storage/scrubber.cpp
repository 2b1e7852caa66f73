#include "io/storage/scrubber.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "io/storage/storage_error.h"

namespace tallytree::storage {
namespace {

constexpr Duration kPresenceCheckInterval = 1s;
// One read of kReadSize bytes per kReadInterval: 1 MiB/s. A log's sync on the same disk waits for
// at most one such read.
constexpr std::size_t kReadSize = std::size_t{256} << 10U;
constexpr Duration kReadInterval = 250ms;

[[noreturn]] void report_invalid_record(const std::filesystem::path& path, std::uint64_t offset) {
  throw DamageError(fmt::format("{} has no valid record at offset {}", path.string(), offset));
}

// Ignores damage to files that became obsolete during the call of `verify`.
void verify_live_files(const LiveFilesGetter& get_live_files,
                       const std::function<void(const LiveFiles&)>& verify) {
  const LiveFiles files = get_live_files();
  try {
    verify(files);
  } catch (const DamageError&) {
    if (get_live_files().generation == files.generation) {
      throw;
    }
  } catch (const StorageError& error) {
    if (is_damage_error(error.get_error_number())) {
      throw DamageError(error.what());
    }
    spdlog::warn("cannot verify the stored data: {}", error.what());
  }
}

void verify_file_presence(const std::filesystem::path& path) {
  if (!is_file_present(path)) {
    throw DamageError(fmt::format("{} was removed", path.string()));
  }
}

}  // namespace

void verify_presence(const DataDirectory& directory, const LiveFilesGetter& get_live_files) {
  verify_live_files(get_live_files, [&directory](const LiveFiles& files) {
    directory.verify_path();
    verify_file_presence(directory.get_identity_path());
    if (files.snapshot_size > 0) {
      verify_file_presence(directory.get_snapshot_path());
    }
    for (const SegmentNumber segment_number : files.segment_numbers) {
      verify_file_presence(directory.get_segment_path(segment_number));
    }
  });
}

Scrubber::Scrubber(const DataDirectory& directory, Duration pass_interval,
                   LiveFilesGetter get_live_files, std::stop_token stop_token)
    : directory_(directory),
      pass_interval_(pass_interval),
      get_live_files_(std::move(get_live_files)),
      stop_token_(std::move(stop_token)),
      presence_check_time_(std::chrono::steady_clock::now() + kPresenceCheckInterval) {}

void Scrubber::scrub_until_stopped() {
  while (pause_reading(pass_interval_)) {
    verify_live_files(get_live_files_, [this](const LiveFiles& files) { verify_content(files); });
  }
}

void Scrubber::verify_content(const LiveFiles& files) {
  directory_.verify_identity();
  if (files.snapshot_size > 0) {
    RecordReader reader(directory_.get_snapshot_path(), 0, directory_.get_initial_chain(),
                        kReadSize);
    const auto is_complete = [&] { return reader.get_offset() == files.snapshot_size; };
    if (!read_records(reader, files.generation, is_complete)) {
      return;
    }
    if (!is_complete()) {
      report_invalid_record(directory_.get_snapshot_path(), reader.get_offset());
    }
  }
  // The end of the last valid record. The writer may be appending after files.log_end.
  LogPosition position = files.log_start;
  const std::uint64_t last_record_number = files.log_end.chain.record_number;
  for (const SegmentNumber segment_number : files.segment_numbers) {
    RecordReader reader(directory_.get_segment_path(segment_number),
                        segment_number == position.segment_number ? position.offset : 0,
                        position.chain, kReadSize);
    if (!read_records(reader, files.generation,
                      [&] { return reader.get_chain().record_number == last_record_number; })) {
      return;
    }
    if (reader.get_chain().record_number != position.chain.record_number) {
      position = {segment_number, reader.get_offset(), reader.get_chain()};
    }
  }
  if (position.chain.record_number != last_record_number) {
    report_invalid_record(
        directory_.get_segment_path(std::max<SegmentNumber>(position.segment_number, 1)),
        position.offset);
  }
}

bool Scrubber::read_records(RecordReader& reader, std::uint64_t generation,
                            const std::function<bool()>& is_complete) {
  for (std::uint64_t offset = reader.get_offset(); !is_complete() && reader.verify_record();) {
    unpaced_size_ += reader.get_offset() - offset;
    offset = reader.get_offset();
    const auto read_count = static_cast<Duration::rep>(unpaced_size_ / kReadSize);
    unpaced_size_ %= kReadSize;
    if (read_count > 0 && (!pause_reading(read_count * kReadInterval) ||
                           get_live_files_().generation != generation)) {
      return false;
    }
  }
  return true;
}

bool Scrubber::pause_reading(Duration duration) {
  const TimePoint end_time = std::chrono::steady_clock::now() + duration;
  std::mutex mutex;
  std::condition_variable_any condition;
  std::unique_lock lock(mutex);
  while (true) {
    condition.wait_until(lock, stop_token_, std::min(end_time, presence_check_time_),
                         [] { return false; });
    if (stop_token_.stop_requested()) {
      return false;
    }
    const TimePoint now = std::chrono::steady_clock::now();
    if (now >= presence_check_time_) {
      presence_check_time_ = now + kPresenceCheckInterval;
      verify_presence(directory_, get_live_files_);
    }
    if (now >= end_time) {
      return true;
    }
  }
}

}  // namespace tallytree::storage
