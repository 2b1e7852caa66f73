#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "io/net/event_loop.h"

namespace tallytree::net {

// Runs tasks in order on one thread, which the first task starts. Each completed task causes an
// iteration of `loop`, which rethrows the task's exception. The destructor waits for the running
// task and discards the others.
class BackgroundWorker {
 public:
  explicit BackgroundWorker(EventLoop& loop) : mailbox_(loop.get_mailbox()) {}

  // Call from the loop's thread. Runs `task` at once if the process cannot start a thread.
  void submit_task(Callback task);

 private:
  void run_tasks(const std::stop_token& stop_token);

  std::shared_ptr<Mailbox> mailbox_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<Callback> tasks_;
  // Last, so that it is joined before the other members are destroyed.
  std::jthread thread_;
};

}  // namespace tallytree::net
