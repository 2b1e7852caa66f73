#include "io/net/handshake_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/cpu_affinity.h"
#include "io/net/handshake_queue.h"

namespace tallytree::net {
namespace {

// Where cores are short, the event loop gets three times a handshake thread's CPU time. An overload
// then forms in HandshakeQueue, and not in the kernel's queues, where claims wait too.
constexpr int kNiceIncrement = 5;
// With this many waiting steps for each thread, the threads count as saturated.
constexpr std::size_t kSaturatedStepCount = 2;
// A connection takes four times as long on these threads as on the event loop.
constexpr std::size_t kMaxUsefulThreadCount = 6;

void run_step(const std::shared_ptr<HandshakeStep>& step) {
  if (step != nullptr) {
    step->input.erase(0, step->session->advance_handshake(step->input, step->output));
    step->mailbox->post(std::move(step->handle_completion));
  }
}

class HandshakePool {
 public:
  ~HandshakePool() {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    condition_.notify_all();
  }

  void submit_step(const std::shared_ptr<HandshakeStep>& step,
                   std::size_t source_connection_count) {
    std::unique_lock lock(mutex_);
    if (queue_.get_count() >= idle_count_ && threads_.size() < max_thread_count_) {
      start_thread();
    }
    if (threads_.empty()) {
      run_step(step);
      return;
    }
    queue_.add_step(step, step->session->has_sent_handshake(), source_connection_count,
                    std::chrono::steady_clock::now());
    lock.unlock();
    condition_.notify_one();
  }

  void set_max_thread_count(std::size_t count) {
    const std::lock_guard lock(mutex_);
    max_thread_count_ = count;
  }

 private:
  void start_thread() {
    try {
      threads_.emplace_back([this] { run_steps(); });
    } catch (const std::system_error&) {
      // The process is at its limit of threads or memory.
      max_thread_count_ = threads_.size();
    }
  }

  void run_steps() {
    pthread_setname_np(pthread_self(), "tls-handshake");
    // Affects only this thread on Linux.
    std::ignore = nice(kNiceIncrement);
    std::unique_lock lock(mutex_);
    while (true) {
      ++idle_count_;
      condition_.wait(lock, [this] { return is_stopping_ || queue_.get_count() != 0; });
      --idle_count_;
      if (is_stopping_) {
        return;
      }
      std::shared_ptr<HandshakeStep> step = queue_.take_step(std::chrono::steady_clock::now());
      if (step != nullptr && queue_.get_count() >= kSaturatedStepCount * threads_.size()) {
        step->session->omit_optional_ticket();
      }
      lock.unlock();
      run_step(std::exchange(step, nullptr));
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  HandshakeQueue queue_;
  std::size_t idle_count_ = 0;
  std::size_t max_thread_count_ = kHandshakeThreadCount;
  bool is_stopping_ = false;
  // Last, so that the threads are joined before the other members are destroyed.
  std::vector<std::jthread> threads_;
};

HandshakePool& get_pool() {
  static HandshakePool pool;
  return pool;
}

}  // namespace

void use_all_cores_for_handshakes() {
  get_pool().set_max_thread_count(
      std::clamp(list_thread_cores().size(), kHandshakeThreadCount, kMaxUsefulThreadCount));
}

void submit_handshake_step(const std::shared_ptr<HandshakeStep>& step,
                           std::size_t source_connection_count) {
  get_pool().submit_step(step, source_connection_count);
}

}  // namespace tallytree::net
