#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "protocol/replica/replica_node.h"
#include "protocol/tree/tree_config.h"
#include "support/memory_log_store.h"

namespace tallytree::bench {

// Runs one ProtocolNode on virtual time without faults, and measures its CPU time. Not thread-safe.
class VirtualHost final : public Environment {
 public:
  using NodeFactory = std::function<std::unique_ptr<ProtocolNode>(const TreeConfig&, Environment&)>;

  // `now` must outlive this object. Without `create_node`, it runs the node of config.id's role.
  VirtualHost(const TreeConfig& config, const TimePoint& now, std::uint64_t seed,
              const NodeFactory& create_node = {});

  [[nodiscard]] const TreeConfig& get_config() const { return config_; }
  [[nodiscard]] ProtocolNode& get_node() { return *node_; }
  // Returns nullptr on a gateway or a combiner.
  [[nodiscard]] ReplicaNode* find_replica() { return dynamic_cast<ReplicaNode*>(node_.get()); }
  // Returns the CPU time since the previous call.
  Duration take_cpu_time() { return std::exchange(cpu_time_, {}); }
  // Returns the node's current role, such as "shard_leader". Later steps run under that thread
  // name.
  const std::string& update_role_name();

  void connect_peer(VirtualHost& peer);
  // If a frame, a completed write or a deadline is due: handles it, calls `handle_clients` unless
  // that is empty, and flushes the node.
  void run_step(const std::function<void()>& handle_clients);
  void request_step() { deadline_ = now_; }

  void send_frame(NodeId peer, ByteView frame) override;
  [[nodiscard]] bool is_writable(NodeId /*peer*/) const override { return true; }
  [[nodiscard]] WallTime get_wall_time() const override { return now_.time_since_epoch() / 1us; }
  [[nodiscard]] std::uint64_t generate_random() override { return random_(); }

 private:
  TreeConfig config_;
  const TimePoint& now_;
  std::mt19937_64 random_;
  raft::MemoryLogStore store_;
  std::unique_ptr<ProtocolNode> node_;
  std::map<NodeId, VirtualHost*> peers_;
  std::vector<std::pair<NodeId, Bytes>> received_frames_;
  TimePoint deadline_;
  // The running sync covers the writes up to syncing_write_.
  TimePoint sync_end_time_ = kNever;
  raft::WriteNumber syncing_write_ = 0;
  Duration cpu_time_{};
  std::string role_name_ = "setup";
};

}  // namespace tallytree::bench
