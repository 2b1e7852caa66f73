#include "protocol/tree/request_lane.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tallytree {
namespace {

constexpr std::size_t kMaxFrameRequestCount = 16'384;
constexpr std::size_t kMaxFrameRequestSize = std::size_t{768} << 10U;
constexpr std::size_t kMaxIdleSlotCapacity = 4096;
// Bounds how much longer than its own deadline a request lives because it shares a RequestRun.
constexpr Duration kMaxRunDeadlineSpread = kRequestTimeout / 64;

static_assert(kMaxRequestRunCount <= 64, "Slot::unanswered has one bit for each request");

bool is_read(ByteView request) {
  return is_request_of_type<ReadRequest>(request) || is_request_of_type<SyncRequest>(request);
}

unsigned count_bits_below(std::uint64_t mask, unsigned index) {
  return std::popcount(mask & ((std::uint64_t{1} << index) - 1));
}

std::uint16_t get_remaining_ms(TimePoint deadline, TimePoint now) {
  return static_cast<std::uint16_t>(
      std::chrono::ceil<std::chrono::milliseconds>(deadline - now).count());
}

// Returns the part of `lifetime` that a request must have left when it is first sent. The requests
// of busy sales expire first, so a quiet sale's request reaches the head of the queue in time.
Duration get_reserved_time(SaleClass sale_class, Duration lifetime) {
  switch (sale_class) {
    case SaleClass::kBusy:
      return lifetime * 2 / 3;
    case SaleClass::kQuiet:
      return lifetime / 4;
    default:
      return lifetime / 2;
  }
}

// Returns what `answer` to one copy says about a request that was sent more than once.
Answer adapt_resent_answer(LaneIndex lane, const Answer& answer) {
  switch (answer.status) {
    case Status::kOverloaded:
    case Status::kCustomerLimit:  // The other copy may arrive after a release.
    case Status::kSkipConflict:   // The other copy may have got seats.
      return {Status::kUnavailable};
    case Status::kVersionConflict:
    case Status::kMemoryFull:
      // From a shard, both only lead to a further attempt of a request that takes effect once.
      return get_lane_group(lane) == kRootGroup ? Answer{Status::kIndeterminate} : answer;
    case Status::kInvalidState:
    case Status::kSaleExists:
    case Status::kTooManySales:
    case Status::kTooManyVoids:
    case Status::kTourExists:
    case Status::kTooManyTours:
      return {Status::kIndeterminate};
    default:
      return answer;
  }
}

// Returns true if a copy of a claim can have got seats although the claim ends with `status`.
bool can_hide_grant(Status status) {
  return status == Status::kUnavailable || status == Status::kVoided ||
         status == Status::kReleased || status == Status::kExpired;
}

}  // namespace

void RequestLane::submit_request(const Origin& origin, ByteView request, TimePoint deadline,
                                 TimePoint now) {
  if (is_read(request)) {
    const auto [entry, is_new] = unsent_reads_.try_emplace(Bytes(request), next_sequence_);
    // The root may answer a slot only shortly before its deadline.
    const auto can_share_deadline = [deadline](const Slot& slot) {
      return deadline - slot.deadline <= kMaxQueueDelay &&
             slot.deadline - deadline <= kMaxRunDeadlineSpread;
    };
    if (!is_new && can_share_deadline(slots_[find_slot(entry->second)])) {
      slots_[find_slot(entry->second)].has_merged_origins = true;
      merged_origins_[entry->second].push_back(origin);
      ++pending_count_;
      return;
    }
    entry->second = next_sequence_;
  }
  add_slot({origin, deadline, next_sequence_, first_stream_offset_ + requests_.size()}, now);
  append_encoded(requests_, request);
}

void RequestLane::submit_run(const ReceivedRun& run, TimePoint now) {
  add_slot({run.origin, run.deadline, next_sequence_, first_stream_offset_ + requests_.size(),
            create_mask(0, run.count), run.count, kUnsent, true},
           now);
  requests_.append(run.requests);
}

void RequestLane::add_slot(Slot slot, TimePoint now) {
  slot.lifetime_ms = get_remaining_ms(slot.deadline, now);
  if (send_position_ == slots_.size()) {
    ready_time_ = now;
    expiry_time_ = std::min(expiry_time_, get_expiry_time(slot));
  }
  slots_.push_back(slot);
  next_sequence_ += slot.count;
  pending_count_ += slot.count;
}

std::size_t RequestLane::append_unsent(Bytes& frame, ParentIndex parent, std::size_t window,
                                       TimePoint now) {
  if (get_ready_time(window) == kNever) {
    return 0;
  }
  const std::size_t previous_count = sent_count_;
  const std::size_t max_count = std::min(window, sent_count_ + kMaxFrameRequestCount);
  const std::size_t max_size = frame.size() + kMaxFrameRequestSize;
  // Consecutive whole slots share a RequestRun, which expires with the last of them.
  std::size_t begin = send_position_;
  std::size_t run_count = 0;
  TimePoint run_deadline = now;
  const auto close_run = [&] {
    if (std::exchange(run_count, 0) > 0) {
      append_encoded(frame, RequestRun{index_, slots_[begin].sequence,
                                       get_remaining_ms(std::exchange(run_deadline, now), now),
                                       get_encoded_requests(begin, send_position_)});
    }
  };
  for (; send_position_ < slots_.size() && sent_count_ < max_count && frame.size() < max_size;
       ++send_position_) {
    if (slots_[send_position_].parent != kUnsent || !check_sendable(send_position_, now)) {
      close_run();
      continue;
    }
    Slot& slot = slots_[send_position_];
    const bool is_whole = slot.unanswered == create_mask(0, slot.count);
    if (!is_whole || run_count + slot.count > kMaxRequestRunCount ||
        std::chrono::abs(slot.deadline - slots_[begin].deadline) > kMaxRunDeadlineSpread) {
      close_run();
    }
    mark_sent(slot, parent);
    if (is_whole) {
      begin = run_count == 0 ? send_position_ : begin;
      run_count += slot.count;
      run_deadline = std::max(run_deadline, slot.deadline);
    } else {
      append_partial_slot(frame, send_position_, now);
    }
  }
  close_run();
  // Includes the reads that the handler has submitted since the start of this call.
  if (!unsent_reads_.empty()) {
    unsent_reads_.clear();
  }
  release_answered();
  return sent_count_ - previous_count;
}

bool RequestLane::check_sendable(std::size_t position, TimePoint now) {
  const Slot& slot = slots_[position];
  if (now < get_expiry_time(slot) &&
      (slot.was_sent || slot.has_merged_origins ||
       !handler_->is_abandoned(
           slot.origin.advance_by(slot.members == 0 ? 0 : std::countr_zero(slot.members))))) {
    return true;
  }
  complete_slot(position, slot.unanswered, {Status::kUnavailable});
  return false;
}

void RequestLane::mark_sent(Slot& slot, ParentIndex parent) {
  slot.parent = parent;
  slot.was_sent = true;
  sent_count_ += std::popcount(slot.unanswered);
}

void RequestLane::append_partial_slot(Bytes& frame, std::size_t position, TimePoint now) const {
  const Slot& slot = slots_[position];
  Decoder decoder(get_encoded_requests(position, position + 1));
  for (unsigned offset = 0; offset < slot.count; ++offset) {
    const auto request = decoder.read<ByteView>();
    if ((slot.unanswered & create_mask(offset, 1)) != 0) {
      append_encoded(frame, RequestRun{index_, slot.sequence + offset,
                                       get_remaining_ms(slot.deadline, now), encode(request)});
    }
  }
}

void RequestLane::rewind_requests(ParentIndex parent) {
  for (std::size_t position = head_; position < slots_.size(); ++position) {
    if (Slot& slot = slots_[position]; slot.parent == parent) {
      slot.parent = kUnsent;
      slot.was_rewound = true;
      sent_count_ -= std::popcount(slot.unanswered);
      send_position_ = std::min(send_position_, position);
    }
  }
  release_answered();
}

void RequestLane::complete_run(const AnswerRun& run, ParentIndex parent) {
  // A parent that has been replaced may refuse its copy while the other copy gets a seat.
  const bool is_refusal = run.answer.status >= Status::kOverloaded;
  std::uint32_t offset = 0;
  for (std::size_t position = find_slot(run.first_sequence);
       position < slots_.size() && offset < run.count; ++position) {
    const Slot& slot = slots_[position];
    const SequenceNumber sequence = run.first_sequence + offset;
    answer_position_ = position;
    if (slot.sequence > sequence) {
      const auto skipped = std::min<SequenceNumber>(slot.sequence - sequence, run.count - offset);
      report_unmatched(run, offset, offset + skipped);
      offset += skipped;
      --position;
      continue;
    }
    const auto first = static_cast<unsigned>(sequence - slot.sequence);
    const unsigned count = std::min(slot.count - first, run.count - offset);
    const std::uint64_t mask = create_mask(first, count);
    const std::uint64_t unanswered = slot.was_sent ? slot.unanswered : 0;
    const std::uint32_t slot_offset = offset - first;
    if ((mask & unanswered) != 0 && (!is_refusal || slot.parent == parent)) {
      const Answer answer = slot.was_rewound ? adapt_resent_answer(index_, run.answer) : run.answer;
      if (!is_refusal) {
        admission_.record_answers(count, slot.get_start_time());
      }
      // A void hides that another copy has confirmed or released the key.
      std::uint64_t hidden = 0;
      visit_bits(slot.was_rewound && answer.status == Status::kVoided ? mask & unanswered : 0,
                 [&](unsigned bit) {
                   if (is_request_of_type<HoldRequest>(get_request(position, bit))) {
                     hidden |= create_mask(bit, 1);
                   }
                 });
      if (hidden != 0) {
        complete_slot(position, hidden, {Status::kIndeterminate});
      }
      if (const std::uint64_t others = mask & unanswered & ~hidden; others != 0) {
        complete_slot(position, others, answer, slot_offset);
      }
    }
    visit_ranges(mask & ~unanswered, [&](unsigned first_bit, unsigned bit_count) {
      report_unmatched(run, slot_offset + first_bit, slot_offset + first_bit + bit_count);
    });
    offset += count;
  }
  report_unmatched(run, offset, run.count);
  release_answered();
}

void RequestLane::report_unmatched(const AnswerRun& run, std::uint32_t begin, std::uint32_t end) {
  for (std::uint32_t offset = begin; run.answer.has_grants() && offset < end; ++offset) {
    handler_->handle_unmatched_grant(get_lane_group(index_), run.answer.get_grant(offset));
  }
}

void RequestLane::expire_requests(std::size_t window, TimePoint now) {
  const bool is_window_full = sent_count_ >= window;
  while (expiry_time_ <= now) {
    const std::size_t position = get_expiry_time(slots_[head_]) <= now ? head_ : send_position_;
    const bool is_refused = is_window_full && !slots_[position].was_sent;
    complete_slot(position, slots_[position].unanswered,
                  {is_refused ? Status::kOverloaded : Status::kUnavailable});
    release_answered();
  }
}

void RequestLane::trim_queue(std::size_t max_count) {
  if (pending_count_ <= max_count) {
    return;
  }
  for (std::size_t end = slots_.size();
       pending_count_ > max_count && end > send_position_ && !slots_[end - 1].was_sent; --end) {
    if (const Slot& slot = slots_[end - 1];
        slot.parent == kUnsent && slot.sale_class != SaleClass::kQuiet) {
      complete_slot(end - 1, slot.unanswered, {Status::kOverloaded});
    }
  }
  for (; slots_.size() > send_position_ && !slots_.back().was_sent &&
         slots_.back().parent == kAnswered;
       slots_.pop_back()) {
    next_sequence_ = slots_.back().sequence;
    requests_.resize(slots_.back().stream_offset - first_stream_offset_);
  }
  release_answered();
}

void RequestLane::answer_queued_requests(const LocalAnswerFinder& find_answer) {
  for (std::size_t position = head_; position < slots_.size(); ++position) {
    if (slots_[position].parent == kAnswered || slots_[position].is_run) {
      continue;
    }
    // The handler may add slots and requests, so no reference to either outlives an iteration.
    std::size_t byte_offset = 0;
    for (unsigned offset = 0; offset < slots_[position].count; ++offset) {
      Decoder decoder(get_encoded_requests(position, position + 1).substr(byte_offset));
      const auto request = decoder.read<ByteView>();
      byte_offset += get_encoded_size(request);
      if ((slots_[position].unanswered & create_mask(offset, 1)) == 0) {
        continue;
      }
      if (const auto status = find_answer(get_origin(slots_[position], offset), request)) {
        complete_slot(position, create_mask(offset, 1), {*status});
      }
    }
  }
  release_answered();
}

ByteView RequestLane::get_encoded_requests(std::size_t begin, std::size_t end) const {
  const std::size_t begin_offset = slots_[begin].stream_offset - first_stream_offset_;
  const std::size_t end_offset =
      end < slots_.size() ? slots_[end].stream_offset - first_stream_offset_ : requests_.size();
  return {requests_.data() + begin_offset, end_offset - begin_offset};
}

ByteView RequestLane::get_request(std::size_t position) const {
  // Reading the length prefix would be a cache miss, and most handlers ignore the request.
  static_assert(kMaxRequestSize < 0x80 * 0x80, "the prefix has one or two bytes");
  ByteView request = get_encoded_requests(position, position + 1);
  request.remove_prefix(request.size() <= 0x80 ? 1 : 2);
  return request;
}

ByteView RequestLane::get_request(std::size_t position, unsigned offset) const {
  Decoder decoder(get_encoded_requests(position, position + 1));
  for (; offset > 0; --offset) {
    (void)decoder.read<ByteView>();
  }
  return decoder.read<ByteView>();
}

Origin RequestLane::get_origin(const Slot& slot, unsigned offset) {
  const MemberMask members =
      clear_lowest_bits(slot.members, count_bits_below(slot.unanswered, offset));
  Origin origin = slot.origin.advance_by(members == 0 ? 0 : std::countr_zero(members));
  origin.is_traced = origin.is_traced && origin.sequence == slot.origin.sequence;
  return origin;
}

TimePoint RequestLane::get_expiry_time(const Slot& slot) const {
  return slot.was_sent
             ? slot.deadline
             : slot.deadline -
                   std::min<Duration>(min_remaining_time_,
                                      get_reserved_time(slot.sale_class, slot.lifetime_ms * 1ms));
}

std::size_t RequestLane::find_slot(SequenceNumber sequence) const {
  const auto ends_before = [this, sequence](std::size_t position) {
    return slots_[position].sequence + slots_[position].count <= sequence;
  };
  if (head_ == slots_.size() || !ends_before(head_)) {
    return head_;
  }
  if (answer_position_ > head_ && answer_position_ < slots_.size() &&
      sequence - slots_[answer_position_].sequence < slots_[answer_position_].count) {
    return answer_position_;
  }
  // Every slot has at least one request, and without batches at a gateway exactly one.
  std::size_t count =
      std::min<SequenceNumber>(sequence - slots_[head_].sequence, slots_.size() - head_ - 1) + 1;
  if (slots_[head_ + count - 1].sequence == sequence) {
    return head_ + count - 1;
  }
  // With many sales the answers come in no order, so this binary search has no branch to predict.
  std::size_t position = head_;
  for (; count > 1; count -= count / 2) {
    position += ends_before(position + count / 2) ? count / 2 : 0;
  }
  return position + 1;
}

void RequestLane::complete_slot(std::size_t position, std::uint64_t mask, const Answer& answer,
                                std::uint32_t grant_offset) {
  Slot& slot = slots_[position];
  const int count = std::popcount(mask);
  pending_count_ -= count;
  sent_count_ -= slot.parent == kUnsent ? 0 : count;
  slot.parent = slot.unanswered == mask ? kAnswered : slot.parent;
  visit_bits(can_hide_grant(answer.status) && slot.was_sent && !slot.is_run ? mask : 0,
             [&](unsigned offset) {
               if (const ByteView request = get_request(position, offset);
                   is_request_of_type<ClaimRequest>(request)) {
                 handler_->handle_failed_claim(get_lane_group(index_), request);
               }
             });
  if (slot.members != 0) {
    visit_ranges(mask, [&](unsigned first, unsigned range_count) {
      complete_members(position, first, range_count, answer.advance_by(grant_offset + first));
    });
    return;
  }
  slot.unanswered &= ~mask;
  if (!slot.is_run) {
    complete_request(position, answer.select_request(grant_offset));
    return;
  }
  visit_ranges(mask, [&, origin = slot.origin](unsigned first, unsigned range_count) {
    handler_->handle_answer_run(origin.advance_by(first), range_count,
                                answer.advance_by(grant_offset + first));
  });
}

void RequestLane::complete_request(std::size_t position, const Answer& answer) {
  // The handler may add slots.
  const Slot slot = slots_[position];
  const ByteView request = get_request(position);
  if (!slot.was_sent && is_read(request)) {
    unsent_reads_.erase(Bytes(request));
  }
  handler_->handle_answer(slot.origin, request, answer);
  if (slot.has_merged_origins) {
    const auto entry = merged_origins_.find(slot.sequence);
    const MergedOrigins origins = std::move(entry->second);
    merged_origins_.erase(entry);
    pending_count_ -= origins.size();
    for (const Origin& origin : origins) {
      handler_->handle_answer(origin, get_request(position), answer);
    }
  }
}

void RequestLane::complete_members(std::size_t position, unsigned first, unsigned count,
                                   const Answer& answer) {
  // The handler may add slots.
  const auto take_members = [this, position](unsigned offset, unsigned member_count) {
    Slot& slot = slots_[position];
    const std::uint64_t mask = create_mask(offset, member_count);
    MemberMask members = slot.members;
    if (mask != slot.unanswered) {
      members = clear_lowest_bits(members, count_bits_below(slot.unanswered, offset));
      members ^= clear_lowest_bits(members, member_count);
    }
    slot.members ^= members;
    slot.unanswered ^= mask;
    return members;
  };
  if (answer.status != Status::kVersionConflict && answer.status != Status::kWrongShard) {
    const Origin origin = slots_[position].origin;
    handler_->handle_answer_set(origin, take_members(first, count), answer);
    return;
  }
  for (unsigned offset = first; offset < first + count; ++offset) {
    const Origin origin = get_origin(slots_[position], offset);
    take_members(offset, 1);
    handler_->handle_answer(origin, get_request(position, offset),
                            answer.select_request(offset - first));
  }
}

void RequestLane::release_answered() {
  while (head_ < slots_.size() && slots_[head_].parent == kAnswered) {
    ++head_;
  }
  while (send_position_ < slots_.size() && slots_[send_position_].parent != kUnsent) {
    ++send_position_;
  }
  expiry_time_ = kNever;
  for (const std::size_t position : {head_, send_position_}) {
    if (position < slots_.size()) {
      expiry_time_ = std::min(expiry_time_, get_expiry_time(slots_[position]));
    }
  }
  // Moving at most as many slots as are released keeps the cost per request constant.
  if (head_ == 0 || head_ * 2 < slots_.size()) {
    return;
  }
  const std::size_t released_size = get_encoded_requests(0, head_).size();
  requests_.erase(0, released_size);
  first_stream_offset_ += released_size;
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<std::ptrdiff_t>(head_));
  send_position_ -= head_;
  head_ = 0;
  if (slots_.empty() && slots_.capacity() > kMaxIdleSlotCapacity) {
    slots_.shrink_to_fit();
    requests_.shrink_to_fit();
  }
}

}  // namespace tallytree
