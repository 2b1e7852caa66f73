#include "io/net/resource_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <string>
#include <utility>

namespace tallytree::net {
namespace {

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

std::uint64_t get_page_size() { return static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE)); }

std::uint64_t get_physical_size() {
  return static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * get_page_size();
}

// Returns nullopt if the file is missing or contains "max".
std::optional<std::uint64_t> read_number(const std::filesystem::path& path) {
  std::uint64_t number = 0;
  return std::ifstream(path) >> number ? std::optional(number) : std::nullopt;
}

// Returns the number after the word `name`.
std::optional<std::uint64_t> read_field(const std::filesystem::path& path, std::string_view name) {
  std::ifstream file(path);
  std::uint64_t number = 0;
  for (std::string word; file >> word;) {
    if (word == name && file >> number) {
      return number;
    }
  }
  return std::nullopt;
}

}  // namespace

// Above memory.high the kernel throttles a process, which for a replica is as bad as being killed.
std::uint64_t MemoryLimits::Cgroup::read_limit() const {
  const auto read_file = [this](const char* name) {
    return read_number(directory / name).value_or(UINT64_MAX);
  };
  return is_version_2 ? std::min(read_file("memory.max"), read_file("memory.high"))
                      : read_file("memory.limit_in_bytes");
}

std::uint64_t MemoryLimits::Cgroup::read_used_size() const {
  const std::string prefix = is_version_2 ? "" : "total_";
  const std::filesystem::path statistics = directory / "memory.stat";
  return subtract_saturating(
      read_number(directory / (is_version_2 ? "memory.current" : "memory.usage_in_bytes"))
          .value_or(0),
      read_field(statistics, prefix + "active_file").value_or(0) +
          read_field(statistics, prefix + "inactive_file").value_or(0));
}

// Each line of /proc/self/cgroup is "id:controllers:path". Version 2 has no controllers.
MemoryLimits::MemoryLimits(std::filesystem::path root) : root_(std::move(root)) {
  std::ifstream groups(root_ / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool is_version_2 = line.starts_with("0::");
    if (!is_version_2 && line.find(":memory:") == std::string::npos) {
      continue;
    }
    std::filesystem::path directory =
        root_ / (is_version_2 ? "sys/fs/cgroup" : "sys/fs/cgroup/memory");
    for (const auto& part : std::filesystem::path(line.substr(line.find(":/") + 1))) {
      directory /= part.relative_path();
      cgroups_.push_back({directory, is_version_2});
    }
  }
}

std::uint64_t MemoryLimits::read_lowest_limit() const {
  auto limit = std::min<std::uint64_t>(
      {get_physical_size(), read_soft_limit(RLIMIT_AS), read_soft_limit(RLIMIT_DATA)});
  for (const Cgroup& cgroup : cgroups_) {
    limit = std::min(limit, cgroup.read_limit());
  }
  return limit;
}

MemoryReading MemoryLimits::read_memory(std::uint64_t reusable_size,
                                        const PeerReservations& peers) const {
  const auto read_status_size = [this](std::string_view name) {
    return read_field(root_ / "proc/self/status", name).value_or(0) << 10U;
  };
  const auto available_kib = read_field(root_ / "proc/meminfo", "MemAvailable:");
  const std::uint64_t used_size = read_status_size("RssAnon:");
  std::uint64_t available_size =
      subtract_saturating(available_kib ? *available_kib << 10U : get_physical_size(),
                          peers.process_count * peers.reserved_size);
  for (const auto& [resource, field] :
       {std::pair(RLIMIT_AS, "VmSize:"), std::pair(RLIMIT_DATA, "VmData:")}) {
    if (const std::uint64_t limit = read_soft_limit(resource); limit != RLIM_INFINITY) {
      const std::uint64_t mapped_size = subtract_saturating(read_status_size(field), reusable_size);
      available_size = std::min(available_size, subtract_saturating(limit, mapped_size));
    }
  }
  for (const Cgroup& cgroup : cgroups_) {
    if (const std::uint64_t limit = cgroup.read_limit(); limit < get_physical_size()) {
      // The cgroup's usage shows how many of the peers it can contain.
      const std::uint64_t group_size = cgroup.read_used_size();
      const std::uint64_t peer_count =
          std::min(peers.process_count, subtract_saturating(group_size, used_size / 2) /
                                            std::max<std::uint64_t>(used_size, 1));
      available_size =
          std::min(available_size,
                   subtract_saturating(limit, group_size + peer_count * peers.reserved_size));
    }
  }
  return {used_size, available_size};
}

std::size_t read_soft_limit(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 ? limit.rlim_cur : SIZE_MAX;
}

ResourceLimits read_resource_limits() {
  return {.descriptor_count = read_soft_limit(RLIMIT_NOFILE),
          .memory_size = MemoryLimits().read_lowest_limit()};
}

}  // namespace tallytree::net
