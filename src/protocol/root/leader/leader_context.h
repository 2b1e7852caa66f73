#pragma once

#include "protocol/raft/replica.h"
#include "protocol/root/leader/grant_sampler.h"
#include "protocol/root/state/root_state.h"
#include "protocol/storage/root_commands.h"
#include "protocol/tree/downlink.h"

namespace tallytree {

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
  // The number of shards that a new sale uses.
  std::uint8_t shard_count;
  TimePoint process_start_time;
};

}  // namespace tallytree
