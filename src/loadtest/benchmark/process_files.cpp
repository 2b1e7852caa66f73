#include "loadtest/benchmark/process_files.h"

#include <fmt/format.h>

#include <filesystem>
#include <string>

namespace tallytree {
namespace {

std::vector<int> list_numbered_entries(pid_t pid, std::string_view directory_name) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/{}", pid, directory_name),
                                                 error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    numbers.push_back(std::stoi(entry->path().filename()));
  }
  return numbers;
}

}  // namespace

std::vector<int> list_thread_ids(pid_t pid) { return list_numbered_entries(pid, "task"); }

std::vector<int> list_descriptors(pid_t pid) { return list_numbered_entries(pid, "fd"); }

}  // namespace tallytree
