#include "scripted_node.h"

#include <algorithm>

#include "fuzzer.h"
#include "protocol/combiner/combiner.h"
#include "protocol/raft/messages.h"
#include "protocol/root/root_node.h"
#include "protocol/shard/shard_node.h"
#include "protocol/wire/codec.h"

namespace tallytree::fuzz {
namespace {

bool is_dialing(const TreeConfig& dialer, NodeId peer) {
  const std::vector<NodeId> peers = list_dialed_peers(dialer);
  return std::find(peers.begin(), peers.end(), peer) != peers.end();
}

// Returns true if the Raft frame carries a command or a part of a snapshot.
bool has_state_machine_input(ByteView frame) {
  const std::optional<raft::Append> append = raft::decode_frame(frame).append;
  return append && (append->snapshot ||
                    std::any_of(append->entries.begin(), append->entries.end(),
                                [](const auto& entry) { return !entry.command.empty(); }));
}

}  // namespace

const std::vector<TreeConfig>& get_cluster() {
  static const std::vector<TreeConfig> kCluster = {
      {{Role::kRoot, 0, 0}},
      {{Role::kRoot, 0, 1}},
      {{Role::kRoot, 0, 2}},
      {{Role::kShard, 0, 0}},
      {{Role::kShard, 0, 1}},
      {{Role::kShard, 0, 2}},
      {{Role::kCombiner, 0, 0}},
      {{Role::kCombiner, 0, 1}, {{Role::kCombiner, 0, 0}}},
      {{Role::kGateway, 0, 0}, {{Role::kCombiner, 0, 1}, {Role::kCombiner, 0, 0}}}};
  return kCluster;
}

std::uint8_t get_node_index(NodeId id) {
  std::uint8_t index = 0;
  while (get_cluster().at(index).id != id) {
    ++index;
  }
  return index;
}

ScriptedNode::ScriptedNode(const TreeConfig& config)
    : config_(config),
      random_state_(get_node_index(config.id)),
      is_connected_(get_cluster().size()) {
  // A follower that misses any entry gets a snapshot.
  const raft::ReplicaConfig replica_config{
      .id = config.id, .retained_log_size = 1, .compaction_slack_size = 1};
  Environment& environment = *this;
  if (config.id.role == Role::kRoot) {
    node_ = std::make_unique<RootNode>(config, replica_config, environment, store_, now_);
  } else if (config.id.role == Role::kShard) {
    node_ = std::make_unique<ShardNode>(config, replica_config, environment, store_, now_);
  } else if (config.id.role == Role::kCombiner) {
    node_ = std::make_unique<Combiner>(config, environment);
  } else {
    auto gateway = std::make_unique<Gateway>(config, environment);
    gateway->set_client_handler(*this);
    node_ = std::move(gateway);
  }
}

bool ScriptedNode::apply_event(ByteView event) {
  if (event.size() < 2) {
    return true;
  }
  const auto kind = static_cast<EventKind>(static_cast<std::uint8_t>(event[0]) %
                                           static_cast<int>(EventKind::kCount));
  const auto argument = static_cast<std::uint8_t>(event[1]);
  if (kind == EventKind::kTick) {
    return advance_time(argument * 1ms);
  }
  if (kind == EventKind::kBootstrap) {
    if (auto* replica = dynamic_cast<ReplicaNode*>(node_.get())) {
      replica->request_bootstrap(now_);
    }
  } else if (kind == EventKind::kClientRequest) {
    submit_request(argument % kClientRequestCount);
  } else {
    apply_peer_event(kind, argument % get_cluster().size(), event.substr(2));
  }
  return true;
}

bool ScriptedNode::advance_time(Duration duration) {
  now_ += duration;
  store_.complete_all_writes();
  store_.complete_compaction();
  // A replica can only stop if its own group's leader commits an invalid entry.
  try {
    static_cast<void>(node_->flush(now_));
  } catch (const DecodeError&) {
    if (!has_received_state_machine_input_) {
      throw;
    }
    return false;
  } catch (const InvariantViolation&) {
    if (!has_received_state_machine_input_) {
      throw;
    }
    return false;
  }
  static_cast<void>(node_->get_status());
  return true;
}

void ScriptedNode::apply_peer_event(EventKind kind, std::size_t peer_index, ByteView frame) {
  const TreeConfig& peer = get_cluster()[peer_index];
  if (!is_connected_[peer_index]) {
    if (kind == EventKind::kConnect &&
        (is_dialing(config_, peer.id) || is_dialing(peer, config_.id))) {
      is_connected_[peer_index] = true;
      node_->handle_connect(peer.id, now_);
    }
    return;
  }
  if (kind == EventKind::kFrame) {
    try {
      node_->handle_frame(peer.id, copy_exactly(frame).view, now_);
      if (is_same_group(peer.id, config_.id) && has_state_machine_input(frame)) {
        has_received_state_machine_input_ = true;
      }
    } catch (const DecodeError&) {
      kind = EventKind::kDisconnect;
    }
  }
  if (kind == EventKind::kDisconnect) {
    is_connected_[peer_index] = false;
    node_->handle_disconnect(peer.id, now_);
  }
}

void ScriptedNode::submit_request(std::uint8_t request_index) {
  auto* gateway = dynamic_cast<Gateway*>(node_.get());
  if (gateway == nullptr) {
    return;
  }
  using Batch = std::pair<KeyAction, std::vector<BatchElement>>;
  static const std::array<std::variant<Batch, Operation>, kClientRequestCount> kRequests = {
      CreateSale{"s", {.capacity = 6, .max_quantity = 2}, "admin"},
      Batch{KeyAction::kClaim, {{"s", "a"}}}, Batch{KeyAction::kClaim, {{"s", "b", 2}}},
      Batch{KeyAction::kClaim, {{"s", "a"}, {"s", "a", 2}, {"s", "f", 3}, {"unknown", "a"}}},
      ReadSale{"s"}, ControlSale{"s", SaleAction::kPause, "admin"},
      ControlSale{"s", SaleAction::kResume, "admin"},
      Batch{KeyAction::kLookUp, {{"s", "a"}, {"s", "b"}, {"s", "f"}}}, VoidKey{"s", "b", "admin"},
      // The sale sells out in this batch.
      Batch{KeyAction::kClaim, {{"s", "c", 2}, {"s", "d", 2}, {"s", "e", 2}}},
      Batch{KeyAction::kConfirm, {{"s", "a"}, {"s", "c"}}},
      Batch{KeyAction::kClaim, {{"s", "e", 1}}}, ListSeats{"s", 0, 10, false}, ListSales{},
      ResolveSale{"unknown"}, ControlSale{"s", SaleAction::kDelete, "admin"}};
  const RequestToken token = is_completed_.size();
  if (const auto* batch = std::get_if<Batch>(&kRequests[request_index])) {
    is_completed_.resize(token + batch->second.size());
    gateway->submit_batch(token, {batch->first, batch->second}, now_);
  } else {
    is_completed_.push_back(false);
    gateway->submit_operation(token, std::get<Operation>(kRequests[request_index]), now_);
  }
}

std::uint64_t ScriptedNode::generate_random() {
  // Knuth's MMIX linear congruential generator.
  return random_state_ = random_state_ * 6364136223846793005U + 1442695040888963407U;
}

void ScriptedNode::complete_claim(RequestToken token, const ClaimResult& result) {
  TALLYTREE_ASSERT(!is_completed_.at(token) && result.status <= Status::kUnavailable);
  is_completed_[token] = true;
  if (result.status == Status::kGranted) {
    const bool is_written = ++grant_count_ % 2 == 1;
    dynamic_cast<Gateway&>(*node_).report_delivery(result.delivery, is_written);
  }
}

void ScriptedNode::complete_operation(RequestToken token, const OperationResult& result) {
  TALLYTREE_ASSERT(!is_completed_.at(token) && result.status <= Status::kUnavailable);
  is_completed_[token] = true;
}

}  // namespace tallytree::fuzz
