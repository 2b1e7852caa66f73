#pragma once

#include <cstdint>

#include "protocol/raft/context.h"

namespace tallytree::raft {

// Limits the entries and snapshot pieces for a lagging follower, because they compete with claims
// for the cores and the network of both machines. The budget of each catch_up_interval is 1.5 times
// the log's growth in the previous one, or more while both machines have spare CPU time. See
// journal/catch-up.md.
class CatchUpPacer {
 public:
  enum class Content : std::uint8_t { kEntries, kSnapshot };

  explicit CatchUpPacer(const Context& context)
      : context_(context), measured_index_(context.writer.get_submitted_index()) {}

  // `wait_percent` is AppendReply::cpu_wait_percent.
  void set_follower_wait_percent(std::uint8_t wait_percent) {
    follower_wait_percent_ = wait_percent;
  }
  // Does nothing before the end of the current interval. An unused budget expires.
  void renew_budget(Content content, TimePoint now);
  void record_entries(std::uint64_t size);
  // A piece cannot be split, so its excess over the budget reduces the following budgets.
  void record_part(const SnapshotPart& part);

  // Returns true if a shortage of CPU time has reduced the rate.
  [[nodiscard]] bool is_throttled() const { return share_ < kInitialShare; }
  // Returns at least 1. A catch_up_interval of 0 disables the limit.
  [[nodiscard]] std::uint64_t get_max_frame_size() const;
  [[nodiscard]] TimePoint get_send_time() const {
    return budget_ > 0 ? kImmediately : renewal_time_;
  }

 private:
  static constexpr double kInitialShare = 1.0 / 8;

  void adjust_share(Content content, TimePoint now);

  const Context& context_;
  LogIndex measured_index_;
  std::int64_t budget_ = 0;  // In bytes.
  TimePoint renewal_time_ = kImmediately;
  // The fraction of a batch_size per kSnapshotBatchInterval for which there is spare CPU time.
  double share_ = kInitialShare;
  TimePoint adjustment_time_ = kImmediately;
  std::uint8_t follower_wait_percent_ = 0;
};

}  // namespace tallytree::raft
