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
    arrival_time_ = std::max(arrival_time_, std::min(arrival_time, now) - handshake_wait_);
    backlog_start_time_ = has_backlog ? std::min(backlog_start_time_, arrival_time_) : kNever;
  }
  // The server has answered the last read, a part of a TLS handshake. A client that connects for
  // a request has waited meanwhile, so that time counts until record_delivery.
  void record_handshake_step(TimePoint now) { handshake_wait_ = now - arrival_time_; }
  void record_delivery() { handshake_wait_ = {}; }
  void record_pause(TimePoint now) { pause_time_ = now; }
  void record_resume(TimePoint now) {
    arrival_time_ = now;
    if (has_backlog()) {
      backlog_start_time_ += now - std::max(pause_time_, backlog_start_time_);
    }
  }

  // Returns the latest time at which the input of the last read can have arrived.
  [[nodiscard]] TimePoint get_arrival_time() const { return arrival_time_; }
  [[nodiscard]] bool has_backlog() const { return backlog_start_time_ != kNever; }
  // Returns the arrival time of the first of the consecutive reads that have left input in the
  // socket, or else get_arrival_time. Unlike that, it covers the wait in the sender's buffer.
  [[nodiscard]] TimePoint get_backlog_start_time() const {
    return std::min(backlog_start_time_, arrival_time_);
  }

 private:
  TimePoint arrival_time_;
  TimePoint backlog_start_time_ = kNever;
  TimePoint pause_time_;
  Duration handshake_wait_{};
};

}  // namespace tallytree::net
