// The group commit of a FileLogStore: merges pending writes into one record and syncs it.
#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "io/storage/file_log_store_implementation.h"

namespace tallytree::storage {
namespace {

// A group commit takes no further write once it has this many command bytes.
constexpr std::size_t kMaxBatchSize = std::size_t{2} << 20U;

}  // namespace

void FileLogStore::Implementation::merge_write(const raft::LogWrite& write, LogRecord& record) {
  record.hard_state = write.hard_state.value_or(record.hard_state);
  record.commit_index = std::max(record.commit_index, write.commit_index);
  if (write.entries.empty()) {
    return;
  }
  const raft::LogIndex first_index = write.entries.front().index;
  if (record.entries.empty() || first_index < record.first_index) {
    record.first_index = first_index;
  }
  TALLYTREE_ASSERT(first_index <= record.first_index + record.entries.size());
  record.entries.resize(first_index - record.first_index);
  for (const raft::LogEntry& entry : write.entries) {
    record.entries.push_back({entry.term, entry.command.view});
  }
}

void FileLogStore::Implementation::run_writer(const std::stop_token& stop_token) {
  std::chrono::nanoseconds verified_change_time{};
  while (true) {
    const std::vector<raft::LogWrite> batch = take_batch(stop_token);
    if (batch.empty() ||
        (batch.front().installed_snapshot && !install_snapshot(batch.front(), stop_token)) ||
        !append_batch(batch, stop_token)) {
      return;
    }
    // A restart could not reach the new record without the earlier files.
    if (const auto change_time = directory_.read_change_time();
        change_time != std::exchange(verified_change_time, change_time)) {
      verify_presence(directory_, [this] { return get_live_files(); });
    }
    durable_write_ = taken_write_;
    notify_progress_();
  }
}

std::vector<raft::LogWrite> FileLogStore::Implementation::take_batch(
    const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  writer_condition_.wait(lock, stop_token, [this] { return !pending_writes_.empty(); });
  std::vector<raft::LogWrite> batch;
  std::size_t batch_size = 0;
  while (!stop_token.stop_requested() && !pending_writes_.empty() && batch_size < kMaxBatchSize &&
         (batch.empty() || !pending_writes_.front().installed_snapshot)) {
    batch.push_back(std::move(pending_writes_.front()));
    pending_writes_.pop_front();
    ++taken_write_;
    for (const raft::LogEntry& entry : batch.back().entries) {
      batch_size += entry.command.view.size();
    }
  }
  return batch;
}

bool FileLogStore::Implementation::append_batch(const std::vector<raft::LogWrite>& batch,
                                                const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  LogRecord record{log_.get_hard_state(), log_.get_commit_index()};
  const RecordChain chain = log_.get_end().chain;
  for (const raft::LogWrite& write : batch) {
    merge_write(write, record);
  }
  TALLYTREE_ASSERT(log_.can_add_record(record));
  lock.unlock();

  const auto extent = write_record(record, chain, stop_token);
  if (extent) {
    lock.lock();
    add_record(record, *extent);
  }
  return extent.has_value();
}

std::optional<FileLogStore::Implementation::RecordExtent>
FileLogStore::Implementation::write_record(const LogRecord& record, RecordChain chain,
                                           const std::stop_token& stop_token) {
  payload_.clear();
  append_payload(payload_, record);
  const ByteView bytes = encoder_.encode_record(payload_, chain);
  const auto allocation = allocator_->allocate_record(bytes.size(), stop_token);
  if (!allocation) {
    return std::nullopt;
  }
  allocation->file->write_at(allocation->offset, bytes);
  allocation->file->sync_data();
  // Writes and syncs also succeed on a removed file.
  allocation->file->verify_path();
  // The first write has the hard state that replay_log passed on, or a later one.
  if (std::exchange(has_loss_mark_, false)) {
    directory_.remove_file(directory_.get_loss_mark_path());
    directory_.sync_entries();
  }
  return RecordExtent{allocation->offset,
                      {allocation->segment_number, allocation->offset + bytes.size(), chain}};
}

void FileLogStore::Implementation::add_record(const LogRecord& record, const RecordExtent& extent) {
  log_.add_record(record, extent.offset, extent.end);
  live_files_.segment_numbers.insert(extent.end.segment_number);
  stored_size_ += extent.end.offset - extent.offset;
}

}  // namespace tallytree::storage
