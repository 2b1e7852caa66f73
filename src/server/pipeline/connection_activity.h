#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/time.h"

namespace tallytree {

// Records how long one connection has been inactive or has waited for its client. Reads no clock.
class ConnectionActivity {
 public:
  explicit ConnectionActivity(TimePoint now) : activity_time_(now) {}

  void record_complete_request(TimePoint now) {
    input_stall_time_ = kNever;
    activity_time_ = now;
  }
  void record_partial_request(TimePoint now) {
    input_stall_time_ = std::min(input_stall_time_, now);
  }
  // The server has stopped parsing, so the client is not responsible for an incomplete request.
  void record_input_pause() { input_stall_time_ = kNever; }
  void record_unwritten_output(TimePoint now) {
    output_stall_time_ = std::min(output_stall_time_, now);
  }
  void record_write(TimePoint now, bool has_unwritten_output) {
    activity_time_ = now;
    output_stall_time_ = has_unwritten_output ? now : kNever;
    send_queue_size_ = 0;
  }
  // A socket becomes writable only once much of its queue has drained, which can take a client that
  // reads steadily longer than any timeout. Precondition: is_output_stalled_since(now).
  void record_send_queue(TimePoint now, std::size_t size) {
    if (size < std::exchange(send_queue_size_, size)) {
      output_stall_time_ = now;
    }
  }

  [[nodiscard]] bool is_input_stalled_since(TimePoint time) const {
    return input_stall_time_ <= time;
  }
  [[nodiscard]] bool is_output_stalled_since(TimePoint time) const {
    return output_stall_time_ <= time;
  }
  [[nodiscard]] bool is_inactive_since(TimePoint time) const {
    return output_stall_time_ == kNever && activity_time_ <= time;
  }

 private:
  // The last complete request or write.
  TimePoint activity_time_;
  // Each is kNever unless the connection waits for the client.
  TimePoint input_stall_time_ = kNever;
  TimePoint output_stall_time_ = kNever;
  // The last sample since the last write, or 0.
  std::size_t send_queue_size_ = 0;
};

}  // namespace tallytree
