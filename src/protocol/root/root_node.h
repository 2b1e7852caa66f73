#pragma once

#include <boost/utility/base_from_member.hpp>
#include <optional>

#include "protocol/replica/replica_node.h"
#include "protocol/root/leader/grant_sampler.h"
#include "protocol/root/leader/root_leader.h"
#include "protocol/tree/tree_config.h"

namespace tallytree {

// One replica of the root. Its children are the top-level combiners and the shard replicas.
class RootNode final : private boost::base_from_member<RootState>, public ReplicaNode {
 public:
  RootNode(const TreeConfig& config, const raft::ReplicaConfig& replica_config,
           Environment& environment, raft::LogStore& store, TimePoint now);

  void handle_connect(NodeId peer, TimePoint now) override;
  void handle_disconnect(NodeId peer, TimePoint now) override;
  void handle_frame(NodeId peer, ByteView frame, TimePoint now) override;
  [[nodiscard]] NodeStatus get_status() const override;
  void update_tree(const TreeConfig& config) override {
    shard_counts_.configured = config.shard_count;
  }
  [[nodiscard]] std::optional<std::string> request_shard_count(std::uint8_t shard_count,
                                                               std::string_view actor) override;
  [[nodiscard]] bool has_lost_commits() const override { return state_.has_lost_commits(); }
  void visit_sale_summaries(const SaleVisitor& visit) const override;

 private:
  void change_leadership(std::optional<raft::Term> term, TimePoint now) override;
  [[nodiscard]] TimePoint flush_role(TimePoint now) override;
  void handle_run(const ReceivedRun& run, TimePoint now) override;
  void describe_neighbors(NeighborStatus& status, TimePoint now) override;
  void handle_messages(NodeId child, LinkKey link, ByteView messages, TimePoint now) override;

  RootState& state_ = member;
  Environment& environment_;
  ShardCounts shard_counts_;
  GroupSizes group_sizes_;
  TimePoint start_time_;
  Downlink shards_;
  GrantSampler grant_sampler_;
  std::optional<RootLeader> leader_;
};

}  // namespace tallytree
