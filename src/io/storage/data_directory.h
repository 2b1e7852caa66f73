#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "io/storage/disk_format.h"
#include "io/storage/file.h"

namespace tallytree::storage {

inline constexpr const char* kIdentityName = "identity";

// Holds the lock on a data directory and names its files. Every change goes through the locked
// descriptor, because the path can come to lead to another node's directory. Thread-safe. Throws
// StorageError.
class DataDirectory {
 public:
  // Creates the directory and its identity file if necessary. Changes nothing if it throws
  // because the directory is locked or has another identity.
  DataDirectory(const std::filesystem::path& path, const std::string& cluster_id, NodeId node_id);
  // Creates and repairs nothing, and throws unless the identity file is intact.
  [[nodiscard]] static DataDirectory open_existing(const std::filesystem::path& path,
                                                   const std::string& cluster_id, NodeId node_id);
  // Returns the node that the identity file in `path` names, or nullopt if there is no intact one.
  [[nodiscard]] static std::optional<NodeId> read_node_id(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& get_path() const { return directory_.get_path(); }
  [[nodiscard]] std::filesystem::path get_segment_path(SegmentNumber segment_number) const;
  [[nodiscard]] std::filesystem::path get_identity_path() const {
    return get_path() / kIdentityName;
  }
  [[nodiscard]] std::filesystem::path get_snapshot_path() const { return get_path() / "snapshot"; }
  // Exists from the removal of damaged data until a hard state with is_log_incomplete is durable.
  [[nodiscard]] std::filesystem::path get_loss_mark_path() const {
    return get_path() / "incomplete";
  }
  // The chain before the first record of the log and of a snapshot. It depends on the identity, so
  // another node's records are invalid here.
  [[nodiscard]] RecordChain get_initial_chain() const { return initial_chain_; }

  [[nodiscard]] bool has_older_format() const { return stored_version_ < kFormatVersion; }
  // Durably stores kFormatVersion in the identity file, after which older releases refuse the
  // directory. Must precede the first new record, and not run concurrently with any other method.
  void upgrade_format();

  // Changes when a file is created, renamed or removed, at the resolution of the kernel's clock.
  [[nodiscard]] std::chrono::nanoseconds read_change_time() const;
  // Both throw DamageError: if the directory was removed or replaced, and if the identity file was
  // removed or changed.
  void verify_path() const { directory_.verify_path(); }
  void verify_identity() const;
  // Creates and locks the directory again if it was removed or replaced, and rewrites a damaged
  // identity file. Throws StorageError if the path now leads to another file system, process or
  // node. Must not run concurrently with any other method.
  void restore_directory();

  // Returns the numbers in ascending order.
  [[nodiscard]] std::vector<SegmentNumber> list_segments() const;
  // The paths of these four methods are get_path() followed by one component. See File.
  [[nodiscard]] File create_file(const std::filesystem::path& path) const {
    return directory_.create_entry(path.filename());
  }
  [[nodiscard]] File open_for_writing(const std::filesystem::path& path) const {
    return directory_.open_entry_for_writing(path.filename());
  }
  void remove_file(const std::filesystem::path& path) const {
    directory_.remove_entry(path.filename());
  }
  // Atomically and durably replaces `destination` with the synced file `source`.
  void replace_file(const std::filesystem::path& source,
                    const std::filesystem::path& destination) const;
  // Removes the files named *.tmp that this class and the snapshot writer create.
  void remove_temporary_files() const;
  // Makes created and removed files durable.
  void sync_entries() const { directory_.sync_all(); }

 private:
  DataDirectory(const std::filesystem::path& path, std::string owner, bool may_create = true);

  void check_identity(bool may_create);
  void write_identity() const;
  [[nodiscard]] bool has_only_foreign_records() const;

  File directory_;
  RecordChain initial_chain_;
  // The part of the identity that names the cluster and the node.
  std::string owner_;
  // The first line of the identity file in the current format.
  std::string identity_;
  std::uint32_t stored_version_ = kFormatVersion;
};

inline constexpr const char* kTemporaryIdentityName = "identity.tmp";
inline constexpr const char* kTemporaryCompactionName = "snapshot-compaction.tmp";
inline constexpr const char* kTemporaryInstallationName = "snapshot-installation.tmp";

// Throws StorageError.
[[nodiscard]] bool is_file_present(const std::filesystem::path& path);

}  // namespace tallytree::storage
