#include "simulation/region_faults.h"

#include <algorithm>
#include <vector>

namespace tallytree::simulation {
namespace {

// The targets. The first is relative to the round trips that a claim needs.
constexpr int kMaxP99Percent = 150;
constexpr Duration kMaxGrantOutage = 1s;
constexpr Duration kMaxHandoverStall = 600ms;
// From the start of a replica, or of a slow link, until the leaders have moved.
constexpr Duration kGatheringTime = 7s;

constexpr Duration kSampleDuration = 2s;
constexpr int kSlowLinkStepCount = 6;

class RegionTest {
 public:
  RegionTest(Context& context, Cluster& cluster, OpenLoopClients& clients)
      : context_(context),
        scenario_(context.scenario),
        cluster_(cluster),
        clients_(clients),
        first_zone_(scenario_.leader_zones[0]) {
    context_.scheduler.run_for(kGatheringTime);
    check_leaders(first_zone_, "before the sale");
    clients_.set_arrival_rate(scenario_.open_loop_plan.shard_capacity *
                              scenario_.open_loop_plan.trigger_load_percent / 100);
    context_.scheduler.run_for(kSampleDuration);
  }

  void run_region_loss() {
    check_latency(first_zone_, "regions.p99_percent");
    context_.trace_event("zone {} is lost", first_zone_);
    change_faults(&Link::Faults::black_hole_count, 1);
    clients_.exclude_zone(first_zone_);
    const Duration downtime = kGatheringTime;
    for (NodeHost* host : cluster_.get_hosts()) {
      if (Scenario::get_zone(host->get_id()) == first_zone_) {
        host->kill_process(downtime, downtime);
      }
    }
    check_stall("regions.loss_stall_ms", downtime - kSampleDuration, kMaxGrantOutage);
    check_leaders(scenario_.leader_zones[1], "after the loss");
    check_latency(scenario_.leader_zones[1], "regions.degraded_p99_percent");
    context_.trace_event("zone {} returns", first_zone_);
    change_faults(&Link::Faults::black_hole_count, -1);
    check_stall("regions.return_stall_ms", kGatheringTime, kMaxHandoverStall);
    check_leaders(first_zone_, "after the return");
  }

  void run_slow_region() {
    // Gradually, so that no election timeout expires.
    for (int step = 0; step < kSlowLinkStepCount; ++step) {
      context_.scheduler.run_for(kSampleDuration / kSlowLinkStepCount);
      change_faults(&Link::Faults::delay_count, 1);
    }
    context_.scheduler.run_for(kGatheringTime);
    check_leaders(scenario_.leader_zones[1], "behind a slow link");
  }

 private:
  // Changes both directions of each link between first_zone_ and another zone.
  void change_faults(int Link::Faults::*counter, int delta) {
    for (const auto& link : cluster_.get_links()) {
      if ((Scenario::get_zone(link->get_node_id(0)) == first_zone_) !=
          (Scenario::get_zone(link->get_node_id(1)) == first_zone_)) {
        link->change_fault(0, counter, delta);
        link->change_fault(1, counter, delta);
      }
    }
  }

  void check_leaders(int zone, std::string_view period_name) const {
    for (const Cluster::Group& group : cluster_.get_groups()) {
      const NodeId id = get_leader(group).get_id();
      require(Scenario::get_zone(id) == zone, "{} leads {}, expected a replica of zone {}", id,
              period_name, zone);
    }
  }

  // Runs for `duration`, and returns the sorted latencies of the attempts outside first_zone_ that
  // end in that time. Each must be granted.
  [[nodiscard]] std::vector<Duration> measure_latencies(Duration duration) {
    const std::size_t first_index = clients_.get_attempts().size();
    context_.scheduler.run_for(duration);
    std::vector<Duration> latencies;
    for (std::size_t index = first_index; index < clients_.get_attempts().size(); ++index) {
      const OpenLoopClients::AttemptRecord& attempt = clients_.get_attempts()[index];
      if (Scenario::get_zone({Role::kGateway, 0, attempt.gateway_index}) != first_zone_) {
        require(attempt.status == Status::kGranted, "a claim at gateway-{} got {} after {} ms",
                attempt.gateway_index, attempt.status.value_or(Status::kUnavailable),
                (attempt.end_time - attempt.start_time) / 1ms);
        latencies.push_back(attempt.end_time - attempt.start_time);
      }
    }
    require(!latencies.empty(), "no claim was granted");
    std::ranges::sort(latencies);
    return latencies;
  }

  void check_stall(std::string_view name, Duration duration, Duration limit) {
    const Duration stall = measure_latencies(duration).back();
    context_.statistics.record_maximum(std::string(name), stall / 1ms);
    require(stall <= limit, "{} is {}, expected at most {}", name, stall / 1ms, limit / 1ms);
  }

  // The farthest gateway's claim needs a round trip to the leaders, and three commits.
  void check_latency(int leader_zone, std::string_view name) {
    const auto [near, far] =
        std::minmax({scenario_.get_round_trip(leader_zone, scenario_.leader_zones[1]),
                     scenario_.get_round_trip(leader_zone, scenario_.leader_zones[2])});
    const Duration limit = far + 3 * (leader_zone == first_zone_ ? near : far);
    const std::uint64_t term_sum = cluster_.sum_terms();
    const std::vector<Duration> latencies = measure_latencies(kSampleDuration);
    const std::int64_t percent = 100 * latencies[latencies.size() * 99 / 100] / limit;
    context_.statistics.record_maximum(std::string(name), percent);
    require(percent <= kMaxP99Percent && cluster_.sum_terms() == term_sum,
            "{} is {} for a limit of {} ms, with {} elections", name, percent, limit / 1ms,
            cluster_.sum_terms() - term_sum);
  }

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  OpenLoopClients& clients_;
  const int first_zone_;
};

}  // namespace

void run_region_fault(Context& context, Cluster& cluster, OpenLoopClients& clients) {
  RegionTest test(context, cluster, clients);
  if (context.scenario.open_loop_plan.trigger == Trigger::kRegionLoss) {
    test.run_region_loss();
  } else {
    test.run_slow_region();
  }
}

}  // namespace tallytree::simulation
