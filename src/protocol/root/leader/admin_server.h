#pragma once

#include <bitset>
#include <deque>
#include <set>
#include <string>
#include <vector>

#include "protocol/replica/read_queue.h"
#include "protocol/root/leader/leader_context.h"

namespace tallytree {

// Turns the requests that create, edit and control sales and tours into commands, answers them, and
// writes the audit log. It also confirms a gateway's directory for a SyncRequest.
class AdminServer {
 public:
  // `context` must outlive this object.
  explicit AdminServer(const RootLeaderContext& context);

  // Throws DecodeError if `request` is invalid or of another kind.
  void handle_request(const Origin& origin, const Request& request, TimePoint now);
  void handle_command_result(const CommandResult& result);
  // While this is set for any group, new sales are refused.
  void set_memory_full(GroupIndex group, bool is_full) { full_groups_[group] = is_full; }
  // Returns false until every paused sale with holds has its paused_at, which reads report.
  [[nodiscard]] bool has_pause_times() const {
    return !needs_pause_times_ && pause_times_index_ <= context_.replica.get_applied_index();
  }

  // Sends the deferred answers whose alarm has fired, and drops the requests that have timed out.
  void flush_answers(TimePoint now);

  // The next four need a verified log.
  void answer_sync_requests(Status status);
  // Must precede this term's cuts, schedule and admin commands, which could end such a pause.
  void propose_pause_times(TimePoint now);
  void propose_shard_count(std::uint8_t shard_count, std::string_view actor);
  // Returns the time of the next required call.
  [[nodiscard]] TimePoint propose_commands(TimePoint now);

 private:
  struct PendingCommand {
    Origin origin;
    root_format::Command command;
    // Describes the command in the audit log, unless it is empty.
    std::string description;
    TimePoint deadline;
    // Its confirmation brings a clock reading of a follower from after the request.
    raft::ReadNumber read_number = 0;
  };

  struct DeferredAnswer {
    root_format::Command control;
    Origin origin;
    Status status = Status::kOk;
  };

  void queue_request(const Origin& origin, const CreateRequest& request, TimePoint now);
  void queue_request(const Origin& origin, const ControlRequest& request, TimePoint now);
  void queue_request(const Origin& origin, const EditRequest& request, TimePoint now);
  void queue_request(const Origin& origin, const CreateTourRequest& request, TimePoint now);
  void queue_request(const Origin& origin, const ControlTourRequest& request, TimePoint now);
  void queue_request(const Origin& origin, const EditTourRequest& request, TimePoint now);
  void queue_request(const Origin& origin, const PinRequest& request, TimePoint now);
  // `details` are the audit log's fields between the action and the token.
  void queue_command(const Origin& origin, root_format::Command command, std::string_view action,
                     std::string_view details, ByteView actor, TimePoint now);
  [[nodiscard]] std::string_view get_sale_name(SaleId sale_id) const;
  [[nodiscard]] std::string_view get_tour_name(TourId tour_id) const;
  [[nodiscard]] std::uint8_t get_new_shard_count() const;
  // `command` is an applied ControlCommand or ControlTourCommand.
  [[nodiscard]] bool has_pending_alarm(const root_format::Command& command) const;
  // Returns true if `command` would raise the version of a tour whose control is about to be
  // retried.
  [[nodiscard]] bool must_wait_for_retry(const root_format::Command& command) const;
  void end_retry_wait();
  void answer_with_version(const Origin& origin, const CommandResult& result);
  [[nodiscard]] bool exceeds_memory_budget(const root_format::Command& command) const;
  // A gateway keeps a version of a finished sale that the root has lost. A control that names it
  // would get a version conflict at every attempt.
  void replace_lost_version(root_format::Command& command) const;

  const RootLeaderContext& context_;
  ReadQueue<Origin> sync_requests_{context_.replica};
  std::deque<PendingCommand> queued_commands_;
  std::deque<PendingCommand> proposed_commands_;
  // Each request to a sale raises its tour's version, so a stream of them would defeat every retry
  // of the tour's control. After its version conflict, they wait here for that retry.
  std::deque<PendingCommand> waiting_commands_;
  // The tours of those controls, and the end of their common wait, which the next flush sets.
  std::set<TourId> retried_tours_;
  TimePoint retry_deadline_ = kNever;
  // For the closes and deletions of sales whose alarm is pending. Until it fires, such a sale reads
  // as open and cannot be deleted.
  std::vector<DeferredAnswer> deferred_answers_;
  // The directory version at the last check of those.
  std::uint64_t checked_version_ = 0;
  // Of this term's last SetShardCountCommand, which every later command follows in the log.
  std::optional<std::uint8_t> proposed_shard_count_;
  bool needs_pause_times_ = false;
  // Of this term's TimestampPausesCommand.
  raft::LogIndex pause_times_index_ = 0;
  // By GroupIndex: the groups with a replica at its memory budget.
  std::bitset<kMaxShardCount + 1> full_groups_;
};

}  // namespace tallytree
