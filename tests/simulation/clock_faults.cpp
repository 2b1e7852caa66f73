// The parts of FinalAudit in which one clock is the only fault.
#include "simulation/final_audit.h"

namespace tallytree::simulation {

void FinalAudit::check_clock_faults() {
  const SaleRecord sale = create_sale("clocks", {.capacity = 2});
  check_clock_jump(sale);
  check_wrong_clock(sale);
}

// A shard leader's clock passes the deadline of a read that the root still waits for.
void FinalAudit::check_clock_jump(const SaleRecord& sale) {
  const SaleHistory& history = cluster_.get_checker().get_sales().at(sale.name);
  const TrueTime start_time = context_.get_time();
  (void)read_sale(history);
  ReplicaHost& leader = get_leader(cluster_.get_groups().back());
  context_.scheduler.schedule_after(
      context_.random.draw_duration(0ns, context_.get_time() - start_time),
      [&leader] { leader.jump_clock(2 * kRequestTimeout); });
  // The GatewayHost requires both reads to succeed.
  (void)read_sale(history);
  (void)read_sale(history);
}

// Among random faults, the Checker must also allow for delayed readings of the other clocks.
void FinalAudit::check_wrong_clock(const SaleRecord& sale) {
  ReplicaHost& leader = get_leader(cluster_.get_groups().front());
  const int sign = context_.random.draw_element({-1, 1});
  const Duration offset = sign * (500ms + context_.random.draw_skewed_duration(60s));
  context_.trace_event("the wall clock of {} is wrong by {}", leader.get_id(), offset);
  context_.statistics.record_event("fault.wrong_leader_clock");
  // A follower's reply echoes the latest heartbeat.
  cluster_.get_checker().declare_wrong_clock(raft::kHeartbeatInterval +
                                             4 * context_.scenario.max_network_latency);
  leader.set_wall_clock_offset(offset);
  claim_on_shard(sale, 0);
  leader.set_wall_clock_offset(0ns);
}

}  // namespace tallytree::simulation
