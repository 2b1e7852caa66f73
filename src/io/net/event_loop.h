#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"
#include "io/net/socket.h"

namespace tallytree::net {

class EventLoop;
class Mailbox;

using Callback = std::function<void()>;
using UnlinkMode = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;

// Runs a callback once its deadline has passed. Setting a deadline makes no system call and no
// allocation. The callback may destroy the timer as its last action.
class Timer : public boost::intrusive::set_base_hook<UnlinkMode> {
 public:
  Timer(EventLoop& loop, Callback callback) : loop_(loop), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // Replaces the deadline; kNever cancels it. A past deadline expires in the next iteration.
  void set_deadline(TimePoint deadline);
  void set_timeout(Duration timeout);
  void cancel() { set_deadline(kNever); }
  // Returns kNever unless the timer is pending.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

  friend bool operator<(const Timer& left, const Timer& right) {
    return left.deadline_ < right.deadline_;
  }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  Callback callback_;
  TimePoint deadline_ = kNever;
};

// When a DeferredTask runs; see EventLoop.
enum class Phase : std::uint8_t { kProcess, kWrite };

// Runs a callback once before the loop next waits, however often it was scheduled. The callback
// may destroy the task as its last action.
class DeferredTask : public boost::intrusive::list_base_hook<UnlinkMode> {
 public:
  DeferredTask(EventLoop& loop, Callback callback, Phase phase = Phase::kProcess)
      : loop_(loop), callback_(std::move(callback)), phase_(phase) {}
  DeferredTask(const DeferredTask&) = delete;
  DeferredTask& operator=(const DeferredTask&) = delete;

  void schedule();
  void cancel() { unlink(); }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  Callback callback_;
  Phase phase_;
};

// Runs a callback at the end of every iteration, in order of construction, for as long as it
// exists. Must not be destroyed from a BatchHook callback.
class BatchHook : public boost::intrusive::list_base_hook<UnlinkMode> {
 public:
  BatchHook(EventLoop& loop, Callback callback);
  BatchHook(const BatchHook&) = delete;
  BatchHook& operator=(const BatchHook&) = delete;

 private:
  friend class EventLoop;

  Callback callback_;
};

// kUrgent events wake a loop that is deferring; see EventLoop::set_deferring. kPreferred ones are
// dispatched repeatedly in each iteration that leaves other input unread.
enum class Urgency : std::uint8_t { kDeferrable, kPreferred, kUrgent };

// Reports the readiness of one descriptor, level-triggered. Does not own the descriptor. The
// callback receives epoll event bits and may destroy the watcher as its last action.
class Watcher {
 public:
  Watcher(EventLoop& loop, std::function<void(std::uint32_t)> callback,
          Urgency urgency = Urgency::kDeferrable)
      : loop_(loop), callback_(std::move(callback)), urgency_(urgency) {}
  Watcher(const Watcher&) = delete;
  Watcher& operator=(const Watcher&) = delete;
  ~Watcher() { stop(); }

  // Makes a system call only if `events` changed. Call `stop` before `descriptor` is closed.
  void watch(int descriptor, std::uint32_t events);
  void stop();
  void set_urgency(Urgency urgency);

 private:
  friend class EventLoop;

  EventLoop& loop_;
  std::function<void(std::uint32_t)> callback_;
  Urgency urgency_;
  int descriptor_ = -1;
  std::uint32_t events_ = 0;
};

// A single-threaded event loop. One iteration is:
//   1. wait, then read the clock;
//   2. deliver socket input and posted callbacks, then run expired Timers;
//   3. run DeferredTasks, then BatchHooks;
//   4. write the output of every Stream, with one system call each.
// Steps 3 and 4 repeat while they produce work. An exception from a callback propagates out of
// `run`. The loop must outlive every object that refers to it. Only `post` is thread-safe.
class EventLoop {
 public:
  EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  // Iterates until `stop` is called. May be called again afterwards.
  void run();
  // Iterates until is_done() returns true or `timeout` has passed. Returns is_done().
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  // Makes `run` return after the current iteration.
  void stop() { is_stopped_ = true; }
  // Runs `callback` on the loop's thread. An empty callback only causes an iteration.
  void post(Callback callback);

  // Returns the time at which the current iteration began.
  [[nodiscard]] TimePoint get_now() const { return now_; }
  // Reads the clock again; for use after blocking work outside `run`.
  TimePoint update_now();
  // Returns the number of descriptors that were ready in the current iteration.
  [[nodiscard]] std::size_t get_ready_count() const;
  // Returns for how long each iteration has ended with unread input; see skip_deferral.
  [[nodiscard]] Duration get_saturation_duration() const { return now_ - drain_time_; }
  // Makes steps 3 and 4 run once more in the current iteration.
  void request_batch_hooks() { has_hook_request_ = true; }
  // While set, only timers, posted callbacks and urgent descriptors end a wait. Each iteration
  // still handles every event, so the others share a wakeup instead of causing one each. It
  // delivers urgent events and hangups, and writes their output, before it delivers the others.
  void set_deferring(bool is_deferring) { is_deferring_ = is_deferring; }
  // After an iteration with events, nothing starts the next one until `interval` after its start,
  // not even a timer. Unread input and scheduled work are exempt.
  void set_wakeup_interval(Duration interval) { wakeup_interval_ = interval; }
  // Makes the next iteration start without deferring, because a descriptor has more input.
  void skip_deferral() { has_unread_input_ = true; }
  // For threads that may outlive the loop.
  [[nodiscard]] std::shared_ptr<Mailbox> get_mailbox() const { return mailbox_; }

 private:
  friend class Timer;
  friend class DeferredTask;
  friend class BatchHook;
  friend class Watcher;

  template <class T>
  using List = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;
  struct Poller;

  void run_iteration(TimePoint deadline);
  [[nodiscard]] TimePoint get_timer_deadline() const;
  [[nodiscard]] bool has_batch_work() const;
  void handle_urgent_events();
  void dispatch_preferred_events();
  void dispatch_events(int end_index);
  static void run_tasks(List<DeferredTask>& scheduled_tasks);
  void run_timers();
  void finish_batch();

  std::unique_ptr<Poller> poller_;
  std::shared_ptr<Mailbox> mailbox_;
  Watcher mailbox_watcher_;
  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> timers_;
  List<DeferredTask> process_tasks_;
  List<DeferredTask> write_tasks_;
  List<BatchHook> batch_hooks_;
  TimePoint now_;
  // The start of the last iteration whose predecessor left no input unread.
  TimePoint drain_time_;
  Duration wakeup_interval_{};
  bool is_stopped_ = false;
  bool is_deferring_ = false;
  bool has_unread_input_ = false;
  bool has_hook_request_ = false;
};

}  // namespace tallytree::net
