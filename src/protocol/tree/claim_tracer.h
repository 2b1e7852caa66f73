#pragma once

#include <vector>

#include "protocol/tree/lane_table.h"
#include "protocol/wire/claim_trace.h"
#include "protocol/wire/protocol_node.h"
#include "protocol/wire/raft_types.h"

namespace tallytree {

// Measures how long sampled claims spend in each stage of one node. Traces travel in the frame
// headers, beside the requests and answers, and have no effect on them or on when a frame leaves.
// A trace that is lost, for example with a parent, expires.
class ClaimTracer {
 public:
  // A gateway traces one claim in this many.
  static constexpr std::uint32_t kSamplingPeriod = 256;

  ClaimTracer(NodeId id, const Environment& environment)
      : role_(id.role), environment_(environment), countdown_(1 + id.index % kSamplingPeriod) {}

  // At a gateway.

  // Must be called for each claim. Returns whether it is to be traced.
  [[nodiscard]] bool sample_claim() {
    countdown_ = countdown_ == 1 ? kSamplingPeriod : countdown_ - 1;
    return countdown_ == kSamplingPeriod;
  }
  // `id` is that of the next request of a lane.
  void start_claim(const Origin& origin, TraceId id);
  // Logs the trace if the claim was granted by the frame that returned the trace.
  void finish_claim(const Origin& origin, bool is_granted, TimePoint now);
  [[nodiscard]] const TraceLog& get_log() const { return log_; }

  // Towards the children.

  // `ids` are the TraceIds of an UpHeader. Throws DecodeError.
  void receive_ids(LinkKey link, ByteView ids);
  // The node starts work on `run`. A combiner gives it the numbers from `first_sequence` on.
  void start_run(const ReceivedRun& run, SequenceNumber first_sequence = 0) {
    if (!announced_spans_.empty()) {
      start_spans(run, first_sequence);
    }
  }
  // Returns the TraceReplies for the next frame of `link`, valid until the next call.
  [[nodiscard]] ByteView take_replies(LinkKey link);

  // At a replica.

  // The runs that have started, and the blocks that have arrived, are in the log up to
  // `last_index`.
  void record_proposal(raft::LogIndex last_index);
  void record_commit(raft::LogIndex applied_index);
  void discard_traces();

  // Towards the parents.

  // Returns the TraceIds for the next frame that carries the requests of `groups`, valid until the
  // next call. They include requests that the window then holds back.
  [[nodiscard]] ByteView list_unsent_ids(GroupMask groups, LaneTable& lanes);
  // `replies` are the TraceReplies of a DownHeader. Throws DecodeError.
  void receive_replies(ByteView replies);

 private:
  enum class State : std::uint8_t {
    kStarted,
    kProposed,
    kQueued,
    kSent,
    // Only at a shard, which commits the root's block before it answers.
    kBlockReceived,
    kBlockProposed,
    kAnswered,
  };

  // One claim's time at this node.
  struct Span {
    Origin origin;
    State state = State::kStarted;
    // Towards the parent.
    TraceId id;
    raft::LogIndex log_index = 0;
    WallTime start_time = 0;
    // The start of the current stage.
    WallTime stage_time = 0;
    StageDurations durations{};
  };

  void add_span(std::vector<Span>& spans, const Span& span);
  void start_spans(const ReceivedRun& run, SequenceNumber first_sequence);
  // Adds the time since the start of the current stage to `stage`, and starts the next.
  void end_stage(Span& span, ClaimStage stage, State next_state) const;

  Role role_;
  const Environment& environment_;
  std::uint32_t countdown_;
  SequenceNumber next_root_sequence_ = 0;
  // Those whose request has not started, and the others. Both are in order of arrival.
  std::vector<Span> announced_spans_;
  std::vector<Span> spans_;
  Bytes buffer_;
  TraceLog log_;
};

}  // namespace tallytree
