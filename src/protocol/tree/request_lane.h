#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/invariant.h"
#include "protocol/tree/lane_admission.h"
#include "protocol/tree/origin.h"

namespace tallytree {

// Selects up to kMaxRequestRunCount requests: bit N is the one with Origin::advance_by(N).
using MemberMask = std::uint64_t;

// Receives the answers to a node's upward requests.
class AnswerHandler {
 public:
  virtual ~AnswerHandler() = default;

  // Answers a request of submit_request, never with Answer::grants. `request` is valid until the
  // handler submits another one.
  virtual void handle_answer(const Origin& origin, ByteView request, const Answer& answer) = 0;
  // Answers `count` consecutive requests of submit_run, like an AnswerRun.
  virtual void handle_answer_run(const Origin& /*origin*/, std::uint32_t /*count*/,
                                 const Answer& /*answer*/) {}
  // Answers requests of submit_set; the Nth of `members` gets the grant at offset N. An answer
  // with kVersionConflict goes to handle_answer instead, because its request must be sent again.
  virtual void handle_answer_set(const Origin& /*origin*/, MemberMask /*members*/,
                                 const Answer& /*answer*/) {}
  // Receives a grant whose request has expired or was answered through another parent.
  virtual void handle_unmatched_grant(GroupIndex /*group*/, const Grant& /*grant*/) {}
  // Precedes the answer to a claim of submit_request or submit_set that was sent, if that answer
  // leaves open whether another one with seats was lost. Must not submit a request.
  virtual void handle_failed_claim(GroupIndex /*group*/, ByteView /*request*/) {}
  // Returns true if nobody waits for the answer any more, so that the request need not be sent.
  [[nodiscard]] virtual bool is_abandoned(const Origin& /*origin*/) const { return false; }
};

// Returns the status that answers `request` without a parent, or nullopt if it must be sent.
using LocalAnswerFinder = std::function<std::optional<Status>(const Origin&, ByteView request)>;

// Numbers the parents of a node.
using ParentIndex = std::uint16_t;

// The unanswered requests of one lane. This is where combining happens: requests from any number of
// origins get consecutive sequence numbers and leave together, and an AnswerRun is split by origin.
class RequestLane {
 public:
  // A request that has never been sent is refused once less than `min_remaining_time` is left, or
  // a share of its lifetime if that is shorter. The share depends on its SaleClass.
  RequestLane(LaneIndex index, AnswerHandler& handler, Duration min_remaining_time = {})
      : index_(index), handler_(&handler), min_remaining_time_(min_remaining_time) {}

  [[nodiscard]] LaneIndex get_index() const { return index_; }
  [[nodiscard]] std::size_t get_pending_count() const { return pending_count_; }
  [[nodiscard]] std::size_t get_sent_count() const { return sent_count_; }
  [[nodiscard]] SequenceNumber get_next_sequence() const { return next_sequence_; }
  // Every request with a lower number is sent or answered.
  [[nodiscard]] SequenceNumber get_unsent_sequence() const {
    return send_position_ < slots_.size() ? slots_[send_position_].sequence : next_sequence_;
  }
  // Returns since when a request could have been sent within `window`, or kNever.
  [[nodiscard]] TimePoint get_ready_time(std::size_t window) const {
    return send_position_ < slots_.size() && sent_count_ < window ? ready_time_ : kNever;
  }
  [[nodiscard]] TimePoint get_expiry_time() const { return expiry_time_; }
  // Returns when the oldest pending request was submitted, or kNever.
  [[nodiscard]] TimePoint get_oldest_start_time() const {
    return head_ < slots_.size() ? slots_[head_].get_start_time() : kNever;
  }
  [[nodiscard]] LaneAdmission& get_admission() { return admission_; }
  [[nodiscard]] const LaneAdmission& get_admission() const { return admission_; }

  void set_min_remaining_time(Duration duration) {
    if (std::exchange(min_remaining_time_, duration) != duration) {
      release_answered();
    }
  }

  // A read shares the slot of an equal read that has not been sent yet. It never shares one that
  // has, because that read may observe a state from before this one started. It expires with
  // the slot, so it shares none whose deadline is more than kMaxQueueDelay before its own.
  void submit_request(const Origin& origin, ByteView request, TimePoint deadline, TimePoint now);
  // Copies the bytes of `run` without looking at its requests.
  void submit_run(const ReceivedRun& run, TimePoint now);
  // Adds the alternative of Request that create_request(N) returns for each bit N of `members`.
  // trim_queue keeps those of SaleClass::kQuiet.
  template <class Factory>
  void submit_set(const Origin& origin, MemberMask members, const Factory& create_request,
                  TimePoint deadline, TimePoint now, SaleClass sale_class = SaleClass::kUnknown);
  // Appends unsent requests to `frame` as RequestRuns, until `window` requests are unanswered or
  // the frame is full. Returns their number.
  std::size_t append_unsent(Bytes& frame, ParentIndex parent, std::size_t window, TimePoint now);
  // Marks the unanswered requests that were sent to `parent` as unsent.
  void rewind_requests(ParentIndex parent);

  void complete_run(const AnswerRun& run, ParentIndex parent);
  // Completes the expired requests. Those that waited behind a full `window` get kOverloaded.
  void expire_requests(std::size_t window, TimePoint now);
  // Refuses the newest requests that were never sent, until at most `max_count` are pending.
  void trim_queue(std::size_t max_count);
  // Completes each request that `find_answer` answers, except in runs. It may have been sent.
  void answer_queued_requests(const LocalAnswerFinder& find_answer);

 private:
  static constexpr ParentIndex kUnsent = 0xFFFF;
  static constexpr ParentIndex kAnswered = 0xFFFE;

  // One request of submit_request, one run of submit_run, or one set of submit_set.
  struct Slot {
    Origin origin;
    TimePoint deadline;
    SequenceNumber sequence = 0;
    // The position of the length-prefixed requests in the stream of all requests of this lane.
    std::uint64_t stream_offset = 0;
    // Bit N is set while request N has no answer.
    std::uint64_t unanswered = 1;
    std::uint8_t count = 1;
    ParentIndex parent = kUnsent;
    bool is_run : 1 = false;
    bool was_sent : 1 = false;
    // An earlier parent may have logged a copy.
    bool was_rewound : 1 = false;
    bool has_merged_origins : 1 = false;
    SaleClass sale_class = SaleClass::kUnknown;
    // From the submission to `deadline`.
    std::uint16_t lifetime_ms = 0;
    // Of a set: the members that have no answer, which correspond to the bits of `unanswered`.
    MemberMask members = 0;

    [[nodiscard]] TimePoint get_start_time() const { return deadline - lifetime_ms * 1ms; }
  };

  void add_slot(Slot slot, TimePoint now);
  [[nodiscard]] ByteView get_encoded_requests(std::size_t begin, std::size_t end) const;
  // Precondition: the slot has one request.
  [[nodiscard]] ByteView get_request(std::size_t position) const;
  // Returns request `offset` of the slot.
  [[nodiscard]] ByteView get_request(std::size_t position, unsigned offset) const;
  // Precondition: request `offset` of the slot, which is not a run, has no answer.
  [[nodiscard]] static Origin get_origin(const Slot& slot, unsigned offset);
  [[nodiscard]] TimePoint get_expiry_time(const Slot& slot) const;
  // Returns the first position whose slot ends after `sequence`.
  [[nodiscard]] std::size_t find_slot(SequenceNumber sequence) const;
  // Returns false, after completing the slot, if it has expired or is abandoned.
  bool check_sendable(std::size_t position, TimePoint now);
  void mark_sent(Slot& slot, ParentIndex parent);
  void append_partial_slot(Bytes& frame, std::size_t position, TimePoint now) const;
  // Answers the requests in `mask`, of which the lowest bit of the slot would get `answer` advanced
  // by `grant_offset`.
  void complete_slot(std::size_t position, std::uint64_t mask, const Answer& answer,
                     std::uint32_t grant_offset = 0);
  void complete_request(std::size_t position, const Answer& answer);
  // Answers `count` consecutive requests of a set, from request `first` on.
  void complete_members(std::size_t position, unsigned first, unsigned count, const Answer& answer);
  void report_unmatched(const AnswerRun& run, std::uint32_t begin, std::uint32_t end);
  void release_answered();

  LaneIndex index_;
  AnswerHandler* handler_;
  Duration min_remaining_time_;
  // Slots before head_ are answered, and no slot before send_position_ is unsent.
  std::vector<Slot> slots_;
  std::size_t head_ = 0;
  std::size_t send_position_ = 0;
  // A hint for find_slot, since consecutive AnswerRuns often belong to one slot.
  std::size_t answer_position_ = 0;
  SequenceNumber next_sequence_ = 0;
  // The stream of requests from first_stream_offset_ on.
  Bytes requests_;
  std::uint64_t first_stream_offset_ = 0;
  std::size_t sent_count_ = 0;
  std::size_t pending_count_ = 0;
  TimePoint ready_time_;
  // Of the oldest slot or of the oldest unsent one. A child's run can expire before an older slot,
  // and then only leaves late, since that child enforces its own deadline.
  TimePoint expiry_time_ = kNever;
  LaneAdmission admission_;
  boost::unordered_flat_map<Bytes, SequenceNumber> unsent_reads_;
  using MergedOrigins = boost::container::small_vector<Origin, 4>;
  boost::unordered_flat_map<SequenceNumber, MergedOrigins> merged_origins_;
};

template <class Factory>
void RequestLane::submit_set(const Origin& origin, MemberMask members,
                             const Factory& create_request, TimePoint deadline, TimePoint now,
                             SaleClass sale_class) {
  using Alternative = decltype(create_request(0U));
  static constexpr std::uint8_t kTag = kVariantTag<Request, Alternative>;
  std::uint8_t count = 0;
  std::size_t size = 0;
  visit_bits(members, [&](unsigned index) {
    ++count;
    size += get_encoded_size(LengthPrefixed{kTag, create_request(index)});
  });
  TALLYTREE_ASSERT(count > 0);
  const std::size_t offset = requests_.size();
  add_slot({.origin = origin,
            .deadline = deadline,
            .sequence = next_sequence_,
            .stream_offset = first_stream_offset_ + offset,
            .unanswered = create_mask(0, count),
            .count = count,
            .sale_class = sale_class,
            .members = members},
           now);
  requests_.resize(offset + size);
  char* output = &requests_[offset];
  visit_bits(members, [&](unsigned index) {
    output = write_encoded(output, LengthPrefixed{kTag, create_request(index)});
  });
}

}  // namespace tallytree
