// Compares ways to append and sync when many logs share one disk; see journal/log-storage.md.
// Each writer receives bytes at a fixed rate, open loop, and syncs all that has arrived.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/align/aligned_allocator.hpp>
#include <chrono>
#include <filesystem>
#include <string>
#include <system_error>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Buffer = std::vector<char, boost::alignment::aligned_allocator<char, 4096>>;

constexpr std::chrono::microseconds kInterval{1500};
constexpr std::size_t kIntervalCount = 1400;
constexpr std::size_t kMaxWriteSize = std::size_t{8} << 20U;
constexpr std::size_t kFillSize = std::size_t{1} << 20U;

struct Settings {
  std::filesystem::path directory;
  std::size_t writer_count = 0;
  std::size_t interval_size = 0;
  // grow, fallocate, prewritten (as with reused segments) or fill (zero-filling during the run).
  std::string allocation;
  // buffered, direct or dsync (O_DIRECT with O_DSYNC).
  std::string mode;
};

void check_call(bool is_success) {
  if (!is_success) {
    throw std::system_error(errno, std::generic_category());
  }
}

int open_log(const Settings& settings, const std::string& name) {
  const int flags = (settings.mode == "buffered" ? 0 : O_DIRECT) |
                    (settings.mode == "dsync" ? O_DSYNC : 0) | O_WRONLY | O_CREAT | O_TRUNC;
  const int descriptor = open((settings.directory / name).c_str(), flags, 0600);
  check_call(descriptor >= 0);
  return descriptor;
}

void write_synced(const Settings& settings, int descriptor, const Buffer& buffer, std::size_t size,
                  std::size_t offset) {
  check_call(pwrite(descriptor, buffer.data(), size, static_cast<off_t>(offset)) >= 0);
  check_call(settings.mode == "dsync" || fdatasync(descriptor) == 0);
}

// Stores the milliseconds from each interval's arrival to its sync in latencies[0..kIntervalCount).
void run_writer(const Settings& settings, int descriptor, const Buffer& data,
                Clock::time_point start, double* latencies) {
  for (std::size_t done = 0; done < kIntervalCount;) {
    std::this_thread::sleep_until(start + done * kInterval);
    const std::size_t end =
        std::min({static_cast<std::size_t>((Clock::now() - start) / kInterval) + 1,
                  done + kMaxWriteSize / settings.interval_size, kIntervalCount});
    write_synced(settings, descriptor, data, (end - done) * settings.interval_size,
                 done * settings.interval_size);
    for (const auto now = Clock::now(); done < end; ++done) {
      latencies[done] =
          std::chrono::duration<double, std::milli>(now - start - done * kInterval).count();
    }
  }
}

void run_experiment(const Settings& settings) {
  const Buffer data(kMaxWriteSize, 'x');
  const Buffer zeros(kFillSize, '\0');
  const std::size_t file_size = kIntervalCount * settings.interval_size;
  const auto fill_file = [&](int descriptor, Clock::time_point start) {
    for (std::size_t offset = 0; offset < file_size; offset += kFillSize) {
      std::this_thread::sleep_until(start + offset / settings.interval_size * kInterval);
      write_synced(settings, descriptor, zeros, kFillSize, offset);
    }
  };
  std::vector<int> descriptors;
  for (std::size_t writer = 0; writer < settings.writer_count; ++writer) {
    const int descriptor =
        descriptors.emplace_back(open_log(settings, fmt::format("log-{}", writer)));
    if (settings.allocation != "grow") {
      check_call(fallocate(descriptor, 0, 0, static_cast<off_t>(file_size)) == 0);
    }
    if (settings.allocation == "prewritten" || settings.allocation == "fill") {
      fill_file(descriptor, Clock::time_point());
    }
    check_call(fsync(descriptor) == 0);
  }
  std::vector<double> latencies(settings.writer_count * kIntervalCount);
  {
    std::vector<std::jthread> threads;
    const auto origin = Clock::now() + std::chrono::milliseconds(100);
    for (std::size_t writer = 0; writer < settings.writer_count; ++writer) {
      const auto start = origin + writer * kInterval / settings.writer_count;
      threads.emplace_back([&, writer, start] {
        run_writer(settings, descriptors[writer], data, start, &latencies[writer * kIntervalCount]);
      });
      if (settings.allocation == "fill") {
        threads.emplace_back(fill_file, open_log(settings, fmt::format("spare-{}", writer)),
                             start + writer * kInterval);
      }
    }
  }
  std::sort(latencies.begin(), latencies.end());
  fmt::print("{} writers, {} KiB, {} {}: p50 {:.2f} ms, p99 {:.2f} ms, max {:.2f} ms\n",
             settings.writer_count, settings.interval_size / 1024, settings.allocation,
             settings.mode, latencies[latencies.size() / 2], latencies[latencies.size() * 99 / 100],
             latencies.back());
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 6) {
    fmt::print(stderr,
               "usage: log_sync_experiment NEW_DIRECTORY WRITER_COUNT KIB_PER_INTERVAL "
               "grow|fallocate|prewritten|fill buffered|direct|dsync\n");
    return 2;
  }
  const Settings settings{arguments[1], std::stoul(arguments[2]), std::stoul(arguments[3]) * 1024,
                          arguments[4], arguments[5]};
  check_call(mkdir(settings.directory.c_str(), 0700) == 0);
  run_experiment(settings);
  std::filesystem::remove_all(settings.directory);
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
