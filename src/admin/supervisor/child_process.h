#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "admin/supervisor/core_placement.h"

namespace tallytree {

// Returns the absolute path by which this program was started. Its symbolic links are not resolved,
// so it names the new release once one of them is switched.
[[nodiscard]] std::filesystem::path find_executable_path();

// Runs the program arguments[0] in a new process group, with its output appended to `log_path`.
// The child starts with SIGHUP blocked, and receives SIGKILL when the calling thread exits. That
// thread must have all signals blocked. Throws std::system_error; a failed exec exits with 127.
[[nodiscard]] pid_t spawn_child(std::vector<std::string> arguments,
                                const std::filesystem::path& log_path,
                                const CorePlacement& placement);

// Describes a status from waitpid, followed by the last line of `log_path` after a normal exit.
[[nodiscard]] std::string describe_exit(int wait_status, const std::filesystem::path& log_path);

}  // namespace tallytree
