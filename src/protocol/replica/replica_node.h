#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/raft/replica.h"
#include "protocol/replica/child_relay.h"
#include "protocol/replica/leader_policy.h"
#include "protocol/replica/state_memory.h"
#include "protocol/tree/downlink.h"

namespace tallytree {

// What root and shard replicas share: a Raft member that serves combiners while it leads.
class ReplicaNode : public ProtocolNode, protected DownlinkHandler {
 public:
  // Creates the group if all its replicas are empty.
  void request_bootstrap(TimePoint now);
  // Proposes the shard count of new and of movable sales, which get_status shows once it has
  // committed. Returns the reason if this replica cannot do that now. `shard_count` is at least 1,
  // and `actor` names the admin token for the audit log.
  [[nodiscard]] virtual std::optional<std::string> request_shard_count(std::uint8_t /*shard_count*/,
                                                                       std::string_view /*actor*/) {
    return "the replica does not lead the root";
  }
  // See LeaderPolicy::enable_balancing. `monitor` must outlive this node.
  void enable_balancing(const HostMonitor& monitor, TimePoint now) {
    leader_policy_.enable_balancing(monitor, now);
  }
  void set_ranks(const raft::GroupRanks& ranks) { replica_.set_ranks(ranks); }
  // `check` returns whether this replica is at its memory budget. Every flush calls it.
  void set_memory_check(std::function<bool()> check) { is_memory_full_ = std::move(check); }
  // A shard calls `handler` periodically. It returns the unused part of this replica's budget.
  void set_memory_handler(MemoryHandler handler) { memory_handler_ = std::move(handler); }

  void handle_connect(NodeId peer, TimePoint now) override;
  void handle_disconnect(NodeId peer, TimePoint now) override;
  void handle_frame(NodeId peer, ByteView frame, TimePoint now) override;
  [[nodiscard]] TimePoint flush(TimePoint now) override;
  [[nodiscard]] Incarnation get_incarnation(NodeId id) const override {
    return replica_.get_incarnation(id);
  }
  void observe_own_incarnation(Incarnation incarnation, TimePoint now) override;
  [[nodiscard]] bool is_leader() const override { return leader_term_.has_value(); }
  void begin_drain(TimePoint now) override;
  [[nodiscard]] bool is_drained() const override { return replica_.is_drained(); }
  [[nodiscard]] NodeStatus get_status() const override;
  // Returns true on a root replica whose log records that its group has lost commits.
  [[nodiscard]] virtual bool has_lost_commits() const { return false; }
  // Returns how often this process has become the leader.
  [[nodiscard]] std::uint64_t get_won_election_count() const { return won_election_count_; }
  [[nodiscard]] std::vector<NodeId> list_unhealthy_followers() const {
    return replica_.list_unhealthy_followers();
  }

 protected:
  ReplicaNode(const raft::ReplicaConfig& config, Environment& environment, raft::LogStore& store,
              raft::StateMachine& state_machine, TimePoint now);

  [[nodiscard]] raft::Replica& get_replica() { return replica_; }
  [[nodiscard]] Downlink& get_combiners() { return combiners_; }
  // Returns the unused part of this replica's budget, which its leader then learns.
  std::uint64_t report_memory(const StateMemory& memory) {
    memory_headroom_ = memory_handler_(memory);
    return memory_headroom_;
  }
  // Returns true if this replica reaches a majority of its group.
  [[nodiscard]] bool has_quorum() const { return prober_.has_quorum(); }
  // Returns whether this replica, or a follower that it leads, is at its memory budget.
  [[nodiscard]] bool is_group_memory_full(TimePoint now) const {
    return is_memory_full_() || has_full_follower(replica_, now);
  }

  // Called when this replica starts or stops leading; `term` is nullopt if it no longer leads.
  virtual void change_leadership(std::optional<raft::Term> term, TimePoint now) = 0;
  // Proposes entries and sends to everything but the Raft peers.
  [[nodiscard]] virtual TimePoint flush_role(TimePoint now) = 0;
  // Adds the links to the root or to the shards.
  virtual void describe_neighbors(NeighborStatus& status, TimePoint now) = 0;

  [[nodiscard]] ClaimTracer& get_tracer() { return tracer_; }

 private:
  // Follows every call that can change the Raft state.
  void observe_leadership(TimePoint now);
  [[nodiscard]] TimePoint flush_leader_policy(TimePoint now);

  NodeId id_;
  ClaimTracer tracer_;
  raft::Replica replica_;
  TunnelTable tunnels_;
  Downlink combiners_;
  ChildRelay relay_;
  PeerProber prober_;
  LeaderPolicy leader_policy_{replica_};
  std::optional<raft::Term> leader_term_;
  std::uint64_t won_election_count_ = 0;
  std::function<bool()> is_memory_full_ = [] { return false; };
  std::uint64_t memory_headroom_ = UINT64_MAX;
  MemoryHandler memory_handler_ = [](const StateMemory& /*memory*/) { return UINT64_MAX; };
};

}  // namespace tallytree
