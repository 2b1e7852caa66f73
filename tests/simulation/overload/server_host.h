#pragma once

#include <memory>
#include <optional>

#include "protocol/gateway/gateway.h"
#include "simulation/node_host.h"
#include "simulation/overload/kernel.h"
#include "support/api_server.h"

namespace tallytree::simulation {

// A gateway with the production event loop, streams, HTTP server and request pipeline, on a
// simulated Kernel. Each flush is one iteration of that loop. Its process must not be killed.
class ServerHost final : public NodeHost, public Process {
 public:
  ServerHost(Context& context, const TreeConfig& config, const OverloadPlan& plan);
  ~ServerHost() override;

  [[nodiscard]] Kernel& get_kernel() { return kernel_; }
  [[nodiscard]] bool has_alarm_fired(std::string_view sale) const;

  void receive_connect(NodeId peer) override;
  void receive_disconnect(NodeId peer) override;
  void receive_frame(NodeId peer, ByteView frame) override;

  [[nodiscard]] TimePoint read_clock() const override { return get_local_time(); }
  [[nodiscard]] CpuUsage read_thread_usage() override { return read_cpu_usage(); }
  TrueTime charge_cpu(Duration cost) override { return add_flush_cost(cost); }
  void handle_ready_socket() override;

 private:
  [[nodiscard]] std::unique_ptr<ProtocolNode> create_node() override;
  [[nodiscard]] TimePoint run_flush(TimePoint now) override;
  // The result must exist while the gateway can call its ClientHandler.
  [[nodiscard]] std::unique_ptr<Kernel::Scope> enter_process();

  Kernel kernel_;
  Gateway* gateway_ = nullptr;  // Owned by NodeHost.
  std::optional<ApiServer> server_;
  std::optional<net::BatchHook> flush_hook_;
  TimePoint flush_time_;
};

}  // namespace tallytree::simulation
