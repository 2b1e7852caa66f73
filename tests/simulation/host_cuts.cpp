#include "simulation/host_cuts.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace tallytree::simulation {
namespace {

constexpr Duration kAlarmTimeout = 2s;
constexpr Duration kSettleDuration = 6s;
constexpr Duration kStableDuration = 4s;
constexpr Duration kLossSettleDuration = 20s;
constexpr Duration kLossStableDuration = 60s;
constexpr std::uint64_t kMaxLossElectionCount = 4;
constexpr const char* kOpenSale = "open";
constexpr SeatCount kOpenSaleCapacity = 100'000;
constexpr int kClaimsPerGateway = 4;

using HostIndex = std::size_t;
// Pairs of hosts, each with the lower index first.
using HostPairs = std::vector<std::pair<HostIndex, HostIndex>>;
using NodePairs = std::vector<std::pair<NodeId, NodeId>>;

class HostCutTest {
 public:
  HostCutTest(Context& context, Cluster& cluster)
      : context_(context),
        cluster_(cluster),
        replica_count_(cluster.get_groups().front().size()),
        host_count_(cluster.get_gateways().size() / 2) {
    context.statistics.record_event(fmt::format("host_cuts.{}_hosts", host_count_));
    create_sale(kOpenSale, kOpenSaleCapacity);
    for (HostIndex right = 0; right < host_count_; ++right) {
      for (HostIndex left = 0; left < right; ++left) {
        pairs_.emplace_back(left, right);
      }
    }
  }

  void run_all_cuts() {
    for (std::size_t first = 0; first < pairs_.size(); ++first) {
      run_cut({pairs_[first]});
      for (std::size_t second = 0; second < first; ++second) {
        run_cut({pairs_[first], pairs_[second]});
      }
    }
  }

  void run_lossy_host() {
    const HostIndex host = context_.random.draw_index(host_count_);
    context_.trace_event("host {} loses packets", host);
    change_faults(list_pairs(host), &Link::Faults::packet_loss_count, 1);
    context_.scheduler.run_for(kLossSettleDuration);
    const std::uint64_t count = count_elections(kLossStableDuration);
    context_.statistics.record_maximum("host_cuts.lossy_elections", std::int64_t(count));
    require(count <= kMaxLossElectionCount, "the lossy host {} caused {} elections", host, count);
  }

  // Cuts the parents of one gateway off from all replicas of the root and of shard 0.
  void run_root_cut() {
    const GatewayHost& gateway = *context_.random.draw_element(cluster_.get_gateways());
    std::vector<NodeId> children = gateway.get_config().parents;
    children.push_back(gateway.get_id());
    const auto change_black_holes = [&](int delta) {
      for (const auto& link : cluster_.get_links()) {
        if (const NodeId parent = link->get_node_id(1);
            is_replica(parent) && parent.shard == 0 &&
            std::ranges::count(children, link->get_node_id(0)) != 0) {
          change_fault(*link, &Link::Faults::black_hole_count, delta);
        }
      }
    };
    change_black_holes(1);
    context_.scheduler.run_for(3s);
    require(!gateway.get_status().is_ready, "{} is ready without the root", gateway.get_id());
    change_black_holes(-1);
    cluster_.wait_until_healthy();
  }

  // Neither the root's leader nor a shard's hears its one follower that reaches the other leader.
  void run_separated_leaders() {
    const std::vector<NodeId> root = list_leader_first(cluster_.get_groups().front());
    const std::vector<NodeId> shard = list_leader_first(cluster_.get_groups().back());
    run_node_cuts({{root[0], root[2]},
                   {root[0], shard[0]},
                   {root[0], shard[2]},
                   {shard[0], root[1]},
                   {shard[0], shard[1]}},
                  "the separation of the leaders");
  }

  // Each of the two leaders is cut off from the other's whole group.
  void run_isolated_leaders() {
    const std::vector<NodeId> root = list_leader_first(cluster_.get_groups().front());
    const std::vector<NodeId> shard = list_leader_first(cluster_.get_groups().back());
    NodePairs cuts;
    for (const NodeId replica : shard) {
      cuts.emplace_back(root[0], replica);
    }
    for (std::size_t index = 1; index < root.size(); ++index) {
      cuts.emplace_back(shard[0], root[index]);
    }
    run_node_cuts(cuts, "the isolation of the leaders");
  }

  // Only one follower of the root reaches a shard, and its leader does not hear it.
  void run_hidden_path() {
    const std::vector<NodeId> root = list_leader_first(cluster_.get_groups().front());
    NodePairs cuts{{root[0], root.back()}};
    for (const ReplicaHost* replica : cluster_.get_groups().back()) {
      for (std::size_t index = 0; index + 1 < root.size(); ++index) {
        cuts.emplace_back(root[index], replica->get_id());
      }
    }
    run_node_cuts(cuts, "a path that the root's leader cannot see");
  }

  // Only one follower of a shard reaches the root, and only the root's followers.
  void run_single_path() {
    const std::vector<NodeId> root = list_leader_first(cluster_.get_groups().front());
    const std::vector<NodeId> shard = list_leader_first(cluster_.get_groups().back());
    const std::size_t connected_index = 1 + context_.random.draw_index(shard.size() - 1);
    NodePairs cuts{{root[0], shard[connected_index]}};
    // Half of the time, that follower is also cut off from the replica before it.
    const bool has_detour = context_.random.draw_chance(50);
    for (std::size_t index = 0; index < shard.size(); ++index) {
      if (has_detour && index != 0 &&
          (shard[index].index + 1U) % shard.size() == shard[connected_index].index) {
        cuts.emplace_back(shard[index], shard[connected_index]);
      }
      for (const NodeId replica : index == connected_index ? std::vector<NodeId>() : root) {
        cuts.emplace_back(shard[index], replica);
      }
    }
    run_node_cuts(cuts, "a single path between a shard and the root",
                  kSettleDuration * static_cast<int>((shard.size() - 1) * (has_detour ? 4 : 1)));
  }

  // The root's leader loses the first shard's leader, and its successor the whole last shard. Both
  // shards are served only if the root returns and the first shard follows it.
  void run_competing_shards() {
    const std::vector<NodeId> root = list_leader_first(cluster_.get_groups().front());
    NodePairs first_cuts{{root[0], list_leader_first(cluster_.get_groups()[1]).front()}};
    NodePairs second_cuts;
    for (const ReplicaHost* replica : cluster_.get_groups().back()) {
      for (std::size_t index = 1; index < root.size(); ++index) {
        second_cuts.emplace_back(root[index], replica->get_id());
      }
    }
    change_node_cuts(first_cuts, 1);
    context_.scheduler.run_for(kSettleDuration);
    run_node_cuts(second_cuts, "cuts from two shards");
    change_node_cuts(first_cuts, -1);
  }

  // In a group of five, the only follower that reaches the root and a lost child has no quorum.
  void run_follower_without_quorum() {
    const std::vector<NodeId> shard = list_leader_first(cluster_.get_groups().back());
    NodePairs cuts{
        {shard[0], {context_.scenario.has_combiners() ? Role::kCombiner : Role::kGateway}}};
    for (const std::size_t index : {1, 2, 3}) {
      cuts.emplace_back(shard[index], shard.back());
      for (const ReplicaHost* root : cluster_.get_groups().front()) {
        cuts.emplace_back(shard[index], root->get_id());
      }
    }
    run_node_cuts(cuts, "the cut of a follower from its quorum");
  }

  // Each replica is cut off from the children on the next host, which reach all the others.
  void run_cyclic_cuts() {
    create_sale("sale");
    for (const auto& link : cluster_.get_links()) {
      const NodeId child = link->get_node_id(0);
      const NodeId parent = link->get_node_id(1);
      if (!is_replica(child) && get_host(child) != get_host(parent) &&
          (parent.role == Role::kCombiner ||
           get_host(child) == (parent.index + 1U) % host_count_)) {
        change_fault(*link, &Link::Faults::black_hole_count, 1);
      }
    }
    context_.scheduler.run_for(kSettleDuration);
    sell_last_seat("sale", cluster_.get_gateways());
    check_alarms("sale", cluster_.get_gateways(), "cyclic cuts");
    check_claims(cluster_.get_gateways(), "cyclic cuts");
    const std::uint64_t election_count = count_elections(kLossStableDuration);
    require(election_count == 0, "cyclic cuts still caused {} elections", election_count);
  }

  void run_slow_host() {
    const ReplicaHost& leader =
        **std::ranges::find_if(cluster_.get_groups().back(), &ReplicaHost::is_leader);
    // Gradually, so that no election timeout expires.
    for (int step = 0; step < 4; ++step) {
      context_.scheduler.run_for(1s);
      change_faults(list_pairs(get_host(leader.get_id())), &Link::Faults::delay_count, 1);
    }
    context_.scheduler.run_for(kLossSettleDuration);
    require(!leader.is_leader(), "{} still leads behind slow links", leader.get_id());
    const std::uint64_t election_count = count_elections(kLossStableDuration);
    require(election_count == 0, "a slow host still caused {} elections", election_count);
  }

 private:
  [[nodiscard]] static std::vector<NodeId> list_leader_first(const Cluster::Group& group) {
    std::vector<NodeId> ids;
    for (const ReplicaHost* replica : group) {
      ids.insert(replica->is_leader() ? ids.begin() : ids.end(), replica->get_id());
    }
    return ids;
  }

  void change_node_cuts(const NodePairs& cuts, int delta) {
    for (const auto& link : cluster_.get_links()) {
      for (const auto& [left, right] : cuts) {
        if (std::minmax({left, right}) ==
            std::minmax({link->get_node_id(0), link->get_node_id(1)})) {
          change_fault(*link, &Link::Faults::black_hole_count, delta);
        }
      }
    }
  }

  void run_node_cuts(const NodePairs& cuts, std::string_view name,
                     Duration settle_duration = kSettleDuration) {
    change_node_cuts(cuts, 1);
    context_.scheduler.run_for(settle_duration);
    check_claims(cluster_.get_gateways(), name);
    const std::uint64_t election_count = count_elections(kStableDuration);
    require(election_count == 0, "{} still caused {} elections", name, election_count);
    change_node_cuts(cuts, -1);
    cluster_.wait_until_healthy();
  }

  [[nodiscard]] HostPairs list_pairs(HostIndex host) const {
    HostPairs pairs = pairs_;
    std::erase_if(pairs, [host](auto pair) { return pair.first != host && pair.second != host; });
    return pairs;
  }

  void run_cut(const HostPairs& cuts) {
    const std::string sale = fmt::format("sale-{}", ++sale_count_);
    const std::string name = fmt::format("the cut {}", format_pairs(cuts));
    // After the shorter interval the previous cut still counts as packet loss.
    context_.scheduler.run_for(
        context_.random.draw_element<Duration>({1s, 1s, 1s, kFlapDampingPeriod}) +
        context_.random.draw_duration(0s, 1s));
    create_sale(sale);
    context_.trace_event("{} begins", name);
    change_faults(cuts, &Link::Faults::black_hole_count, 1);
    std::vector<GatewayHost*> gateways = cluster_.get_gateways();
    std::erase_if(gateways,
                  [&](const GatewayHost* gateway) { return is_isolated(*gateway, cuts); });

    sell_last_seat(sale, gateways);
    check_alarms(sale, gateways, name);
    context_.scheduler.run_for(kSettleDuration);
    const std::uint64_t election_count = count_elections(kStableDuration);
    require(election_count == 0, "{} still caused {} elections", name, election_count);
    for (const GatewayHost* gateway : cluster_.get_gateways()) {
      const NodeStatus status = gateway->get_status();
      // A gateway that reaches only a minority may still have a path through another host.
      require(
          gateway->has_alarm_fired(sale) ? status.is_ready && !status.has_outage : !status.is_ready,
          "{} has is_ready {} and has_outage {} during {}", gateway->get_id(), status.is_ready,
          status.has_outage, name);
    }
    check_claims(gateways, name);
    change_faults(cuts, &Link::Faults::black_hole_count, -1);
    cluster_.wait_until_healthy();
  }

  void check_alarms(const std::string& sale, const std::vector<GatewayHost*>& gateways,
                    std::string_view fault_name) {
    const TrueTime grant_time = context_.get_time();
    for (const GatewayHost* gateway : gateways) {
      require(context_.scheduler.run_until([&] { return gateway->has_alarm_fired(sale); },
                                           grant_time + kAlarmTimeout - context_.get_time()),
              "{} has no alarm during {}", gateway->get_id(), fault_name);
    }
    context_.statistics.record_maximum("host_cuts.alarm_ms",
                                       (context_.get_time() - grant_time) / 1ms);
  }

  void check_claims(const std::vector<GatewayHost*>& gateways, std::string_view fault_name) {
    for (GatewayHost* gateway : gateways) {
      for (int count = 0; count < kClaimsPerGateway; ++count) {
        require(claim_seat(*gateway, kOpenSale, fmt::format("key-{}", ++key_count_)),
                "{} grants no seat during {}", gateway->get_id(), fault_name);
      }
    }
  }

  [[nodiscard]] bool claim_seat(GatewayHost& gateway, const std::string& sale,
                                const std::string& key) {
    std::optional<Status> status;
    gateway.submit_claim({sale, key}, [&status](std::optional<Status> reply) { status = reply; });
    wait_for_reply(status);
    return status == Status::kGranted;
  }

  void create_sale(const std::string& name, SeatCount capacity = 1) {
    const SaleSettings settings{.capacity = capacity};
    cluster_.get_checker().add_sale(name, settings);
    std::optional<Status> status;
    cluster_.get_gateways().front()->submit_operation(
        CreateSale{name, settings, "operator"},
        [&status](const OperationResult& result) { status = result.status; });
    wait_for_reply(status);
    require(status == Status::kCreated, "{} was not created", name);
  }

  void sell_last_seat(const std::string& sale, const std::vector<GatewayHost*>& gateways) {
    const TrueTime deadline = context_.get_time() + kSettleDuration;
    do {
      require(context_.get_time() < deadline, "the seat of {} was not granted", sale);
      context_.scheduler.run_for(context_.random.draw_duration(1ms, 100ms));
    } while (!claim_seat(*context_.random.draw_element(gateways), sale, "key"));
  }

  void wait_for_reply(const std::optional<Status>& status) {
    require(context_.scheduler.run_until([&status] { return status.has_value(); },
                                         2 * GatewayHost::kRequestTimeout),
            "a request did not complete");
  }

  [[nodiscard]] std::uint64_t count_elections(Duration duration) {
    const std::uint64_t term_sum = cluster_.sum_terms();
    context_.scheduler.run_for(duration);
    return cluster_.sum_terms() - term_sum;
  }

  [[nodiscard]] HostIndex get_host(NodeId id) const { return id.index % host_count_; }

  [[nodiscard]] bool is_isolated(const GatewayHost& gateway, const HostPairs& cuts) const {
    const HostIndex host = get_host(gateway.get_id());
    const std::size_t cut_count = std::ranges::count_if(cuts, [this, host](auto cut) {
      return (cut.first == host && cut.second < replica_count_) ||
             (cut.second == host && cut.first < replica_count_);
    });
    return 2 * cut_count > replica_count_;
  }

  [[nodiscard]] static std::string format_pairs(const HostPairs& pairs) {
    std::string text;
    for (const auto& [left, right] : pairs) {
      text += fmt::format("{}{}-{}", text.empty() ? "" : " and ", left, right);
    }
    return text;
  }

  static void change_fault(Link& link, int Link::Faults::*counter, int delta) {
    link.change_fault(0, counter, delta);
    link.change_fault(1, counter, delta);
  }

  void change_faults(const HostPairs& pairs, int Link::Faults::*counter, int delta) {
    for (const auto& link : cluster_.get_links()) {
      const HostIndex dialer = get_host(link->get_node_id(0));
      const HostIndex acceptor = get_host(link->get_node_id(1));
      if (std::ranges::count(pairs, HostPairs::value_type(std::minmax(dialer, acceptor))) != 0) {
        change_fault(*link, counter, delta);
      }
    }
  }

  Context& context_;
  Cluster& cluster_;
  // The first hosts have one replica of each group.
  const std::size_t replica_count_;
  const std::size_t host_count_;
  HostPairs pairs_;
  int sale_count_ = 0;
  int key_count_ = 0;
};

}  // namespace

void run_host_cuts(Context& context, Cluster& cluster) {
  context.statistics.record_event(context.scenario.has_combiners() ? "host_cuts.combiners"
                                                                   : "host_cuts.direct");
  HostCutTest test(context, cluster);
  if (context.scenario.mode == Mode::kCyclicCuts) {
    if (cluster.get_groups().back().size() == kMaxReplicaCount) {
      test.run_follower_without_quorum();
    } else {
      test.run_separated_leaders();
      test.run_isolated_leaders();
    }
    return test.run_cyclic_cuts();
  }
  if (context.scenario.mode == Mode::kHiddenPath) {
    if (cluster.get_groups().size() > 2) {
      test.run_competing_shards();
    }
    test.run_single_path();
    return test.run_hidden_path();
  }
  if (context.scenario.mode == Mode::kSlowHost) {
    return test.run_slow_host();
  }
  test.run_all_cuts();
  test.run_root_cut();
  test.run_lossy_host();
}

}  // namespace tallytree::simulation
