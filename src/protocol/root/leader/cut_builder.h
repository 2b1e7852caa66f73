#pragma once

#include <array>
#include <deque>
#include <optional>

#include "protocol/root/leader/leader_context.h"
#include "protocol/root/leader/shard_sessions.h"

namespace tallytree {

// Concatenates the shards' Reports and ChangeReports into cuts without decoding their elements, and
// acknowledges the committed changes.
class CutBuilder {
 public:
  // The references must outlive this object.
  CutBuilder(const RootLeaderContext& context, ShardSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // Both throw DecodeError if the list ends within an element.
  void add_report(std::uint8_t shard, const Report& report);
  void add_changes(std::uint8_t shard, const ChangeReport& report);
  // A new session gets no acknowledgement of an earlier one's reports.
  void restart_session(std::uint8_t shard);
  void acknowledge_changes();
  // Proposes the reports and changes. Precondition: the LossDetector is not checking.
  void propose_cut(TimePoint now);
  // Proposes only the changes, for the time of the check.
  void propose_changes();

 private:
  // What one shard has sent since its last section.
  struct PendingSection {
    Bytes reports;
    Bytes changes;
    // Of the current session's last ChangeReport.
    std::optional<std::uint64_t> report_number;
  };
  // A ChangeReport of a shard's current session, whose command is not applied yet.
  struct ProposedChanges {
    raft::LogIndex index = 0;
    std::uint8_t shard = 0;
    std::uint64_t report_number = 0;
  };

  // Proposes `command` with a section for each of `shards`.
  void propose_sections(root_format::CutCommand command, GroupMask shards, bool has_reports);

  const RootLeaderContext& context_;
  ShardSessions& sessions_;
  std::array<PendingSection, kMaxShardCount> pending_sections_;
  // Bit N is set if shard N has pending reports, and pending changes.
  GroupMask reporting_shards_ = 0;
  GroupMask changed_shards_ = 0;
  // The buffer of CutCommand::sections.
  Bytes sections_;
  std::deque<ProposedChanges> proposed_changes_;
  std::uint32_t cut_count_ = 0;
};

}  // namespace tallytree
