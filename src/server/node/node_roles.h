// Creates the protocol logic of each role. The result refers to every argument but the configs.
// The programs in experiments/ replace these functions at link time.
#pragma once

#include <memory>

#include "protocol/replica/replica_node.h"
#include "protocol/tree/tree_config.h"
#include "server/pipeline/client_server.h"

namespace tallytree {

// The gateway takes its requests from `clients` and passes their results to `handler`.
[[nodiscard]] std::unique_ptr<ProtocolNode> create_gateway_node(const TreeConfig& config,
                                                                Environment& environment,
                                                                ClientServer& clients,
                                                                ClientHandler& handler);
[[nodiscard]] std::unique_ptr<ProtocolNode> create_combiner_node(const TreeConfig& config,
                                                                 Environment& environment);
// Replays `store`.
[[nodiscard]] std::unique_ptr<ReplicaNode> create_replica_node(
    const TreeConfig& config, const raft::ReplicaConfig& replica_config, Environment& environment,
    raft::LogStore& store, TimePoint now);

}  // namespace tallytree
