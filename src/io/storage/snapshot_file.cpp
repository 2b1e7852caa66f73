#include "io/storage/snapshot_file.h"

#include <vector>

#include "base/invariant.h"

namespace tallytree::storage {
namespace {

// Bounds the unsynced data that a log's sync on the same disk may have to wait for.
constexpr std::size_t kTargetPayloadSize = std::size_t{1} << 20U;

}  // namespace

std::optional<std::uint64_t> write_snapshot_file(const File& file, RecordChain initial_chain,
                                                 const SnapshotHeader& header,
                                                 std::span<const SharedBytes> pieces,
                                                 const std::function<bool()>& should_continue) {
  TALLYTREE_ASSERT(header.piece_count == pieces.size());
  file.enable_direct_io();
  RecordEncoder encoder;
  RecordChain chain = initial_chain;
  std::uint64_t file_size = 0;
  Bytes payload = encode_payload(header);
  while (true) {
    const ByteView record = encoder.encode_record(payload, chain);
    file.write_at(file_size, record);
    file.sync_data();
    file_size += record.size();
    if (pieces.empty()) {
      return file_size;
    }
    if (!should_continue()) {
      return std::nullopt;
    }
    std::vector<ByteView> batch;
    std::size_t batch_size = 0;
    do {
      batch_size += batch.emplace_back(pieces.front().view).size();
      pieces = pieces.subspan(1);
    } while (!pieces.empty() && batch_size + pieces.front().view.size() <= kTargetPayloadSize);
    payload.clear();
    append_encoded(payload, batch);
  }
}

std::optional<SnapshotHeader> read_snapshot_file(const std::filesystem::path& path,
                                                 RecordChain initial_chain,
                                                 raft::LogVisitor& visitor) {
  RecordReader reader(path, 0, initial_chain);
  const auto header = decode_payload<SnapshotHeader>(reader.read_record());
  if (!header) {
    return std::nullopt;
  }
  visitor.begin_snapshot(header->last_index, header->last_term);
  for (std::uint64_t remaining_count = header->piece_count; remaining_count > 0;) {
    const auto payload = reader.read_record();
    const auto batch = decode_payload<std::vector<ByteView>>(payload);
    if (!batch || batch->size() > remaining_count) {
      visitor.abandon_snapshot();
      return std::nullopt;
    }
    remaining_count -= batch->size();
    for (const ByteView piece : *batch) {
      visitor.visit_snapshot_piece({payload->owner, piece});
    }
  }
  visitor.end_snapshot();
  return header;
}

}  // namespace tallytree::storage
