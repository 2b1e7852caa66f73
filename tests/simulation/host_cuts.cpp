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

using HostIndex = std::size_t;
// Pairs of hosts, each with the lower index first.
using HostPairs = std::vector<std::pair<HostIndex, HostIndex>>;

class HostCutTest {
 public:
  HostCutTest(Context& context, Cluster& cluster)
      : context_(context), cluster_(cluster), host_count_(cluster.get_groups().front().size()) {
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

  // Each root replica is cut off from the children on the next host, which reach all the others.
  void run_cyclic_cuts() {
    create_sale("sale");
    for (const auto& link : cluster_.get_links()) {
      const NodeId child = link->get_node_id(0);
      const NodeId parent = link->get_node_id(1);
      if (!is_replica(child) && get_host(child) != get_host(parent) &&
          (parent.role == Role::kCombiner ||
           (parent.role == Role::kRoot && get_host(child) == (parent.index + 1U) % host_count_))) {
        change_fault(*link, &Link::Faults::black_hole_count, 1);
      }
    }
    context_.scheduler.run_for(kSettleDuration);
    sell_last_seat("sale", cluster_.get_gateways());
    check_alarms("sale", cluster_.get_gateways(), "cyclic cuts");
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
  }

 private:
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
      require(
          is_isolated(*gateway, cuts) ? !status.is_ready : status.is_ready && !status.has_outage,
          "{} has is_ready {} and has_outage {} during {}", gateway->get_id(), status.is_ready,
          status.has_outage, name);
    }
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

  void create_sale(const std::string& name) {
    const SaleSettings settings{.capacity = 1};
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
    for (std::optional<Status> status; status != Status::kGranted;) {
      require(context_.get_time() < deadline, "the seat of {} was not granted", sale);
      context_.scheduler.run_for(context_.random.draw_duration(1ms, 100ms));
      status.reset();
      context_.random.draw_element(gateways)->submit_claim(
          {sale, "key"}, [&status](std::optional<Status> reply) { status = reply; });
      wait_for_reply(status);
    }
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
    const std::size_t cut_count = std::ranges::count_if(
        cuts, [host](auto cut) { return cut.first == host || cut.second == host; });
    return 2 * cut_count > host_count_;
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
  const std::size_t host_count_;
  HostPairs pairs_;
  int sale_count_ = 0;
};

}  // namespace

void run_host_cuts(Context& context, Cluster& cluster) {
  context.statistics.record_event(context.scenario.has_combiners() ? "host_cuts.combiners"
                                                                   : "host_cuts.direct");
  HostCutTest test(context, cluster);
  if (context.scenario.mode == Mode::kCyclicCuts) {
    return test.run_cyclic_cuts();
  }
  if (context.scenario.mode == Mode::kSlowHost) {
    return test.run_slow_host();
  }
  test.run_all_cuts();
  test.run_root_cut();
  test.run_lossy_host();
}

}  // namespace tallytree::simulation
