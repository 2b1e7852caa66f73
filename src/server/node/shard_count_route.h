#pragma once

#include "protocol/replica/replica_node.h"
#include "server/http/server.h"

namespace tallytree {

// Adds POST /v1/shard-count/{count} to the server of a root replica. `root` must outlive `server`.
void add_shard_count_route(http::Server& server, ReplicaNode& root);

}  // namespace tallytree
