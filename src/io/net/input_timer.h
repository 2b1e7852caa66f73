#pragma once

#include <algorithm>

#include "base/time.h"

namespace tallytree::net {

// Bounds how long one connection's input has waited for the event loop. The time until the end of
// a pause does not count, because the connection's own requests or its unread output cause a pause.
// Reads no clock.
class InputTimer {
 public:
  // The first two arguments are those of a SocketInput.
  void record_read(TimePoint arrival_time, bool has_backlog, TimePoint now) {
    arrival_time_ = std::max(arrival_time_, std::min(arrival_time, now));
    backlog_start_time_ = has_backlog ? std::min(backlog_start_time_, now) : kNever;
  }
  void record_pause(TimePoint now) { pause_time_ = now; }
  void record_resume(TimePoint now) {
    arrival_time_ = now;
    if (backlog_start_time_ != kNever) {
      backlog_start_time_ += now - std::max(pause_time_, backlog_start_time_);
    }
  }

  // Returns the latest time at which the input of the last read can have arrived.
  [[nodiscard]] TimePoint get_arrival_time() const { return arrival_time_; }
  // Returns for how long every read has left input in the socket. Unlike the arrival time, this
  // covers the wait in the sender's buffer.
  [[nodiscard]] Duration get_backlog_duration(TimePoint now) const {
    return now - std::min(backlog_start_time_, now);
  }

 private:
  TimePoint arrival_time_;
  TimePoint backlog_start_time_ = kNever;
  TimePoint pause_time_;
};

}  // namespace tallytree::net
