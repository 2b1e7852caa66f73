#include "store_fixture.h"

#include <fmt/format.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/invariant.h"
#include "base/time.h"

namespace tallytree::storage {
namespace {

SharedBytes create_content(const std::string& label, std::size_t size) {
  Bytes content = label;
  content.resize(size, 'x');
  return share_bytes(std::move(content));
}

}  // namespace

raft::LogWrite create_append(raft::LogIndex first_index, std::size_t count, raft::Term term,
                             std::size_t command_size) {
  raft::LogWrite write{.hard_state =
                           raft::HardState{term,
                                           term.get_value() % kDefaultReplicaCount,
                                           {{{term.get_value(), 1}, {}, {2, term.get_value()}}}}};
  for (raft::LogIndex index = first_index; index < first_index + count; ++index) {
    write.entries.push_back(
        {index, term, create_content(fmt::format("{}/{}", index, term), command_size)});
  }
  return write;
}

raft::Snapshot create_snapshot(raft::LogIndex last_index, raft::Term last_term,
                               std::size_t piece_count, std::size_t piece_size) {
  raft::Snapshot snapshot{last_index, last_term, {}};
  for (std::size_t piece = 0; piece < piece_count; ++piece) {
    snapshot.pieces.push_back(create_content(fmt::format("{}.{}", last_index, piece), piece_size));
  }
  return snapshot;
}

Bytes read_file(const std::filesystem::path& path) {
  const File file = File::open_for_reading(path);
  Bytes content(file.get_size(), '\0');
  file.read_at(0, content);
  return content;
}

StoreHarness::StoreHarness() : previous_logger_(spdlog::default_logger()) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "test", std::make_shared<spdlog::sinks::ostream_sink_mt>(log_output_)));
}

StoreHarness::~StoreHarness() {
  store.reset();
  spdlog::set_default_logger(previous_logger_);
}

std::string StoreHarness::reopen_store(SegmentSizes sizes) {
  store.reset();
  submitted_write_ = 0;
  model = StoreModel();
  const auto notify_progress = [this] {
    const std::scoped_lock lock(mutex_);
    progress_condition_.notify_all();
  };
  store = std::make_unique<FileLogStore>(directory, "cluster", kNodeId, notify_progress, sizes,
                                         scrub_interval);
  store->replay_log(model);
  return model.describe_state();
}

void StoreHarness::submit_write(const raft::LogWrite& write) {
  model.apply_write(write);
  TALLYTREE_ASSERT(store->submit_write(write) == ++submitted_write_);
}

void StoreHarness::write_durably(const raft::LogWrite& write) {
  submit_write(write);
  wait_until([this] { return store->get_durable_write() == submitted_write_; });
}

void StoreHarness::compact_store(const raft::Snapshot& snapshot) {
  model.apply_compaction(snapshot);
  store->start_compaction(snapshot);
  wait_until_idle();
}

void StoreHarness::wait_until_idle() {
  wait_until(
      [this] { return store->get_durable_write() == submitted_write_ && !store->is_compacting(); });
}

void StoreHarness::wait_until(const std::function<bool()>& condition) {
  std::unique_lock lock(mutex_);
  while (!condition()) {
    TALLYTREE_ASSERT(progress_condition_.wait_for(lock, 120s) == std::cv_status::no_timeout);
  }
}

DirectoryImage StoreHarness::read_image() {
  store.reset();
  DirectoryImage image;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    image[entry.path().filename()] = read_file(entry.path());
  }
  return image;
}

void StoreHarness::restore_image(const DirectoryImage& image) {
  store.reset();
  std::filesystem::remove_all(directory);
  std::filesystem::create_directory(directory);
  for (const auto& [name, content] : image) {
    File::open_for_reading(directory).create_entry(name).write_at(0, content);
  }
}

std::string StoreHarness::take_log_output() { return std::exchange(log_output_, {}).str(); }

}  // namespace tallytree::storage
