#pragma once

#include <cstdint>

#include "base/node_id.h"
#include "base/time.h"
#include "protocol/raft/memory_account.h"
#include "protocol/raft/replica_rank.h"
#include "protocol/wire/timing.h"

namespace tallytree::raft {

struct ReplicaConfig {
  NodeId id;
  // The size of the group: 3 or 5.
  std::uint32_t replica_count = kDefaultReplicaCount;
  // The pacing interval of frames to each peer, of every kind.
  Duration frame_interval = kRaftInterval;
  // A follower that the quorum does not need gets entries at most this often, which saves a third
  // of the syncs. Each commit then depends on the other followers, for up to this time, so it
  // pays only if replicas share a disk. See journal/shared-disk.md.
  Duration trailing_interval{};
  // The period of a lagging follower's budget; see CatchUpPacer.
  Duration catch_up_interval{};
  // A replica keeps this many bytes of applied entries in memory for slow followers.
  std::uint64_t retained_log_size = std::uint64_t{16} << 20U;
  // Compaction starts when the stored size exceeds twice the snapshot estimate plus this size.
  std::uint64_t compaction_slack_size = std::uint64_t{64} << 20U;
  // A frame, and the entries applied by one call, end with the first entry that reaches this size.
  std::uint64_t batch_size = std::uint64_t{1} << 20U;
  // The leader stops sending to a follower that has this many unacknowledged bytes.
  std::uint64_t window_size = std::uint64_t{8} << 20U;
  // Must outlive the replica. Without one, memory is unlimited.
  MemoryAccount* memory_account = nullptr;
  // Of two candidates with equal logs, the one with the lower position wins, and then the one with
  // the lower replica index.
  GroupRanks ranks{};
  // The network's round trip to the farthest peer. It extends window_size, and every timeout that
  // awaits a peer's response.
  Duration round_trip{};
};

}  // namespace tallytree::raft
