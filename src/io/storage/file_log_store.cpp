#include "io/storage/file_log_store.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "io/storage/disk_probe.h"
#include "io/storage/file_log_store_implementation.h"
#include "io/storage/read_ahead.h"
#include "io/storage/recovery.h"

namespace tallytree::storage {

void FileLogStore::Implementation::replay_log(raft::LogVisitor& visitor) {
  TALLYTREE_ASSERT(!writer_thread_.joinable());
  read_ahead(
      [this](raft::LogVisitor& queue) {
        RecoveredStore store = recover_store(directory_, queue);
        log_ = std::move(store.log);
        has_loss_mark_ = store.has_loss_mark;
        live_files_ = {.snapshot_size = store.snapshot_size, .log_start = store.log_start};
        stored_size_ = store.snapshot_size + log_.get_total_size();
      },
      visitor);
  const std::vector<SegmentNumber> segment_numbers = directory_.list_segments();
  live_files_.segment_numbers.insert(segment_numbers.begin(), segment_numbers.end());
  writer_thread_ = std::jthread([this](const std::stop_token& token) { run_sessions(token); });
}

raft::WriteNumber FileLogStore::Implementation::submit_write(raft::LogWrite write) {
  TALLYTREE_ASSERT(writer_thread_.joinable());
  {
    const std::scoped_lock lock(mutex_);
    if (write.is_repair) {
      TALLYTREE_ASSERT(condition_ == StoreCondition::kDamaged);
      condition_ = StoreCondition::kRepairing;
    }
    pending_writes_.push_back(std::move(write));
  }
  writer_condition_.notify_one();
  return ++submitted_write_;
}

raft::WriteNumber FileLogStore::Implementation::get_durable_write() const {
  if (has_failed_) [[unlikely]] {
    std::rethrow_exception(failure_);
  }
  return durable_write_;
}

void FileLogStore::Implementation::start_compaction(raft::Snapshot snapshot) {
  TALLYTREE_ASSERT(writer_thread_.joinable() && !is_compacting_);
  const std::scoped_lock lock(mutex_);
  if (snapshot.last_index < log_.get_snapshot_index()) {
    return;  // A later snapshot has been installed.
  }
  const LogSummary::ReplayStart start = log_.compact_to(snapshot.last_index);
  pending_compaction_ = Compaction{std::move(snapshot), start, installation_count_};
  is_compacting_ = true;
  compactor_condition_.notify_one();
}

void FileLogStore::Implementation::run_sessions(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "log-write");
  std::optional<raft::LogWrite> repair;
  do {
    std::stop_source session;
    const std::stop_callback end_session(stop_token, [&session] { session.request_stop(); });
    std::vector<std::jthread> threads;
    run_task(session, [&](const std::stop_token& token) {
      const auto start_thread = [&](const char* name, const Task& task) {
        threads.emplace_back([this, name, task, &session] {
          pthread_setname_np(pthread_self(), name);
          run_task(session, task);
        });
      };
      if (!repair && directory_.has_older_format()) {
        // Until its first write, the previous release can still open the directory.
        if (!wait_for_write(token)) {
          return;
        }
        directory_.upgrade_format();
      }
      const SegmentNumber first_segment = prepare_directory(repair.has_value());
      allocator_ = std::make_unique<SegmentAllocator>(directory_, segment_sizes_, first_segment);
      start_thread("log-prepare",
                   std::bind_front(&SegmentAllocator::prepare_segments, allocator_.get()));
      if (repair && !store_repair(*std::exchange(repair, std::nullopt), first_segment, token)) {
        return;
      }
      start_thread("log-compact", std::bind_front(&Implementation::run_compactor, this));
      start_thread("log-scrub", std::bind_front(&Implementation::run_scrubber, this));
      run_writer(token);
    });
    threads.clear();
    repair = take_repair(stop_token);
  } while (repair);
}

void FileLogStore::Implementation::run_task(std::stop_source& session, const Task& task) {
  try {
    task(session.get_token());
    return;
  } catch (const DamageError& error) {
    const std::scoped_lock lock(mutex_);
    if (session.request_stop()) {
      spdlog::error("{}; rewriting the data directory from memory", error.what());
      condition_ = StoreCondition::kDamaged;
    }
  } catch (const std::exception& error) {
    DiskProbe::record_fatal_error(directory_, error);
    const std::scoped_lock lock(mutex_);
    session.request_stop();
    if (!has_failed_) {
      failure_ = std::current_exception();
      has_failed_ = true;
    }
  }
  notify_progress_();
}

bool FileLogStore::Implementation::wait_for_write(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  return writer_condition_.wait(lock, stop_token, [this] { return !pending_writes_.empty(); });
}

std::optional<raft::LogWrite> FileLogStore::Implementation::take_repair(
    const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!has_failed_ && !stop_token.stop_requested() &&
         writer_condition_.wait(lock, stop_token, [this] { return !pending_writes_.empty(); })) {
    raft::LogWrite write = std::move(pending_writes_.front());
    pending_writes_.pop_front();
    ++taken_write_;
    if (write.is_repair) {
      return write;
    }
  }
  return std::nullopt;
}

SegmentNumber FileLogStore::Implementation::prepare_directory(bool is_repair) {
  if (is_repair) {
    directory_.restore_directory();
    directory_.remove_temporary_files();
  }
  const std::vector<SegmentNumber> segment_numbers = directory_.list_segments();
  const std::scoped_lock lock(mutex_);
  return std::max(log_.get_end().segment_number,
                  segment_numbers.empty() ? 0 : segment_numbers.back()) +
         1;
}

void FileLogStore::Implementation::run_scrubber(const std::stop_token& stop_token) {
  const auto get_files = [this] {
    const std::scoped_lock snapshot_lock(snapshot_mutex_);
    return get_live_files();
  };
  Scrubber(directory_, scrub_interval_, get_files, stop_token).scrub_until_stopped();
}

LiveFiles FileLogStore::Implementation::get_live_files() {
  const std::scoped_lock lock(mutex_);
  LiveFiles files = live_files_;
  files.log_end = log_.get_end();
  return files;
}

FileLogStore::FileLogStore(const std::filesystem::path& data_directory,
                           const std::string& cluster_id, NodeId node_id,
                           std::function<void()> notify_progress, SegmentSizes segment_sizes,
                           Duration scrub_interval)
    : implementation_(std::make_unique<Implementation>(data_directory, cluster_id, node_id,
                                                       std::move(notify_progress), segment_sizes,
                                                       scrub_interval)) {}

FileLogStore::~FileLogStore() = default;

void FileLogStore::replay_log(raft::LogVisitor& visitor) { implementation_->replay_log(visitor); }

raft::WriteNumber FileLogStore::submit_write(raft::LogWrite write) {
  return implementation_->submit_write(std::move(write));
}

raft::WriteNumber FileLogStore::get_durable_write() const {
  return implementation_->get_durable_write();
}

raft::StoreCondition FileLogStore::get_condition() const {
  return implementation_->get_condition();
}

std::uint64_t FileLogStore::get_repair_count() const { return implementation_->get_repair_count(); }

void FileLogStore::start_compaction(raft::Snapshot snapshot) {
  implementation_->start_compaction(std::move(snapshot));
}

bool FileLogStore::is_compacting() const { return implementation_->is_compacting(); }

std::uint64_t FileLogStore::get_stored_size() const { return implementation_->get_stored_size(); }

}  // namespace tallytree::storage
