#include "protocol/root/leader/schedule_server.h"

#include <algorithm>
#include <utility>

namespace tallytree {

void ScheduleServer::defer_report(DeferredReport report, TimePoint now) {
  waiting_reports_.push_back(
      {std::move(report), context_.replica.request_read(), now + kMaxScheduleWait});
}

TimePoint ScheduleServer::flush(TimePoint now,
                                const std::function<void(const DeferredReport&)>& release) {
  const TimePoint report_deadline = release_reports(now, release);
  return std::min(report_deadline, propose_schedule(now));
}

bool ScheduleServer::can_schedule_be_due(TimePoint now) const {
  const std::optional<WallTime> due_time = context_.state.get_next_scheduled_time();
  return due_time && *due_time <= context_.replica.get_clock().estimate_max_time(now);
}

bool ScheduleServer::is_schedule_undecided(TimePoint now) const {
  const std::optional<WallTime> due_time = context_.state.get_next_scheduled_time();
  const raft::GroupClock& clock = context_.replica.get_clock();
  return due_time && clock.get_confirmed_time(now) < *due_time &&
         *due_time <= clock.estimate_max_median_time(now);
}

TimePoint ScheduleServer::release_reports(
    TimePoint now, const std::function<void(const DeferredReport&)>& release) {
  if (waiting_reports_.empty()) {
    return kNever;
  }
  const bool needs_clocks = can_schedule_be_due(now);
  if (needs_clocks && context_.replica.get_clock().get_confirmed_time(now) == 0) {
    return kNever;
  }
  const bool is_undecided = is_schedule_undecided(now);
  for (; !waiting_reports_.empty(); waiting_reports_.pop_front()) {
    const WaitingReport& waiting = waiting_reports_.front();
    if (needs_clocks && waiting.read_number > context_.replica.get_confirmed_read()) {
      return kNever;
    }
    if (is_undecided && now < waiting.deadline) {
      return waiting.deadline;
    }
    next_proposal_time_ = now;
    release(waiting.report);
  }
  return kNever;
}

TimePoint ScheduleServer::propose_schedule(TimePoint now) {
  const std::optional<WallTime> due_time = context_.state.get_next_scheduled_time();
  if (!due_time) {
    return kNever;
  }
  const raft::GroupClock& clock = context_.replica.get_clock();
  if (const WallTime time = clock.get_confirmed_time(now); *due_time <= time) {
    if (now >= next_proposal_time_) {
      context_.propose_command(root_format::ScheduleCommand{time});
      next_proposal_time_ = now + kScheduleCheckInterval;
    }
    return next_proposal_time_;
  }
  if (const WallTime time = clock.estimate_median_time(now); *due_time > time) {
    return now + std::min<WallTime>(*due_time - time, kMaxScheduleWait / 1us) * 1us;
  }
  if (now >= next_clock_poll_time_) {
    // The followers' replies carry their clocks.
    (void)context_.replica.request_read();
    next_clock_poll_time_ = now + kScheduleCheckInterval;
  }
  return next_clock_poll_time_;
}

}  // namespace tallytree
