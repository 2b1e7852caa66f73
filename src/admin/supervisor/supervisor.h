#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "base/time.h"

namespace tallytree {

struct SupervisorOptions {
  std::filesystem::path config_path;
  // Receives data/<id>/, logs/<id>.log and pids/<id>.pid.
  std::filesystem::path directory;
  std::vector<NodeId> nodes;
  // The delay before a node that exited is started again; it doubles, up to 5 s, while the node
  // keeps exiting. With nullopt, only start_node starts it again.
  std::optional<Duration> restart_delay = 100ms;
  // If set, the destructor gives the gateways their configured drain period, which is at most this.
  // It is of no use when the whole cluster stops.
  std::optional<Duration> drain_period;
  // If set, runs on the thread that then starts the node, which inherits that thread's cores.
  std::function<void(NodeId)> prepare_start;
  // Whether select_core_placement applies, to the nodes that this supervisor has started.
  bool places_nodes = true;
};

// Runs `tallytree node` child processes of find_executable_path(). The children receive SIGKILL if
// this process dies. Thread-safe.
class Supervisor {
 public:
  // Starts every node. Throws if another Supervisor uses options.directory.
  explicit Supervisor(const SupervisorOptions& options);
  // Stops the nodes gracefully, gateways first and the root last, and with SIGKILL if one takes 10
  // s more than the drain period.
  ~Supervisor();
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

  // Does nothing if the node is not running.
  void send_signal(NodeId id, int signal_number);
  // Sends `signal_number` and waits for the exit. The node stays stopped until start_node.
  void stop_node(NodeId id, int signal_number);
  // Like stop_node, for all `ids` concurrently.
  void stop_nodes(const std::vector<NodeId>& ids, int signal_number);
  // Makes every later stop wait for at least this drain period before it sends SIGKILL.
  void allow_drain_period(Duration period);
  // Does nothing if the node is running. `id` need not be in options.nodes.
  void start_node(NodeId id);
  [[nodiscard]] std::optional<pid_t> get_pid(NodeId id) const;
  // Returns a description, with the last log line, of each exit since the last call that stop_node
  // did not cause.
  [[nodiscard]] std::vector<std::string> take_exit_reports();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tallytree
