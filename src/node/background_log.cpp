#include "node/background_log.h"

#include <spdlog/async.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/time.h"

namespace tallytree {
namespace {

// Each slot takes about 400 bytes.
constexpr std::size_t kQueueSize = 1024;
constexpr Duration kFlushTimeout = 1s;

// spdlog's own sink holds the stdio lock of stderr while it is blocked, which can block the exit.
class StandardErrorSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    std::ignore = write(STDERR_FILENO, line.data(), line.size());
  }
  void flush_() override {}
};

}  // namespace

BackgroundLog::BackgroundLog()
    : previous_logger_(spdlog::default_logger()),
      writer_(std::make_shared<spdlog::details::thread_pool>(kQueueSize, 1)) {
  auto logger =
      std::make_shared<spdlog::async_logger>("node", std::make_shared<StandardErrorSink>(), writer_,
                                             spdlog::async_overflow_policy::overrun_oldest);
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
  spdlog::set_default_logger(std::move(logger));
}

BackgroundLog::~BackgroundLog() {
  std::shared_ptr<spdlog::logger> logger = spdlog::default_logger();
  spdlog::set_default_logger(previous_logger_);
  // The pool's destructor waits for its queue without a timeout. The logger outlives the pool's
  // thread, because ThreadSanitizer cannot see the reference counting inside libspdlog.
  std::packaged_task<void()> stop_writer(
      [writer = std::move(writer_), logger = std::move(logger)]() mutable { writer.reset(); });
  const std::future<void> result = stop_writer.get_future();
  std::thread(std::move(stop_writer)).detach();
  result.wait_for(kFlushTimeout);
}

}  // namespace tallytree
