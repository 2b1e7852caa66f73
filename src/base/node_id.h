#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tallytree {

enum class Role : std::uint8_t { kRoot, kShard, kCombiner, kGateway };

// A Raft group has one of these two sizes.
inline constexpr std::uint32_t kDefaultReplicaCount = 3;
inline constexpr std::uint32_t kMaxReplicaCount = 5;
inline constexpr std::uint32_t kMaxShardCount = 63;

// The number of replicas of the root, and of each shard.
struct GroupSizes {
  std::uint32_t root = kDefaultReplicaCount;
  std::uint32_t shard = kDefaultReplicaCount;

  [[nodiscard]] std::uint32_t get_size(Role role) const {
    return role == Role::kRoot ? root : shard;
  }

  friend bool operator==(const GroupSizes&, const GroupSizes&) = default;
};

[[nodiscard]] inline bool is_valid_group_size(std::uint32_t replica_count) {
  return replica_count == kDefaultReplicaCount || replica_count == kMaxReplicaCount;
}

// Identifies a node. The text forms are root-R, shard-S-R, combiner-N and gateway-N, all from 0.
struct NodeId {
  Role role = Role::kRoot;
  std::uint8_t shard = 0;   // 0 unless role is kShard.
  std::uint16_t index = 0;  // The replica index R, or the node index N.

  friend bool operator==(const NodeId&, const NodeId&) = default;
  friend std::strong_ordering operator<=>(const NodeId&, const NodeId&) = default;
};

[[nodiscard]] inline bool is_replica(NodeId id) { return id.role <= Role::kShard; }
[[nodiscard]] inline bool is_same_group(NodeId left, NodeId right) {
  return is_replica(left) && left.role == right.role && left.shard == right.shard;
}

[[nodiscard]] std::string_view format_role(Role role);
[[nodiscard]] std::string format_node_id(NodeId id);
// Returns nullopt unless `text` is exactly what format_node_id returns for a valid id.
[[nodiscard]] std::optional<NodeId> parse_node_id(std::string_view text);

}  // namespace tallytree
