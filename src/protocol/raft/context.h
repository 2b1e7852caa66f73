#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>

#include "protocol/raft/cpu_meter.h"
#include "protocol/raft/log_writer.h"
#include "protocol/raft/replica_config.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree::raft {

// Identifies one of the other replicas of the group, from 0.
using PeerIndex = std::size_t;
inline constexpr std::size_t kMaxPeerCount = kMaxReplicaCount - 1;
// The send time of a message that waits for nothing but the pacer.
inline constexpr TimePoint kImmediately = TimePoint::min();

// One value for each peer, or for some of them.
template <class T>
using PeerVector = boost::container::static_vector<T, kMaxPeerCount>;

// Returns the highest value that `count` of `values` reach in the order `is_less`.
template <class T, class Compare = std::less<>>
[[nodiscard]] T select_reached_value(PeerVector<T> values, std::size_t count,
                                     Compare is_less = {}) {
  for (; count > 1; --count) {
    values.erase(std::max_element(values.begin(), values.end(), is_less));
  }
  return *std::max_element(values.begin(), values.end(), is_less);
}

// The parts of a Replica that its components share. The Replica owns it and outlives them.
struct Context {
  const ReplicaConfig& config;
  Environment& environment;
  StateMachine& state_machine;
  Log& log;
  LogWriter& writer;
  const CpuMeter& cpu_meter;
};

[[nodiscard]] inline std::size_t get_peer_count(const ReplicaConfig& config) {
  return config.replica_count - 1;
}

// Returns the number of peers that complete a majority with this replica.
[[nodiscard]] inline std::size_t get_quorum_peer_count(const ReplicaConfig& config) {
  return config.replica_count / 2;
}

// Returns the number of peers that are a majority without this replica.
[[nodiscard]] inline std::size_t get_majority_size(const ReplicaConfig& config) {
  return config.replica_count / 2 + 1;
}

[[nodiscard]] inline std::uint8_t get_own_replica_index(const ReplicaConfig& config) {
  return static_cast<std::uint8_t>(config.id.index);
}

[[nodiscard]] inline std::uint8_t get_replica_index(const ReplicaConfig& config, PeerIndex peer) {
  return static_cast<std::uint8_t>(peer < config.id.index ? peer : peer + 1);
}

}  // namespace tallytree::raft
