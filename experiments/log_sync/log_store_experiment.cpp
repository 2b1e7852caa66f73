// Measures FileLogStore itself: commit latency when many stores share one disk, with and without a
// compaction, and replay time. See journal/log-storage.md.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"
#include "io/storage/file_log_store.h"

namespace tallytree::storage {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr Duration kInterval = 1500us;
constexpr std::size_t kPieceSize = std::size_t{1} << 20U;

struct Settings {
  std::filesystem::path directory;
  std::size_t store_count = 0;
  std::size_t entry_size = 0;
  std::size_t entry_count = 0;
  std::chrono::seconds idle_time{};
  // The first store compacts a snapshot of this many MiB during the run.
  std::size_t snapshot_piece_count = 0;
};

struct ByteCounter final : raft::LogVisitor {
  void begin_snapshot(raft::LogIndex /*last_index*/, raft::Term /*last_term*/) override {}
  void visit_snapshot_piece(SharedBytes piece) override { byte_count += piece.view.size(); }
  void end_snapshot() override {}
  void abandon_snapshot() override {}
  void visit_write(raft::LogWrite write) override {
    for (const raft::LogEntry& entry : write.entries) {
      byte_count += entry.command.view.size();
    }
  }

  std::size_t byte_count = 0;
};

// Submits one entry per interval, open loop, and stores each one's latency in `latencies`.
void run_store(const Settings& settings, std::size_t store_index, TimePoint start,
               double* latencies) {
  std::mutex mutex;
  std::atomic<std::size_t> durable_count = 0;
  const FileLogStore* store_pointer = nullptr;
  const auto record_latencies = [&] {
    const std::scoped_lock lock(mutex);
    for (; durable_count < store_pointer->get_durable_write(); ++durable_count) {
      latencies[durable_count] =
          Milliseconds(Clock::now() - start - durable_count.load() * kInterval).count();
    }
  };
  FileLogStore store(settings.directory / std::to_string(store_index), "cluster", {},
                     record_latencies);
  store_pointer = &store;
  ByteCounter counter;
  store.replay_log(counter);

  const SharedBytes command = share_bytes(Bytes(settings.entry_size, 'x'));
  const SharedBytes piece = share_bytes(Bytes(kPieceSize, 'x'));
  bool is_compaction_due = store_index == 0 && settings.snapshot_piece_count > 0;
  for (std::size_t index = 1; index <= settings.entry_count; ++index) {
    std::this_thread::sleep_until(start + (index - 1) * kInterval);
    store.submit_write({.entries = {{raft::LogIndex(index), 1, command}}});
    if (is_compaction_due && durable_count > 0) {
      is_compaction_due = false;
      store.start_compaction({1, 1, std::vector(settings.snapshot_piece_count, piece)});
    }
  }
  while (durable_count < settings.entry_count || store.is_compacting()) {
    std::this_thread::sleep_for(kInterval);
  }
}

void run_experiment(const Settings& settings) {
  std::vector<double> latencies(settings.store_count * settings.entry_count);
  {
    std::vector<std::jthread> threads;
    const TimePoint start = Clock::now() + settings.idle_time;
    for (std::size_t index = 0; index < settings.store_count; ++index) {
      threads.emplace_back(run_store, settings, index,
                           TimePoint(start + Duration(index * kInterval / settings.store_count)),
                           &latencies[index * settings.entry_count]);
    }
  }
  std::sort(latencies.begin(), latencies.end());
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-union-access)
  const auto written_size = static_cast<double>(usage.ru_oublock) * 512;
  fmt::print("{:.2f} bytes written per entry byte; ",
             written_size / static_cast<double>(latencies.size() * settings.entry_size));

  // The store wrote with direct I/O, so the replay reads from the disk.
  ByteCounter counter;
  const TimePoint start = Clock::now();
  FileLogStore(settings.directory / "0", "cluster", {}, [] {}).replay_log(counter);
  fmt::print("p50 {:.2f} ms, p99 {:.2f} ms, max {:.2f} ms; replay of {} MB: {:.0f} ms\n",
             latencies[latencies.size() / 2], latencies[latencies.size() * 99 / 100],
             latencies.back(), counter.byte_count / 1'000'000,
             Milliseconds(Clock::now() - start).count());
}

}  // namespace
}  // namespace tallytree::storage

int main(int argument_count, char** arguments) try {
  if (argument_count != 7 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr,
               "usage: log_store_experiment NEW_DIRECTORY STORE_COUNT ENTRY_KIB ENTRY_COUNT "
               "IDLE_SECONDS SNAPSHOT_MIB\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::warn);
  tallytree::storage::run_experiment({arguments[1], std::stoul(arguments[2]),
                                      std::stoul(arguments[3]) * 1024, std::stoul(arguments[4]),
                                      std::chrono::seconds(std::stol(arguments[5])),
                                      std::stoul(arguments[6])});
  std::filesystem::remove_all(arguments[1]);
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
