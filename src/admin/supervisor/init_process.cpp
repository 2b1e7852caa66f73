#include "admin/supervisor/init_process.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <system_error>
#include <tuple>

namespace tallytree {
namespace {

constexpr int kSignalExitCodeBase = 128;

// In the group of process 1, the child would get each of the group's signals twice, and a second
// SIGTERM ends a drain period. SIGTTOU must be blocked.
void move_to_own_process_group() {
  const int terminal = open("/dev/tty", O_RDONLY | O_CLOEXEC);
  const bool is_foreground = terminal >= 0 && tcgetpgrp(terminal) == getpgrp();
  setpgid(0, 0);
  if (is_foreground) {
    tcsetpgrp(terminal, getpgrp());
  }
  close(terminal);
}

[[noreturn]] void serve_as_init(pid_t child_pid, const sigset_t& blocked_signals) {
  while (true) {
    if (const int signal_number = sigwaitinfo(&blocked_signals, nullptr);
        signal_number > 0 && signal_number != SIGCHLD) {
      kill(child_pid, signal_number);
    }
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (pid == child_pid) {
        _exit(WIFSIGNALED(status) ? kSignalExitCodeBase + WTERMSIG(status) : WEXITSTATUS(status));
      }
    }
  }
}

}  // namespace

void fork_if_init_process() {
  if (getpid() != 1) {
    return;
  }
  // An inherited SIG_IGN would discard the child's status.
  std::ignore = std::signal(SIGCHLD, SIG_DFL);
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const pid_t child_pid = fork();
  if (child_pid < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create a process");
  }
  if (child_pid > 0) {
    serve_as_init(child_pid, all_signals);
  }
  move_to_own_process_group();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

}  // namespace tallytree
