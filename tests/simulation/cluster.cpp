#include "simulation/cluster.h"

#include <algorithm>
#include <functional>

#include "protocol/combiner/combiner.h"

namespace tallytree::simulation {
namespace {

// Covers a drain, a restart and the delay with which peers learn of a machine failure.
constexpr Duration kRecoveryTimeout = 10s;
constexpr Duration kHealthCheckInterval = 20ms;

class CombinerHost : public NodeHost {
 public:
  using NodeHost::NodeHost;

 private:
  [[nodiscard]] std::unique_ptr<ProtocolNode> create_node() override {
    return std::make_unique<Combiner>(get_config(), *this);
  }
};

bool has_leader(const Cluster::Group& group) {
  return std::any_of(group.begin(), group.end(), std::mem_fn(&ReplicaHost::is_leader));
}

}  // namespace

ReplicaHost& get_leader(const Cluster::Group& group) {
  const auto leader = std::ranges::find_if(group, &ReplicaHost::is_leader);
  require(leader != group.end(), "the group of {} has no leader", group.front()->get_id());
  return **leader;
}

raft::Term get_highest_term(const Cluster::Group& group) {
  raft::Term term = 0;
  for (const ReplicaHost* replica : group) {
    term = replica->is_alive() ? std::max(term, replica->get_status().replica->term) : term;
  }
  return term;
}

Cluster::Cluster(Context& context, const GatewayFactory& create_gateway)
    : context_(context),
      checker_(
          context, [this] { return get_wall_time(groups_.front()); },
          [this] { return get_shard_wall_time(); }),
      groups_(1 + context.scenario.nodes.front().shard_count) {
  context.sum_terms = [this] { return sum_terms(); };
  context.sum_root_terms = [this] { return sum_terms() - sum_shard_terms(); };
  for (const TreeConfig& config : context.scenario.nodes) {
    add_host(config, create_gateway);
  }
  for (const TreeConfig& config : context.scenario.nodes) {
    NodeHost& dialer = *hosts_by_id_.at(config.id);
    for (const NodeId peer : list_dialed_peers(config)) {
      NodeHost& acceptor = *hosts_by_id_.at(peer);
      links_.push_back(std::make_unique<Link>(context, dialer, acceptor));
      dialer.attach_link(peer, *links_.back(), 0);
      acceptor.attach_link(config.id, *links_.back(), 1);
    }
  }
}

void Cluster::add_host(const TreeConfig& config, const GatewayFactory& create_gateway) {
  std::unique_ptr<NodeHost>& host = hosts_by_id_[config.id];
  if (is_replica(config.id)) {
    auto replica = std::make_unique<ReplicaHost>(context_, config);
    groups_.at(config.id.role == Role::kRoot ? 0 : 1 + config.id.shard).push_back(replica.get());
    host = std::move(replica);
  } else if (config.id.role == Role::kCombiner) {
    host = std::make_unique<CombinerHost>(context_, config);
  } else if (auto other_gateway = create_gateway ? create_gateway(config) : nullptr) {
    host = std::move(other_gateway);
  } else {
    auto gateway = std::make_unique<GatewayHost>(context_, config, checker_);
    gateways_.push_back(gateway.get());
    host = std::move(gateway);
  }
  hosts_.push_back(host.get());
}

ReplicaHost& Cluster::add_clone(const ReplicaHost& original) {
  ReplicaHost& clone =
      *clones_.emplace_back(std::make_unique<ReplicaHost>(context_, original.get_config()));
  clone.share_links(original);
  clone.restore_disk(original.get_disk());
  return clone;
}

void Cluster::initialize_groups() {
  for (NodeHost* host : hosts_) {
    context_.scheduler.schedule_after(context_.random.draw_duration(0ns, 10ms),
                                      [host] { host->start_process(); });
  }
  const TrueTime deadline = context_.get_time() + kRecoveryTimeout;
  while (!std::all_of(groups_.begin(), groups_.end(), has_leader)) {
    require(context_.get_time() < deadline, "init elected no leader within {}", kRecoveryTimeout);
    context_.scheduler.run_for(kHealthCheckInterval);
    for (const Group& group : groups_) {
      for (ReplicaHost* replica : group) {
        replica->request_bootstrap();
      }
    }
  }
  wait_until_healthy();
}

std::uint64_t Cluster::sum_terms() const {
  std::uint64_t sum = 0;
  for (const Group& group : groups_) {
    sum += get_highest_term(group).get_value();
  }
  return sum;
}

std::uint64_t Cluster::sum_shard_terms() const {
  return sum_terms() - get_highest_term(groups_.front()).get_value();
}

std::uint64_t Cluster::compute_digest() const {
  std::uint64_t digest = 0;
  for (const auto& link : links_) {
    digest = 31 * digest + link->get_digest();
  }
  return digest;
}

void Cluster::wait_until_healthy() {
  const TrueTime deadline = context_.get_time() + kRecoveryTimeout;
  // The news of a leader passes up to three links, and each child polls its parent for it.
  const Scenario& scenario = context_.scenario;
  const Duration max_outage_delay = 3 * (kBusyHeartbeatInterval + 2 * scenario.max_network_latency +
                                         std::ranges::max(scenario.zone_round_trips));
  const auto has_outage = [](const GatewayHost* host) { return host->get_status().has_outage; };
  for (TrueTime problem_time = context_.get_time();;) {
    if (const std::string problem = describe_health_problem(); !problem.empty()) {
      problem_time = context_.get_time();
      require(problem_time < deadline, "no recovery within {}: {}", kRecoveryTimeout, problem);
    } else if (std::ranges::any_of(gateways_, has_outage)) {
      require(context_.get_time() - problem_time <= max_outage_delay,
              "a gateway has not heard of a leader {} after the recovery", max_outage_delay);
    } else {
      return;
    }
    context_.scheduler.run_for(kHealthCheckInterval);
  }
}

std::string Cluster::describe_health_problem() const {
  for (const NodeHost* host : hosts_) {
    if (!host->is_running() || host->is_draining() || !host->get_status().is_ready) {
      return fmt::format("{} is not ready", host->get_id());
    }
  }
  for (const Group& group : groups_) {
    if (!has_leader(group) ||
        !std::all_of(group.begin(), group.end(), std::mem_fn(&ReplicaHost::has_recovered))) {
      return fmt::format("the group of {} lacks a leader or a replica", group.front()->get_id());
    }
  }
  for (const auto& link : links_) {
    if (!link->is_connected()) {
      return fmt::format("{} is not connected to {}", link->get_node_id(0), link->get_node_id(1));
    }
  }
  return {};
}

WallTime Cluster::get_shard_wall_time() const {
  WallTime wall_time = 0;
  for (std::size_t index = 1; index < groups_.size(); ++index) {
    wall_time = std::max(wall_time, get_wall_time(groups_[index]));
  }
  return wall_time;
}

WallTime Cluster::get_wall_time(const Group& group) const {
  std::vector<WallTime> wall_times;
  for (const ReplicaHost* replica : group) {
    wall_times.push_back(replica->get_max_wall_time());
    for (const auto& clone : clones_) {
      if (clone->get_id() == replica->get_id()) {
        wall_times.back() = std::max(wall_times.back(), clone->get_max_wall_time());
      }
    }
  }
  std::sort(wall_times.begin(), wall_times.end());
  return wall_times.at(wall_times.size() / 2);
}

}  // namespace tallytree::simulation
