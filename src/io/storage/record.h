// The checksummed framing of segments and snapshots. A record starts at a block boundary and is
// padded to the next one, so writing it never touches a sector of an earlier record.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/mapped_memory.h"
#include "io/storage/file.h"

namespace tallytree::storage {

// Identifies the last record of a sequence. Each checksum continues the previous one, so a record
// is valid only directly after the records that preceded it when it was written.
struct RecordChain {
  std::uint64_t record_number = 0;
  std::uint32_t checksum = 0;
};

// Returns the CRC32C of the bytes that `previous_checksum` covers followed by `bytes`.
[[nodiscard]] std::uint32_t compute_checksum(ByteView bytes, std::uint32_t previous_checksum = 0);

// Returns the bytes that a record occupies, with header and padding.
[[nodiscard]] std::uint64_t get_record_size(std::size_t payload_size);

// Frames payloads in a reused buffer that is aligned for direct I/O. Not thread-safe.
class RecordEncoder {
 public:
  // Advances `chain`. The result is valid until the next call.
  [[nodiscard]] ByteView encode_record(ByteView payload, RecordChain& chain);

 private:
  MappedMemory buffer_ = map_resident_memory(kHugePageSize);
};

// Reads consecutive records from one file, in large direct reads. Not thread-safe.
class RecordReader {
 public:
  // `read_size` is a multiple of kBlockSize. With a huge page, the device gets one segment per
  // request instead of one per 4 KiB, which tripled the read rate of a virtual disk
  // (journal/restart-time.md).
  RecordReader(const std::filesystem::path& path, std::uint64_t offset, RecordChain chain,
               std::size_t read_size = kHugePageSize);

  // Returns the next payload. Returns nullopt, without advancing, unless a complete record that
  // continues the chain starts at the offset.
  [[nodiscard]] std::optional<SharedBytes> read_record();
  // Like read_record, but copies nothing to the heap, where the payload would outlive this object.
  [[nodiscard]] bool verify_record();
  // Returns whether every byte from the offset on is zero.
  [[nodiscard]] bool is_remainder_unused();
  // Returns whether some record from the offset on has a valid successor, which proves that it was
  // synced. Leaves the offset and the chain unspecified.
  [[nodiscard]] bool find_synced_record();

  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }
  [[nodiscard]] RecordChain get_chain() const { return chain_; }

 private:
  // Advances past a valid record. Appends its payload to `output` unless that is null.
  [[nodiscard]] bool consume_record(Bytes* output);
  // Returns the bytes from `offset` to the end of the window that holds them.
  // Precondition: offset < file_size_.
  [[nodiscard]] ByteView read_window(std::uint64_t offset);

  File file_;
  std::uint64_t file_size_;
  std::uint64_t offset_;
  RecordChain chain_;
  MappedMemory window_;
  std::uint64_t window_offset_ = 0;
  std::size_t window_size_ = 0;
};

}  // namespace tallytree::storage
