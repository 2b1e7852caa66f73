#include "server/node/background_log.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

#include "base/time.h"

namespace tallytree {
namespace {

// A write up to this size is atomic, also on a pipe that several processes share.
constexpr std::size_t kMaxChunkSize = PIPE_BUF;
// 16 MiB, or about 150,000 audit lines. An empty queue takes no memory.
constexpr std::size_t kMaxChunkCount = 4096;
constexpr Duration kFlushTimeout = 1s;
constexpr std::size_t kMaxFileSize = std::size_t{4} << 20U;
constexpr std::size_t kRotatedFileCount = 3;

// Writes whole lines, and may block. Returns false after an error.
using Output = std::function<bool(std::string_view lines)>;

// spdlog's own sink holds the stdio lock of stderr while it is blocked, which can block the exit.
bool write_standard_error(std::string_view lines) {
  while (!lines.empty()) {
    if (const ssize_t size = write(STDERR_FILENO, lines.data(), lines.size()); size >= 0) {
      lines.remove_prefix(static_cast<std::size_t>(size));
    } else if (errno == EAGAIN || errno == EINTR) {
      // Any process that shares the pipe can make it non-blocking.
      pollfd entry{.fd = STDERR_FILENO, .events = POLLOUT};
      poll(&entry, 1, -1);
    } else {
      return false;
    }
  }
  return true;
}

Output open_log_file(const std::filesystem::path& log_path) {
  spdlog::file_event_handlers handlers;
  // Fatal errors bypass the logger, and must reach the current file too.
  handlers.after_open = [](const spdlog::filename_t& /*path*/, std::FILE* file) {
    std::ignore = std::setvbuf(file, nullptr, _IONBF, 0);
    dup2(fileno(file), STDOUT_FILENO);
    dup2(fileno(file), STDERR_FILENO);
  };
  // A node that fails at every start can fill the file without one call of the logger.
  std::error_code error;
  const bool is_full = std::filesystem::file_size(log_path, error) >= kMaxFileSize && !error;
  const auto file = std::make_shared<spdlog::sinks::rotating_file_sink_st>(
      log_path, kMaxFileSize, kRotatedFileCount, is_full, handlers);
  file->set_pattern("%v");
  return [file](std::string_view lines) {
    try {
      // The sink appends the last line feed.
      file->log({"", spdlog::level::info, lines.substr(0, lines.size() - 1)});
      return true;
    } catch (const spdlog::spdlog_ex&) {
      return false;
    }
  };
}

}  // namespace

// Holds formatted lines in chunks. One write takes a whole chunk, so the writer needs a fraction of
// the CPU time of the thread that logs, and keeps up even on the same core.
class BackgroundLog::Queue final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  // Returns once the queue is closed and empty.
  void write_chunks(const Output& output) {
    std::unique_lock lock(mutex_);
    while (true) {
      condition_.wait(lock, [this] { return is_closed_ || !chunks_.empty(); });
      if (chunks_.empty()) {
        break;
      }
      const std::string chunk = std::move(chunks_.front());
      chunks_.pop_front();
      const std::size_t discarded_count = std::exchange(discarded_count_, 0);
      const std::string notice = format_notice(discarded_count);
      lock.unlock();
      const bool is_written = output(notice + chunk);
      lock.lock();
      discarded_count_ += is_written ? 0 : discarded_count + count_lines(chunk);
    }
    is_flushed_ = true;
    condition_.notify_all();
  }

  // Waits up to kFlushTimeout for write_chunks to return.
  void close_queue() {
    std::unique_lock lock(mutex_);
    is_closed_ = true;
    condition_.notify_all();
    condition_.wait_for(lock, kFlushTimeout, [this] { return is_flushed_; });
  }

 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::string line = format_line(message);
    if (chunks_.empty() || chunks_.back().size() + line.size() > kMaxChunkSize) {
      chunks_.emplace_back().reserve(kMaxChunkSize);
      condition_.notify_all();
    }
    chunks_.back() += line;
    if (chunks_.size() > kMaxChunkCount) {
      discarded_count_ += count_lines(chunks_.front());
      chunks_.pop_front();
    }
  }
  void flush_() override {}

 private:
  static std::size_t count_lines(std::string_view text) { return std::ranges::count(text, '\n'); }

  std::string format_line(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    return fmt::to_string(line);
  }

  std::string format_notice(std::size_t discarded_count) {
    return discarded_count == 0
               ? std::string()
               : format_line({"", spdlog::level::warn,
                              fmt::format("discarded {} log messages", discarded_count)});
  }

  // The sink's mutex_ guards all of these.
  std::condition_variable condition_;
  std::deque<std::string> chunks_;
  std::size_t discarded_count_ = 0;
  bool is_closed_ = false;
  bool is_flushed_ = false;
};

BackgroundLog::BackgroundLog(const std::filesystem::path& log_path)
    : previous_logger_(spdlog::default_logger()), queue_(std::make_shared<Queue>()) {
  Output output = log_path.empty() ? write_standard_error : open_log_file(log_path);
  auto logger = std::make_shared<spdlog::logger>("node", queue_);
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
  // Detached, because a stalled reader must not block the exit.
  std::thread([queue = queue_, output = std::move(output)] {
    queue->write_chunks(output);
  }).detach();
  spdlog::set_default_logger(std::move(logger));
}

BackgroundLog::~BackgroundLog() {
  spdlog::set_default_logger(previous_logger_);
  queue_->close_queue();
}

}  // namespace tallytree
