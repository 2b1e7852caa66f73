#include "io/storage/recovery.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <utility>
#include <vector>

#include "io/storage/snapshot_file.h"

namespace tallytree::storage {
namespace {

void create_loss_mark(const DataDirectory& directory) {
  directory.create_file(directory.get_loss_mark_path()).sync_all();
  directory.sync_entries();
}

// Replays records from reader.get_offset() on. Returns false if the segment has data after them.
bool replay_segment(RecordReader& reader, SegmentNumber segment_number, LogSummary& log,
                    raft::LogVisitor& visitor) {
  while (true) {
    const std::uint64_t offset = reader.get_offset();
    const auto payload = reader.read_record();
    if (!payload) {
      return reader.is_remainder_unused();
    }
    const auto record = decode_payload<LogRecord>(payload);
    if (!record || !log.can_add_record(*record)) {
      return false;
    }
    log.add_record(*record, offset, {segment_number, reader.get_offset(), reader.get_chain()});
    raft::LogWrite write{.hard_state = record->hard_state, .commit_index = log.get_commit_index()};
    write.entries.reserve(record->entries.size());
    raft::LogIndex index = record->first_index;
    for (const StoredEntry& entry : record->entries) {
      if (index > log.get_snapshot_index()) {
        write.entries.push_back({index, entry.term, {payload->owner, entry.command}});
      }
      ++index;
    }
    visitor.visit_write(std::move(write));
  }
}

// Removes the segment if `valid_size` is nullopt.
void truncate_segment(const DataDirectory& directory, const std::filesystem::path& path,
                      std::optional<std::uint64_t> valid_size) {
  if (!valid_size) {
    return directory.remove_file(path);
  }
  const File file = directory.open_for_writing(path);
  if (file.get_size() > *valid_size) {
    file.truncate_to(*valid_size);
  }
  file.sync_data();
}

struct StoreScan {
  RecoveredStore store;
  bool has_damaged_snapshot = false;
  // More is damaged than a crash can tear.
  bool has_lost_data = false;
  // The arguments of truncate_segment for each segment.
  std::vector<std::pair<std::filesystem::path, std::optional<std::uint64_t>>> valid_sizes;
};

// Starts with an empty log if there is no valid snapshot.
StoreScan scan_snapshot(const DataDirectory& directory, raft::LogVisitor& visitor) {
  const auto path = directory.get_snapshot_path();
  const RecordChain chain = directory.get_initial_chain();
  const bool is_present = is_file_present(path);
  const auto header = is_present ? read_snapshot_file(path, chain, visitor) : std::nullopt;
  if (header) {
    visitor.visit_write({.hard_state = header->hard_state, .commit_index = header->last_index});
    return {{LogSummary(*header), File::open_for_reading(path).get_size(), header->log_start}};
  }
  if (is_present) {
    spdlog::warn("{} is truncated or corrupted; continuing from an earlier state", path.string());
  }
  const SnapshotHeader empty_header{.log_start = {.chain = chain}};
  return {{LogSummary(empty_header), 0, empty_header.log_start}, is_present, is_present};
}

// Passes the longest valid prefix of the stored state to `visitor`. Changes no file.
StoreScan scan_store(const DataDirectory& directory, raft::LogVisitor& visitor) {
  StoreScan scan = scan_snapshot(directory, visitor);
  LogSummary& log = scan.store.log;
  bool has_log_ended = false;
  std::size_t damaged_segment_count = 0;
  for (const SegmentNumber segment_number : directory.list_segments()) {
    const auto path = directory.get_segment_path(segment_number);
    const LogPosition start = log.get_end();
    if (segment_number < start.segment_number) {
      scan.valid_sizes.emplace_back(path, std::nullopt);
      continue;
    }
    RecordReader reader(path, segment_number == start.segment_number ? start.offset : 0,
                        start.chain);
    const bool is_intact = has_log_ended ? reader.is_remainder_unused()
                                         : replay_segment(reader, segment_number, log, visitor);
    has_log_ended = log.get_end().segment_number != segment_number;
    const std::uint64_t valid_size = has_log_ended ? 0 : log.get_end().offset;
    if (!is_intact) {
      spdlog::warn(
          "{}: discarding the data from offset {}, which is torn, corrupted or follows a missing "
          "record; the log is valid up to index {}",
          path.string(), valid_size, log.get_last_index());
      // Each record is synced before the next is written, so a crash tears only one.
      scan.has_lost_data |= ++damaged_segment_count > 1 || reader.find_synced_record();
    }
    scan.valid_sizes.emplace_back(path, has_log_ended ? std::nullopt : std::optional(valid_size));
  }
  scan.store.has_loss_mark = scan.has_lost_data || is_file_present(directory.get_loss_mark_path());
  if (scan.store.has_loss_mark) {
    raft::HardState hard_state = log.get_hard_state();
    hard_state.is_log_incomplete = true;
    visitor.visit_write({.hard_state = hard_state, .commit_index = log.get_commit_index()});
  }
  return scan;
}

}  // namespace

void read_store(const DataDirectory& directory, raft::LogVisitor& visitor) {
  std::ignore = scan_store(directory, visitor);
}

RecoveredStore recover_store(const DataDirectory& directory, raft::LogVisitor& visitor) {
  directory.remove_temporary_files();
  // A snapshot that was renamed but not synced must be durable before its segments are removed.
  directory.sync_entries();
  StoreScan scan = scan_store(directory, visitor);
  // The records of another directory would all have looked invalid.
  directory.verify_path();
  if (scan.has_lost_data) {
    create_loss_mark(directory);
  }
  if (scan.has_damaged_snapshot) {
    directory.remove_file(directory.get_snapshot_path());
  } else if (scan.store.snapshot_size != 0) {
    File::open_for_reading(directory.get_snapshot_path()).sync_data();
  }
  for (const auto& [path, valid_size] : scan.valid_sizes) {
    truncate_segment(directory, path, valid_size);
  }
  directory.sync_entries();
  const LogSummary& log = scan.store.log;
  spdlog::info("{}: recovered term {}, snapshot index {}, commit index {}, last index {}",
               directory.get_path().string(), log.get_hard_state().term, log.get_snapshot_index(),
               log.get_commit_index(), log.get_last_index());
  return std::move(scan.store);
}

}  // namespace tallytree::storage
