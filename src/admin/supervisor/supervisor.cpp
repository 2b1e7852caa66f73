#include "admin/supervisor/supervisor.h"

#include <fmt/core.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <cstdio>
#include <map>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

#include "admin/supervisor/child_process.h"
#include "base/cpu_affinity.h"
#include "server/config/text_file.h"

namespace tallytree {
namespace {

namespace fs = std::filesystem;

constexpr Duration kReapInterval = 20ms;
constexpr Duration kStopTimeout = 10s;
constexpr Duration kMaxRestartDelay = 5s;
// A node that ran this long restarts with the initial delay.
constexpr Duration kStableRunTime = 2s;
constexpr std::size_t kMaxExitReportCount = 10'000;

void create_subdirectories(const fs::path& directory) {
  for (const char* name : {"data", "logs", "pids"}) {
    fs::create_directories(directory / name);
  }
  // The audit lines of voids name keys.
  fs::permissions(directory / "logs", fs::perms::owner_all);
}

// Creates the subdirectories, and returns the locked file that holds this process's id.
FileHandle lock_directory(const fs::path& directory) {
  create_subdirectories(directory);
  const fs::path path = directory / "supervisor.pid";
  FileHandle file(std::fopen(path.c_str(), "ae"), std::fclose);
  if (!file) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  }
  if (flock(fileno(file.get()), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(fmt::format("{} is in use by the process whose id is in {}",
                                         directory.string(), path.string()));
  }
  fs::resize_file(path, 0);
  fmt::print(file.get(), "{}\n", getpid());
  if (std::fflush(file.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
  return file;
}

}  // namespace

// One thread spawns and reaps all children, because the parent-death signal follows the thread that
// created a child. A pid is signalled only before it is reaped, so it cannot have been reused.
class Supervisor::Implementation {
 public:
  explicit Implementation(SupervisorOptions options)
      : options_(std::move(options)),
        executable_(find_executable_path()),
        lock_file_(lock_directory(options_.directory)),
        thread_([this] { run_loop(); }) {}
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;

  ~Implementation() {
    std::unique_lock lock(mutex_);
    for (auto& [id, child] : children_) {
      child.next_start = kNever;
      child.is_stop_requested = true;
    }
    for (const Role role : {Role::kGateway, Role::kCombiner, Role::kShard, Role::kRoot}) {
      stop_children(lock, options_.drain_period ? SIGTERM : SIGINT,
                    [role](NodeId id) { return id.role == role; });
    }
    is_shutting_down_ = true;
    lock.unlock();
    condition_.notify_all();
    thread_.join();
  }

  void start_nodes(const std::vector<NodeId>& ids) {
    std::unique_lock lock(mutex_);
    for (const NodeId id : ids) {
      Child& child = children_[id];
      child.is_stop_requested = false;
      child.next_start = child.pid == 0 ? TimePoint::min() : kNever;
    }
    condition_.notify_all();
    condition_.wait(lock, [&] {
      return std::none_of(ids.begin(), ids.end(),
                          [&](NodeId id) { return children_[id].next_start == TimePoint::min(); });
    });
  }

  void stop_nodes(const std::vector<NodeId>& ids, int signal_number) {
    std::unique_lock lock(mutex_);
    for (const NodeId id : ids) {
      children_[id].next_start = kNever;
      children_[id].is_stop_requested = true;
    }
    stop_children(lock, signal_number,
                  [&ids](NodeId id) { return std::ranges::count(ids, id) > 0; });
  }

  void allow_drain_period(Duration period) {
    const std::lock_guard lock(mutex_);
    max_drain_period_ = std::max(max_drain_period_, period);
  }

  void send_signal(NodeId id, int signal_number) {
    const std::lock_guard lock(mutex_);
    signal_children(signal_number, [id](NodeId other) { return other == id; });
  }

  std::optional<pid_t> get_pid(NodeId id) {
    const std::lock_guard lock(mutex_);
    const auto child = children_.find(id);
    const bool is_running = child != children_.end() && child->second.pid != 0;
    return is_running ? std::optional(child->second.pid) : std::nullopt;
  }

  std::vector<std::string> take_exit_reports() {
    const std::lock_guard lock(mutex_);
    return std::exchange(exit_reports_, {});
  }

 private:
  struct Child {
    pid_t pid = 0;  // 0 while the node is not running.
    bool is_stop_requested = false;
    TimePoint next_start = kNever;
    TimePoint last_start;
    Duration restart_delay{};
  };

  // Signals each running child whose id `is_selected`, and returns their number.
  template <typename Predicate>
  std::size_t signal_children(int signal_number, const Predicate& is_selected) {
    std::size_t count = 0;
    for (const auto& [id, child] : children_) {
      if (child.pid != 0 && is_selected(id)) {
        kill(child.pid, signal_number);
        ++count;
      }
    }
    return count;
  }

  template <typename Predicate>
  void stop_children(std::unique_lock<std::mutex>& lock, int signal_number,
                     const Predicate& is_selected) {
    const auto have_exited = [&] { return signal_children(0, is_selected) == 0; };
    signal_children(signal_number, is_selected);
    signal_children(SIGCONT, is_selected);
    if (!condition_.wait_for(lock, kStopTimeout + max_drain_period_, have_exited)) {
      signal_children(SIGKILL, is_selected);
      condition_.wait(lock, have_exited);
    }
  }

  void run_loop() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
    std::unique_lock lock(mutex_);
    while (!is_shutting_down_) {
      const TimePoint now = std::chrono::steady_clock::now();
      reap_children(now);
      for (auto& [id, child] : children_) {
        if (child.next_start <= now) {
          start_child(id, child, now);
        }
      }
      condition_.notify_all();
      condition_.wait_for(lock, kReapInterval);
    }
  }

  void start_child(NodeId id, Child& child, TimePoint now) {
    const std::string name = format_node_id(id);
    child.next_start = kNever;
    child.last_start = now;
    try {
      // An operator may have removed the logs to free space.
      create_subdirectories(options_.directory);
      if (options_.prepare_start) {
        options_.prepare_start(id);
      }
      const CorePlacement placement = select_placement(id);
      std::vector<std::string> arguments = {executable_,  "node",
                                            "--config",   options_.config_path,
                                            "--id",       name,
                                            "--data-dir", options_.directory / "data" / name,
                                            "--log-file", get_log_path(id)};
      if (placement.has_separate_cores) {
        arguments.emplace_back("--separate-cores");
      }
      child.pid = spawn_child(std::move(arguments), get_log_path(id), placement);
      write_text_file(get_pid_path(id), fmt::format("{}\n", child.pid), FileAccess::kWorldReadable,
                      FileSync::kBuffered);
    } catch (const std::system_error& error) {
      report_failure(id, child, fmt::format("failed to start: {}", error.what()), now);
    }
  }

  [[nodiscard]] CorePlacement select_placement(NodeId id) const {
    std::vector<NodeId> ids;
    ids.reserve(children_.size());
    for (const auto& [child_id, child] : children_) {
      ids.push_back(child_id);
    }
    return options_.places_nodes ? select_core_placement(ids, id, list_thread_cores())
                                 : CorePlacement();
  }

  void reap_children(TimePoint now) {
    int wait_status = 0;
    pid_t pid = 0;
    // __WNOTHREAD leaves the children of other threads to their owners.
    while ((pid = waitpid(-1, &wait_status, WNOHANG | __WNOTHREAD)) > 0) {
      for (auto& [id, child] : children_) {
        if (child.pid == pid) {
          child.pid = 0;
          unlink(get_pid_path(id).c_str());
          if (!child.is_stop_requested) {
            report_failure(id, child, describe_exit(wait_status, get_log_path(id)), now);
          }
        }
      }
    }
  }

  // Also schedules the restart.
  void report_failure(NodeId id, Child& child, const std::string& cause, TimePoint now) {
    if (exit_reports_.size() < kMaxExitReportCount) {
      exit_reports_.push_back(fmt::format("{} {}", format_node_id(id), cause));
    }
    if (options_.restart_delay && child.pid == 0) {
      const bool was_stable = now - child.last_start >= kStableRunTime;
      const Duration backoff = std::min(2 * child.restart_delay, kMaxRestartDelay);
      child.restart_delay = std::max(*options_.restart_delay, was_stable ? Duration() : backoff);
      child.next_start = now + child.restart_delay;
    }
  }

  [[nodiscard]] fs::path get_log_path(NodeId id) const {
    return options_.directory / "logs" / (format_node_id(id) + ".log");
  }

  [[nodiscard]] fs::path get_pid_path(NodeId id) const {
    return options_.directory / "pids" / (format_node_id(id) + ".pid");
  }

  const SupervisorOptions options_;
  const fs::path executable_;
  const FileHandle lock_file_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable condition_;
  std::map<NodeId, Child> children_;
  std::vector<std::string> exit_reports_;
  Duration max_drain_period_ = options_.drain_period.value_or(0s);
  bool is_shutting_down_ = false;
  std::thread thread_;
};

Supervisor::Supervisor(const SupervisorOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {
  implementation_->start_nodes(options.nodes);
}

Supervisor::~Supervisor() = default;

void Supervisor::send_signal(NodeId id, int signal_number) {
  implementation_->send_signal(id, signal_number);
}

void Supervisor::stop_node(NodeId id, int signal_number) {
  implementation_->stop_nodes({id}, signal_number);
}

void Supervisor::stop_nodes(const std::vector<NodeId>& ids, int signal_number) {
  implementation_->stop_nodes(ids, signal_number);
}

void Supervisor::allow_drain_period(Duration period) {
  implementation_->allow_drain_period(period);
}

void Supervisor::start_node(NodeId id) { implementation_->start_nodes({id}); }

std::optional<pid_t> Supervisor::get_pid(NodeId id) const { return implementation_->get_pid(id); }

std::vector<std::string> Supervisor::take_exit_reports() {
  return implementation_->take_exit_reports();
}

}  // namespace tallytree
