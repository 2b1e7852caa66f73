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
// child's oldest claims would wait for the others' newest. One child's runs keep their order
// within their lane. While both lanes have runs, the confirmations' lane starts kConfirmationWeight
// requests for each claim.
class RunBacklog {
 public:
  [[nodiscard]] bool is_empty() const {
    return claims_.runs.empty() && confirmations_.runs.empty();
  }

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
    if (is_empty() && started_count_ < std::min(slice_count_, start_limit_)) {
      started_count_ += run.count;
      return false;
    }
    Queue& queue = is_confirmation_lane(run.origin.lane) ? confirmations_ : claims_;
    if (queue.runs.empty()) {
      queue.latest_deadlines.clear();
    }
    TimePoint& latest_deadline = queue.latest_deadlines[run.origin.link];
    latest_deadline = std::max(latest_deadline, run.deadline);
    if (spare_nodes_.empty()) {
      queue.runs.emplace_hint(queue.runs.end(), latest_deadline,
                              DeferredRun{run, Bytes(run.requests)});
    } else {
      Runs::node_type& node = spare_nodes_.back();
      node.key() = latest_deadline;
      node.mapped().run = run;
      node.mapped().requests = run.requests;
      queue.runs.insert(queue.runs.end(), std::move(node));
      spare_nodes_.pop_back();
    }
    queue.request_count += run.count;
    return true;
  }

  // Removes each lane's newest runs beyond `max_count` requests, and calls refuse(origin, count)
  // for each.
  template <class Refuse>
  void trim_runs(std::size_t max_count, Refuse&& refuse) {
    for (Queue* queue : {&claims_, &confirmations_}) {
      for (; queue->request_count > max_count; queue->runs.erase(std::prev(queue->runs.end()))) {
        const ReceivedRun& run = queue->runs.rbegin()->second.run;
        queue->request_count -= run.count;
        refuse(run.origin, run.count);
      }
    }
  }

  // Calls start(run) for the deferred runs that fit the current slice, and begins the next slice.
  // `start` returns false for a run that it refuses, which costs next to nothing.
  template <class Start>
  void end_slice(Start&& start) {
    const std::size_t previous_count = started_count_;
    while (!is_empty() && started_count_ < std::min(slice_count_, start_limit_)) {
      Queue& queue = select_next_queue();
      auto& [run, requests] = queue.runs.begin()->second;
      run.requests = requests;
      queue.request_count -= run.count;
      started_count_ += start(run) ? run.count : 0;
      if (Runs::node_type node = queue.runs.extract(queue.runs.begin());
          spare_nodes_.size() < kMaxSpareNodeCount) {
        spare_nodes_.push_back(std::move(node));
      }
    }
    timed_count_ = is_empty() || start_limit_ < slice_count_ ? 0 : started_count_ - previous_count;
    started_count_ = 0;
  }

 private:
  // A grant is followed by a confirmation, or by a release of two round trips, and some lookups.
  static constexpr int kConfirmationWeight = 3;
  static constexpr std::size_t kSlicesPerWindow = 8;
  static constexpr std::size_t kMinSliceCount = kMinWindow / kSlicesPerWindow;
  static constexpr std::size_t kMaxSliceCount = 4096;
  static constexpr std::size_t kMaxSpareNodeCount = 256;

  struct DeferredRun {
    ReceivedRun run;
    Bytes requests;
  };
  using Runs = std::multimap<TimePoint, DeferredRun>;

  // The deferred runs of one lane.
  struct Queue {
    // By the latest deadline of the run and of those before it on its link.
    Runs runs;
    boost::container::flat_map<LinkKey, TimePoint> latest_deadlines;
    std::size_t request_count = 0;
  };

  // Returns the queue whose first run starts next. Precondition: !is_empty().
  [[nodiscard]] Queue& select_next_queue() {
    if (claims_.runs.empty() || confirmations_.runs.empty()) {
      confirmation_surplus_ = 0;
      return claims_.runs.empty() ? confirmations_ : claims_;
    }
    const bool starts_claims = confirmation_surplus_ > 0;
    Queue& queue = starts_claims ? claims_ : confirmations_;
    const int count = queue.runs.begin()->second.run.count;
    confirmation_surplus_ += starts_claims ? -kConfirmationWeight * count : count;
    return queue;
  }

  Queue claims_;
  Queue confirmations_;
  // Those of started runs, with their buffers. Allocating them costs more than copying a run.
  std::vector<Runs::node_type> spare_nodes_;
  // The started requests of confirmations_ minus the weighted ones of claims_, since either was
  // empty.
  int confirmation_surplus_ = 0;
  std::size_t slice_count_ = 0;
  std::size_t start_limit_ = SIZE_MAX;
  std::size_t started_count_ = 0;
  std::size_t max_count_ = kMinSliceCount;
  // The claims that the last end_slice started, if the next one follows without idle time.
  std::size_t timed_count_ = 0;
  TimePoint slice_time_;
};

}  // namespace tallytree
