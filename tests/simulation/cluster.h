#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "simulation/checker.h"
#include "simulation/gateway_host.h"
#include "simulation/replica_host.h"

namespace tallytree::simulation {

// Owns the scenario's hosts and the links between them.
class Cluster {
 public:
  using Group = std::vector<ReplicaHost*>;

  // Returns the host of a gateway that get_gateways omits, or nullptr for a GatewayHost.
  using GatewayFactory = std::function<std::unique_ptr<NodeHost>(const TreeConfig&)>;

  explicit Cluster(Context& context, const GatewayFactory& create_gateway = {});

  // Starts every node and creates the Raft groups, as `tallytree init` does.
  void initialize_groups();
  // Runs until every node is ready and connected and every group has a leader, of which every
  // gateway has heard.
  void wait_until_healthy();
  // Returns a stopped host with the id of `original` and a copy of its disk. It is in no list.
  [[nodiscard]] ReplicaHost& add_clone(const ReplicaHost& original);

  // Precondition: every replica is alive.
  [[nodiscard]] std::uint64_t sum_terms() const;
  [[nodiscard]] std::uint64_t sum_shard_terms() const;
  // Returns a hash of every delivered frame and its time.
  [[nodiscard]] std::uint64_t compute_digest() const;
  [[nodiscard]] Checker& get_checker() { return checker_; }
  [[nodiscard]] const std::vector<NodeHost*>& get_hosts() const { return hosts_; }
  [[nodiscard]] const std::vector<GatewayHost*>& get_gateways() const { return gateways_; }
  // The root is first.
  [[nodiscard]] const std::vector<Group>& get_groups() const { return groups_; }
  [[nodiscard]] const std::vector<std::unique_ptr<Link>>& get_links() const { return links_; }

 private:
  void add_host(const TreeConfig& config, const GatewayFactory& create_gateway);
  // Returns an empty string if the cluster is healthy.
  [[nodiscard]] std::string describe_health_problem() const;
  // Returns the highest wall time that two replicas of `group` have read.
  [[nodiscard]] WallTime get_wall_time(const Group& group) const;
  [[nodiscard]] WallTime get_shard_wall_time() const;

  Context& context_;
  Checker checker_;
  std::map<NodeId, std::unique_ptr<NodeHost>> hosts_by_id_;
  std::vector<std::unique_ptr<ReplicaHost>> clones_;
  std::vector<NodeHost*> hosts_;
  std::vector<GatewayHost*> gateways_;
  std::vector<Group> groups_;
  std::vector<std::unique_ptr<Link>> links_;
};

// Throws Violation if `group` has no leader.
[[nodiscard]] ReplicaHost& get_leader(const Cluster::Group& group);
// Precondition: every replica of `group` is alive.
[[nodiscard]] raft::Term get_highest_term(const Cluster::Group& group);

}  // namespace tallytree::simulation
