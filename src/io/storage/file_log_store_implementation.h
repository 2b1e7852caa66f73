// Private to FileLogStore.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <exception>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "io/storage/data_directory.h"
#include "io/storage/file_log_store.h"
#include "io/storage/log_summary.h"
#include "io/storage/record.h"
#include "io/storage/scrubber.h"
#include "io/storage/segment_allocator.h"

namespace tallytree::storage {

// No thread holds mutex_ during I/O, so the event loop never waits for the disk.
//
// The threads run in sessions. Damage ends a session and stops all its threads; the next one starts
// with the repair.
class FileLogStore::Implementation {
 public:
  using StoreCondition = raft::StoreCondition;

  Implementation(const std::filesystem::path& data_directory, const std::string& cluster_id,
                 NodeId node_id, std::function<void()> notify_progress, SegmentSizes segment_sizes,
                 Duration scrub_interval)
      : directory_(data_directory, cluster_id, node_id),
        notify_progress_(std::move(notify_progress)),
        segment_sizes_(segment_sizes),
        scrub_interval_(scrub_interval) {}

  void replay_log(raft::LogVisitor& visitor);
  raft::WriteNumber submit_write(raft::LogWrite write);
  [[nodiscard]] raft::WriteNumber get_durable_write() const;
  void start_compaction(raft::Snapshot snapshot);
  [[nodiscard]] StoreCondition get_condition() const { return condition_; }
  [[nodiscard]] std::uint64_t get_repair_count() const { return repair_count_; }
  [[nodiscard]] bool is_compacting() const { return is_compacting_; }
  [[nodiscard]] std::uint64_t get_stored_size() const { return stored_size_; }

 private:
  struct Compaction {
    raft::Snapshot snapshot;
    LogSummary::ReplayStart start;
    // An installation after this many makes the compaction obsolete.
    std::uint64_t installation_count = 0;
  };
  // The space of one durable record.
  struct RecordExtent {
    std::uint64_t offset = 0;
    LogPosition end;
  };
  using Task = std::function<void(const std::stop_token&)>;

  void run_sessions(const std::stop_token& stop_token);
  // An exception from `task` ends `session`.
  void run_task(std::stop_source& session, const Task& task);
  // Returns false after a stop request.
  [[nodiscard]] bool wait_for_write(const std::stop_token& stop_token);
  // Waits for a repair and discards the writes before it. Returns nullopt after a stop request or a
  // failure.
  std::optional<raft::LogWrite> take_repair(const std::stop_token& stop_token);
  // Returns the number of the session's first segment.
  SegmentNumber prepare_directory(bool is_repair);
  void run_scrubber(const std::stop_token& stop_token);
  LiveFiles get_live_files();

  // Defined in log_appending.cpp.
  // `record` refers to the commands of `write` afterwards.
  static void merge_write(const raft::LogWrite& write, LogRecord& record);
  void run_writer(const std::stop_token& stop_token);
  // Only the first write of a batch may install a snapshot. The batch is empty after a stop
  // request.
  std::vector<raft::LogWrite> take_batch(const std::stop_token& stop_token);
  // Returns false after a stop request.
  bool append_batch(const std::vector<raft::LogWrite>& batch, const std::stop_token& stop_token);
  // Returns nullopt after a stop request.
  std::optional<RecordExtent> write_record(const LogRecord& record, RecordChain chain,
                                           const std::stop_token& stop_token);
  // Requires mutex_.
  void add_record(const LogRecord& record, const RecordExtent& extent);

  // Defined in log_snapshots.cpp.
  // Writes the entries into a new segment, and then the snapshot that starts the log there. Until
  // its rename, a restart finds what is left of the old files. Returns false after a stop request.
  bool store_repair(const raft::LogWrite& write, SegmentNumber first_segment,
                    const std::stop_token& stop_token);
  // Returns false after a stop request.
  bool install_snapshot(const raft::LogWrite& write, const std::stop_token& stop_token);
  // Returns the file size, or nullopt after a stop request.
  std::optional<std::uint64_t> write_installation_file(const SnapshotHeader& header,
                                                       const raft::Snapshot& snapshot,
                                                       const std::stop_token& stop_token) const;
  // Makes the file of write_installation_file the snapshot, with an empty log after it.
  void replace_log(const SnapshotHeader& header, std::uint64_t file_size);
  // Requires both mutexes.
  void record_snapshot(const SnapshotHeader& header, std::uint64_t file_size);
  void run_compactor(const std::stop_token& stop_token);
  void store_snapshot(const Compaction& compaction, const std::stop_token& stop_token);
  // Changes only between sessions, as does allocator_.
  DataDirectory directory_;
  const std::function<void()> notify_progress_;
  const SegmentSizes segment_sizes_;
  const Duration scrub_interval_;
  std::unique_ptr<SegmentAllocator> allocator_;

  // Used only by the event loop.
  raft::WriteNumber submitted_write_ = 0;
  // Used only by the writer thread.
  raft::WriteNumber taken_write_ = 0;
  bool has_loss_mark_ = false;
  Bytes payload_;
  RecordEncoder encoder_;

  std::atomic<raft::WriteNumber> durable_write_ = 0;
  std::atomic<bool> is_compacting_ = false;

  // Serializes replacements of the snapshot file. Locked before mutex_.
  std::mutex snapshot_mutex_;
  // Guards the members below; the atomic ones may be read without it.
  std::mutex mutex_;
  std::condition_variable_any writer_condition_;
  std::condition_variable_any compactor_condition_;
  std::deque<raft::LogWrite> pending_writes_;
  std::optional<Compaction> pending_compaction_;
  LogSummary log_{SnapshotHeader()};
  // Its log_end is unused.
  LiveFiles live_files_;
  std::atomic<StoreCondition> condition_ = StoreCondition::kIntact;
  std::atomic<std::uint64_t> repair_count_ = 0;
  // Changed under both mutexes, so either suffices for reading.
  std::uint64_t installation_count_ = 0;
  std::atomic<std::uint64_t> stored_size_ = 0;
  // Constant once has_failed_ is set.
  std::exception_ptr failure_;
  std::atomic<bool> has_failed_ = false;

  // Owns the other threads. Declared last, so that all are joined before anything that they use is
  // destroyed.
  std::jthread writer_thread_;
};

}  // namespace tallytree::storage
