#include "single_owner/frame_filter.h"

#include <algorithm>

namespace tallytree::experiments {
namespace {

constexpr std::uint16_t kFirstAliasIndex = 65'000;

}  // namespace

std::vector<NodeId> list_replicas(Role role) {
  std::vector<NodeId> replicas;
  for (std::uint16_t index = 0; index < kDefaultReplicaCount; ++index) {
    replicas.push_back({role, 0, index});
  }
  return replicas;
}

FilteredEnvironment::FilteredEnvironment(Environment& environment, FrameFilter filter,
                                         const std::optional<TreeConfig>& config, Role owner_role)
    : environment_(environment),
      filter_(std::move(filter)),
      config_(config.value_or(TreeConfig())),
      owner_role_(owner_role) {
  if (config && config_.parents.empty()) {
    config_.routing = Routing::kTree;
    for (const NodeId replica : list_replicas(owner_role)) {
      config_.parents.push_back(get_alias(replica));
    }
  }
}

NodeId FilteredEnvironment::get_alias(NodeId peer) {
  return is_replica(peer)
             ? NodeId{Role::kCombiner, 0, static_cast<std::uint16_t>(kFirstAliasIndex + peer.index)}
             : peer;
}

bool FilteredEnvironment::is_alias(NodeId peer) { return peer.index >= kFirstAliasIndex; }

NodeId FilteredEnvironment::resolve_alias(NodeId peer) const {
  return is_alias(peer)
             ? NodeId{owner_role_, 0, static_cast<std::uint16_t>(peer.index - kFirstAliasIndex)}
             : peer;
}

ByteView FilteredEnvironment::filter_received_frame(NodeId peer, ByteView frame) {
  if (!filter_.restore_upward || is_replica(peer) || is_parent(peer)) {
    return frame;
  }
  restored_frame_.clear();
  filter_.restore_upward(frame, restored_frame_);
  return restored_frame_;
}

void FilteredEnvironment::send_frame(NodeId peer, ByteView frame) {
  const auto& rewrite = is_parent(peer) ? filter_.send_upward : filter_.send_downward;
  const auto send = [this, destination = resolve_alias(peer)](ByteView output) {
    environment_.send_frame(destination, output);
  };
  if (rewrite && !is_replica(peer)) {
    rewrite(frame, send);
  } else {
    send(frame);
  }
}

bool FilteredEnvironment::is_writable(NodeId peer) const {
  return environment_.is_writable(resolve_alias(peer));
}

bool FilteredEnvironment::is_parent(NodeId peer) const {
  return std::find(config_.parents.begin(), config_.parents.end(), peer) != config_.parents.end();
}

}  // namespace tallytree::experiments
