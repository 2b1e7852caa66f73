#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>

#include "io/storage/disk_format.h"

namespace tallytree::storage {

// Writes and syncs a snapshot in the empty `file`. Calls `should_continue` after each synced record
// of about 1 MiB. Returns the file size, or nullopt if `should_continue` returned false.
// Precondition: header.piece_count == pieces.size().
[[nodiscard]] std::optional<std::uint64_t> write_snapshot_file(
    const File& file, RecordChain initial_chain, const SnapshotHeader& header,
    std::span<const SharedBytes> pieces, const std::function<bool()>& should_continue);

// Passes the snapshot to `visitor`, each piece after its checksum is verified. Returns nullopt if
// the file is truncated or corrupted; `visitor` then has no snapshot.
[[nodiscard]] std::optional<SnapshotHeader> read_snapshot_file(const std::filesystem::path& path,
                                                               RecordChain initial_chain,
                                                               raft::LogVisitor& visitor);

}  // namespace tallytree::storage
