#include "loadtest/load/load_setup.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <random>

#include "admin/client/ledger_export.h"
#include "loadtest/load/load_sales.h"
#include "loadtest/load/traffic_model.h"

namespace tallytree {
namespace {

// Polling hundreds of gateways of one machine would disturb the run.
constexpr std::size_t kMaxPolledGatewayCount = 32;

std::uint64_t select_run_id(const LoadSetupOptions& options) {
  if (options.start_time) {
    return FastRandom(static_cast<std::uint64_t>(*options.start_time))();
  }
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

// Nodes that trust the same certificates share one TlsConfig.
class TargetFactory {
 public:
  explicit TargetFactory(const ClusterConfig& cluster) : cluster_(cluster) {}

  GatewayTarget create_target(const NodeConfig& node) {
    const HttpEndpoint endpoint = get_http_endpoint(cluster_, node);
    auto& tls = tls_configs_[endpoint.ca_file];
    if (!tls) {
      tls = std::make_shared<net::TlsConfig>(
          net::TlsConfig{.role = net::TlsRole::kClient, .ca_file = endpoint.ca_file});
    }
    return {.index = node.id.index,
            .resp_endpoint = {node.host, node.resp_port},
            .http_endpoint = {node.host, node.http_port},
            .tls = endpoint.uses_tls ? tls : nullptr,
            .tls_name = endpoint.tls_name};
  }

 private:
  const ClusterConfig& cluster_;
  std::map<std::filesystem::path, std::shared_ptr<const net::TlsConfig>> tls_configs_;
};

// Also applies with uses_all_gateways. `index` counts the cluster's gateways.
bool is_own_gateway(const NodeConfig& node, std::size_t index, const LoadSetupOptions& options) {
  return options.host.empty() ? index % options.generator_count == options.generator_index
                              : node.host == options.host;
}

// Every generator polls the root's replicas, for their clocks. A node that shares a host with a
// gateway is polled by that gateway's generator, so that its round trip is a local one.
std::vector<PolledNode> select_polled_nodes(const ClusterConfig& cluster,
                                            std::vector<GatewayTarget> gateways,
                                            const LoadSetupOptions& options) {
  std::map<std::string, bool> is_own_host;
  std::size_t index = 0;
  for (const NodeId id : list_nodes(cluster, Role::kGateway)) {
    const NodeConfig& node = get_node_config(cluster, id);
    is_own_host.emplace(node.host, is_own_gateway(node, index++, options));
  }
  std::vector<PolledNode> nodes;
  TargetFactory targets(cluster);
  for (const NodeConfig& node : cluster.nodes) {
    const auto host = is_own_host.find(node.host);
    const bool is_own = host != is_own_host.end()
                            ? host->second
                            : index++ % options.generator_count == options.generator_index;
    if (node.id.role == Role::kRoot || (is_own && node.id.role != Role::kGateway)) {
      // A client of gateways with certificates of their own need not have the cluster's CA.
      GatewayTarget target = targets.create_target(node);
      if (!target.tls || std::filesystem::exists(target.tls->ca_file)) {
        nodes.push_back({node.id, std::move(target)});
      }
    }
  }
  std::ranges::sort(gateways, std::greater(), &GatewayTarget::share);
  gateways.resize(std::min(gateways.size(), kMaxPolledGatewayCount));
  for (const GatewayTarget& gateway : gateways) {
    nodes.push_back({{Role::kGateway, 0, gateway.index}, gateway});
  }
  return nodes;
}

std::vector<GatewayTarget> select_gateways(const ClusterConfig& cluster, double skew,
                                           const LoadSetupOptions& options) {
  const std::vector<NodeId> ids = list_nodes(cluster, Role::kGateway);
  std::vector<double> shares = create_zipf_weights(ids.size(), skew);
  // The seed is fixed, so all generators and all runs agree on the busy gateways.
  std::shuffle(shares.begin(), shares.end(), FastRandom(1));
  std::vector<GatewayTarget> gateways;
  TargetFactory targets(cluster);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const NodeConfig& node = get_node_config(cluster, ids[index]);
    if (options.uses_all_gateways || is_own_gateway(node, index, options)) {
      gateways.emplace_back(targets.create_target(node)).share =
          shares[index] / (options.uses_all_gateways ? options.generator_count : 1);
    }
  }
  if (gateways.empty()) {
    throw ConfigError(options.host.empty()
                          ? fmt::format("the cluster has only {} gateways for {} generators",
                                        ids.size(), options.generator_count)
                          : fmt::format("no gateway has the host '{}'", options.host));
  }
  return gateways;
}

std::vector<HistorySale> list_sales(const SaleOptions& options, std::uint64_t run_id) {
  std::vector<HistorySale> sales;
  for (const SeatCount capacity : list_capacities(options)) {
    sales.push_back({fmt::format("{}-{}", format_tour_name(run_id), sales.size()), capacity,
                     options.hold_seconds});
  }
  return sales;
}

}  // namespace

LoadPlan prepare_load(const ClusterClient& client, const std::string& token,
                      const Scenario& scenario, const LoadSetupOptions& options) {
  if (options.generator_index >= options.generator_count) {
    throw ConfigError(fmt::format("--generator-index {} must be below --generator-count {}",
                                  options.generator_index, options.generator_count));
  }
  if (options.generator_count > 1 && !options.start_time) {
    throw ConfigError("--generator-count above 1 requires --start-at");
  }
  if (options.uses_all_gateways && !options.host.empty()) {
    throw ConfigError("--all-gateways cannot be combined with --host");
  }
  if (!options.sale.empty() && scenario.sales.count != 1) {
    throw ConfigError(fmt::format("--sale requires sales.count = 1, got {}", scenario.sales.count));
  }
  if (!options.sale.empty() && scenario.tour.is_enabled) {
    throw ConfigError("--sale cannot be combined with a [tour] table");
  }
  LoadPlan plan{
      .run_id = select_run_id(options),
      .token = token,
      .has_own_sales = options.sale.empty(),
      .gateways = select_gateways(client.get_cluster(), scenario.traffic.gateway_skew, options),
      .generator_index = options.generator_index,
      .generator_count = options.generator_count,
      .start_time = options.start_time};
  plan.polled_nodes = select_polled_nodes(client.get_cluster(), plan.gateways, options);
  if (plan.has_own_sales) {
    plan.sales = list_sales(scenario.sales, plan.run_id);
    const TimePoint began_at = std::chrono::steady_clock::now();
    create_sales(client, scenario, plan);
    if (!plan.start_time && scenario.sales.opening_count > 1) {
      plan.preparation_time = 2 * (std::chrono::steady_clock::now() - began_at);
      plan.prepare_start = std::bind_front(schedule_openings, std::cref(client),
                                           std::cref(scenario), plan.run_id, plan.sales);
    }
  } else {
    const boost::json::value reading = client.call_api({.target = format_sale_path(options.sale)});
    plan.sales = {{options.sale, reading.at("capacity").to_number<SeatCount>()}};
    if (const auto* hold_seconds = reading.as_object().if_contains("hold_seconds")) {
      plan.sales.front().hold_seconds = hold_seconds->to_number<std::uint32_t>();
    }
  }
  return plan;
}

}  // namespace tallytree
