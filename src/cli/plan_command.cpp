#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <memory>
#include <set>
#include <system_error>

#include "admin/client/shard_count.h"
#include "admin/plan/capacity.h"
#include "admin/plan/placement.h"
#include "admin/plan/plan_directory.h"
#include "admin/plan/planner.h"
#include "admin/plan/rate_prediction.h"
#include "admin/plan/shape.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/machine_options.h"
#include "cli/shape_options.h"
#include "protocol/wire/protocol_node.h"
#include "server/config/leader_placement.h"

namespace tallytree {
namespace {

struct PlanCommandOptions {
  ShapeOptions shape;
  MachineOptions machines;
  std::map<Role, std::vector<std::string>> pinned_hosts;
  std::filesystem::path output_directory;
  // 0 keeps that of the existing plan.
  std::uint16_t client_port = 0;
  // Empty keeps those of the existing plan.
  std::vector<std::string> leader_zones;
  bool is_extension = false;
  bool is_shrinking = false;
  // ID=HOST entries.
  std::vector<std::string> moves;
  // Hosts, and ids of gateways and retiring combiners.
  std::vector<std::string> removals;
};

PlanOptions create_plan_options(const PlanCommandOptions& options, PlanOptions defaults) {
  defaults.pinned_hosts = options.pinned_hosts;
  std::erase_if(defaults.pinned_hosts, [](const auto& entry) { return entry.second.empty(); });
  return apply_shape_options(options.shape, std::move(defaults));
}

// Returns the options under which extend_plan leaves `cluster` unchanged.
PlanOptions get_existing_options(const ClusterConfig& cluster) {
  return {.gateway_count = get_shape(cluster).gateway_count,
          .peak_rate = 0,
          .hosts = {},
          .base_port = get_base_port(cluster.nodes)};
}

// Without --hosts, a new node goes to one of the hosts that already run its role.
void pin_roles_to_existing_hosts(const ClusterConfig& cluster, PlanOptions& options) {
  std::map<Role, std::set<std::string>> entries_by_role;
  for (const NodeConfig& node : cluster.nodes) {
    entries_by_role[node.id.role].insert(node.host + (node.zone.empty() ? "" : "@") + node.zone);
  }
  // The first combiners of a cluster go to the hosts of its gateways.
  entries_by_role.try_emplace(Role::kCombiner, entries_by_role.at(Role::kGateway));
  for (const auto& [role, entries] : entries_by_role) {
    options.pinned_hosts.try_emplace(role, entries.begin(), entries.end());
  }
}

// The first combiners carry every claim, so they also go to the gateways' existing hosts.
void spread_first_combiners(const ClusterConfig& cluster, PlanOptions& options) {
  PlanOptions existing;
  pin_roles_to_existing_hosts(cluster, existing);
  std::vector<std::string> entries = options.hosts;
  const std::vector<Host> new_hosts = parse_hosts(options.hosts);
  for (const std::string& entry : existing.pinned_hosts.at(Role::kCombiner)) {
    if (std::ranges::count(new_hosts, entry.substr(0, entry.find('@')), &Host::name) == 0) {
      entries.push_back(entry);
    }
  }
  options.pinned_hosts.try_emplace(Role::kCombiner, std::move(entries));
}

void print_plan(const ClusterConfig& cluster, double peak_rate, const PlanCommandOptions& options) {
  const std::filesystem::path& directory = options.output_directory;
  std::set<std::string_view> hosts;
  for (const NodeConfig& node : cluster.nodes) {
    hosts.insert(node.host);
  }
  const Shape shape = get_shape(cluster);
  fmt::print("Wrote {}\n", (directory / kConfigFileName).string());
  fmt::print("Gateways: {}, combiners: {}, shards: {}, nodes: {}, hosts: {}, routing: {}\n",
             shape.gateway_count, fmt::join(get_combiner_option(shape), "+"), shape.shard_count,
             cluster.nodes.size(), hosts.size(), format_routing(cluster.routing));
  if (peak_rate > 0) {
    fmt::print("{}", format_capacity(options.machines, cluster, peak_rate));
    fmt::print("\nPredicted messages/s of the busiest node at {:.0f} attempts/s (limit {}):\n",
               peak_rate, kMessageLimit);
    fmt::print("{:<18}{:>6}{:>12}\n", "ROLE", "NODES", "MESSAGES/S");
    for (const RatePrediction& prediction : predict_message_rates(cluster, peak_rate)) {
      fmt::print("{:<18}{:>6}{:>12.0f}\n", prediction.role_name, prediction.node_count,
                 prediction.message_rate);
    }
  }
  if (std::filesystem::exists(directory / "hosts")) {
    fmt::print("\nCopy {} to each host; it holds only that host's keys.\n",
               (directory / "hosts" / "HOST").string());
  }
  for (const std::string& warning : list_placement_warnings(cluster)) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
}

void print_changed_ports(const ClusterConfig& cluster, const ClusterConfig& previous) {
  for (const NodeConfig& previous_node : previous.nodes) {
    if (std::ranges::count(cluster.nodes, previous_node.id, &NodeConfig::id) == 0) {
      continue;
    }
    const NodeConfig& node = get_node_config(cluster, previous_node.id);
    if (list_ports(node) != list_ports(previous_node)) {
      std::vector<std::string> ports;
      for (const auto& [key, number] : list_ports(node)) {
        ports.push_back(fmt::format("{} {}", key, number));
      }
      fmt::print(stderr, "warning: {} has new ports on {}: {}\n", format_node_id(node.id),
                 node.host, fmt::join(ports, ", "));
    }
  }
}

// Returns the nodes of `previous` that `cluster` lacks.
std::vector<NodeId> list_dropped_nodes(const ClusterConfig& cluster,
                                       const ClusterConfig& previous) {
  std::vector<NodeId> ids;
  std::ranges::set_difference(list_nodes(previous), list_nodes(cluster), std::back_inserter(ids));
  return ids;
}

// Prints nothing if `ids` is empty.
void print_step(std::string_view prefix, const std::vector<NodeId>& ids) {
  std::vector<std::string> names(ids.size());
  std::ranges::transform(ids, names.begin(), format_node_id);
  if (!names.empty()) {
    fmt::print("{}: {}\n", prefix, fmt::join(names, " "));
  }
}

void print_changes(const ClusterConfig& cluster, const ClusterConfig& previous) {
  const std::vector<NodeId> previous_ids = list_nodes(previous);
  std::vector<NodeId> started_nodes;
  std::vector<NodeId> restarted_nodes;
  std::vector<NodeId> retiring_nodes;
  bool has_moved_node = false;
  bool has_new_parents = false;
  for (const NodeConfig& node : cluster.nodes) {
    if (!std::ranges::binary_search(previous_ids, node.id)) {
      started_nodes.push_back(node.id);
      continue;
    }
    const NodeConfig& previous_node = get_node_config(previous, node.id);
    has_new_parents = has_new_parents || node.parents != previous_node.parents;
    if (node.host != previous_node.host) {
      started_nodes.push_back(node.id);
      has_moved_node = true;
    }
    if (node.id.role == Role::kGateway && cluster.client_port != previous.client_port) {
      restarted_nodes.push_back(node.id);
    }
    if (node.is_retiring) {
      retiring_nodes.push_back(node.id);
    }
  }
  std::vector<NodeId> stopped_nodes;
  std::vector<NodeId> retired_replicas;
  for (const NodeId id : list_dropped_nodes(cluster, previous)) {
    (is_replica(id) ? retired_replicas : stopped_nodes).push_back(id);
  }
  fmt::print("\n");
  print_step("Stop", stopped_nodes);
  if (has_moved_node) {
    fmt::print("Make sure that each moved node can never run on its old host again.\n");
  }
  if (!started_nodes.empty() || has_new_parents || cluster.nodes.size() != previous.nodes.size() ||
      cluster.leader_zones != previous.leader_zones) {
    fmt::print("Send SIGHUP to every running node.\n");
  }
  print_step("Start", started_nodes);
  if (count_shards(cluster) > count_shards(previous)) {
    fmt::print("Run `tallytree init`.\n");
  }
  print_step("Restart one at a time", restarted_nodes);
  print_step("Once `tallytree status` is healthy, stop and erase", retired_replicas);
  print_step("Once `tallytree status` is healthy, run `plan --remove` with", retiring_nodes);
}

void report_change(const ClusterConfig& cluster, const ClusterConfig& previous, double peak_rate,
                   const PlanCommandOptions& options) {
  print_plan(cluster, peak_rate, options);
  print_changed_ports(cluster, previous);
  print_changes(cluster, previous);
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot write the steps to standard output; repeat the command");
  }
  finish_plan_change(cluster, list_dropped_nodes(cluster, previous), options.output_directory);
}

void apply_client_port(const PlanCommandOptions& options, ClusterConfig& cluster) {
  if (options.client_port == UINT16_MAX) {
    throw ConfigError("--client-port must be at most 65534, because RESP uses the next port");
  }
  cluster.client_port = options.client_port != 0 ? options.client_port : cluster.client_port;
  if (const auto conflict = find_shared_port_conflict(cluster)) {
    throw ConfigError(*conflict + "; choose another --client-port or --base-port");
  }
}

void apply_leader_zones(const PlanCommandOptions& options, ClusterConfig& cluster) {
  cluster.leader_zones = options.leader_zones.empty() ? cluster.leader_zones : options.leader_zones;
  if (const auto error = find_leader_zone_error(cluster)) {
    throw ConfigError(*error + "; choose other --leader-zones, or give the hosts as HOST@ZONE");
  }
}

NodeMove parse_move(const std::string& entry) {
  const std::size_t separator = entry.find('=');
  const std::optional<NodeId> id = parse_node_id(entry.substr(0, separator));
  if (!id || separator == std::string::npos) {
    throw ConfigError(
        fmt::format("--move must be ID=HOST, such as shard-0-1=10.0.0.9, got '{}'", entry));
  }
  return {*id, entry.substr(separator + 1)};
}

void change_plan(const PlanCommandOptions& options) {
  if (!options.shape.routing.empty() || options.shape.plaintext_clients) {
    throw ConfigError("--routing and --plaintext-clients apply only to a new plan");
  }
  if (options.is_shrinking) {
    const ShapeOptions counts{.shard_count = options.shape.shard_count,
                              .combiner_counts = options.shape.combiner_counts};
    if (options.shape != counts || counts == ShapeOptions()) {
      throw ConfigError(
          "--shrink needs --shards or --combiners, and accepts no other shape option");
    }
  } else if (!options.is_extension &&
             options.shape != ShapeOptions{.base_port = options.shape.base_port}) {
    throw ConfigError(
        "--move and --remove accept only --base-port; add --extend to change the shape too");
  }
  const ClusterConfig previous = load_cluster_config(options.output_directory / kConfigFileName);
  if (const auto earlier = find_unreported_change(options.output_directory)) {
    fmt::print("An interrupted command has changed the plan. This is its output:\n");
    report_change(previous, *earlier, 0, options);
    fmt::print("\nThis command now applies to the changed plan.\n");
    std::ignore = std::fflush(stdout);
  }
  ClusterConfig cluster = previous;
  PlanOptions plan = create_plan_options(options, get_existing_options(previous));
  std::vector<NodeMove> moves(options.moves.size());
  std::transform(options.moves.begin(), options.moves.end(), moves.begin(), parse_move);
  move_nodes(cluster, moves,
             options.shape.base_port == 0 ? std::nullopt : std::optional(plan.base_port));
  remove_nodes(cluster, options.removals);
  if (options.is_shrinking) {
    shrink_plan(cluster, plan);
    if (count_shards(cluster) < count_shards(previous)) {
      check_unused_shards(create_client({options.output_directory / kConfigFileName}),
                          count_shards(cluster));
    }
  }
  if (options.is_extension) {
    if (options.shape.gateway_count == 0) {
      plan.gateway_count = get_shape(cluster).gateway_count;
    }
    if (plan.hosts.empty()) {
      pin_roles_to_existing_hosts(cluster, plan);
    } else if (list_nodes(cluster, Role::kCombiner).empty()) {
      spread_first_combiners(cluster, plan);
    }
    if (options.machines.core_count > 0 && options.shape.gateway_count == 0) {
      plan.gateway_count = select_gateway_count(options.machines, plan, cluster);
    }
    extend_plan(cluster, plan);
  }
  check_machines(options.machines, cluster, plan.peak_rate);
  apply_client_port(options, cluster);
  apply_leader_zones(options, cluster);
  write_changed_plan(cluster, previous, options.output_directory);
  report_change(cluster, previous, plan.peak_rate, options);
}

int run_plan(const PlanCommandOptions& options) {
  if (options.machines.core_count > 0 && options.shape.peak_rate == 0) {
    throw ConfigError("--cores requires --peak-rate");
  }
  if (options.is_extension || options.is_shrinking || !options.moves.empty() ||
      !options.removals.empty()) {
    change_plan(options);
    return 0;
  }
  PlanOptions plan = create_plan_options(options, {});
  if (options.shape.gateway_count == 0) {
    if (options.machines.core_count == 0) {
      throw ConfigError("--gateways is required for a new plan without --cores");
    }
    plan.gateway_count = select_gateway_count(options.machines, plan, {.routing = plan.routing});
  }
  ClusterConfig cluster = create_plan(plan);
  check_machines(options.machines, cluster, plan.peak_rate);
  apply_client_port(options, cluster);
  apply_leader_zones(options, cluster);
  write_new_plan(cluster, options.output_directory);
  print_plan(cluster, plan.peak_rate, options);
  return 0;
}

}  // namespace

void add_plan_command(Command& program) {
  const auto options = std::make_shared<PlanCommandOptions>();
  Command command =
      program.add_subcommand("plan", "Write or change a cluster's configuration and secrets");
  command.add_option("--out", options->output_directory, "The plan's directory").set_required();
  add_shape_options(command, options->shape);
  add_machine_options(command, options->machines);
  for (const Role role : {Role::kRoot, Role::kShard, Role::kCombiner, Role::kGateway}) {
    command.add_option(fmt::format("--{}-hosts", format_role(role)), options->pinned_hosts[role],
                       fmt::format("Replaces --hosts for {} nodes", format_role(role)));
  }
  command.add_option(
      "--client-port", options->client_port,
      "The gateways of each host also share this port for HTTP, and the next for RESP");
  command.add_option("--leader-zones", options->leader_zones,
                     "Comma-separated zones; all leaders gather in the first that is available");
  const CommandOption extension =
      command.add_flag("--extend", options->is_extension,
                       "Add nodes to the existing plan; counts are the new totals");
  command
      .add_flag("--shrink", options->is_shrinking,
                "Retire shards that no sale uses, or combiners; counts are the new totals")
      .exclude_option(extension);
  command.add_option("--move", options->moves,
                     "ID=HOST[@ZONE]: move a dead node of the existing plan to another host");
  command.add_option(
      "--remove", options->removals,
      "HOST or ID: remove gateways and retiring combiners from the existing plan for good");
  command.set_action([options] { return run_plan(*options); });
}

}  // namespace tallytree
