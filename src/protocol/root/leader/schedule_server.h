#pragma once

#include <deque>
#include <functional>

#include "protocol/root/leader/leader_context.h"

namespace tallytree {

// Opens and closes sales at their times, by the clocks of a majority. It holds back the reports
// that arrive while a sale may be due to close, so that none gets a seat after closes_at.
class ScheduleServer {
 public:
  // An encoded Report or ReturnReport.
  struct DeferredReport {
    std::uint8_t shard = 0;
    LinkKey link;
    Bytes message;
  };

  // `context` must outlive this object.
  explicit ScheduleServer(const RootLeaderContext& context) : context_(context) {}

  [[nodiscard]] bool should_defer_reports(TimePoint now) const {
    return !waiting_reports_.empty() || can_schedule_be_due(now);
  }
  void defer_report(DeferredReport report, TimePoint now);
  // Calls `release` for each report that needs no further wait, and then proposes what is due. The
  // caller proposes those reports afterwards. Returns the time of the next call.
  [[nodiscard]] TimePoint flush(TimePoint now,
                                const std::function<void(const DeferredReport&)>& release);

 private:
  struct WaitingReport {
    DeferredReport report;
    // Its confirmation brings a majority's clock readings from after the arrival.
    raft::ReadNumber read_number = 0;
    // Ends the wait for the other clocks, whose replicas may be down.
    TimePoint deadline;
  };

  [[nodiscard]] bool can_schedule_be_due(TimePoint now) const;
  // Returns true if a majority's clocks can have reached the next scheduled time, but the readings
  // received so far do not confirm it.
  [[nodiscard]] bool is_schedule_undecided(TimePoint now) const;
  [[nodiscard]] TimePoint release_reports(
      TimePoint now, const std::function<void(const DeferredReport&)>& release);
  [[nodiscard]] TimePoint propose_schedule(TimePoint now);

  const RootLeaderContext& context_;
  std::deque<WaitingReport> waiting_reports_;
  TimePoint next_clock_poll_time_;
  TimePoint next_proposal_time_;
};

}  // namespace tallytree
