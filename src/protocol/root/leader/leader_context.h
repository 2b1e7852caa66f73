#pragma once

#include <algorithm>

#include "protocol/raft/replica.h"
#include "protocol/root/leader/grant_sampler.h"
#include "protocol/root/state/root_state.h"
#include "protocol/storage/root_commands.h"
#include "protocol/tree/downlink.h"

namespace tallytree {

// The shard counts of a root replica's configuration.
struct ShardCounts {
  // Returns the shard count of a new sale.
  [[nodiscard]] std::uint8_t select_new_count(const RootState& state) const {
    return std::min(configured, state.get_shard_count() != 0 ? state.get_shard_count() : initial);
  }

  std::uint8_t configured = 0;
  // At the start of the process. A reload can add shards that do not run yet.
  std::uint8_t initial = 0;
};

// What the parts of a RootLeader share. The references outlive the leader.
struct RootLeaderContext {
  // NOLINTNEXTLINE(modernize-use-nodiscard): few callers wait for the entry.
  raft::LogIndex propose_command(const root_format::Command& command) const {
    return replica.propose_command(root_format::encode_command(command));
  }

  Environment& environment;
  raft::Replica& replica;
  RootState& state;
  Downlink& combiners;
  Downlink& shards;
  GrantSampler& grants;
  const ShardCounts& shard_counts;
  TimePoint process_start_time;
};

}  // namespace tallytree
