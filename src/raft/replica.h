#pragma once

#include <cstdint>
#include <optional>

#include "raft/log_store.h"
#include "raft/state_machine.h"
#include "wire/protocol_node.h"

namespace tallytree::raft {

// Numbers the ReadIndex requests of one process, from 1.
using ReadNumber = std::uint64_t;

struct ReplicaConfig {
  NodeId id;
  // The pacing interval of frames to each peer, of every kind.
  Duration frame_interval = 1500us;
  // The leader keeps this many bytes of applied entries in memory for slow followers.
  std::uint64_t retained_log_size = std::uint64_t{16} << 20U;
  // Compaction starts when the stored size exceeds twice the snapshot estimate plus this size.
  std::uint64_t compaction_slack_size = std::uint64_t{64} << 20U;
};

// One member of a Raft group of three. Performs no I/O and reads no clock. Not thread-safe.
// Calls StateMachine::apply_entry only from the constructor, handle_frame and `advance`.
class Replica {
 public:
  // Replays `store` into `state_machine`.
  Replica(const ReplicaConfig& config, Environment& environment, LogStore& store,
          StateMachine& state_machine, TimePoint now);

  // Creates the group, if this replica and both peers are empty. Idempotent.
  void request_bootstrap(TimePoint now);

  void handle_connect(NodeId peer, TimePoint now);
  void handle_disconnect(NodeId peer, TimePoint now);
  void handle_frame(NodeId peer, ByteView frame, TimePoint now);
  // Processes completed writes and expired timers, and applies committed entries.
  void advance(TimePoint now);
  // Submits writes and sends the frames that pacing allows. Returns the time at which `advance`
  // and `flush` must be called next.
  [[nodiscard]] TimePoint flush(TimePoint now);

  // Returns the term while this replica leads and has applied an entry of that term. Once it has
  // returned another value, it never returns that term again.
  [[nodiscard]] std::optional<Term> get_leader_term() const;
  // Precondition: get_leader_term(). The entry is lost if another term replaces it.
  LogIndex propose(Bytes command);
  // Starts a ReadIndex. Precondition: get_leader_term(). Calls between two rounds are merged.
  [[nodiscard]] ReadNumber request_read();
  // A read up to this number is confirmed: a quorum accepted this leader after the request, and
  // everything committed before the request is applied. Valid while get_leader_term() is unchanged.
  [[nodiscard]] ReadNumber get_confirmed_read() const;

  // Transfers leadership, if held, and stops campaigning.
  void begin_drain(TimePoint now);
  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] ReplicaStatus get_status() const;
};

}  // namespace tallytree::raft
