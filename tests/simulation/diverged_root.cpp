// The part of FinalAudit that restores the root from a disk with a cut that was never committed.
// Among random faults, the cut's shard has usually got other seats for those keys by then.
#include "simulation/final_audit.h"

namespace tallytree::simulation {
namespace {

// Covers the recovery of the root and an election.
constexpr Duration kStepDuration = 1s;
// After the first key's report, and before the old leader resigns.
constexpr Duration kLaterClaimDelay = 60ms;
constexpr int kLaterClaimCount = 6;

template <typename Filter>
void change_cuts(const Cluster& cluster, const Filter& is_cut, int change) {
  for (const auto& link : cluster.get_links()) {
    if (is_cut(link->get_node_id(0), link->get_node_id(1)) ||
        is_cut(link->get_node_id(1), link->get_node_id(0))) {
      link->change_fault(0, &Link::Faults::black_hole_count, change);
      link->change_fault(1, &Link::Faults::black_hole_count, change);
    }
  }
}

}  // namespace

void FinalAudit::check_diverged_root() {
  // With one seat, the uncommitted cut also ends the sale.
  const SaleRecord sale =
      create_sale("diverged", {.capacity = context_.random.draw_element<SeatCount>({1, 20})});
  for (GatewayHost* gateway : cluster_.get_gateways()) {
    gateway->set_availability_required(false);
  }
  const Cluster::Group& root = cluster_.get_groups().front();
  const NodeId leader = get_leader(root).get_id();
  const auto is_first_cut = [leader](NodeId child, NodeId parent) {
    return parent.role == Role::kRoot && parent != leader &&
           (child == leader || (child.role == Role::kShard && child.shard == 0));
  };
  const auto is_second_cut = [](NodeId child, NodeId parent) {
    return parent.role == Role::kRoot && child.role == Role::kShard && child.shard == 1;
  };
  std::vector<raft::MemoryLogStore::Disk> backups;
  for (const ReplicaHost* replica : root) {
    backups.push_back(replica->get_disk());
  }
  change_cuts(cluster_, is_first_cut, 1);
  // Either both leaders give seats to the same keys of shard 1, or only the successor does.
  const bool has_equal_lengths = sale.settings.capacity > 1 && context_.random.draw_chance(50);
  if (has_equal_lengths) {
    context_.scheduler.schedule_after(kLaterClaimDelay, [this, name = sale.name] {
      for (int index = 0; index < kLaterClaimCount; ++index) {
        cluster_.get_gateways().front()->submit_claim({name, fmt::format("later{}", index)},
                                                      [](auto /*status*/) {});
      }
    });
  }
  const std::string first_key = claim_on_shard(sale, 0);
  const std::string second_key = has_equal_lengths ? "later0" : claim_on_shard(sale, 1);

  context_.trace_event("data loss: the peers of {} get old disks", leader);
  context_.statistics.record_event("fault.diverged_root");
  context_.has_lost_data = true;
  context_.damaged_replica = leader;
  for (std::size_t index = 0; index < root.size(); ++index) {
    if (root[index]->get_id() != leader) {
      root[index]->kill_process(0ns, 1ms);
      root[index]->restore_disk(backups[index]);
    }
  }
  change_cuts(cluster_, is_first_cut, -1);
  // Only shard 1 can reveal that the seat is taken, and shard 0 joins first.
  change_cuts(cluster_, is_second_cut, 1);
  for (int step = 0; step < 2; ++step) {
    context_.scheduler.run_for(kStepDuration);
    for (const std::string& key : {first_key, second_key}) {
      cluster_.get_gateways().front()->submit_claim({sale.name, key}, [](auto /*status*/) {});
    }
    wait_until_idle();
    change_cuts(cluster_, is_second_cut, step - 1);
  }
  run_operation(ReadSale{sale.name}, [](const OperationResult& /*result*/) {});
}

}  // namespace tallytree::simulation
