// Reads and changes the number of shards that sales use. The functions throw std::runtime_error.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "admin/client/node_report.h"

namespace tallytree {

// Returns the report of the root's leader. Waits for an election to end.
[[nodiscard]] NodeReport poll_root_leader(const ClusterClient& client);

// Returns once the root has committed `shard_count` for new and for movable sales. Returns false if
// a new sale already had that count. Needs the admin token.
bool commit_shard_count(const ClusterClient& client, std::uint8_t shard_count, Duration timeout,
                        const WaitCallback& on_wait = {});

// Returns "tour NAME" or "sale NAME" for each that has more than `shard_count` shards. A tour
// stands for its sales.
[[nodiscard]] std::vector<std::string> list_shard_users(const ClusterClient& client,
                                                        std::uint8_t shard_count);

// Throws unless no existing or new sale or tour uses more than `shard_count` shards.
void check_unused_shards(const ClusterClient& client, std::uint8_t shard_count);

}  // namespace tallytree
