// The boundary between protocol logic and I/O. The server and the simulator both implement
// Environment and drive a ProtocolNode from one thread.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/cpu_sampler.h"
#include "base/node_id.h"
#include "base/time.h"
#include "protocol/wire/incarnation.h"
#include "protocol/wire/raft_types.h"
#include "protocol/wire/size_limits.h"

namespace tallytree {

inline constexpr std::uint32_t kWireVersion = 7;
// The bound on frames sent plus received by one node in any second.
inline constexpr std::uint32_t kMessageLimit = 20'000;

// What the active parents of a gateway or combiner report.
struct ParentLoad {
  // The highest DownHeader::leader_wait_percent.
  std::uint8_t leader_wait_percent = 0;
  // The longest interval between frames that they grant.
  Duration granted_interval{};
};

struct SharedSegment {
  // nullptr if nothing is mapped.
  std::shared_ptr<char> memory;
  // Another node is still allocating the memory, so a later call can map it.
  bool is_pending = false;
};

// A frame that any thread can encode, at any time.
struct DeferredFrame {
  // Returns the frame in `buffer`, which keeps its greatest size so that it is zeroed only once.
  [[nodiscard]] ByteView encode_frame(Bytes& buffer) const {
    buffer.resize(std::max(buffer.size(), size));
    write_bytes(buffer.data());
    return {buffer.data(), size};
  }

  std::size_t size = 0;
  // Writes `size` bytes, and owns the data that it reads.
  std::function<void(char*)> write_bytes;
};

// Services that protocol logic calls. No method calls back into the ProtocolNode.
class Environment {
 public:
  virtual ~Environment() = default;

  // Copies `frame` into the connection to `peer`, or discards it if there is none. Within one
  // connection, frames arrive in order and at most once.
  virtual void send_frame(NodeId peer, ByteView frame) = 0;
  // Like send_frame, but can leave the copying of a large frame to another thread.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): an override stores the frame.
  virtual void send_deferred_frame(NodeId peer, DeferredFrame frame) {
    Bytes buffer;
    send_frame(peer, frame.encode_frame(buffer));
  }
  // Returns false while the connection to `peer` has a backlog of unwritten bytes. The node is
  // flushed when that changes.
  [[nodiscard]] virtual bool is_writable(NodeId peer) const = 0;
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
  [[nodiscard]] virtual SizeLimits get_size_limits() const { return {}; }
  // May make a system call. The default describes a node whose work takes no time.
  [[nodiscard]] virtual CpuUsage read_cpu_usage() { return {}; }
  // Maps `size` aligned bytes that start as zeros, if possible. Nodes of one host that pass
  // the same arguments at about the same time get the same memory.
  [[nodiscard]] virtual SharedSegment map_shared_memory(std::uint64_t /*id*/,
                                                        std::size_t /*size*/) {
    return {};
  }
  // Runs the tasks in order, either inside this call or on another thread. The node is flushed
  // after each. A task may outlive the node, so it must own the data that it uses.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): an override stores the task.
  virtual void run_in_background(std::function<void()> task) { task(); }
  // Unpredictable in the server, seeded in the simulator.
  [[nodiscard]] virtual std::uint64_t generate_random() = 0;
  // The node is fenced. Closes its connections, later, and opens no more. Safety does not depend on
  // it, since a fenced node neither sends nor accepts Raft frames.
  virtual void close_connections() {}
};

enum class RaftState : std::uint8_t { kRecovering, kFollower, kCandidate, kLeader, kFenced };

struct ReplicaStatus {
  RaftState state = RaftState::kRecovering;
  // False until the disk holds a log: before `init`, or after disk loss until the first append.
  bool is_initialized = false;
  // True once the durable log has reached the vote floor, except while the store is damaged.
  bool is_ready = false;
  raft::Term term = 0;
  raft::LogIndex commit_index = 0;
  // On a leader: the number of replicas, itself included, that are responsive and caught up.
  std::uint32_t healthy_replica_count = 0;
  // This replica's wall time minus its group's.
  std::int64_t clock_skew_us = 0;
  // The size of the group.
  std::uint32_t replica_count = kDefaultReplicaCount;
};

// Counters are totals since the process started.
struct NodeStatus {
  bool is_ready = false;
  std::optional<ReplicaStatus> replica;
  // The parents that currently receive this node's requests.
  std::vector<NodeId> active_parents;
  std::uint64_t pending_claims = 0;
  std::uint64_t claims_received = 0;
  std::uint64_t sale_count = 0;
  // On a root replica: the sales in state kFailed.
  std::uint64_t failed_sale_count = 0;
  // On a root replica: the sales ever created.
  std::uint64_t sale_name_count = 0;
  // The most shards of any sale or tour that is not deleted. 0 on a shard replica.
  std::uint8_t used_shard_count = 0;
  // On a root replica: the shard count of a new sale, and that of the log, which is 0 at first.
  std::uint8_t new_sale_shard_count = 0;
  std::uint8_t committed_shard_count = 0;
  // This node or a child has a Watermark that a new root would take for proof of lost commits.
  bool has_watermark = false;
  // On a gateway: some Raft group has been unreachable for longer than a failover takes.
  bool has_outage = false;
  // On a gateway: the claims that a WinnerFilter has answered.
  std::uint64_t filtered_claim_count = 0;
  std::uint64_t filter_memory_size = 0;
  // On a shard replica: totals over its sales.
  std::uint64_t stored_key_count = 0;
  std::uint64_t gap_count = 0;
};

struct TraceLog;
struct TreeConfig;

struct SaleSummary {
  std::uint64_t id = 0;
  std::string name;
  // A result of format_sale_state.
  std::string_view state;
  // The sale is open or paused.
  bool is_in_progress = false;
  std::uint64_t capacity = 0;
  std::uint64_t granted_count = 0;
};
using SaleVisitor = std::function<void(const SaleSummary&)>;

// A sans-IO node. `now` never decreases between calls. After every batch of input events, and at
// the time that the last flush returned, the driver calls flush.
class ProtocolNode {
 public:
  virtual ~ProtocolNode() = default;

  // For each peer, connects and disconnects alternate, and frames arrive only between the two.
  virtual void handle_connect(NodeId peer, TimePoint now) = 0;
  virtual void handle_disconnect(NodeId peer, TimePoint now) = 0;
  // Throws DecodeError if `frame` is malformed or is not allowed from the role of `peer`.
  virtual void handle_frame(NodeId peer, ByteView frame, TimePoint now) = 0;
  // Runs expired timers and sends what pacing allows. Returns the time of the next required call.
  [[nodiscard]] virtual TimePoint flush(TimePoint now) = 0;

  // On a replica, returns its own incarnation for its own id, and the highest that it has seen for
  // another id of its group. Otherwise returns the unset one.
  [[nodiscard]] virtual Incarnation get_incarnation(NodeId /*id*/) const { return {}; }
  // A peer's hello names `incarnation` as the highest of this node's id.
  virtual void observe_own_incarnation(Incarnation /*incarnation*/, TimePoint /*now*/) {}

  // Returns true if the requests of clients and children could not leave before a parent's next
  // frame or the deadline anyway. The driver may then leave them unread until it wakes for those.
  [[nodiscard]] virtual bool can_defer_clients() const { return false; }
  // Returns zeros on a replica.
  [[nodiscard]] virtual ParentLoad get_parent_load() const { return {}; }
  // Lengthens the granted interval between batches of requests, from the next batch on.
  virtual void set_min_batch_interval(Duration /*interval*/) {}

  [[nodiscard]] virtual bool is_leader() const { return false; }

  // Applies the parents, former_parents and shard_count of `config`. Precondition: no peer that
  // becomes or ceases to be a parent is connected.
  virtual void update_tree(const TreeConfig& /*config*/) {}

  // Starts a graceful stop. The driver exits once is_drained returns true, or after a timeout.
  virtual void begin_drain(TimePoint now) = 0;
  [[nodiscard]] virtual bool is_drained() const = 0;
  [[nodiscard]] virtual NodeStatus get_status() const = 0;
  // Overridden where get_status is too slow to call for every frame.
  [[nodiscard]] virtual std::uint64_t get_received_claim_count() const {
    return get_status().claims_received;
  }
  // Returns nullptr unless this node is a gateway.
  [[nodiscard]] virtual const TraceLog* get_trace_log() const { return nullptr; }
  // On a root replica, visits each sale as of its last applied entry, the last changed first.
  virtual void visit_sale_summaries(const SaleVisitor& /*visit*/) const {}
};

}  // namespace tallytree
