#pragma once

#include <cstdint>

#include "protocol/raft/context.h"

namespace tallytree::raft {

// Limits the entries for a lagging follower, because they compete with claims for the cores and the
// network of both machines. The budget of each trailing_interval is 1.5 times the log's growth in
// the previous one, and at least one batch_size per kHeartbeatInterval. See journal/catch-up.md.
class CatchUpPacer {
 public:
  explicit CatchUpPacer(const Context& context)
      : context_(context), measured_index_(context.writer.get_submitted_index()) {}

  // Does nothing before the end of the current interval. An unused budget expires.
  void renew_budget(TimePoint now);
  void record_send(std::uint64_t size);

  // Returns at least 1. A trailing_interval of 0 disables the limit.
  [[nodiscard]] std::uint64_t get_max_frame_size() const;
  [[nodiscard]] TimePoint get_send_time() const {
    return budget_ > 0 ? kImmediately : renewal_time_;
  }

 private:
  const Context& context_;
  LogIndex measured_index_;
  std::uint64_t budget_ = 0;  // In bytes.
  TimePoint renewal_time_ = kImmediately;
};

}  // namespace tallytree::raft
