#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "protocol/wire/sale.h"

namespace tallytree {

// What a child must learn about deleted sales, in the order of their versions: 18 bytes plus the
// name for each. Not thread-safe.
class TombstoneList {
 public:
  // Returns the stored name, which stays valid as long as the list.
  // Precondition: record.version exceeds that of the previous call.
  std::string_view append_record(const SaleRecord& record);
  // Returns the first `max_count` records after `version`. Each has its id, version, name and
  // has_alarm_fired; the other fields are the smallest valid values.
  [[nodiscard]] std::vector<SaleRecord> list_records(std::uint64_t version,
                                                     std::size_t max_count) const;
  // Returns at least the number of records after `version`, and at most one chunk's more.
  [[nodiscard]] std::size_t count_records(std::uint64_t version) const;
  // Returns the encoded tombstones, in order, for the root's snapshot. Later calls of append_record
  // do not affect the result.
  [[nodiscard]] std::vector<SharedBytes> share_chunks() const;
  // Returns the records of one result of share_chunks, as list_records does. Throws DecodeError.
  [[nodiscard]] static std::vector<SaleRecord> decode_chunk(ByteView chunk);

 private:
  struct Chunk {
    // Never reallocated.
    std::shared_ptr<Bytes> tombstones = std::make_shared<Bytes>();
    std::uint64_t last_version = 0;
    // The number of records in the earlier chunks.
    std::size_t first_index = 0;
  };

  // Returns the first chunk that has a record after `version`.
  [[nodiscard]] std::vector<Chunk>::const_iterator find_chunk(std::uint64_t version) const;

  std::size_t record_count_ = 0;
  std::vector<Chunk> chunks_;
};

}  // namespace tallytree
