// The part of FinalAudit in which answers are lost above the gateways. Among random faults, a read
// nearly always counts such a seat before its gateway can report it.
#include "simulation/final_audit.h"

namespace tallytree::simulation {
namespace {

constexpr int kKeyCount = 12;
// About the latency of a claim, so that the faults find claims at every stage.
constexpr Duration kMaxClaimSpacing = 3ms;
constexpr Duration kMaxFaultDuration = 3s;
// Covers the expiry of a report that was sent during the faults, and its next copy.
constexpr Duration kReportDuration = 2 * kRequestTimeout;

void change_cut(const Cluster& cluster, NodeId gateway, int delta) {
  for (const auto& link : cluster.get_links()) {
    if (link->get_node_id(0) == gateway) {
      link->change_fault(0, &Link::Faults::black_hole_count, delta);
      link->change_fault(1, &Link::Faults::black_hole_count, delta);
      if (delta < 0) {
        link->reset_connection(1ms);
      }
    }
  }
}

}  // namespace

void FinalAudit::check_lost_answers() {
  Random& random = context_.random;
  const SaleRecord sale = create_sale(
      "answers", {.capacity = random.draw_element<SeatCount>({kKeyCount / 2, 2 * kKeyCount})});
  for (GatewayHost* gateway : cluster_.get_gateways()) {
    gateway->set_availability_required(false);
  }
  const auto submit_claims = [&] {
    for (int index = 0; index < kKeyCount; ++index) {
      const auto connection = std::make_shared<ClientConnection>();
      random.draw_element(cluster_.get_gateways())
          ->submit_claim(
              {sale.name, fmt::format("key{}", random.draw_integer(1, kKeyCount))},
              [](auto /*status*/) {}, connection);
      if (random.draw_chance(50)) {
        context_.scheduler.schedule_after(random.draw_skewed_duration(100ms),
                                          [connection] { connection->is_closed = true; });
      }
      context_.scheduler.run_for(random.draw_skewed_duration(kMaxClaimSpacing));
    }
  };
  // The second round retries keys with every kind of seat.
  for (int round = 0; round < 2; ++round) {
    submit_claims();
    const NodeId gateway = random.draw_element(cluster_.get_gateways())->get_id();
    change_cut(cluster_, gateway, 1);
    const bool stops_combiners = random.draw_chance(30);
    const bool stops_shards = random.draw_chance(60);
    context_.scheduler.run_for(random.draw_skewed_duration(kMaxFaultDuration));
    for (NodeHost* host : cluster_.get_hosts()) {
      const Role role = host->get_id().role;
      if ((role == Role::kCombiner && stops_combiners) || (role == Role::kShard && stops_shards)) {
        host->kill_process(1ms, random.draw_duration(1ms, kMaxFaultDuration));
      }
    }
    context_.scheduler.run_for(random.draw_duration(0ns, kMaxFaultDuration));
    change_cut(cluster_, gateway, -1);
    wait_until_idle();
    cluster_.wait_until_healthy();
  }
  context_.scheduler.run_for(kReportDuration);

  const SaleHistory& history = cluster_.get_checker().get_sales().at(sale.name);
  for (const Row& row : list_seats(history, true)) {
    context_.statistics.record_event("fault.lost_answer");
    require(
        row.delivery == DeliveryState::kGap || history.keys.get_value(row.key).exposed.is_known(),
        "{}/{} has reached no client, no gateway has failed, and it is still unconfirmed",
        sale.name, row.key);
  }
}

}  // namespace tallytree::simulation
