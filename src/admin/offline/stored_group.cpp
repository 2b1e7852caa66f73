#include "admin/offline/stored_group.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "io/storage/recovery.h"
#include "protocol/raft/log_replay.h"

namespace tallytree {
namespace {

namespace fs = std::filesystem;
using storage::DataDirectory;

// Finding the end of a log needs no state.
class NullStateMachine final : public raft::StateMachine {
 public:
  void apply_entry(const raft::LogEntry& /*entry*/) override {}
  [[nodiscard]] std::vector<SharedBytes> create_snapshot() const override { return {}; }
  [[nodiscard]] std::uint64_t estimate_snapshot_size() const override { return 0; }
  [[nodiscard]] std::unique_ptr<raft::SnapshotLoader> create_loader() override {
    return std::make_unique<Loader>();
  }

 private:
  struct Loader final : raft::SnapshotLoader {
    void add_piece(ByteView /*piece*/) override {}
    void finish_loading() override {}
  };
};

raft::HardState replay_directory(const DataDirectory& directory, raft::Log& log,
                                 raft::StateMachine& state) {
  return raft::replay_log(std::bind_front(storage::read_store, std::cref(directory)), log, state,
                          0);
}

// Returns false if `path` has no intact identity file.
bool try_add_directory(const ClusterConfig& cluster, const fs::path& path,
                       ReplicaDirectories& directories) {
  const std::optional<NodeId> id = DataDirectory::read_node_id(path);
  if (!id) {
    return false;
  }
  if (!std::ranges::binary_search(list_nodes(cluster), *id)) {
    throw ConfigError(fmt::format("{} belongs to {}, which the configuration lacks", path.string(),
                                  format_node_id(*id)));
  }
  if (const auto other = directories.find(*id); other != directories.end()) {
    throw ConfigError(fmt::format("{} and {} both belong to {}; give only one",
                                  other->second.get_path().string(), path.string(),
                                  format_node_id(*id)));
  }
  directories.emplace(*id,
                      DataDirectory::open_existing(path, format_storage_id(cluster, *id), *id));
  return true;
}

// The order in which Raft elects leaders.
auto get_recency(const StoredLog& log) { return std::tuple(log.last.term, log.last.index); }

}  // namespace

ReplicaDirectories open_replica_directories(const ClusterConfig& cluster,
                                            std::span<const std::string> paths) {
  ReplicaDirectories directories;
  for (const std::string& path : paths) {
    if (!fs::is_directory(path)) {
      throw ConfigError(fmt::format("--data-dir {} is not a directory", path));
    }
    if (try_add_directory(cluster, path, directories)) {
      continue;
    }
    const std::size_t previous_count = directories.size();
    for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
      std::ignore = entry.is_directory() && try_add_directory(cluster, entry.path(), directories);
    }
    if (directories.size() == previous_count) {
      throw ConfigError(fmt::format(
          "neither --data-dir {} nor a directory in it has an intact identity file", path));
    }
  }
  return directories;
}

raft::LogIndex find_commit_index(std::span<const StoredLog> logs, std::size_t replica_count) {
  const raft::Term last_term = std::ranges::max(logs, {}, get_recency).last.term;
  raft::LogIndex commit_index = 0;
  std::vector<raft::LogIndex> accepted_indexes;
  for (const StoredLog& log : logs) {
    commit_index = std::max(commit_index, log.commit_index);
    // An entry is committed once a majority has accepted it in its own term.
    if (log.last.term == last_term && log.hard_state.term == last_term) {
      accepted_indexes.push_back(log.last.index);
    }
  }
  std::ranges::sort(accepted_indexes, std::greater());
  return accepted_indexes.size() > replica_count / 2
             ? std::max(commit_index, accepted_indexes[replica_count / 2])
             : commit_index;
}

StoredGroup::StoredGroup(const ReplicaDirectories& directories, NodeId member,
                         std::size_t replica_count, raft::StateMachine& state)
    : state_(state) {
  std::vector<StoredLog> logs;
  std::size_t intact_count = 0;
  bool has_majority_loss = false;
  for (const auto& [id, directory] : directories) {
    if (is_same_group(id, member)) {
      raft::Log log;
      NullStateMachine null_state;
      const raft::HardState hard_state = replay_directory(directory, log, null_state);
      logs.push_back({id, hard_state, log.get_last(), log.get_commit_index()});
      intact_count += hard_state.is_log_incomplete ? 0 : 1;
      has_majority_loss |=
          hard_state.majority_losses.detected_count > hard_state.majority_losses.resolved_count;
    }
  }
  if (has_majority_loss) {
    warning_ = fmt::format("most replicas of {} have lost their logs", format_group(member));
  } else if (intact_count <= replica_count / 2) {
    warning_ = fmt::format("{} has an intact directory of only {} of its {} replicas",
                           format_group(member), intact_count, replica_count);
  }
  if (!logs.empty()) {
    replay_directory(directories.at(std::ranges::max(logs, {}, get_recency).id), log_, state_);
    apply_entries(std::min(find_commit_index(logs, replica_count), log_.get_last_index()));
  }
}

void StoredGroup::apply_entries(raft::LogIndex index) {
  log_.raise_commit_index(index);
  log_.apply_entries(state_, index, UINT64_MAX);
}

}  // namespace tallytree
