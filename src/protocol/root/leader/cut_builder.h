#pragma once

#include <deque>
#include <vector>

#include "protocol/root/leader/leader_context.h"
#include "protocol/root/leader/shard_sessions.h"

namespace tallytree {

// Turns the shards' Reports and ChangeReports into cuts, and acknowledges the committed changes.
class CutBuilder {
 public:
  // The references must outlive this object.
  CutBuilder(const RootLeaderContext& context, ShardSessions& sessions)
      : context_(context), sessions_(sessions) {}

  void add_report(std::uint8_t shard, const Report& report);
  void add_changes(std::uint8_t shard, const ChangeReport& report, bool is_checking);
  // A new session gets no acknowledgement of an earlier one's reports.
  void restart_session(std::uint8_t shard);
  void acknowledge_changes();
  // Raises the Watermark after a ChangeReport, which reveals a loss of that change by both groups.
  // During the LossDetector's check, it could conceal a lost cut.
  void propose_empty_cut();
  void propose_cut(TimePoint now);

 private:
  // A ChangeReport of a shard's current session, whose command is not applied yet.
  struct ProposedChanges {
    raft::LogIndex index = 0;
    std::uint8_t shard = 0;
    std::uint64_t report_number = 0;
  };

  const RootLeaderContext& context_;
  ShardSessions& sessions_;
  // The next cut's reports in order of arrival, and the index of each by sale and shard.
  std::vector<std::pair<std::uint8_t, LedgerReport>> reports_;
  boost::unordered_flat_map<std::pair<SaleId, std::uint8_t>, std::size_t> report_indexes_;
  std::deque<ProposedChanges> proposed_changes_;
  bool needs_empty_cut_ = false;
  std::uint32_t cut_count_ = 0;
};

}  // namespace tallytree
