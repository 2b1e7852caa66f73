#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/node_id.h"
#include "base/time.h"
#include "io/storage/segment_sizes.h"
#include "io/storage/storage_error.h"
#include "protocol/raft/log_store.h"

namespace tallytree::storage {

// A LogStore in one data directory; docs/formats.md specifies the files. Call its methods from one
// thread. It owns the threads that write, prepare segments, compact and scrub.
class FileLogStore final : public raft::LogStore {
 public:
  // Creates `data_directory` if necessary and locks it. Throws StorageError, and changes nothing,
  // if the directory is in use or has another format version, cluster id or node id.
  // `notify_progress` is called from the store's threads, until the destructor returns, when
  // get_durable_write advances, a compaction ends, or damage or a failure occurs.
  // `scrub_interval` is the pause between two verifications of all checksums.
  FileLogStore(const std::filesystem::path& data_directory, const std::string& cluster_id,
               NodeId node_id, std::function<void()> notify_progress,
               SegmentSizes segment_sizes = {}, Duration scrub_interval = 5s);
  // Discards the writes that have not started and abandons a running compaction.
  ~FileLogStore() override;

  FileLogStore(const FileLogStore&) = delete;
  FileLogStore& operator=(const FileLogStore&) = delete;

  // Throws StorageError if an I/O call fails.
  void replay_log(raft::LogVisitor& visitor) override;
  raft::WriteNumber submit_write(raft::LogWrite write) override;
  // Throws StorageError on every call after any write or sync has failed.
  [[nodiscard]] raft::WriteNumber get_durable_write() const override;
  [[nodiscard]] raft::StoreCondition get_condition() const override;
  [[nodiscard]] std::uint64_t get_repair_count() const override;

  void start_compaction(raft::Snapshot snapshot) override;
  [[nodiscard]] bool is_compacting() const override;
  [[nodiscard]] std::uint64_t get_stored_size() const override;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tallytree::storage
