#include "admin/supervisor/child_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <memory>
#include <system_error>
#include <tuple>

#include "base/cpu_affinity.h"

namespace tallytree {
namespace {

constexpr int kExecFailureExitCode = 127;
constexpr std::streamoff kLogTailSize = 4096;

// Lowering the priority and narrowing the cores need no privilege. A failure costs only latency.
void apply_placement(const CorePlacement& placement) {
  if (placement.has_low_priority) {
    // With a still smaller share, a gateway on a busy machine fires its alarm late.
    constexpr int kNiceIncrement = 10;
    const sched_param parameters{};
    sched_setscheduler(0, SCHED_BATCH, &parameters);
    std::ignore = nice(kNiceIncrement);
  }
  if (!placement.cores.empty()) {
    set_thread_cores(placement.cores);
  }
}

// Shares the parent's memory until execv, so it only makes system calls.
[[noreturn]] void execute_child(char* const* argv, int log_descriptor, pid_t parent_pid,
                                const CorePlacement& placement) {
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    std::signal(signal_number, SIG_DFL);  // NOLINT(cert-err33-c): fails for SIGKILL and SIGSTOP.
  }
  // A reload stays pending until the node has its handler.
  sigset_t blocked_signals;
  sigemptyset(&blocked_signals);
  sigaddset(&blocked_signals, SIGHUP);
  // A separate process group keeps a terminal's Ctrl-C from bypassing the ordered shutdown.
  if (setpgid(0, 0) == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid &&
      dup2(log_descriptor, STDOUT_FILENO) >= 0 && dup2(log_descriptor, STDERR_FILENO) >= 0 &&
      pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr) == 0) {
    closefrom(STDERR_FILENO + 1);
    apply_placement(placement);
    execv(*argv, argv);
  }
  _exit(kExecFailureExitCode);
}

// Unlike fork, vfork takes the same time however much memory the parent has, and unlike
// posix_spawn it lets the child call prctl.
pid_t fork_child(char* const* argv, int log_descriptor, const CorePlacement& placement) {
  const pid_t parent_pid = getpid();
  const pid_t pid = vfork();  // NOLINT(clang-analyzer-security.insecureAPI.vfork)
  if (pid == 0) {
    // NOLINTNEXTLINE(clang-analyzer-unix.Vfork)
    execute_child(argv, log_descriptor, parent_pid, placement);
  }
  return pid;
}

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kLogTailSize));
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    last_line = line;
  }
  return last_line;
}

}  // namespace

std::filesystem::path find_executable_path() {
  // Unlike getcwd, this keeps the symbolic links of $PWD.
  const std::unique_ptr<char, decltype(&std::free)> directory(get_current_dir_name(), std::free);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto* started_path = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  const auto path = std::filesystem::path(directory ? directory.get() : "") / started_path;
  // They differ if the program was started through a descriptor.
  std::error_code error;
  return std::filesystem::equivalent(path, "/proc/self/exe", error)
             ? path
             : std::filesystem::read_symlink("/proc/self/exe");
}

pid_t spawn_child(std::vector<std::string> arguments, const std::filesystem::path& log_path,
                  const CorePlacement& placement) {
  std::vector<char*> argv;
  argv.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) {
    argv.push_back(argument.data());
  }
  argv.push_back(nullptr);
  const int log_descriptor =
      open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (log_descriptor < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + log_path.string());
  }
  const pid_t pid = fork_child(argv.data(), log_descriptor, placement);
  const int fork_error = errno;
  close(log_descriptor);
  if (pid < 0) {
    throw std::system_error(fork_error, std::generic_category(), "cannot create a process");
  }
  return pid;
}

std::string describe_exit(int wait_status, const std::filesystem::path& log_path) {
  if (WIFSIGNALED(wait_status)) {
    return fmt::format("was terminated by signal {} (see {})", WTERMSIG(wait_status),
                       log_path.string());
  }
  return fmt::format("exited with code {} (see {}): {}", WEXITSTATUS(wait_status),
                     log_path.string(), read_last_line(log_path));
}

}  // namespace tallytree
