#pragma once

#include <array>
#include <cstdint>
#include <forward_list>
#include <functional>
#include <memory>
#include <optional>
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

// How to encode a batch's reply once it is at the head of the queue.
struct BatchEncoding {
  void (*append_reply)(const BatchResults& results, Bytes& output) = nullptr;
  // Defined by the protocol.
  std::uint8_t style = 0;
  SaleNames sale_names = SaleNames::kNone;
  // Whether the client used a batch request, and not the form for a single key.
  bool is_list = false;

  bool operator==(const BatchEncoding&) const = default;
};

// Runs when the operation completes, because its result is valid only then.
using OperationEncoder = std::function<Bytes(const OperationResult&)>;

// One connection's replies in request order, whatever the order of completion. A batch has one
// element per key, and any other reply has one. Any add call invalidates references to replies.
// Performs no I/O.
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
    // The further requests that get the same bytes; see repeat_last_refusal.
    std::uint32_t repeat_count = 0;
    // This reply's part of get_request_size.
    std::uint32_t request_size = 0;
    // The part of get_text_size for `states`.
    std::uint32_t state_size = 0;
    KeyAction action = KeyAction::kLookUp;
    bool has_success = false;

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
  // Accounts for `count` elements of `reply` whose is_pending the caller has cleared.
  void record_results(Reply& reply, unsigned count, bool has_success) {
    reply.has_success = reply.has_success || has_success;
    reply.pending_count = static_cast<std::uint16_t>(reply.pending_count - count);
  }
  // Returns a copy that lives as long as `reply`.
  [[nodiscard]] const ClaimState& store_state(Reply& reply, const ClaimState& state);
  // Precondition: `id` is a pending operation.
  void complete_operation(ReplyId id, const OperationResult& result);

  [[nodiscard]] bool is_head_complete() const {
    return !replies_.is_empty() && get_head().pending_count == 0;
  }
  [[nodiscard]] const Reply& get_head() const { return replies_[get_first_id()]; }
  // Appends the first reply to `output`. Precondition: is_head_complete. remove_head must follow.
  void encode_head(Bytes& output);
  // Returns the reply's number of elements.
  std::size_t remove_head();
  // Calls visit(delivery) for each grant of `reply`.
  template <class Visitor>
  void visit_deliveries(const Reply& reply, const Visitor& visit) {
    for (ElementId index = 0; reply.has_seats() && index < reply.element_count; ++index) {
      const Element& element = elements_[reply.first_element_id + index];
      if (!element.is_pending && element.result.claim.status == Status::kGranted) {
        visit(element.result.claim.delivery);
      }
    }
  }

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

  NumberedQueue<Reply> replies_;
  NumberedQueue<Element> elements_;
  ByteQueue sale_names_;
  std::size_t text_size_ = 0;
  std::size_t request_size_ = 0;
  // The sum over replies_.
  std::size_t repeat_count_ = 0;
  // The encoding of the first reply, if it has left and its repetitions remain.
  Bytes repeated_bytes_;
};

// The complete batch at the head of a ReplyQueue.
class BatchResults {
 public:
  BatchResults(const ReplyQueue::Reply& reply, const NumberedQueue<ReplyQueue::Element>& elements,
               ByteView sale_names)
      : reply_(reply), elements_(elements), sale_names_(sale_names) {}

  [[nodiscard]] ElementId size() const { return reply_.element_count; }
  [[nodiscard]] const KeyResult& operator[](ElementId index) const {
    return elements_[reply_.first_element_id + index].result;
  }
  // Returns a decoder of one ByteView for each of BatchEncoding::sale_names.
  [[nodiscard]] Decoder get_sale_names() const { return Decoder(sale_names_); }
  [[nodiscard]] const BatchEncoding& get_encoding() const { return reply_.encoding; }
  [[nodiscard]] KeyAction get_action() const { return reply_.action; }

 private:
  const ReplyQueue::Reply& reply_;
  const NumberedQueue<ReplyQueue::Element>& elements_;
  ByteView sale_names_;
};

}  // namespace tallytree
