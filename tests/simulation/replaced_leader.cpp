// The part of FinalAudit that lets a replaced shard leader regain its quorum. Random faults rarely
// do so while it also cannot hear the root.
#include "simulation/final_audit.h"

namespace tallytree::simulation {
namespace {

// Covers an election, or a seat's way from its release to its offer.
constexpr Duration kStepDuration = 600ms;

void cut_root_links(const Cluster& cluster, NodeId replica) {
  for (const auto& link : cluster.get_links()) {
    if (link->get_node_id(0) == replica && link->get_node_id(1).role == Role::kRoot) {
      link->change_fault(1, &Link::Faults::black_hole_count, 1);
    }
  }
}

}  // namespace

void FinalAudit::check_replaced_leader() {
  const SaleRecord sale =
      create_sale("replaced", {.capacity = 1, .hold_seconds = 600, .waitlist_capacity = 1});
  const std::string first_key = claim_on_shard(sale, 0);
  const std::string second_key = claim_on_shard(sale, 0);
  context_.scheduler.run_for(kStepDuration);
  const WallTime expires_at = look_up_claim(sale.name, first_key).expires_at.value();
  for (GatewayHost* gateway : cluster_.get_gateways()) {
    gateway->set_availability_required(false);
  }

  Cluster::Group followers = cluster_.get_groups().at(1);
  const auto leader_entry = std::ranges::find_if(followers, &ReplicaHost::is_leader);
  require(leader_entry != followers.end(), "shard 0 has no leader without a fault");
  ReplicaHost& leader = **leader_entry;
  followers.erase(leader_entry);
  std::vector<raft::MemoryLogStore::Disk> backups;
  for (const ReplicaHost* follower : followers) {
    backups.push_back(follower->get_disk());
  }
  // Otherwise the root would tell the leader of its successor.
  cut_root_links(cluster_, leader.get_id());
  // Otherwise its input would have the successor's term.
  for (const auto& link : cluster_.get_links()) {
    if (is_same_group(link->get_node_id(0), link->get_node_id(1)) &&
        (link->get_node_id(0) == leader.get_id() || link->get_node_id(1) == leader.get_id())) {
      link->reset_connection(2 * kStepDuration);
    }
  }
  leader.set_paused(true);
  context_.scheduler.run_for(kStepDuration);
  const auto ignore_result = [](const OperationResult& /*result*/) {};
  run_operation(ChangeHold{sale.name, first_key, HoldAction::kRelease}, ignore_result);
  context_.scheduler.run_for(kStepDuration);
  require(look_up_claim(sale.name, second_key).status == HoldStatus::kOffered,
          "the successor has not offered the seat of {} to {}", first_key, second_key);

  context_.trace_event("data loss: the followers of {} get old disks", leader.get_id());
  context_.statistics.record_event("fault.replaced_leader");
  context_.has_lost_data = true;
  context_.damaged_replica = leader.get_id();
  for (std::size_t index = 0; index < followers.size(); ++index) {
    // Four followers would recover from each other, and elect a leader before this one resumes.
    followers[index]->kill_process(0ns, index <= followers.size() / 2 ? Duration(1ms) : 24h);
    followers[index]->restore_disk(backups[index]);
    // Otherwise the leader would hand over while its reply waits for the root.
    cut_root_links(cluster_, followers[index]->get_id());
  }
  context_.scheduler.run_for(kStepDuration);
  leader.set_paused(false);
  run_operation(ChangeHold{sale.name, first_key, HoldAction::kConfirm, expires_at},
                [&](const OperationResult& result) {
                  require(result.status != Status::kOk, "{} confirmed a seat that {} was offered",
                          first_key, second_key);
                });
}

}  // namespace tallytree::simulation
