#include "loadtest/benchmark/temporary_cluster.h"

#include <fmt/format.h>

#include <csignal>
#include <cstdlib>
#include <random>
#include <system_error>

#include "admin/plan/planner.h"
#include "io/net/listener.h"

namespace tallytree {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kFirstPort = 8000;
// Linux allocates ephemeral ports from here by default.
constexpr std::size_t kPortLimit = 32'768;

bool is_port_free(net::EventLoop& loop, const net::Endpoint& endpoint) {
  try {
    const net::Listener listener(loop, endpoint, [](net::Socket /*socket*/) {});
    return true;
  } catch (const net::NetworkError&) {
    return false;
  }
}

// The random address keeps concurrent clusters apart; the probe skips wildcard listeners.
PlanOptions assign_free_ports(PlanOptions plan) {
  std::random_device device;
  std::uniform_int_distribution<int> octet(1, 254);
  plan.hosts = {fmt::format("127.{}.{}.{}", octet(device), octet(device), octet(device))};
  const std::size_t port_count = 2 * create_plan(plan).nodes.size();
  net::EventLoop loop;
  std::size_t base_port = kFirstPort;
  for (std::size_t port = base_port; port < base_port + port_count; ++port) {
    if (port == kPortLimit) {
      throw std::runtime_error(fmt::format("found no {} consecutive free ports from {} to {}",
                                           port_count, kFirstPort, kPortLimit - 1));
    }
    if (!is_port_free(loop, {plan.hosts[0], static_cast<std::uint16_t>(port)})) {
      base_port = port + 1;
    }
  }
  plan.base_port = static_cast<std::uint16_t>(base_port);
  return plan;
}

// Gives each node another address in the /16 network of its planned one.
void assign_own_addresses(ClusterConfig& cluster) {
  constexpr std::size_t kOctetValueCount = 254;
  const std::string host = cluster.nodes.front().host;
  const std::string network = host.substr(0, host.find('.', host.find('.') + 1));
  for (std::size_t index = 0; index < cluster.nodes.size(); ++index) {
    NodeConfig& node = cluster.nodes[index];
    node.host = node.listen = fmt::format("{}.{}.{}", network, 1 + index / kOctetValueCount,
                                          1 + index % kOctetValueCount);
  }
}

}  // namespace

TemporaryCluster::Directory::Directory(fs::path log_destination)
    : log_directory(std::move(log_destination)) {
  std::string name = fs::temp_directory_path() / "tallytree-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + name);
  }
  path = name;
}

TemporaryCluster::Directory::~Directory() {
  std::error_code error;
  if (!log_directory.empty()) {
    fs::copy(path / "logs", log_directory,
             fs::copy_options::recursive | fs::copy_options::overwrite_existing, error);
  }
  if (error) {
    static_cast<void>(std::fprintf(stderr, "tallytree: cannot copy the logs to %s: %s\n",
                                   log_directory.c_str(), error.message().c_str()));
  }
  fs::remove_all(path, error);
}

TemporaryCluster::TemporaryCluster(const PlanOptions& plan, bool has_own_addresses,
                                   fs::path log_directory,
                                   std::function<void(NodeId)> prepare_start)
    : directory_(std::move(log_directory)),
      cluster_({.directory = directory_.path,
                .plan = assign_free_ports(plan),
                .edit_plan = has_own_addresses ? assign_own_addresses : nullptr,
                .restart_delay = std::nullopt,
                .prepare_start = std::move(prepare_start),
                .places_nodes = !has_own_addresses}) {}

TemporaryCluster::~TemporaryCluster() {
  // Stopping all nodes first keeps the failovers of a shutdown out of the logs.
  for (const int signal_number : {SIGSTOP, SIGKILL}) {
    for (const NodeConfig& node : cluster_.get_config().nodes) {
      cluster_.get_supervisor().send_signal(node.id, signal_number);
    }
  }
}

}  // namespace tallytree
