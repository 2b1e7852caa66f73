// What a benchmark reads from /proc.
#pragma once

#include <sys/types.h>

#include <vector>

namespace tallytree {

// Both return an empty list if the process has ended.
[[nodiscard]] std::vector<int> list_thread_ids(pid_t pid);
[[nodiscard]] std::vector<int> list_descriptors(pid_t pid);

}  // namespace tallytree
