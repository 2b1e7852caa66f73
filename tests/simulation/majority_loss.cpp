// The part of FinalAudit that destroys every copy of some commits, beside outdated replicas and
// without a node that remembers them. Random faults damage only one group.
#include "simulation/final_audit.h"

namespace tallytree::simulation {
namespace {

constexpr Duration kMaxDowntime = 1s;
// Covers two restarts, the recovery of every group and its election.
constexpr Duration kRecoveryDuration = 5s;
constexpr Duration kClaimInterval = 100ms;

enum class Damage : std::uint8_t { kEmpty, kCorrupted, kOld };
constexpr auto kDamageNames = std::to_array<std::string_view>({"empty", "corrupted", "old"});

// Divides one group.
struct GroupPlan {
  // A minority, which misses the last commits.
  Cluster::Group outdated_replicas;
  // Each with its disk from before a restart.
  std::vector<std::pair<ReplicaHost*, raft::MemoryLogStore::Disk>> lost_replicas;
};

// With `keeps_commits`, one replica is neither outdated nor lost.
GroupPlan draw_group_plan(Random& random, Cluster::Group group, bool keeps_commits) {
  GroupPlan plan;
  const std::size_t minority_size = group.size() / 2;
  while (group.size() > (keeps_commits ? 1 : 0)) {
    ReplicaHost* replica = random.draw_element(group);
    std::erase(group, replica);
    if (plan.outdated_replicas.size() < minority_size) {
      plan.outdated_replicas.push_back(replica);
    } else {
      plan.lost_replicas.emplace_back(replica, replica->get_disk());
    }
  }
  return plan;
}

void damage_disk(Context& context, ReplicaHost& replica, raft::MemoryLogStore::Disk backup) {
  const Damage damage =
      context.random.draw_element({Damage::kEmpty, Damage::kCorrupted, Damage::kOld});
  const std::string_view name = kDamageNames.at(static_cast<std::size_t>(damage));
  context.trace_event("the disk of {} is {}", replica.get_id(), name);
  context.statistics.record_event(fmt::format("majority_loss.{}", name));
  if (damage == Damage::kCorrupted) {
    backup.hard_state = replica.get_disk().hard_state;
    backup.hard_state.is_log_incomplete = true;
  }
  replica.restore_disk(damage == Damage::kEmpty ? raft::MemoryLogStore::Disk() : backup);
}

void restart_all_hosts(Context& context, const Cluster& cluster) {
  for (NodeHost* host : cluster.get_hosts()) {
    // This replaces the restart time of a stopped host.
    host->start_process();
    host->kill_process(0ns, context.random.draw_duration(1ms, kMaxDowntime));
  }
}

}  // namespace

void FinalAudit::check_majority_loss() {
  Random& random = context_.random;
  for (GatewayHost* gateway : cluster_.get_gateways()) {
    gateway->set_client_faults(false);
  }
  const SaleRecord sale = create_sale(
      "lost", {.capacity = 1000, .hold_seconds = context_.scenario.has_holds ? 600U : 0U});
  const std::string first_key = claim_on_shard(sale, 0);
  context_.scheduler.run_for(kMaxDowntime);

  const bool keeps_commits = random.draw_chance(30);
  const std::string_view extent = random.draw_element<std::string_view>({"root", "shard", "all"});
  context_.statistics.record_event(
      fmt::format("majority_loss.{}", keeps_commits ? "minority" : extent));
  std::vector<GroupPlan> plans;
  for (const Cluster::Group& group : cluster_.get_groups()) {
    const NodeId id = group.front()->get_id();
    if (id.role == Role::kRoot ? extent != "shard"
                               : extent == "all" || (extent == "shard" && id.shard == 0)) {
      plans.push_back(draw_group_plan(random, group, keeps_commits));
    }
  }
  // The outdated replicas learn incarnations that the backups lack.
  restart_all_hosts(context_, cluster_);
  context_.scheduler.run_for(kMaxDowntime);
  cluster_.wait_until_healthy();
  for (const GroupPlan& plan : plans) {
    for (ReplicaHost* replica : plan.outdated_replicas) {
      replica->kill_process(0ns, 24h);
    }
  }
  context_.scheduler.run_for(kMaxDowntime);
  require(submit_new_claim(sale, "during") == Status::kGranted, "a majority granted no seat");

  context_.has_lost_data = !keeps_commits;
  context_.damaged_replica = plans.front().outdated_replicas.front()->get_id();
  restart_all_hosts(context_, cluster_);
  for (const GroupPlan& plan : plans) {
    for (const auto& [replica, backup] : plan.lost_replicas) {
      damage_disk(context_, *replica, backup);
    }
  }
  // The replicas must not forget what they have learned so far.
  context_.scheduler.schedule_after(random.draw_duration(0ns, 2 * kMaxDowntime),
                                    [this] { restart_all_hosts(context_, cluster_); });
  const TrueTime end_time = context_.get_time() + kRecoveryDuration;
  for (int index = 0; context_.get_time() < end_time; ++index) {
    if (GatewayHost* gateway = random.draw_element(cluster_.get_gateways());
        gateway->is_running()) {
      gateway->submit_claim({sale.name, fmt::format("after{}", index)}, [](auto /*status*/) {});
    }
    context_.scheduler.run_for(kClaimInterval);
  }
  cluster_.wait_until_healthy();
  const Status status = submit_new_claim(sale, "last");
  require(status == (keeps_commits ? Status::kGranted : Status::kDataLoss),
          "a new key got {} after the loss of disks of {}", status, extent);
  require(list_rows({sale.name, 0, 10}).at(0).key == first_key, "the export lacks seat 1");

  if (extent == "shard") {
    // A later leader must not stop a later sale.
    const SaleRecord later_sale = create_sale("later", {.capacity = 1000});
    restart_all_hosts(context_, cluster_);
    context_.scheduler.run_for(kRecoveryDuration);
    require(submit_new_claim(later_sale, "first") == Status::kGranted,
            "a sale that was created after the loss grants no seat");
  }
}

Status FinalAudit::submit_new_claim(const SaleRecord& sale, const std::string& key) {
  std::optional<Status> status;
  cluster_.get_gateways().front()->submit_claim(
      {sale.name, key}, [&status](std::optional<Status> result) { status = result; });
  wait_until_idle();
  return status.value_or(Status::kUnavailable);
}

}  // namespace tallytree::simulation
