#include "base/node_id.h"

#include <fmt/core.h>

#include <array>
#include <charconv>

namespace tallytree {

std::string_view format_role(Role role) {
  constexpr std::array<std::string_view, 4> kNames = {"root", "shard", "combiner", "gateway"};
  return kNames.at(static_cast<std::size_t>(role));
}

std::string format_node_id(NodeId id) {
  return id.role == Role::kShard ? fmt::format("shard-{}-{}", id.shard, id.index)
                                 : fmt::format("{}-{}", format_role(id.role), id.index);
}

std::optional<NodeId> parse_node_id(std::string_view text) {
  const char* const end = text.data() + text.size();
  for (const Role role : {Role::kRoot, Role::kShard, Role::kCombiner, Role::kGateway}) {
    NodeId id{.role = role};
    if (role == Role::kShard) {
      std::from_chars(text.data() + (text.find('-') + 1), end, id.shard);
    }
    std::from_chars(text.data() + (text.rfind('-') + 1), end, id.index);
    const bool is_in_range =
        id.shard < kMaxShardCount && (!is_replica(id) || id.index < kMaxReplicaCount);
    if (is_in_range && format_node_id(id) == text) {
      return id;
    }
  }
  return std::nullopt;
}

}  // namespace tallytree
