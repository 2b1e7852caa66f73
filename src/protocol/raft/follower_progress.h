#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "protocol/raft/catch_up_pacer.h"
#include "protocol/raft/context.h"
#include "protocol/raft/snapshot_transfer.h"

namespace tallytree::raft {

// The leader's record of one follower in one term. It sends only entries that the leader has
// submitted to its own store.
class FollowerProgress {
 public:
  explicit FollowerProgress(const Context& context);

  [[nodiscard]] FollowerFlags get_flags() const { return flags_; }
  [[nodiscard]] std::optional<HostReport> get_host_report() const { return host_report_; }
  [[nodiscard]] const LinkReport& get_link_report() const { return link_report_; }
  [[nodiscard]] LogIndex get_match_index() const { return match_index_; }
  [[nodiscard]] ReadNumber get_acknowledged_read() const { return acknowledged_read_; }
  // Returns true from a restart of the follower until its new process replies in this term.
  [[nodiscard]] bool is_restarting() const { return is_restarting_; }
  // Returns nullopt while the follower is absent.
  [[nodiscard]] std::optional<TimePoint> get_reply_time() const { return reply_time_; }
  // Returns true if the follower is responsive, electable and has been sent every committed entry,
  // except those that trailing_interval delays. One that stores no sent entry for kAbsenceTimeout
  // is not healthy.
  [[nodiscard]] bool is_healthy(TimePoint now) const;
  // Returns the index after which the follower needs entries, unless it has been absent for too
  // long to expect it back.
  [[nodiscard]] std::optional<LogIndex> get_required_index(TimePoint now) const;
  [[nodiscard]] bool is_throttled() const { return catch_up_pacer_.is_throttled(); }
  // Returns the size of the last snapshot for this follower, or 0.
  [[nodiscard]] std::uint64_t get_snapshot_size() const { return snapshot_size_; }

  void handle_connect() { heartbeat_time_ = kImmediately; }
  void handle_disconnect();
  // A later process has replaced the follower's, whose acknowledgements no longer count.
  void handle_replacement();
  void handle_reply(const AppendReply& reply, TimePoint now);
  // Releases the snapshot of an absent follower, and one that the log no longer continues.
  void advance_state(TimePoint now);

  // `read_number` is the latest read that the leader's rounds have started. `is_trailing` says that
  // other followers are ahead and complete the quorum.
  [[nodiscard]] TimePoint get_send_time(ReadNumber read_number, bool is_trailing) const;
  // `is_spare` says that the group currently commits without this follower.
  [[nodiscard]] Append take_append(ReadNumber read_number, bool is_loaded, bool is_spare,
                                   TimePoint now);

 private:
  struct InFlightAppend {
    LogIndex last_index = 0;
    std::uint64_t size = 0;
  };

  [[nodiscard]] bool can_send_entries() const;
  // Ends with the first entry that reaches `max_size`, and returns the size of the entries.
  [[nodiscard]] std::uint64_t add_entries(Append& append, std::uint64_t max_size);
  void handle_rejection(const Rejection& rejection);

  const Context& context_;
  LogIndex match_index_ = 0;
  LogIndex sent_index_;
  SequenceNumber next_sequence_ = 1;
  // Appends before this one preceded the last rewind, so their rejections are obsolete.
  SequenceNumber rewind_sequence_ = 0;
  std::deque<InFlightAppend> in_flight_appends_;
  std::uint64_t in_flight_size_ = 0;
  // When the follower last stored an append, or was sent one while none was in flight.
  TimePoint progress_time_;
  ReadNumber sent_read_ = 0;
  ReadNumber acknowledged_read_ = 0;
  TimePoint heartbeat_time_ = kImmediately;
  // When new entries and reads are due while this follower trails.
  TimePoint trailing_time_ = kImmediately;
  TimePoint part_time_ = kImmediately;  // When the pacer allows the next snapshot pieces.
  bool has_backlog_ = false;            // The last frame with entries left some unsent.
  CatchUpPacer catch_up_pacer_{context_};
  std::optional<TimePoint> reply_time_;  // Unset while the follower is absent.
  // Until then, the leader retains entries for an absent follower. Unset before the first advance.
  std::optional<TimePoint> retention_deadline_;
  bool is_electable_ = false;
  bool is_restarting_ = false;
  FollowerFlags flags_ = 0;
  std::optional<HostReport> host_report_;
  LinkReport link_report_;
  std::optional<SnapshotSender> sender_;
  std::uint64_t snapshot_size_ = 0;
};

}  // namespace tallytree::raft
