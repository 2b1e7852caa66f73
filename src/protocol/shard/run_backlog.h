#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <iterator>
#include <map>
#include <utility>

#include "protocol/tree/origin.h"
#include "protocol/tree/quota.h"

namespace tallytree {

// Limits the claims that a shard leader starts between two flushes, so that a full window does not
// delay its heartbeats, receipts and blocks. The others wait here, and start in order of deadline:
// after a failover every child sends its whole backlog at once, and in arrival order the last
// child's oldest claims would wait for the others' newest. One child's runs keep their order.
class RunBacklog {
 public:
  [[nodiscard]] bool is_empty() const { return runs_.empty(); }

  // Sets the size of the slice that end_slice is about to end.
  void set_window(std::size_t window, TimePoint now) {
    // The window of a new leader is a guess, so its slices are also limited by their duration.
    const Duration elapsed = now - std::exchange(slice_time_, now);
    if (timed_count_ > 0 && elapsed > 0ns) {
      const std::size_t count = timed_count_ * kTargetDelay / (kSlicesPerWindow * elapsed);
      max_count_ = std::clamp(count, kMinSliceCount, std::min(2 * max_count_, kMaxSliceCount));
    }
    slice_count_ = std::min(window / kSlicesPerWindow, max_count_);
  }

  // Also limits each slice to `max_count` claims, rounded up to a whole run.
  void set_start_limit(std::size_t max_count) { start_limit_ = max_count; }

  // Returns false if `run` fits the current slice and must be started now; otherwise copies it.
  [[nodiscard]] bool defer_run(const ReceivedRun& run) {
    if (runs_.empty() && started_count_ < std::min(slice_count_, start_limit_)) {
      started_count_ += run.count;
      return false;
    }
    if (runs_.empty()) {
      latest_deadlines_.clear();
    }
    TimePoint& latest_deadline = latest_deadlines_[run.origin.link];
    latest_deadline = std::max(latest_deadline, run.deadline);
    runs_.emplace(latest_deadline, DeferredRun{run, Bytes(run.requests)});
    deferred_count_ += run.count;
    return true;
  }

  // Removes the newest runs beyond `max_count` requests, and calls refuse(origin, count) for each.
  template <class Refuse>
  void trim_runs(std::size_t max_count, Refuse&& refuse) {
    for (; deferred_count_ > max_count; runs_.erase(std::prev(runs_.end()))) {
      const ReceivedRun& run = runs_.rbegin()->second.run;
      deferred_count_ -= run.count;
      refuse(run.origin, run.count);
    }
  }

  // Calls start(run) for the deferred runs that fit the current slice, and begins the next slice.
  // `start` returns false for a run that it refuses, which costs next to nothing.
  template <class Start>
  void end_slice(Start&& start) {
    const std::size_t previous_count = started_count_;
    for (; !runs_.empty() && started_count_ < std::min(slice_count_, start_limit_);
         runs_.erase(runs_.begin())) {
      auto& [run, requests] = runs_.begin()->second;
      run.requests = requests;
      deferred_count_ -= run.count;
      started_count_ += start(run) ? run.count : 0;
    }
    timed_count_ =
        runs_.empty() || start_limit_ < slice_count_ ? 0 : started_count_ - previous_count;
    started_count_ = 0;
  }

 private:
  static constexpr std::size_t kSlicesPerWindow = 8;
  static constexpr std::size_t kMinSliceCount = kMinWindow / kSlicesPerWindow;
  static constexpr std::size_t kMaxSliceCount = 4096;

  struct DeferredRun {
    ReceivedRun run;
    Bytes requests;
  };

  // By the latest deadline of the run and of those before it on its link.
  std::multimap<TimePoint, DeferredRun> runs_;
  boost::container::flat_map<LinkKey, TimePoint> latest_deadlines_;
  std::size_t deferred_count_ = 0;
  std::size_t slice_count_ = 0;
  std::size_t start_limit_ = SIZE_MAX;
  std::size_t started_count_ = 0;
  std::size_t max_count_ = kMinSliceCount;
  // The claims that the last end_slice started, if the next one follows without idle time.
  std::size_t timed_count_ = 0;
  TimePoint slice_time_;
};

}  // namespace tallytree
