#include "protocol/tree/claim_tracer.h"

#include <algorithm>
#include <numeric>

namespace tallytree {
namespace {

// Bounds the work per frame. Further claims are not traced.
constexpr std::size_t kMaxSpanCount = 256;

struct RoleStages {
  // Until the frame to the parent; its round trip; from then until the frame to the child.
  ClaimStage queue;
  ClaimStage link;
  ClaimStage answer;
};

// A gateway has no child and the root no parent, so those entries are unused.
RoleStages get_role_stages(Role role) {
  using enum ClaimStage;
  if (role == Role::kGateway) {
    return {kGatewayQueue, kGatewayLink, kGatewayLink};
  }
  if (role == Role::kCombiner) {
    return {kCombinerQueue, kCombinerLink, kCombinerAnswer};
  }
  return {kShardReport, kRootLink, role == Role::kShard ? kShardAnswer : kRootAnswer};
}

std::uint32_t& get_duration(StageDurations& durations, ClaimStage stage) {
  return durations.at(static_cast<std::size_t>(stage));
}

bool is_same_request(const Origin& left, const Origin& right) {
  return left.link == right.link && left.lane == right.lane && left.sequence == right.sequence;
}

void check_trace_count(std::size_t count) {
  if (count > kMaxSpanCount) {
    throw DecodeError("frame has more than kMaxSpanCount traces");
  }
}

}  // namespace

void ClaimTracer::start_claim(const Origin& origin, TraceId id) {
  const WallTime time = environment_.get_wall_time();
  add_span(spans_, {origin, State::kQueued, id, 0, time, time});
}

void ClaimTracer::finish_claim(const Origin& origin, bool is_granted, TimePoint now) {
  const auto span = std::ranges::find_if(
      spans_, [&origin](const Span& other) { return is_same_request(other.origin, origin); });
  if (span == spans_.end()) {
    return;
  }
  if (is_granted && span->state == State::kAnswered) {
    end_stage(*span, ClaimStage::kGatewayLink, State::kAnswered);
    if (log_.recent_traces.size() == TraceLog::kMaxRecentCount) {
      log_.recent_traces.pop_front();
    }
    log_.recent_traces.push_back({now, span->durations});
    ++log_.total_count;
    std::ranges::transform(log_.total_durations_us, span->durations,
                           log_.total_durations_us.begin(), std::plus());
  }
  spans_.erase(span);
}

void ClaimTracer::receive_ids(LinkKey link, ByteView ids) {
  std::size_t count = 0;
  for (Decoder decoder(ids); !decoder.is_empty(); check_trace_count(++count)) {
    const auto id = decoder.read<TraceId>();
    const WallTime time = environment_.get_wall_time();
    add_span(role_ == Role::kRoot ? spans_ : announced_spans_,
             {.origin = {.link = link, .lane = id.lane, .sequence = id.sequence},
              .start_time = time,
              .stage_time = time});
  }
}

ByteView ClaimTracer::take_replies(LinkKey link) {
  buffer_.clear();
  std::erase_if(spans_, [&](Span& span) {
    if (span.origin.link != link || span.state != State::kAnswered) {
      return false;
    }
    end_stage(span, get_role_stages(role_).answer, State::kAnswered);
    append_encoded(buffer_, TraceReply{{span.origin.lane, span.origin.sequence}, span.durations});
    return true;
  });
  return buffer_;
}

void ClaimTracer::record_proposal(raft::LogIndex last_index) {
  for (Span& span : spans_) {
    if (span.state == State::kStarted) {
      span.log_index = last_index;
      end_stage(span, role_ == Role::kRoot ? ClaimStage::kRootCommit : ClaimStage::kShardQueue,
                State::kProposed);
    } else if (span.state == State::kBlockReceived) {
      span.log_index = last_index;
      span.state = State::kBlockProposed;
    }
  }
}

void ClaimTracer::record_commit(raft::LogIndex applied_index) {
  for (Span& span : spans_) {
    if ((span.state != State::kProposed && span.state != State::kBlockProposed) ||
        span.log_index > applied_index) {
      continue;
    }
    if (span.state == State::kBlockProposed) {
      span.state = State::kAnswered;
    } else if (role_ == Role::kRoot) {
      end_stage(span, ClaimStage::kRootCommit, State::kAnswered);
    } else {
      end_stage(span, ClaimStage::kShardCommit, State::kQueued);
      span.id = {get_request_lane(kRootGroup), next_root_sequence_++};
    }
  }
}

void ClaimTracer::discard_traces() {
  announced_spans_.clear();
  spans_.clear();
}

ByteView ClaimTracer::list_unsent_ids(GroupMask groups, LaneTable& lanes) {
  buffer_.clear();
  for (Span& span : spans_) {
    if ((groups & get_group_bit(get_lane_group(span.id.lane))) == 0) {
      continue;
    }
    // A request is unsent again after a failover, and all its time so far is then queueing.
    const bool is_unsent =
        role_ == Role::kShard
            ? span.state == State::kQueued
            : span.state != State::kAnswered &&
                  span.id.sequence >= lanes.get_or_create_lane(span.id.lane).get_unsent_sequence();
    if (is_unsent) {
      end_stage(span, get_role_stages(role_).queue, State::kSent);
      append_encoded(buffer_, span.id);
    }
  }
  return buffer_;
}

void ClaimTracer::receive_replies(ByteView replies) {
  if (role_ == Role::kGateway) {
    // The previous frame returned these traces without the answers that they describe.
    std::erase_if(spans_, [](const Span& span) { return span.state == State::kAnswered; });
  }
  std::size_t count = 0;
  for (Decoder decoder(replies); !decoder.is_empty(); check_trace_count(++count)) {
    const auto reply = decoder.read<TraceReply>();
    const auto span = std::ranges::find_if(spans_, [&reply](const Span& other) {
      return other.state == State::kSent && other.id == reply.id;
    });
    if (span != spans_.end()) {
      span->stage_time += std::reduce(reply.durations.begin(), reply.durations.end(), WallTime{0});
      end_stage(*span, get_role_stages(role_).link,
                role_ == Role::kShard ? State::kBlockReceived : State::kAnswered);
      std::ranges::transform(span->durations, reply.durations, span->durations.begin(),
                             std::plus());
    }
  }
}

void ClaimTracer::add_span(std::vector<Span>& spans, const Span& span) {
  // A child repeats an id until it has sent the request.
  std::erase_if(spans, [&span](const Span& other) {
    return is_same_request(span.origin, other.origin) ||
           std::abs(span.start_time - other.start_time) > kRequestTimeout / 1us;
  });
  if (spans.size() < kMaxSpanCount) {
    spans.push_back(span);
  }
}

void ClaimTracer::start_spans(const ReceivedRun& run, SequenceNumber first_sequence) {
  std::erase_if(announced_spans_, [&](Span& span) {
    const SequenceNumber offset = span.origin.sequence - run.origin.sequence;
    if (span.origin.link != run.origin.link || span.origin.lane != run.origin.lane ||
        offset >= run.count) {
      return false;
    }
    span.id = {run.origin.lane, first_sequence + offset};
    span.state = role_ == Role::kCombiner ? State::kQueued : State::kStarted;
    add_span(spans_, span);
    return true;
  });
}

void ClaimTracer::end_stage(Span& span, ClaimStage stage, State next_state) const {
  // The `now` of a call is that of its whole batch of events, and would hide the CPU time.
  const WallTime time = environment_.get_wall_time();
  get_duration(span.durations, stage) += static_cast<std::uint32_t>(
      std::clamp<WallTime>(time - span.stage_time, 0, kRequestTimeout / 1us));
  span.stage_time = time;
  span.state = next_state;
}

}  // namespace tallytree
