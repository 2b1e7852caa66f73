#pragma once

#include <deque>

#include "protocol/shard/leader/journal_reader.h"
#include "protocol/shard/leader/leader_context.h"

namespace tallytree {

// Answers the JournalRequests at a shard leader, one at a time and at a bounded rate, so that any
// number of consumers leave it time for claims. It keeps no state for a consumer.
class JournalServer {
 public:
  // The references must outlive this object.
  JournalServer(LeaderContext& context, const ShardState& state, const SaleDirectory& directory,
                raft::Replica& replica, const SizeLimits& limits);

  // Must precede the other operations of the term. `epoch_id` is random.
  void start_epoch(std::uint64_t epoch_id);
  // Precondition: the directory has request.directory_version.
  void handle_request(const Origin& origin, const JournalRequest& request);
  // Must be called with at least the version of each deletion that the directory stores.
  void record_deletion(std::uint64_t version) {
    source_.deletion_version = std::max(source_.deletion_version, version);
  }
  // Returns the time of the next call.
  [[nodiscard]] TimePoint flush();

 private:
  struct PendingRequest {
    Origin origin;
    Bytes request;
    TimePoint deadline;
    // 0 if the answer needs no ReadIndex.
    raft::ReadNumber read_number = 0;
  };

  // The journal stops growing while a replica is at its memory budget.
  void update_capacity();

  LeaderContext& context_;
  raft::Replica& replica_;
  JournalSource source_;
  SizeLimits limits_;
  bool is_capacity_reduced_ = false;
  std::deque<PendingRequest> requests_;
  TimePoint next_answer_time_;
  Bytes buffer_;
};

}  // namespace tallytree
