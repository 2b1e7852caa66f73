// Reads a Raft group's log from the data directories of its stopped replicas, and changes nothing.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "io/storage/data_directory.h"
#include "protocol/raft/log.h"
#include "server/config/cluster_config.h"

namespace tallytree {

// Each is locked, so its replica can neither run nor start.
using ReplicaDirectories = std::map<NodeId, storage::DataDirectory>;

// Each of `paths` is a replica's data directory, or the parent of such directories. Throws
// std::runtime_error for one that is neither, is in use, belongs to no replica of `cluster`, or
// repeats a replica.
[[nodiscard]] ReplicaDirectories open_replica_directories(const ClusterConfig& cluster,
                                                          std::span<const std::string> paths);

// What one directory holds.
struct StoredLog {
  NodeId id;
  raft::HardState hard_state;
  raft::LogPosition last;
  raft::LogIndex commit_index = 0;
};

// Returns the highest index that `logs` prove committed in a group of `replica_count`.
[[nodiscard]] raft::LogIndex find_commit_index(std::span<const StoredLog> logs,
                                               std::size_t replica_count);

// The most recent log among the directories of one group, which is empty if there is none.
class StoredGroup {
 public:
  // Applies the entries that are known to be committed to the empty `state`, which must outlive
  // this object. `member` is any replica of the group. Throws std::runtime_error.
  StoredGroup(const ReplicaDirectories& directories, NodeId member, std::size_t replica_count,
              raft::StateMachine& state);

  // Returns a sentence unless the log provably has every entry that the group has committed.
  [[nodiscard]] const std::optional<std::string>& get_warning() const { return warning_; }
  // Returns true if the log continues with entries that the group may have committed or discarded.
  [[nodiscard]] bool has_tail() const { return log_.get_applied_index() < log_.get_last_index(); }
  void apply_tail() { apply_entries(log_.get_last_index()); }
  [[nodiscard]] raft::LogPosition get_last() const { return log_.get_last(); }

 private:
  void apply_entries(raft::LogIndex index);

  raft::StateMachine& state_;
  raft::Log log_;
  std::optional<std::string> warning_;
};

}  // namespace tallytree
