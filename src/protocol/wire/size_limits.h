// The bounds on log entries, on the messages between a shard and the root, and on pages.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tallytree {

// No larger command has ever been replicated, because a frame of 0.3.0 had at most this size.
inline constexpr std::size_t kMaxCommandSize = std::size_t{64} << 20U;
// Holds the largest command behind the ReplicaConfig::batch_size bytes that may precede it.
inline constexpr std::size_t kMaxFrameSize = kMaxCommandSize + (std::size_t{2} << 20U);

// Each limit is checked where the data is produced, before the next piece is added. The simulator
// scales them down.
struct SizeLimits {
  // A shard leader starts another log entry at this many bytes.
  std::size_t entry_size = std::size_t{1} << 20U;
  // A session starts no further run of returns or assignments while this many are in flight in that
  // direction, over all sales.
  std::uint64_t session_item_count = 32'768;
  // A gateway requests this many bytes of seat rows at a time, from all shards together. They delay
  // the answers to claims on their links.
  std::uint32_t page_step_size = 512U << 10U;
  // For one PageRequest, a shard examines at most this many ledger indexes, and as many offers.
  std::uint32_t page_scan_count = 131'072;
  // The records of a shard's ChangeJournal, of 32 bytes each.
  std::uint32_t journal_capacity = std::uint32_t{1} << 22U;
  // For one JournalRequest, a shard examines about this many records and keys at most.
  std::uint32_t journal_scan_count = 16'384;
};

}  // namespace tallytree
