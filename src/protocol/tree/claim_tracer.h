#pragma once

#include <map>
#include <string>
#include <tuple>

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
  void start_claim(const Origin& origin, TraceId id, std::string_view sale);
  // `seat` is 0 unless the claim was granted. If the frame with that grant has also returned the
  // trace, logs it and returns a number for record_write. Otherwise returns 0.
  std::uint16_t finish_claim(const Origin& origin, SeatCount seat, TimePoint now);
  // The reply of the claim with this number, which is not 0, is written.
  void record_write(std::uint16_t trace_number);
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
    State state = State::kStarted;
    // Towards the parent.
    TraceId id;
    raft::LogIndex log_index = 0;
    WallTime start_time = 0;
    // The start of the current stage.
    WallTime stage_time = 0;
    StageDurations durations{};
    // Only at a gateway.
    std::string sale;
  };
  // By the link, lane and sequence number of the request's Origin.
  using SpanKey = std::tuple<LinkKey, LaneIndex, SequenceNumber>;
  using SpanMap = std::map<SpanKey, Span>;

  // Replaces a span with the same key, because a child repeats an id until it has sent the request.
  void add_span(SpanMap& spans, const SpanKey& key, Span span);
  void start_spans(const ReceivedRun& run, SequenceNumber first_sequence);
  // Adds the time since the start of the current stage to `stage`, and starts the next.
  void end_stage(Span& span, ClaimStage stage, State next_state) const;

  Role role_;
  const Environment& environment_;
  std::uint32_t countdown_;
  SequenceNumber next_root_sequence_ = 0;
  // Those whose request has not started, and the others.
  SpanMap announced_spans_;
  SpanMap spans_;
  // When add_span last removed the expired spans.
  WallTime expiry_check_time_ = 0;
  Bytes buffer_;
  TraceLog log_;
};

}  // namespace tallytree
