#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/time.h"

namespace tallytree::simulation {

// The true time since the start of a run. Nodes see only their own clocks.
using TrueTime = Duration;

class Timer;

// Runs actions in order of time, and in order of submission at equal times.
class Scheduler {
 public:
  using Action = std::function<void()>;

  [[nodiscard]] TrueTime get_time() const { return time_; }

  void schedule_at(TrueTime time, Action action);
  void schedule_after(Duration delay, Action action) {
    schedule_at(time_ + delay, std::move(action));
  }

  void run_for(Duration duration);
  // Tests `condition` every millisecond. Returns false if it is still false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);

 private:
  friend class Timer;

  // Has either `timer` or `action`.
  struct Event {
    TrueTime time{};
    Timer* timer = nullptr;
    Action action;
  };
  // In order of submission.
  using EventList = std::vector<Event>;

  // A power of two of about 66 us.
  static constexpr Duration kPeriod{1 << 16};
  static constexpr std::size_t kBucketCount = 1 << 14;
  static constexpr std::size_t kBucketsPerMask = 64;

  // The result is valid until the next call.
  [[nodiscard]] Event& add_event(TrueTime time);
  [[nodiscard]] EventList& get_or_create_list(std::size_t bucket);
  void push_heap_entry(TrueTime time, std::size_t index);
  // Skips empty buckets, at most up to `max_period`, and makes one period the current one.
  void advance_period(std::uint64_t max_period);
  void run_first_event();

  TrueTime time_{};
  std::uint64_t current_period_ = 0;
  EventList current_events_;
  // Each entry is a time within the current period, followed by a 32-bit index in current_events_.
  std::priority_queue<std::uint64_t, std::vector<std::uint64_t>, std::greater<>> heap_;
  // A timing wheel of the later events. Only a nonempty bucket has a list, so that the lists in use
  // stay in the cache.
  std::array<std::uint64_t, kBucketCount / kBucketsPerMask> nonempty_masks_{};
  std::array<std::uint16_t, kBucketCount> list_indexes_{};
  std::vector<EventList> lists_;
  std::vector<std::uint16_t> free_list_indexes_;
};

// Runs one action at a deadline that can move. Must not outlive the scheduler's last run.
class Timer {
 public:
  Timer(Scheduler& scheduler, Scheduler::Action action)
      : scheduler_(scheduler), action_(std::move(action)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  void set_deadline(TrueTime deadline);
  // Keeps the current deadline if it is earlier.
  void advance_deadline(TrueTime deadline) { set_deadline(std::min(deadline_, deadline)); }
  void cancel() { deadline_ = TrueTime::max(); }

 private:
  friend class Scheduler;

  void handle_event();

  Scheduler& scheduler_;
  Scheduler::Action action_;
  TrueTime deadline_ = TrueTime::max();
  TrueTime event_time_ = TrueTime::max();  // Invariant: event_time_ <= deadline_.
};

}  // namespace tallytree::simulation
