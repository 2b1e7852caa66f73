#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <csignal>
#include <iterator>
#include <memory>

#include "admin/plan/plan_directory.h"
#include "admin/plan/shape.h"
#include "admin/supervisor/local_cluster.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/shape_options.h"

namespace tallytree {
namespace {

// What a gateway needs after its drain period: two steps of at most 3 s.
constexpr Duration kDrainStepsDuration = 6s;

struct UpOptions {
  std::filesystem::path directory = kDefaultClusterDirectory;
  ShapeOptions shape;
  std::filesystem::path config_path;
  std::string host;
};

// Unlike fmt::print, does not throw if the terminal or pipe has closed, which would stop the nodes.
template <class... Arguments>
void print_message(std::FILE* stream, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  static_cast<void>(std::fputs(text.c_str(), stream));
  static_cast<void>(std::fflush(stream));
  std::clearerr(stream);
}

// Returns all nodes if `host` is empty.
std::vector<NodeId> list_host_nodes(const ClusterConfig& cluster, const std::string& host) {
  std::vector<NodeId> ids;
  for (const NodeConfig& node : cluster.nodes) {
    if (host.empty() || node.host == host) {
      ids.push_back(node.id);
    }
  }
  return ids;
}

std::string quote_path(const std::filesystem::path& path) {
  return fmt::format("'{}'", boost::algorithm::replace_all_copy(path.string(), "'", "'\\''"));
}

// Prints commands that name the token files, so that no token reaches a log.
void print_example(const ClusterConfig& cluster, NodeId gateway) {
  const HttpEndpoint endpoint = get_http_endpoint(cluster, get_node_config(cluster, gateway));
  std::string command = "curl";
  std::string url = format_url(endpoint);
  if (endpoint.uses_tls && !endpoint.ca_file.empty()) {
    command += " --cacert " + quote_path(endpoint.ca_file);
  }
  if (endpoint.uses_tls && !endpoint.tls_name.empty()) {
    command += " --connect-to ::" + url.substr(url.rfind('/') + 1);
    url = "https://" + endpoint.tls_name;
  }
  const auto print_request = [&](const char* token_name, const char* arguments, const char* path) {
    print_message(stdout, "  {} -H \"Authorization: Bearer $(cat {})\" {} {}{}\n", command,
                  quote_path(cluster.secrets_directory / token_name), arguments, url, path);
  };
  print_message(stdout, "\nCreate a sale and claim a seat:\n");
  print_request("admin.token", R"(-X PUT --json '{"capacity": 1000}')", "/v1/sales/concert");
  print_request("client.token", "-X POST -H 'Idempotency-Key: order-1'",
                "/v1/sales/concert/claims");
}

// Applies a changed configuration file to the nodes of a Supervisor.
class NodeReloader {
 public:
  NodeReloader(Supervisor& supervisor, const UpOptions& options, ClusterConfig cluster)
      : supervisor_(supervisor),
        options_(options),
        cluster_(std::move(cluster)),
        nodes_(list_host_nodes(cluster_, options.host)) {
    supervisor_.allow_drain_period(cluster_.drain_period);
  }

  // Stops the nodes that the file has removed or moved away, and schedules the reload.
  void begin_reload() {
    const TimePoint now = std::chrono::steady_clock::now();
    reload_time_ = std::max(reload_time_.value_or(now), now);
    try {
      ClusterConfig cluster = load_cluster_config(options_.config_path);
      // A reloaded node refuses a removed node, which another host's `up` is only now stopping.
      if (std::ranges::any_of(cluster_.nodes, [&](const NodeConfig& node) {
            return cluster.removed_nodes.contains(node.id) &&
                   !std::ranges::binary_search(nodes_, node.id);
          })) {
        reload_time_ = std::max(*reload_time_, now + cluster_.drain_period + kDrainStepsDuration);
      }
      cluster_ = std::move(cluster);
    } catch (const std::exception& error) {
      print_message(stderr, "tallytree: {}\n", error.what());
    }
    supervisor_.allow_drain_period(cluster_.drain_period);
    std::vector<NodeId> stopped_nodes;
    std::ranges::set_difference(nodes_, list_host_nodes(cluster_, options_.host),
                                std::back_inserter(stopped_nodes));
    supervisor_.stop_nodes(stopped_nodes, SIGTERM);
    std::erase_if(nodes_, [&](NodeId id) { return std::ranges::binary_search(stopped_nodes, id); });
  }

  // Once the scheduled reload is due, forwards SIGHUP and starts the nodes that the file has added.
  void finish_due_reload() {
    if (reload_time_.value_or(kNever) > std::chrono::steady_clock::now()) {
      return;
    }
    reload_time_.reset();
    for (const NodeId id : nodes_) {
      supervisor_.send_signal(id, SIGHUP);
    }
    const std::vector<NodeId> previous_nodes =
        std::exchange(nodes_, list_host_nodes(cluster_, options_.host));
    for (const NodeId id : nodes_) {
      if (!std::ranges::binary_search(previous_nodes, id)) {
        supervisor_.start_node(id);
      }
    }
  }

 private:
  Supervisor& supervisor_;
  const UpOptions& options_;
  ClusterConfig cluster_;
  std::vector<NodeId> nodes_;
  std::optional<TimePoint> reload_time_;
};

// Returns the set of `signal_numbers`.
sigset_t block_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) {
    sigaddset(&signals, signal_number);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

// Returns after SIGINT or SIGTERM.
void supervise_nodes(Supervisor& supervisor, const UpOptions& options,
                     const ClusterConfig& cluster) {
  const sigset_t signals = block_signals({SIGINT, SIGTERM, SIGHUP});
  // A closed output pipe must not stop the nodes.
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));

  const std::vector<NodeId> nodes = list_host_nodes(cluster, options.host);
  print_message(stdout, "{} {} nodes. Logs are in {}. Stop with Ctrl-C.\n",
                options.host.empty() ? "Ready:" : "Started", nodes.size(),
                (options.directory / "logs").string());
  if (options.host.empty()) {
    print_example(cluster, list_nodes(cluster, Role::kGateway).front());
  } else {
    print_message(
        stdout,
        "\nOn a replacement host, the replicas catch up by themselves. To see what the cluster\n"
        "needs, run this in the directory that `plan` wrote:\n"
        "  tallytree status --config {}\n",
        kConfigFileName);
  }

  NodeReloader reloader(supervisor, options, cluster);
  constexpr timespec kReportInterval{.tv_sec = 0, .tv_nsec = 200'000'000};
  for (int signal_number = 0; signal_number != SIGINT && signal_number != SIGTERM;
       signal_number = sigtimedwait(&signals, nullptr, &kReportInterval)) {
    if (signal_number == SIGHUP) {
      reloader.begin_reload();
    }
    reloader.finish_due_reload();
    for (const std::string& report : supervisor.take_exit_reports()) {
      print_message(stderr, "Restarting: {}\n", report);
    }
  }
}

// Fails if an option contradicts the plan that is being resumed.
void check_resumed_plan(const UpOptions& options) {
  const ClusterConfig cluster = load_cluster_config(options.config_path);
  const Shape shape = get_shape(cluster);
  const auto check_option = [&](const char* name, const auto& value, const auto& planned_value) {
    if (value != std::decay_t<decltype(value)>{} && value != planned_value) {
      throw ConfigError(
          fmt::format("{} differs from the existing plan {}; omit it, choose another --dir, or run "
                      "`tallytree plan --extend`",
                      name, options.config_path.string()));
    }
  };
  check_option("--gateways", options.shape.gateway_count, shape.gateway_count);
  check_option("--shards", options.shape.shard_count, shape.shard_count);
  check_option("--root-replicas", options.shape.root_replica_count, shape.group_sizes.root);
  check_option("--shard-replicas", options.shape.shard_replica_count, shape.group_sizes.shard);
  check_option("--combiners", options.shape.combiner_counts, get_combiner_option(shape));
  check_option("--routing", options.shape.routing, format_routing(cluster.routing));
  check_option("--plaintext-clients", options.shape.plaintext_clients, cluster.plaintext_clients);
  check_option("--base-port", options.shape.base_port,
               get_node_config(cluster, list_nodes(cluster, Role::kGateway).front()).http_port);
}

void run_local_cluster(UpOptions options) {
  options.config_path = options.directory / kConfigFileName;
  if (std::filesystem::exists(options.config_path)) {
    check_resumed_plan(options);
    print_message(stdout, "Resuming the cluster in {}\n", options.config_path.string());
  }
  LocalCluster cluster(
      {.directory = options.directory, .plan = apply_shape_options(options.shape, {})});
  supervise_nodes(cluster.get_supervisor(), options, cluster.get_config());
}

void run_host(const UpOptions& options) {
  if (options.shape != ShapeOptions{}) {
    throw ConfigError("--config cannot be combined with options that shape a new cluster");
  }
  const ClusterConfig cluster = load_cluster_config(options.config_path);
  const std::vector<NodeId> nodes = list_host_nodes(cluster, options.host);
  if (options.host.empty() || nodes.empty()) {
    throw ConfigError(fmt::format("{}: no [[node]] has the host '{}'", options.config_path.string(),
                                  options.host));
  }
  Supervisor supervisor({.config_path = options.config_path,
                         .directory = options.directory,
                         .nodes = nodes,
                         .drain_period = cluster.drain_period});
  supervise_nodes(supervisor, options, cluster);
}

}  // namespace

void add_up_command(Command& program) {
  const auto options = std::make_shared<UpOptions>();
  Command command = program.add_subcommand(
      "up", "Run a whole cluster on this machine, or one host's nodes of a planned cluster");
  command.add_option("--dir", options->directory, "The directory for data, logs and pid files");
  add_shape_options(command, options->shape);
  CommandOption config =
      command.add_option("--config", options->config_path, "The planned cluster's cluster.toml");
  config.require_option(
      command.add_option("--host", options->host, "Run the nodes of --config that have this host")
          .require_option(config));
  command.set_action([options] {
    // A reload during the start stays pending until supervise_nodes runs.
    block_signals({SIGHUP});
    if (options->config_path.empty()) {
      run_local_cluster(*options);
    } else {
      run_host(*options);
    }
    return 0;
  });
}

}  // namespace tallytree
