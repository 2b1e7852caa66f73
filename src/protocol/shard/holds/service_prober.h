#pragma once

#include <deque>

#include "protocol/raft/replica.h"
#include "protocol/shard/holds/service_clock.h"
#include "protocol/shard/leader/root_session.h"

namespace tallytree {

// Collects a ServiceClock's evidence of the quorum and the root. A probe takes the steps of a
// lookup: a ReadIndex and a Barrier, which also brings any pause that precedes it.
class ServiceProber {
 public:
  // The references must outlive this object.
  ServiceProber(raft::Replica& replica, RootSession& root, ServiceClock& clock)
      : replica_(replica), root_(root), clock_(clock) {}

  void record_answers(TimePoint now) {
    for (; !probes_.empty(); probes_.pop_front()) {
      const Probe& probe = probes_.front();
      if (probe.barrier_number <= root_.get_checking_barrier()) {
        // Nobody could subscribe to the offers, or pause the sale.
        continue;
      }
      if (probe.read_number <= replica_.get_confirmed_read() &&
          probe.barrier_number <= root_.get_confirmed_barrier()) {
        clock_.record_probe(probe.start_time, now);
      } else if (now < probe.start_time + kRequestTimeout) {
        return;
      }
    }
  }
  // Starts a probe if one is due. Returns the time of the next.
  [[nodiscard]] TimePoint send_probe(TimePoint now) {
    if (now >= next_probe_time_) {
      next_probe_time_ = now + kBusyHeartbeatInterval;
      probes_.push_back({now, replica_.request_read(), root_.request_barrier()});
    }
    return next_probe_time_;
  }

 private:
  struct Probe {
    TimePoint start_time;
    raft::ReadNumber read_number = 0;
    std::uint64_t barrier_number = 0;
  };

  raft::Replica& replica_;
  RootSession& root_;
  ServiceClock& clock_;
  std::deque<Probe> probes_;
  TimePoint next_probe_time_;
};

}  // namespace tallytree
