#include "io/net/resource_limits.h"

#include <sys/resource.h>

#include <cstdint>

#include "io/net/memory_limits.h"

namespace tallytree::net {

std::size_t read_soft_limit(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 ? limit.rlim_cur : SIZE_MAX;
}

ResourceLimits read_resource_limits() {
  return {.descriptor_count = read_soft_limit(RLIMIT_NOFILE),
          .memory_size = MemoryLimits().read_lowest_limit()};
}

}  // namespace tallytree::net
