#include "io/storage/record.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/invariant.h"

namespace tallytree::storage {
namespace {

struct RecordHeader {
  // Covers the remaining fields and the payload.
  std::uint32_t checksum = 0;
  std::uint32_t payload_size = 0;
  std::uint64_t record_number = 0;
};
static_assert(sizeof(RecordHeader) == 16);

constexpr std::size_t kMaxPayloadSize = std::size_t{1} << 30U;

// `record` is a header followed by its payload.
std::uint32_t compute_record_checksum(ByteView record, RecordChain chain) {
  return compute_checksum(record.substr(sizeof(RecordHeader::checksum)), chain.checksum);
}

}  // namespace

std::uint32_t compute_checksum(ByteView bytes, std::uint32_t previous_checksum) {
  // ISA-L omits CRC32C's initial and final inversions, and does not modify the buffer.
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous_checksum);
}

std::uint64_t get_record_size(std::size_t payload_size) {
  return (sizeof(RecordHeader) + payload_size + kBlockSize - 1) / kBlockSize * kBlockSize;
}

ByteView RecordEncoder::encode_record(ByteView payload, RecordChain& chain) {
  TALLYTREE_ASSERT(payload.size() <= kMaxPayloadSize);
  const std::size_t record_size = get_record_size(payload.size());
  if (buffer_.get_bytes().size() < record_size) {
    buffer_ = map_resident_memory(record_size + kHugePageSize);
  }
  char* record = buffer_.get_bytes().data();
  const RecordHeader header{0, static_cast<std::uint32_t>(payload.size()), chain.record_number + 1};
  std::memcpy(record, &header, sizeof(header));
  char* padding = std::copy(payload.begin(), payload.end(), record + sizeof(header));
  std::fill(padding, record + record_size, '\0');
  chain = {header.record_number, compute_record_checksum(ByteView(record, padding), chain)};
  std::memcpy(record, &chain.checksum, sizeof(chain.checksum));
  return {record, record_size};
}

RecordReader::RecordReader(const std::filesystem::path& path, std::uint64_t offset,
                           RecordChain chain, std::size_t read_size)
    : file_(File::open_for_reading(path)),
      file_size_(file_.get_size()),
      offset_(offset),
      chain_(chain),
      window_(std::min<std::uint64_t>(read_size, get_record_size(file_size_))) {
  file_.enable_direct_io();
}

std::optional<SharedBytes> RecordReader::read_record() {
  auto buffer = std::make_shared<Bytes>();
  if (!consume_record(buffer.get())) {
    return std::nullopt;
  }
  const ByteView payload = *buffer;
  return SharedBytes{std::move(buffer), payload};
}

bool RecordReader::verify_record() { return consume_record(nullptr); }

bool RecordReader::consume_record(Bytes* output) {
  if (offset_ > file_size_ || file_size_ - offset_ < kBlockSize) {
    return false;
  }
  const ByteView header_bytes = read_window(offset_).substr(0, sizeof(RecordHeader));
  RecordHeader header;
  std::memcpy(&header, header_bytes.data(), sizeof(header));
  const std::uint64_t record_size = get_record_size(header.payload_size);
  if (header.record_number != chain_.record_number + 1 || header.payload_size > kMaxPayloadSize ||
      record_size > file_size_ - offset_) {
    return false;
  }
  if (output != nullptr) {
    output->reserve(header.payload_size);
  }
  std::uint32_t checksum = compute_record_checksum(header_bytes, chain_);
  for (std::size_t size = 0; size < header.payload_size;) {
    const ByteView bytes =
        read_window(offset_ + sizeof(header) + size).substr(0, header.payload_size - size);
    checksum = compute_checksum(bytes, checksum);
    if (output != nullptr) {
      *output += bytes;
    }
    size += bytes.size();
  }
  if (checksum != header.checksum) {
    return false;
  }
  offset_ += record_size;
  chain_ = {header.record_number, header.checksum};
  return true;
}

bool RecordReader::is_remainder_unused() {
  const Bytes zeros(kBlockSize, '\0');
  for (std::uint64_t offset = offset_; offset < file_size_;) {
    const ByteView bytes = read_window(offset).substr(0, zeros.size());
    if (!zeros.starts_with(bytes)) {
      return false;
    }
    offset += bytes.size();
  }
  return true;
}

bool RecordReader::find_synced_record() {
  const std::uint64_t last_number = chain_.record_number;
  for (std::uint64_t offset = offset_; offset + kBlockSize < file_size_; offset += kBlockSize) {
    RecordHeader header;
    std::memcpy(&header, read_window(offset).data(), sizeof(header));
    offset_ = offset + get_record_size(header.payload_size);
    chain_ = {header.record_number, header.checksum};
    if (header.record_number > last_number && verify_record()) {
      return true;
    }
  }
  return false;
}

ByteView RecordReader::read_window(std::uint64_t offset) {
  if (offset < window_offset_ || offset >= window_offset_ + window_size_) {
    window_offset_ = offset / kBlockSize * kBlockSize;
    window_size_ = std::min<std::uint64_t>(window_.get_bytes().size(), file_size_ - window_offset_);
    file_.read_at_least(window_offset_, window_.get_bytes(), window_size_);
  }
  return ByteView(window_.get_bytes().data(), window_size_).substr(offset - window_offset_);
}

}  // namespace tallytree::storage
