#include "io/net/background_worker.h"

#include <pthread.h>
#include <sched.h>

#include <exception>
#include <system_error>
#include <utility>

#include "io/net/mailbox.h"

namespace tallytree::net {

void BackgroundWorker::submit_task(Callback task) {
  if (!thread_.joinable()) {
    try {
      thread_ = std::jthread([this](const std::stop_token& stop_token) { run_tasks(stop_token); });
    } catch (const std::system_error&) {
      task();
      return;
    }
  }
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  condition_.notify_one();
}

void BackgroundWorker::run_tasks(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "background");
  // The thread keeps its share of the CPU, but its wakeup does not preempt the loop's thread.
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return !tasks_.empty(); }) &&
         !stop_token.stop_requested()) {
    Callback task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    try {
      std::exchange(task, nullptr)();
      mailbox_->post({});
    } catch (...) {
      mailbox_->post([error = std::current_exception()] { std::rethrow_exception(error); });
    }
    lock.lock();
  }
}

}  // namespace tallytree::net
