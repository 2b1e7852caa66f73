#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace tallytree::net {

// This process's memory at one time.
struct MemoryReading {
  // Resident and not backed by a file.
  std::uint64_t used_size = 0;
  // How much more the process can get before it reaches a limit.
  std::uint64_t available_size = 0;
};

// Memory that other processes of this machine have reserved and not allocated.
struct PeerReservations {
  std::uint64_t process_count = 0;
  // Of each process, which also uses about as much memory as this one.
  std::uint64_t reserved_size = 0;
};

// The limits on this process's memory: the physical memory and those of its cgroup and that
// cgroup's ancestors, all of which it shares with other processes; RLIMIT_AS; and RLIMIT_DATA.
class MemoryLimits {
 public:
  // `root` has the directories proc and sys.
  explicit MemoryLimits(std::filesystem::path root = "/");

  [[nodiscard]] std::uint64_t read_lowest_limit() const;
  // The page cache counts as available. So do `reusable_size` bytes of the process's mappings,
  // which are not resident and which it uses before it maps more.
  [[nodiscard]] MemoryReading read_memory(std::uint64_t reusable_size,
                                          const PeerReservations& peers = {}) const;

 private:
  struct Cgroup {
    std::filesystem::path directory;
    bool is_version_2 = false;

    [[nodiscard]] std::uint64_t read_limit() const;
    [[nodiscard]] std::uint64_t read_used_size() const;
  };

  std::filesystem::path root_;
  std::vector<Cgroup> cgroups_;
};

// What the operating system allows this process.
struct ResourceLimits {
  std::size_t descriptor_count = 0;
  // The lowest of the MemoryLimits.
  std::size_t memory_size = 0;
};

// `resource` is an argument of getrlimit.
[[nodiscard]] std::size_t read_soft_limit(int resource);
[[nodiscard]] ResourceLimits read_resource_limits();

}  // namespace tallytree::net
