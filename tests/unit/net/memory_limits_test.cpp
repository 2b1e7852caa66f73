#include "io/net/resource_limits.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace tallytree::net {
namespace {

class MemoryLimitsTest : public testing::Test {
 protected:
  MemoryLimitsTest() {
    write_file("proc/self/status", "Name:\ttallytree\nVmRSS:\t 30 kB\nRssAnon:\t 20 kB\n");
    write_file("proc/meminfo", "MemTotal: 4000 kB\nMemFree: 10 kB\nMemAvailable: 1000 kB\n");
  }

  void write_file(const std::filesystem::path& path, std::string_view contents) const {
    std::filesystem::create_directories(root_.get_path() / path.parent_path());
    root_.write_file(path.string(), contents);
  }
  [[nodiscard]] MemoryLimits create_limits() const { return MemoryLimits(root_.get_path()); }

 private:
  TemporaryDirectory root_;
};

TEST_F(MemoryLimitsTest, UsesAvailableMemoryWithoutCgroupLimit) {
  write_file("proc/self/cgroup", "0::/node\n");
  write_file("sys/fs/cgroup/node/memory.max", "max\n");
  const MemoryReading reading = create_limits().read_memory(0);
  EXPECT_EQ(reading.used_size, 20 * 1024);
  EXPECT_EQ(reading.available_size, 1000 * 1024);
}

TEST_F(MemoryLimitsTest, SubtractsOtherProcessesOfAncestorButNotPageCache) {
  write_file("proc/self/cgroup", "0::/slice/node\n");
  write_file("sys/fs/cgroup/slice/node/memory.max", "500000\n");
  write_file("sys/fs/cgroup/slice/node/memory.current", "100000\n");
  write_file("sys/fs/cgroup/slice/memory.max", "900000\n");
  write_file("sys/fs/cgroup/slice/memory.current", "890000\n");
  write_file("sys/fs/cgroup/slice/memory.stat", "anon 1\ninactive_file 60000\nactive_file 30000\n");
  EXPECT_EQ(create_limits().read_lowest_limit(), 500'000);
  EXPECT_EQ(create_limits().read_memory(0).available_size, 100'000);
}

TEST_F(MemoryLimitsTest, SubtractsTheReservationsOfPeersThatShareTheLimit) {
  constexpr PeerReservations kPeers{.process_count = 2, .reserved_size = 100'000};
  write_file("proc/self/cgroup", "0::/node\n");
  EXPECT_EQ(create_limits().read_memory(0, kPeers).available_size, 1000 * 1024 - 200'000);
  write_file("sys/fs/cgroup/node/memory.max", "500000\n");
  write_file("sys/fs/cgroup/node/memory.current", "21000\n");
  EXPECT_EQ(create_limits().read_memory(0, kPeers).available_size, 479'000);
  write_file("sys/fs/cgroup/node/memory.current", "90000\n");
  EXPECT_EQ(create_limits().read_memory(0, kPeers).available_size, 210'000);
}

TEST_F(MemoryLimitsTest, UsesTheThrottlingLimitOfTheCgroupOrAnAncestor) {
  write_file("proc/self/cgroup", "0::/slice/node\n");
  write_file("sys/fs/cgroup/slice/node/memory.max", "500000\n");
  write_file("sys/fs/cgroup/slice/node/memory.high", "400000\n");
  write_file("sys/fs/cgroup/slice/node/memory.current", "100000\n");
  write_file("sys/fs/cgroup/slice/memory.high", "max\n");
  EXPECT_EQ(create_limits().read_memory(0).available_size, 300'000);
  write_file("sys/fs/cgroup/slice/memory.high", "200000\n");
  EXPECT_EQ(create_limits().read_lowest_limit(), 200'000);
}

TEST_F(MemoryLimitsTest, ReadsCgroupVersion1) {
  write_file("proc/self/cgroup", "5:cpu:/other\n4:memory:/node\n0::/\n");
  write_file("sys/fs/cgroup/memory/node/memory.limit_in_bytes", "500000\n");
  write_file("sys/fs/cgroup/memory/node/memory.usage_in_bytes", "400000\n");
  write_file("sys/fs/cgroup/memory/node/memory.stat", "active_file 1\ntotal_active_file 50000\n");
  const MemoryLimits limits = create_limits();
  EXPECT_EQ(limits.read_memory(0).available_size, 150'000);
  write_file("sys/fs/cgroup/memory/node/memory.limit_in_bytes", "300000\n");
  EXPECT_EQ(limits.read_memory(0).available_size, 0);
}

}  // namespace
}  // namespace tallytree::net
