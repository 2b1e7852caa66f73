#include "io/storage/log_eraser.h"

#include <algorithm>

#include "base/mapped_memory.h"

namespace tallytree::storage {
namespace {

// Bounds the unsynced zeros that a sync of the log may have to wait for.
constexpr std::uint64_t kWriteSize = std::uint64_t{256} << 10U;

}  // namespace

void LogEraser::erase_before(const LogPosition& position) {
  for (const SegmentNumber segment_number : directory_.list_segments()) {
    if (segment_number < position.segment_number) {
      directory_.remove_file(directory_.get_segment_path(segment_number));
    } else if (segment_number == position.segment_number) {
      write_zeros(position);
    }
  }
  erased_position_ = position;
}

void LogEraser::write_zeros(const LogPosition& position) {
  const File file =
      directory_.open_for_writing(directory_.get_segment_path(position.segment_number));
  file.enable_direct_io();
  const MappedMemory zeros(kWriteSize);
  const bool is_same_segment = erased_position_.segment_number == position.segment_number;
  for (std::uint64_t offset = is_same_segment ? erased_position_.offset : 0;
       offset < position.offset; offset += kWriteSize) {
    file.write_at(offset,
                  {zeros.get_bytes().data(), std::min(kWriteSize, position.offset - offset)});
    file.sync_data();
  }
}

}  // namespace tallytree::storage
