#include "cli/signal_cleanup.h"

#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <tuple>

namespace tallytree {
namespace {

// A signal handler receives no argument of its own.
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
std::array<char, PATH_MAX> removed_path{};

void handle_signal(int signal_number) {
  unlink(removed_path.data());
  std::ignore = std::signal(signal_number, SIG_DFL);
  std::ignore = std::raise(signal_number);
}

}  // namespace

void remove_file_on_signal(const std::string& path) {
  path.copy(removed_path.data(), removed_path.size() - 1);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    if (std::signal(signal_number, handle_signal) == SIG_IGN) {
      std::ignore = std::signal(signal_number, SIG_IGN);
    }
  }
}

}  // namespace tallytree
