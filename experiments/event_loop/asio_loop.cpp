#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>

#include "workload.h"

namespace tallytree::experiment {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// Uses Asio's cheapest settings: no locking, direct writes, and a lazily postponed timeout.
class AsioLoop {
 public:
  explicit AsioLoop(const Workload& workload) : workload_(workload) {
    socket_.assign(asio::ip::tcp::v4(), dup(workload_.open_socket().get_descriptor()));
    socket_.non_blocking(true);
  }

  void run() {
    start_read();
    start_silence_timer();
    if (workload_.is_client) {
      start_send_timer(workload_.first_send_time);
    }
    context_.run();
  }

 private:
  void start_read() {
    socket_.async_read_some(asio::buffer(buffer_), [this](error_code error, std::size_t size) {
      last_input_time_ = std::chrono::steady_clock::now();
      if (!workload_.is_client) {
        socket_.write_some(asio::buffer(buffer_, size));
      }
      received_size_ += size;
      if (error || received_size_ >= workload_.total_size) {
        context_.stop();
      } else {
        start_read();
      }
    });
  }

  void start_send_timer(TimePoint time) {
    send_timer_.expires_at(time);
    send_timer_.async_wait([this, time](error_code /*error*/) {
      socket_.write_some(asio::buffer(buffer_, kFrameSize));
      sent_size_ += kFrameSize;
      if (sent_size_ < workload_.total_size) {
        start_send_timer(time + kSendInterval);
      }
    });
  }

  void start_silence_timer() {
    silence_timer_.expires_at(std::exchange(last_input_time_, std::chrono::steady_clock::now()) +
                              kSilenceTimeout);
    silence_timer_.async_wait([this](error_code /*error*/) { start_silence_timer(); });
  }

  const Workload& workload_;
  asio::io_context context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  asio::ip::tcp::socket socket_{context_};
  asio::steady_timer send_timer_{context_};
  asio::steady_timer silence_timer_{context_};
  std::array<char, 16384> buffer_{};
  TimePoint last_input_time_;
  std::uint64_t sent_size_ = 0;
  std::uint64_t received_size_ = 0;
};

}  // namespace

void run_asio_loop(const Workload& workload) { AsioLoop(workload).run(); }

}  // namespace tallytree::experiment
