#include "io/net/event_loop.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <thread>

#include "io/net/mailbox.h"
#include "io/net/system_call.h"

namespace tallytree::net {
namespace {

constexpr int kMaxEventCount = 256;
// Passes through steps 3 and 4 in one iteration, after which input gets its turn.
constexpr int kMaxPassCount = 8;
// A pass reads about as much as 32 other descriptors do among kMaxEventCount ready ones. Preferred
// descriptors can thus take four fifths of a saturated loop.
constexpr int kMaxPreferredPassCount = 32;
// After an iteration this long, the process may have been paused since it collected its events.
constexpr Duration kPauseThreshold = 20ms;
constexpr TimePoint kNoWait = TimePoint::min();

}  // namespace

// The epoll instance, its timer and the events that are not yet dispatched.
struct EventLoop::Poller {
  Poller() {
    control(EPOLL_CTL_ADD, timer.get_descriptor(), EPOLLIN | EPOLLET, nullptr, Urgency::kUrgent);
  }

  void control(int operation, int descriptor, std::uint32_t mask, Watcher* watcher,
               Urgency urgency) const {
    epoll_event event{.events = mask, .data = {.ptr = watcher}};
    check_result(epoll_ctl(epoll.get_descriptor(), operation, descriptor, &event), "epoll_ctl");
    if (urgency != Urgency::kDeferrable) {
      check_result(epoll_ctl(select_epoll(urgency).get_descriptor(), operation, descriptor, &event),
                   "epoll_ctl");
    }
  }

  // Returns the instance that has only the descriptors of `urgency`, which is not kDeferrable.
  [[nodiscard]] const Socket& select_epoll(Urgency urgency) const {
    return urgency == Urgency::kUrgent ? urgent_epoll : preferred_epoll;
  }

  // The timerfd is edge-triggered, so it never has to be read. A wakeup costs far more than this
  // system call, so a postponed deadline is armed again.
  void arm_timer(TimePoint deadline, TimePoint now) {
    if (deadline == kNever || (armed_deadline > now && armed_deadline == deadline)) {
      return;
    }
    const Duration time = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
    check_result(timerfd_settime(timer.get_descriptor(), TFD_TIMER_ABSTIME, &setting, nullptr),
                 "timerfd_settime");
    armed_deadline = deadline;
  }

  void wait_for_urgent_event() {
    epoll_wait(urgent_epoll.get_descriptor(), events.data(), kMaxEventCount, -1);
  }

  void collect_events(const Socket& source, bool is_blocking) {
    const int result =
        epoll_wait(source.get_descriptor(), events.data(), kMaxEventCount, is_blocking ? -1 : 0);
    next_index = 0;
    event_count = result < 0 && errno == EINTR ? 0 : check_result(result, "epoll_wait");
  }

  Socket epoll{check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  Socket urgent_epoll{check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  Socket preferred_epoll{check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  Socket timer{check_result(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")};
  TimePoint armed_deadline = kNever;
  int next_index = 0;
  int event_count = 0;
  std::array<epoll_event, kMaxEventCount> events{};
};

void Timer::set_deadline(TimePoint deadline) {
  if (deadline == deadline_) {
    return;
  }
  unlink();
  deadline_ = std::max(deadline, loop_.now_ + 1ns);
  if (deadline != kNever) {
    loop_.timers_.insert(*this);
  }
}

void Timer::set_timeout(Duration timeout) { set_deadline(loop_.now_ + timeout); }

void DeferredTask::schedule() {
  if (!is_linked()) {
    (phase_ == Phase::kProcess ? loop_.process_tasks_ : loop_.write_tasks_).push_back(*this);
  }
}

BatchHook::BatchHook(EventLoop& loop, Callback callback) : callback_(std::move(callback)) {
  loop.batch_hooks_.push_back(*this);
}

void Watcher::watch(int descriptor, std::uint32_t events) {
  if (descriptor != descriptor_) {
    stop();
    loop_.poller_->control(EPOLL_CTL_ADD, descriptor, events, this, urgency_);
  } else if (events != events_) {
    loop_.poller_->control(EPOLL_CTL_MOD, descriptor, events, this, urgency_);
  }
  descriptor_ = descriptor;
  events_ = events;
}

void Watcher::stop() {
  if (descriptor_ < 0) {
    return;
  }
  EventLoop::Poller& poller = *loop_.poller_;
  if (urgency_ != Urgency::kDeferrable) {
    epoll_ctl(poller.select_epoll(urgency_).get_descriptor(), EPOLL_CTL_DEL, descriptor_, nullptr);
  }
  epoll_ctl(poller.epoll.get_descriptor(), EPOLL_CTL_DEL, std::exchange(descriptor_, -1), nullptr);
  for (int index = poller.next_index; index < poller.event_count; ++index) {
    if (poller.events[index].data.ptr == this) {
      poller.events[index].data.ptr = nullptr;
    }
  }
}

void Watcher::set_urgency(Urgency urgency) {
  const int descriptor = descriptor_;
  stop();
  urgency_ = urgency;
  if (descriptor >= 0) {
    watch(descriptor, events_);
  }
}

EventLoop::EventLoop()
    : poller_(std::make_unique<Poller>()),
      mailbox_(std::make_shared<Mailbox>()),
      mailbox_watcher_(
          *this, [this](std::uint32_t /*events*/) { mailbox_->run_callbacks(); }, Urgency::kUrgent),
      now_(std::chrono::steady_clock::now()) {
  mailbox_watcher_.watch(mailbox_->get_descriptor(), EPOLLIN | EPOLLET);
}

EventLoop::~EventLoop() = default;

void EventLoop::run() {
  request_batch_hooks();
  while (!is_stopped_) {
    run_iteration(kNever);
  }
  is_stopped_ = false;
}

bool EventLoop::run_until(const std::function<bool()>& is_done, Duration timeout) {
  request_batch_hooks();
  const TimePoint deadline = update_now() + timeout;
  while (!is_done()) {
    if (now_ >= deadline) {
      return false;
    }
    run_iteration(deadline);
  }
  return true;
}

void EventLoop::post(Callback callback) { mailbox_->post(std::move(callback)); }

TimePoint EventLoop::update_now() { return now_ = std::chrono::steady_clock::now(); }

std::size_t EventLoop::get_ready_count() const { return poller_->event_count; }

void EventLoop::run_iteration(TimePoint deadline) {
  deadline = has_batch_work() ? kNoWait : std::min(deadline, get_timer_deadline());
  if (wakeup_interval_ > 0s && deadline != kNoWait && !has_unread_input_ &&
      poller_->event_count > 0) {
    std::this_thread::sleep_until(now_ + wakeup_interval_);
    update_now();
    // Deferred input has waited long enough.
    deadline = is_deferring_ ? kNoWait : deadline;
  }
  const TimePoint previous_now = now_;
  const bool is_blocking = deadline > now_ + 1ns;
  if (is_blocking) {
    poller_->arm_timer(deadline, now_);
  }
  const bool had_unread_input = std::exchange(has_unread_input_, false);
  const bool is_deferring = !had_unread_input && is_deferring_;
  if (is_blocking && is_deferring) {
    poller_->wait_for_urgent_event();
  }
  poller_->collect_events(poller_->epoll, is_blocking && !is_deferring);
  const bool is_truncated = poller_->event_count == kMaxEventCount;
  has_unread_input_ = is_truncated;
  update_now();
  drain_time_ = had_unread_input ? drain_time_ : now_;
  const bool is_late = now_ - previous_now > kPauseThreshold;
  // On a starved thread, each read can wait for another turn of the scheduler.
  if (is_deferring || (is_deferring_ && is_late)) {
    handle_urgent_events();
  }
  dispatch_events(poller_->event_count);
  // A timeout may conclude that a peer is silent, so input that arrived before `now_` goes first.
  // A deferring loop's peers are urgent, and its deadlines do not wait for more of the other input.
  if (is_late && get_timer_deadline() <= now_) {
    poller_->collect_events(is_deferring_ ? poller_->urgent_epoll : poller_->epoll, false);
    dispatch_events(poller_->event_count);
  }
  if (has_unread_input_) {
    dispatch_preferred_events();
  }
  // With more ready descriptors than one iteration takes, a peer would wait for all of them.
  if (is_truncated) {
    poller_->collect_events(poller_->urgent_epoll, false);
    dispatch_events(poller_->event_count);
  }
  run_timers();
  finish_batch();
}

// The replies that these events complete are written before the clients are read. They then carry
// the acknowledgement that each read would otherwise send in a segment of its own. A closed
// connection counts as urgent, so that no seat is written to a client that has left.
void EventLoop::handle_urgent_events() {
  const auto is_urgent = [](const epoll_event& event) {
    const auto* watcher = static_cast<const Watcher*>(event.data.ptr);
    return (event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0 ||
           (watcher != nullptr && watcher->urgency_ == Urgency::kUrgent);
  };
  epoll_event* begin = poller_->events.data();
  dispatch_events(
      static_cast<int>(std::partition(begin, begin + poller_->event_count, is_urgent) - begin));
  run_tasks(process_tasks_);
  run_tasks(write_tasks_);
}

void EventLoop::dispatch_preferred_events() {
  const int ready_count = poller_->event_count;
  for (int pass = 0, count = 0; pass < kMaxPreferredPassCount && count < kMaxEventCount; ++pass) {
    poller_->collect_events(poller_->preferred_epoll, false);
    if (poller_->event_count == 0) {
      break;
    }
    count += poller_->event_count;
    dispatch_events(poller_->event_count);
  }
  poller_->next_index = poller_->event_count = ready_count;
}

TimePoint EventLoop::get_timer_deadline() const {
  return timers_.empty() ? kNever : timers_.begin()->deadline_;
}

bool EventLoop::has_batch_work() const {
  return has_hook_request_ || !process_tasks_.empty() || !write_tasks_.empty();
}

void EventLoop::dispatch_events(int end_index) {
  while (poller_->next_index < end_index) {
    const epoll_event event = poller_->events[poller_->next_index++];
    if (auto* watcher = static_cast<Watcher*>(event.data.ptr)) {
      watcher->callback_(event.events);
    }
  }
}

void EventLoop::run_timers() {
  while (get_timer_deadline() <= now_) {
    Timer& timer = *timers_.begin();
    timer.cancel();
    timer.callback_();
  }
}

void EventLoop::run_tasks(List<DeferredTask>& scheduled_tasks) {
  List<DeferredTask> tasks;
  tasks.swap(scheduled_tasks);
  while (!tasks.empty()) {
    DeferredTask& task = tasks.front();
    tasks.pop_front();
    task.callback_();
  }
}

void EventLoop::finish_batch() {
  int pass_count = 0;
  do {
    has_hook_request_ = false;
    run_tasks(process_tasks_);
    for (BatchHook& hook : batch_hooks_) {
      hook.callback_();
    }
    run_tasks(write_tasks_);
  } while (has_batch_work() && ++pass_count < kMaxPassCount);
}

}  // namespace tallytree::net
