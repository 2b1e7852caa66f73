// The three ways in which a FileLogStore replaces its snapshot: repair, installation, compaction.
#include <spdlog/spdlog.h>

#include <utility>

#include "io/storage/file_log_store_implementation.h"
#include "io/storage/log_eraser.h"
#include "io/storage/snapshot_file.h"

namespace tallytree::storage {

bool FileLogStore::Implementation::store_repair(const raft::LogWrite& write,
                                                SegmentNumber first_segment,
                                                const std::stop_token& stop_token) {
  const raft::Snapshot& snapshot = write.installed_snapshot.value();
  std::unique_lock lock(mutex_);
  SnapshotHeader header{snapshot.last_index, snapshot.last_term, write.hard_state.value(),
                        LogPosition{first_segment, 0, log_.get_end().chain},
                        snapshot.pieces.size()};
  lock.unlock();
  // The new record must continue neither the old log nor a last record that was not acknowledged.
  header.log_start.chain.record_number += 2;
  LogRecord record;
  merge_write(write, record);
  const auto extent = write_record(record, header.log_start.chain, stop_token);
  const auto file_size = write_installation_file(header, snapshot, stop_token);
  if (!extent || !file_size) {
    return false;
  }
  replace_log(header, *file_size);
  lock.lock();
  add_record(record, *extent);
  pending_compaction_.reset();
  is_compacting_ = false;
  lock.unlock();
  verify_presence(directory_, [this] { return get_live_files(); });

  lock.lock();
  if (stop_token.stop_requested()) {
    return false;
  }
  condition_ = StoreCondition::kIntact;
  ++repair_count_;
  lock.unlock();
  spdlog::info("{}: repaired, with snapshot index {}", directory_.get_path().string(),
               snapshot.last_index);
  durable_write_ = taken_write_;
  notify_progress_();
  return true;
}

bool FileLogStore::Implementation::install_snapshot(const raft::LogWrite& write,
                                                    const std::stop_token& stop_token) {
  const raft::Snapshot& snapshot = *write.installed_snapshot;
  std::unique_lock lock(mutex_);
  SnapshotHeader header{snapshot.last_index, snapshot.last_term,
                        write.hard_state.value_or(log_.get_hard_state()), log_.get_end(),
                        snapshot.pieces.size()};
  lock.unlock();
  // Skipping a record number keeps later records from continuing the replaced log if the
  // snapshot file is lost.
  ++header.log_start.chain.record_number;
  const auto file_size = write_installation_file(header, snapshot, stop_token);
  if (file_size) {
    replace_log(header, *file_size);
  }
  return file_size.has_value();
}

std::optional<std::uint64_t> FileLogStore::Implementation::write_installation_file(
    const SnapshotHeader& header, const raft::Snapshot& snapshot,
    const std::stop_token& stop_token) const {
  return write_snapshot_file(
      directory_.create_file(directory_.get_path() / kTemporaryInstallationName),
      directory_.get_initial_chain(), header, snapshot.pieces,
      [&stop_token] { return !stop_token.stop_requested(); });
}

void FileLogStore::Implementation::replace_log(const SnapshotHeader& header,
                                               std::uint64_t file_size) {
  const std::scoped_lock snapshot_lock(snapshot_mutex_);
  directory_.replace_file(directory_.get_path() / kTemporaryInstallationName,
                          directory_.get_snapshot_path());
  const std::scoped_lock lock(mutex_);
  ++installation_count_;
  log_ = LogSummary(header);
  stored_size_ = file_size;
  record_snapshot(header, file_size);
  compactor_condition_.notify_one();
}

void FileLogStore::Implementation::record_snapshot(const SnapshotHeader& header,
                                                   std::uint64_t file_size) {
  ++live_files_.generation;
  live_files_.snapshot_size = file_size;
  live_files_.log_start = header.log_start;
  std::erase_if(live_files_.segment_numbers, [&header](SegmentNumber number) {
    return number < header.log_start.segment_number;
  });
}

void FileLogStore::Implementation::run_compactor(const std::stop_token& stop_token) {
  LogEraser eraser(directory_);
  // The first pass completes an erasure that the previous process may have left unfinished.
  std::optional<std::uint64_t> erased_generation;
  while (true) {
    std::unique_lock lock(mutex_);
    compactor_condition_.wait(lock, stop_token, [&] {
      return pending_compaction_ || live_files_.generation != erased_generation;
    });
    if (stop_token.stop_requested()) {
      return;
    }
    const auto compaction = std::exchange(pending_compaction_, std::nullopt);
    lock.unlock();
    if (compaction) {
      store_snapshot(*compaction, stop_token);
    }
    const LiveFiles files = get_live_files();
    erased_generation = files.generation;
    eraser.erase_before(files.log_start);
    if (compaction) {
      is_compacting_ = false;
      notify_progress_();
    }
  }
}

void FileLogStore::Implementation::store_snapshot(const Compaction& compaction,
                                                  const std::stop_token& stop_token) {
  const raft::Snapshot& snapshot = compaction.snapshot;
  const SnapshotHeader header{snapshot.last_index, snapshot.last_term, compaction.start.hard_state,
                              compaction.start.position, snapshot.pieces.size()};
  // Pausing for as long as each record took leaves half of the disk's time to the logs.
  auto resume_time = std::chrono::steady_clock::now();
  const auto pause_writing = [&] {
    std::unique_lock lock(mutex_);
    compactor_condition_.wait_for(lock, stop_token, std::chrono::steady_clock::now() - resume_time,
                                  [] { return false; });
    resume_time = std::chrono::steady_clock::now();
    return !stop_token.stop_requested() && installation_count_ == compaction.installation_count;
  };
  const auto path = directory_.get_path() / kTemporaryCompactionName;
  const auto file_size =
      write_snapshot_file(directory_.create_file(path), directory_.get_initial_chain(), header,
                          snapshot.pieces, pause_writing);

  const std::scoped_lock snapshot_lock(snapshot_mutex_);
  if (!file_size || installation_count_ != compaction.installation_count) {
    directory_.remove_file(path);
    return;
  }
  directory_.replace_file(path, directory_.get_snapshot_path());
  const std::scoped_lock lock(mutex_);
  stored_size_ = *file_size + log_.get_total_size() - compaction.start.total_size;
  record_snapshot(header, *file_size);
}

}  // namespace tallytree::storage
