#pragma once

#include <filesystem>

#include "base/node_id.h"

namespace tallytree {

struct NodeOptions {
  std::filesystem::path config_path;
  NodeId id;
  // Used only by replicas.
  std::filesystem::path data_directory;
  // Empty selects standard error.
  std::filesystem::path log_path;
  // No shard replica runs on the cores of this gateway or combiner.
  bool has_separate_cores = false;
};

// Runs one node as this process: sets up logging, signals and limits, and returns once the node
// has drained after SIGTERM or SIGINT. Call it before any other thread starts. Throws an exception
// with a message for the operator if the node cannot start or must stop.
void run_node(const NodeOptions& options);

}  // namespace tallytree
