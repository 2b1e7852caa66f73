#pragma once

#include <array>
#include <cstdint>
#include <forward_list>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "protocol/gateway/client_port.h"
#include "protocol/wire/codec.h"
#include "server/pipeline/lock_table.h"
#include "server/pipeline/queues.h"

namespace tallytree {

// These number the replies of one connection, and their elements. Both wrap around.
using ReplyId = std::uint32_t;
using ElementId = std::uint32_t;

// Returns true if `claim` has a seat or a position.
[[nodiscard]] inline bool has_number(const ClaimResult& claim) {
  return claim.status == Status::kGranted || claim.status == Status::kWaitlisted;
}

// The outcome of one element of a batch.
struct KeyResult {
  // For another action than kClaim, `delivery` is not reported.
  ClaimResult claim;
  // Not null if claim.status is kOk.
  const ClaimState* state = nullptr;

  [[nodiscard]] bool is_success() const { return has_number(claim) || state != nullptr; }
};

class BatchResults;

// The elements of a batch whose sale its reply names.
enum class SaleNames : std::uint8_t { kNone, kFirst, kAll };

// How to encode a batch's reply when it leaves the queue.
struct BatchEncoding {
  void (*append_reply)(const BatchResults& results, Bytes& output) = nullptr;
  // Defined by the protocol.
  std::uint32_t style = 0;
  SaleNames sale_names = SaleNames::kNone;
  // Whether the client used a batch request, and not the form for a single key.
  bool is_list = false;
  // Whether the first reply of the queue leaves in parts, each with the results that are new.
  bool is_incremental = false;

  bool operator==(const BatchEncoding&) const = default;
};

// Runs when the operation completes, because its result is valid only then.
using OperationEncoder = std::function<Bytes(const OperationResult&)>;

// One connection's replies. They leave in request order, or after begin_tagging in the order of
// completion, and are removed in request order. A batch has one element per key, and any other
// reply has one. Any add call invalidates references to replies. Performs no I/O.
class ReplyQueue {
 public:
  struct Text {
    OperationEncoder encoder;
    Bytes bytes;
  };
  struct Element {
    // Set once the element of a batch is no longer pending.
    KeyResult result;
    // For RequestOrder.
    LockId key_lock = 0;
    ReplyId reply_id = 0;
    bool is_pending = false;
    // Maintained only for a reply that has seats or is incremental.
    bool is_sent = false;
  };
  struct Reply {
    // Null for a batch, which uses `encoding` and `action`.
    std::unique_ptr<Text> text;
    // The results of its elements refer to these.
    std::forward_list<ClaimState> states;
    BatchEncoding encoding;
    TimePoint arrival_time;
    ElementId first_element_id = 0;
    std::uint16_t element_count = 1;
    std::uint16_t pending_count = 0;
    std::uint16_t sent_count = 0;
    // Its range of sale_names_.
    ByteQueue::Offset names_begin_offset = 0;
    ByteQueue::Offset names_end_offset = 0;
    // The further requests that get the same bytes; see repeat_last_refusal.
    std::uint32_t repeat_count = 0;
    // This reply's part of get_request_size.
    std::uint32_t request_size = 0;
    // The part of get_text_size for `states`.
    std::uint32_t state_size = 0;
    KeyAction action = KeyAction::kLookUp;
    bool has_success = false;
    bool is_tagged = false;

    // For RequestOrder.
    std::array<bool, 2> has_locks{};
    LockMode sale_mode = LockMode::kRead;
    std::optional<LockMode> key_mode;
    std::uint16_t blocker_count = 0;
    // Unset for a batch of several sales.
    std::optional<LockId> sale_lock;

    [[nodiscard]] bool is_batch() const { return text == nullptr; }
    [[nodiscard]] bool is_claim() const { return action == KeyAction::kClaim; }
    // Includes waitlist positions.
    [[nodiscard]] bool has_seats() const { return is_claim() && has_success; }
  };

  // Writes what precedes a tagged reply.
  using TagEncoder = void (*)(std::uint32_t tag, Bytes& output);

  // The replies that are added from now on get consecutive tags from 0. Each leaves once it is
  // complete and every reply without a tag has left.
  void begin_tagging(TagEncoder encoder) {
    tag_encoder_ = encoder;
    first_tagged_id_ = get_next_id();
  }
  [[nodiscard]] bool is_tagging() const { return tag_encoder_ != nullptr; }

  ReplyId add_batch(const KeyBatch& batch, const BatchEncoding& encoding, TimePoint now);
  ReplyId add_operation(OperationEncoder encoder, TimePoint now);
  void add_text(Bytes bytes);
  // Returns true if the last reply refuses a single claim with kOverloaded in `encoding`.
  [[nodiscard]] bool ends_with_refusal(const BatchEncoding& encoding) const;
  // Answers `count` more requests with the last reply's bytes. That needs no memory and no id, and
  // each counts as one element. Precondition: ends_with_refusal.
  void repeat_last_refusal(std::uint32_t count) {
    replies_[get_next_id() - 1].repeat_count += count;
    repeat_count_ += count;
  }
  // If the first reply has left and its repetitions remain, moves all but the last of them to
  // `output`, while that is shorter than `max_size`. Returns their number.
  std::size_t take_repetitions(Bytes& output, std::size_t max_size);

  [[nodiscard]] bool contains(ReplyId id) const { return replies_.contains(id); }
  // Precondition: `id` is in the queue.
  [[nodiscard]] Reply& get_reply(ReplyId id) { return replies_[id]; }
  // Returns nullptr if `id` is complete or removed.
  [[nodiscard]] Reply* find_pending(ReplyId id) {
    return contains(id) && get_reply(id).pending_count != 0 ? &get_reply(id) : nullptr;
  }
  [[nodiscard]] bool contains_element(ElementId id) const { return elements_.contains(id); }
  // Precondition: `id` is in the queue.
  [[nodiscard]] Element& get_element(ElementId id) { return elements_[id]; }
  // Returns nullptr if `id` is complete or removed.
  [[nodiscard]] Element* find_pending_element(ElementId id) {
    return contains_element(id) && elements_[id].is_pending ? &elements_[id] : nullptr;
  }
  // Prefetches the selected elements from `first_id` on, and their replies, unless the first reply
  // is their batch request, whose elements are adjacent.
  void prefetch_elements(ElementId first_id, ElementMask elements) const;
  // Accounts for `count` elements of the reply `id` whose is_pending the caller has cleared.
  void record_results(ReplyId id, unsigned count, bool has_success) {
    Reply& reply = replies_[id];
    reply.has_success = reply.has_success || has_success;
    reply.pending_count = static_cast<std::uint16_t>(reply.pending_count - count);
    if (reply.is_tagged && reply.pending_count == 0) {
      complete_tagged_ids_.append(id);
    }
  }
  // Returns a copy that lives as long as `reply`.
  [[nodiscard]] const ClaimState& store_state(Reply& reply, const ClaimState& state);
  // Precondition: `id` is a pending operation.
  void complete_operation(ReplyId id, const OperationResult& result);

  [[nodiscard]] const Reply& get_head() const { return replies_[get_first_id()]; }
  // Returns true if a reply, or a part of one, can leave.
  [[nodiscard]] bool has_ready_reply() const {
    if (replies_.is_empty()) {
      return false;
    }
    const Reply& head = get_head();
    return head.is_tagged ? !complete_tagged_ids_.empty()
                          : head.pending_count == 0 ||
                                (head.encoding.is_incremental &&
                                 head.sent_count + head.pending_count < head.element_count);
  }
  // Precondition: has_ready_reply.
  [[nodiscard]] ReplyId get_ready_id() const {
    return get_head().is_tagged ? complete_tagged_ids_.front() : get_first_id();
  }
  // Returns true if some but not all results of the first reply have left.
  [[nodiscard]] bool is_head_partly_sent() const {
    return !replies_.is_empty() && get_head().sent_count != 0;
  }
  // Appends the reply of get_ready_id, or its new results, to `output`. finish_ready_reply must
  // follow, after take_deliveries if the reply has seats or is incremental.
  void encode_ready_reply(Bytes& output);
  // Calls visit(delivery) for each grant of `reply` that no earlier call has visited.
  template <class Visitor>
  void take_deliveries(const Reply& reply, const Visitor& visit) {
    const bool has_seats = reply.has_seats();
    if (!has_seats && !reply.encoding.is_incremental) {
      return;
    }
    for (ElementId index = 0; index < reply.element_count; ++index) {
      Element& element = elements_[reply.first_element_id + index];
      if (!element.is_pending && !std::exchange(element.is_sent, true) && has_seats &&
          element.result.claim.status == Status::kGranted) {
        visit(element.result.claim.delivery);
      }
    }
  }
  // Removes the first replies while they have left whole. Returns their number of elements.
  std::size_t finish_ready_reply();

  [[nodiscard]] ReplyId get_first_id() const { return replies_.get_first_id(); }
  [[nodiscard]] ReplyId get_next_id() const { return replies_.get_next_id(); }
  [[nodiscard]] ElementId get_first_element_id() const { return elements_.get_first_id(); }
  // Counts elements.
  [[nodiscard]] std::size_t get_count() const { return elements_.get_count() + repeat_count_; }
  // Returns the total size of the encoded replies and of long lists of seats. Batches are encoded
  // only when they leave.
  [[nodiscard]] std::size_t get_text_size() const { return text_size_; }
  // Returns an estimate of the memory of the queued requests and replies, without get_text_size.
  [[nodiscard]] std::size_t get_request_size() const { return request_size_; }
  // Adds `size` to get_request_size until `reply` is removed.
  void charge_request(Reply& reply, std::size_t size) {
    reply.request_size += static_cast<std::uint32_t>(size);
    request_size_ += size;
  }
  [[nodiscard]] bool has_claims() const;
  // Removes every reply. Their ids are not reused.
  void clear();
  void release_memory();

 private:
  Reply& add_reply(std::size_t element_count, bool is_pending);
  void encode_batch(const Reply& reply, Bytes& output) const;
  // Returns the reply's number of elements.
  std::size_t remove_head();

  NumberedQueue<Reply> replies_;
  NumberedQueue<Element> elements_;
  ByteQueue sale_names_;
  std::size_t text_size_ = 0;
  std::size_t request_size_ = 0;
  // The sum over replies_.
  std::size_t repeat_count_ = 0;
  // The encoding of the first reply, if it has left and its repetitions remain.
  Bytes repeated_bytes_;
  // Null before begin_tagging.
  TagEncoder tag_encoder_ = nullptr;
  ReplyId first_tagged_id_ = 0;
  // The tagged replies that are complete and have not left, in the order of completion.
  RingQueue<ReplyId> complete_tagged_ids_;
};

// The results of a batch that leave a ReplyQueue together.
class BatchResults {
 public:
  BatchResults(const ReplyQueue::Reply& reply, const NumberedQueue<ReplyQueue::Element>& elements,
               ByteView sale_names, std::span<const std::uint16_t> indexes = {})
      : reply_(reply), elements_(elements), sale_names_(sale_names), indexes_(indexes) {}

  [[nodiscard]] ElementId size() const {
    return indexes_.empty() ? reply_.element_count : static_cast<ElementId>(indexes_.size());
  }
  [[nodiscard]] const KeyResult& operator[](ElementId index) const {
    return elements_[reply_.first_element_id + (indexes_.empty() ? index : indexes_[index])].result;
  }
  // Returns the index in the batch of each result. It is empty if the results are the whole batch.
  [[nodiscard]] std::span<const std::uint16_t> get_indexes() const { return indexes_; }
  [[nodiscard]] bool is_first_part() const { return reply_.sent_count == 0; }
  [[nodiscard]] bool is_last_part() const { return reply_.pending_count == 0; }
  // Returns a decoder of one ByteView for each of BatchEncoding::sale_names.
  [[nodiscard]] Decoder get_sale_names() const { return Decoder(sale_names_); }
  [[nodiscard]] const BatchEncoding& get_encoding() const { return reply_.encoding; }
  [[nodiscard]] KeyAction get_action() const { return reply_.action; }

 private:
  const ReplyQueue::Reply& reply_;
  const NumberedQueue<ReplyQueue::Element>& elements_;
  ByteView sale_names_;
  std::span<const std::uint16_t> indexes_;
};

}  // namespace tallytree
