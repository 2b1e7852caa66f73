#pragma once

#include <spdlog/spdlog.h>

#include <array>
#include <cstdint>
#include <functional>
#include <random>
#include <vector>

#include "protocol/wire/protocol_node.h"

namespace tallytree::raft {

using ReplicaIndex = std::size_t;

[[nodiscard]] inline NodeId make_replica_id(ReplicaIndex index) {
  return {.role = Role::kRoot, .index = static_cast<std::uint16_t>(index)};
}

// For a group of three.
[[nodiscard]] inline std::array<ReplicaIndex, 2> get_peers(ReplicaIndex index) {
  return {(index + 1) % kDefaultReplicaCount, (index + 2) % kDefaultReplicaCount};
}

[[nodiscard]] inline std::vector<ReplicaIndex> list_peers(ReplicaIndex index,
                                                          std::size_t replica_count) {
  std::vector<ReplicaIndex> peers;
  for (std::size_t offset = 1; offset < replica_count; ++offset) {
    peers.push_back((index + offset) % replica_count);
  }
  return peers;
}

// Passes frames to a callback. It also turns off the replicas' log.
class TestEnvironment final : public Environment {
 public:
  explicit TestEnvironment(std::uint64_t seed) : random_(seed) {
    spdlog::set_level(spdlog::level::critical);
  }

  void send_frame(NodeId peer, ByteView frame) override { frame_handler(peer.index, frame); }
  [[nodiscard]] bool is_writable(NodeId peer) const override { return !has_backlog.at(peer.index); }
  [[nodiscard]] WallTime get_wall_time() const override { return wall_time; }
  [[nodiscard]] CpuUsage read_cpu_usage() override { return cpu_usage; }
  void close_connections() override { are_connections_closed = true; }
  [[nodiscard]] std::uint64_t generate_random() override { return random_(); }

  std::function<void(ReplicaIndex, ByteView)> frame_handler;
  std::array<bool, kMaxReplicaCount> has_backlog{};
  WallTime wall_time = 0;
  CpuUsage cpu_usage;
  bool are_connections_closed = false;

 private:
  std::mt19937_64 random_;
};

}  // namespace tallytree::raft
