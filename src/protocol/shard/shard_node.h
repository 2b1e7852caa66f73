#pragma once

#include <boost/utility/base_from_member.hpp>
#include <optional>

#include "protocol/replica/replica_node.h"
#include "protocol/shard/leader/shard_leader.h"
#include "protocol/shard/rate_controller.h"
#include "protocol/shard/run_backlog.h"

namespace tallytree {

// One replica of a shard. Its children are the top-level combiners, and its parent is the root.
class ShardNode final : private boost::base_from_member<ShardState>,
                        public ReplicaNode,
                        private UplinkHandler {
 public:
  ShardNode(const TreeConfig& config, const raft::ReplicaConfig& replica_config,
            Environment& environment, raft::LogStore& store, TimePoint now);

  void handle_connect(NodeId peer, TimePoint now) override;
  void handle_disconnect(NodeId peer, TimePoint now) override;
  void handle_frame(NodeId peer, ByteView frame, TimePoint now) override;
  [[nodiscard]] NodeStatus get_status() const override;
  void update_tree(const TreeConfig& config) override {
    shard_count_ = config.shard_count;
    root_.update_tree(config);
  }
  [[nodiscard]] std::uint64_t get_received_claim_count() const override { return claims_received_; }
  // Returns ServiceClock::get_degraded_time of the current term, or 0 on a follower.
  [[nodiscard]] Duration get_degraded_time() const {
    return leader_ ? leader_->get_degraded_time() : Duration();
  }
  // Returns the sum of ChangeReporter::get_timeout_count over the terms of this process.
  [[nodiscard]] std::uint64_t get_root_timeout_count() const {
    return past_root_timeout_count_ + (leader_ ? leader_->get_root_timeout_count() : 0);
  }

 private:
  void change_leadership(std::optional<raft::Term> term, TimePoint now) override;
  [[nodiscard]] TimePoint flush_role(TimePoint now) override;
  void handle_run(const ReceivedRun& run, TimePoint now) override;
  void measure_memory(TimePoint now);
  void start_deferred_runs(TimePoint now);
  // Returns false if the run is refused.
  bool start_run(const ReceivedRun& run, bool is_deferred, TimePoint now);
  void describe_neighbors(NeighborStatus& status, TimePoint now) override;
  // A shard submits no requests to its uplink.
  void handle_answer(const Origin& /*origin*/, ByteView /*request*/,
                     const Answer& /*answer*/) override {}
  void handle_sale_change(const SaleRecord& record) override;
  void handle_tour_change(const TourRecord& tour) override;
  void handle_root_messages(ByteView messages) override;

  ShardState& state_ = member;
  Environment& environment_;
  std::uint8_t shard_;
  std::uint8_t shard_count_;
  GroupSizes group_sizes_;
  Uplink root_;
  std::optional<ShardLeader> leader_;
  RunBacklog backlog_;
  RateController controller_;
  std::uint64_t claims_received_ = 0;
  std::uint64_t past_root_timeout_count_ = 0;
  TimePoint next_measurement_time_;
  // At the last measurement.
  bool was_serving_ = false;
};

}  // namespace tallytree
