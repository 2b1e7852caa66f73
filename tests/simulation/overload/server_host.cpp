#include "simulation/overload/server_host.h"

namespace tallytree::simulation {
namespace {

// The loop never blocks, so it does not show the deadlines of its timers.
constexpr Duration kTimerResolution = 1ms;
// NodeHost takes an earlier flush for a node that spins.
constexpr Duration kMinIterationInterval = 2us;

}  // namespace

ServerHost::ServerHost(Context& context, const TreeConfig& config, const OverloadPlan& plan)
    : NodeHost(context, config), kernel_(context, plan, *this) {}

ServerHost::~ServerHost() {
  const Kernel::Scope scope(kernel_);
  kernel_.detach_clients();
  flush_hook_.reset();
  server_.reset();
}

std::unique_ptr<ProtocolNode> ServerHost::create_node() {
  require(gateway_ == nullptr, "{} cannot restart with its client protocols", get_id());
  auto gateway = std::make_unique<Gateway>(get_config(), *this);
  gateway_ = gateway.get();
  const Kernel::Scope scope(kernel_);
  ApiServer& server = server_.emplace(*gateway);
  gateway->set_client_handler(server.service);
  flush_hook_.emplace(server.loop, [this, &loop = server.loop] {
    flush_time_ = gateway_->flush(loop.get_now());
    loop.set_deferring(gateway_->can_defer_clients());
  });
  return gateway;
}

std::unique_ptr<Kernel::Scope> ServerHost::enter_process() {
  auto scope = std::make_unique<Kernel::Scope>(kernel_);
  server_.value().loop.update_now();
  return scope;
}

void ServerHost::receive_connect(NodeId peer) {
  const auto scope = enter_process();
  NodeHost::receive_connect(peer);
}

void ServerHost::receive_disconnect(NodeId peer) {
  const auto scope = enter_process();
  NodeHost::receive_disconnect(peer);
}

void ServerHost::receive_frame(NodeId peer, ByteView frame) {
  const auto scope = enter_process();
  NodeHost::receive_frame(peer, frame);
}

TimePoint ServerHost::run_flush(TimePoint now) {
  const auto scope = enter_process();
  bool has_iterated = false;
  server_.value().loop.run_until([&has_iterated] { return std::exchange(has_iterated, true); }, 1s);
  return std::min(flush_time_,
                  now + (kernel_.has_ready_sockets() ? kMinIterationInterval : kTimerResolution));
}

void ServerHost::handle_ready_socket() {
  if (!gateway_->can_defer_clients()) {
    request_flush();
  }
}

bool ServerHost::has_alarm_fired(std::string_view sale) const {
  const SaleRecord* record = gateway_->find_sale(sale);
  return record != nullptr && record->has_alarm_fired;
}

}  // namespace tallytree::simulation
