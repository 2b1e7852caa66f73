#include "protocol/tree/claim_tracer.h"

#include <algorithm>
#include <limits>
#include <numeric>

namespace tallytree {
namespace {

// Bounds the work per frame. Further claims are not traced.
constexpr std::size_t kMaxSpanCount = 256;
constexpr Duration kExpiryCheckInterval = 100ms;
// The numbers of logged traces go from 1 to this value, and then repeat.
constexpr std::uint64_t kMaxTraceNumber = std::numeric_limits<std::uint16_t>::max();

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

std::uint32_t clamp_duration(WallTime duration_us) {
  return static_cast<std::uint32_t>(std::clamp<WallTime>(duration_us, 0, kRequestTimeout / 1us));
}

void check_trace_count(std::size_t count) {
  if (count > kMaxSpanCount) {
    throw DecodeError("frame has more than kMaxSpanCount traces");
  }
}

}  // namespace

void ClaimTracer::start_claim(const Origin& origin, TraceId id, std::string_view sale) {
  const WallTime time = environment_.get_wall_time();
  add_span(spans_, {origin.link, origin.lane, origin.sequence},
           {State::kQueued, id, 0, time, time, {}, std::string(sale)});
}

std::uint16_t ClaimTracer::finish_claim(const Origin& origin, SeatCount seat, TimePoint now) {
  const auto entry = spans_.extract({origin.link, origin.lane, origin.sequence});
  if (entry.empty() || seat == 0 || entry.mapped().state != State::kAnswered) {
    return 0;
  }
  Span& span = entry.mapped();
  end_stage(span, ClaimStage::kGatewayLink, State::kAnswered);
  if (log_.recent_traces.size() == TraceLog::kMaxRecentCount) {
    log_.recent_traces.pop_front();
  }
  log_.recent_traces.push_back({now, span.durations, std::move(span.sale), seat, span.start_time});
  std::ranges::transform(log_.total_durations_us, span.durations, log_.total_durations_us.begin(),
                         std::plus());
  return static_cast<std::uint16_t>(1 + log_.total_count++ % kMaxTraceNumber);
}

void ClaimTracer::record_write(std::uint16_t trace_number) {
  const std::uint64_t later_count = (log_.total_count - trace_number) % kMaxTraceNumber;
  if (later_count >= log_.recent_traces.size()) {
    return;
  }
  TraceLog::Trace& trace = log_.recent_traces[log_.recent_traces.size() - 1 - later_count];
  if (!trace.reply_order_us) {
    trace.reply_order_us = clamp_duration(
        environment_.get_wall_time() -
        std::reduce(trace.durations.begin(), trace.durations.end(), trace.started_at));
  }
}

void ClaimTracer::receive_ids(LinkKey link, ByteView ids) {
  const WallTime time = ids.empty() ? 0 : environment_.get_wall_time();
  std::size_t count = 0;
  for (Decoder decoder(ids); !decoder.is_empty(); check_trace_count(++count)) {
    const auto id = decoder.read<TraceId>();
    add_span(role_ == Role::kRoot ? spans_ : announced_spans_, {link, id.lane, id.sequence},
             {.start_time = time, .stage_time = time});
  }
}

ByteView ClaimTracer::take_replies(LinkKey link) {
  buffer_.clear();
  for (auto entry = spans_.lower_bound({link, 0, 0});
       entry != spans_.end() && std::get<0>(entry->first) == link;) {
    auto& [key, span] = *entry;
    if (span.state != State::kAnswered) {
      ++entry;
      continue;
    }
    end_stage(span, get_role_stages(role_).answer, State::kAnswered);
    append_encoded(buffer_, TraceReply{{std::get<1>(key), std::get<2>(key)}, span.durations});
    entry = spans_.erase(entry);
  }
  return buffer_;
}

void ClaimTracer::record_proposal(raft::LogIndex last_index) {
  for (auto& [key, span] : spans_) {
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
  for (auto& [key, span] : spans_) {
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
  for (auto& [key, span] : spans_) {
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
    std::erase_if(spans_, [](const auto& entry) { return entry.second.state == State::kAnswered; });
  }
  std::size_t count = 0;
  for (Decoder decoder(replies); !decoder.is_empty(); check_trace_count(++count)) {
    const auto reply = decoder.read<TraceReply>();
    const auto entry = std::ranges::find_if(spans_, [&reply](const auto& other) {
      return other.second.state == State::kSent && other.second.id == reply.id;
    });
    if (entry != spans_.end()) {
      Span& span = entry->second;
      span.stage_time += std::reduce(reply.durations.begin(), reply.durations.end(), WallTime{0});
      end_stage(span, get_role_stages(role_).link,
                role_ == Role::kShard ? State::kBlockReceived : State::kAnswered);
      std::ranges::transform(span.durations, reply.durations, span.durations.begin(), std::plus());
    }
  }
}

void ClaimTracer::add_span(SpanMap& spans, const SpanKey& key, Span span) {
  const WallTime time = span.start_time;
  if (std::abs(time - expiry_check_time_) >= kExpiryCheckInterval / 1us) {
    expiry_check_time_ = time;
    const auto is_expired = [time](const auto& entry) {
      return std::abs(time - entry.second.start_time) > kRequestTimeout / 1us;
    };
    std::erase_if(announced_spans_, is_expired);
    std::erase_if(spans_, is_expired);
  }
  if (spans.size() < kMaxSpanCount || spans.contains(key)) {
    spans.insert_or_assign(key, std::move(span));
  }
}

void ClaimTracer::start_spans(const ReceivedRun& run, SequenceNumber first_sequence) {
  const Origin& origin = run.origin;
  const SpanKey end_key = {origin.link, origin.lane, origin.sequence + run.count};
  for (auto entry = announced_spans_.lower_bound({origin.link, origin.lane, origin.sequence});
       entry != announced_spans_.end() && entry->first < end_key;) {
    auto started = announced_spans_.extract(entry++);
    Span& span = started.mapped();
    span.id = {origin.lane, first_sequence + std::get<2>(started.key()) - origin.sequence};
    span.state = role_ == Role::kCombiner ? State::kQueued : State::kStarted;
    spans_.erase(started.key());
    if (spans_.size() < kMaxSpanCount) {
      spans_.insert(std::move(started));
    }
  }
}

void ClaimTracer::end_stage(Span& span, ClaimStage stage, State next_state) const {
  // The `now` of a call is that of its whole batch of events, and would hide the CPU time.
  const WallTime time = environment_.get_wall_time();
  get_duration(span.durations, stage) += clamp_duration(time - span.stage_time);
  span.stage_time = time;
  span.state = next_state;
}

}  // namespace tallytree
