#pragma once

#include <spdlog/fwd.h>

#include <filesystem>
#include <memory>

namespace tallytree {

// While it exists, spdlog's default logger writes to standard error from another thread. Logging
// never blocks the caller, so if the reader stalls for more than 16 MiB of messages, the oldest are
// discarded and counted.
class BackgroundLog {
 public:
  // Unless `log_path` is empty, redirects standard output and standard error to that file for good.
  // At 4 MiB, ID.log is renamed to ID.1.log, and so on up to ID.3.log. Throws spdlog::spdlog_ex if
  // the file cannot be opened.
  explicit BackgroundLog(const std::filesystem::path& log_path = {});
  BackgroundLog(const BackgroundLog&) = delete;
  BackgroundLog& operator=(const BackgroundLog&) = delete;
  // Waits up to 1 s for the queued messages.
  ~BackgroundLog();

 private:
  class Queue;

  std::shared_ptr<spdlog::logger> previous_logger_;
  std::shared_ptr<Queue> queue_;
};

}  // namespace tallytree
