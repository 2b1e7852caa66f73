#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "protocol/gateway/client_port.h"
#include "server/pipeline/lock_table.h"
#include "server/pipeline/queues.h"

namespace tallytree {

// These number the replies of one connection, and their elements. Both wrap around.
using ReplyId = std::uint32_t;
using ElementId = std::uint32_t;

// The outcome of one element of a batch.
struct KeyResult {
  // For another action than kClaim, `delivery` is not reported.
  ClaimResult claim;
  // Not null if claim.status is kOk.
  std::unique_ptr<ClaimState> state;

  [[nodiscard]] bool is_success() const {
    return claim.status == Status::kGranted || claim.status == Status::kWaitlisted || state;
  }
};

class BatchResults;

// How to encode a batch's reply once it is at the head of the queue.
struct BatchEncoding {
  void (*append_reply)(const BatchResults& results, Bytes& output) = nullptr;
  // Defined by the protocol.
  std::uint8_t style = 0;
  // If false, BatchResults::sale is empty.
  bool has_sale_name = false;
  // Whether the client used a batch request, and not the form for a single key.
  bool is_list = false;
};

// Runs when the operation completes, because its result is valid only then.
using OperationEncoder = std::function<Bytes(const OperationResult&)>;

// One connection's replies in request order, whatever the order of completion. A batch has one
// element per key, and any other reply has one. Any add call invalidates references to replies and
// elements. Performs no I/O.
class ReplyQueue {
 public:
  struct Text {
    OperationEncoder encoder;
    Bytes bytes;
  };
  struct Reply {
    // Null for a batch, which uses `encoding` and `action`.
    std::unique_ptr<Text> text;
    BatchEncoding encoding;
    TimePoint arrival_time;
    ElementId first_element_id = 0;
    std::uint16_t element_count = 1;
    std::uint16_t pending_count = 0;
    KeyAction action = KeyAction::kLookUp;
    bool has_success = false;

    // For RequestOrder.
    bool can_conflict : 1 = false;
    bool has_locks : 1 = false;
    LockMode sale_mode = LockMode::kRead;
    std::optional<LockMode> key_mode;
    std::uint16_t blocker_count = 0;
    LockId sale_lock = 0;

    [[nodiscard]] bool is_batch() const { return text == nullptr; }
    [[nodiscard]] bool is_claim() const { return action == KeyAction::kClaim; }
    // Includes waitlist positions.
    [[nodiscard]] bool has_seats() const { return is_claim() && has_success; }
  };
  struct Element {
    KeyResult result;
    LockId key_lock = 0;
    ReplyId reply_id = 0;
    bool is_pending = false;
  };

  ReplyId add_batch(const KeyBatch& batch, const BatchEncoding& encoding, TimePoint now);
  ReplyId add_operation(OperationEncoder encoder, TimePoint now);
  void add_text(Bytes bytes);

  [[nodiscard]] bool contains(ReplyId id) const { return id - first_id_ < replies_.size(); }
  // Precondition of these two: `id` is in the queue.
  [[nodiscard]] Reply& get_reply(ReplyId id) { return replies_[id - first_id_]; }
  [[nodiscard]] Element& get_element(ElementId id) { return elements_[id - first_element_id_]; }
  // These two return nullptr if `id` is complete or removed.
  [[nodiscard]] Reply* find_pending(ReplyId id) {
    return contains(id) && get_reply(id).pending_count != 0 ? &get_reply(id) : nullptr;
  }
  [[nodiscard]] Element* find_pending_element(ElementId id) {
    return contains_element(id) && get_element(id).is_pending ? &get_element(id) : nullptr;
  }
  [[nodiscard]] bool contains_element(ElementId id) const {
    return id - first_element_id_ < elements_.size();
  }
  // Precondition: `element` is pending, and has its result if it belongs to a batch.
  void complete_element(Element& element) {
    Reply& reply = get_reply(element.reply_id);
    element.is_pending = false;
    reply.has_success = reply.has_success || element.result.is_success();
    --reply.pending_count;
    --pending_count_;
    text_size_ += get_seat_list_size(element.result);
  }
  // Precondition: `id` is a pending operation.
  void complete_operation(ReplyId id, const OperationResult& result);

  [[nodiscard]] bool is_head_complete() const {
    return !replies_.empty() && replies_.front().pending_count == 0;
  }
  [[nodiscard]] const Reply& get_head() const { return replies_.front(); }
  // Appends the first reply to `output`. Precondition: is_head_complete. remove_head must follow.
  void encode_head(Bytes& output);
  // Returns the reply's number of elements.
  std::size_t remove_head();
  // Calls visit(delivery) for each grant of `reply`.
  template <class Visitor>
  void visit_deliveries(const Reply& reply, const Visitor& visit) {
    for (ElementId offset = 0; reply.has_seats() && offset < reply.element_count; ++offset) {
      const ClaimResult& claim = get_element(reply.first_element_id + offset).result.claim;
      if (claim.status == Status::kGranted) {
        visit(claim.delivery);
      }
    }
  }

  [[nodiscard]] ReplyId get_first_id() const { return first_id_; }
  [[nodiscard]] ReplyId get_next_id() const {
    return first_id_ + static_cast<ReplyId>(replies_.size());
  }
  [[nodiscard]] ElementId get_first_element_id() const { return first_element_id_; }
  // These two count elements.
  [[nodiscard]] std::size_t get_count() const { return elements_.size(); }
  [[nodiscard]] std::size_t get_pending_count() const { return pending_count_; }
  // Returns the total size of the encoded replies and of long lists of seats. Batches are encoded
  // only when they leave.
  [[nodiscard]] std::size_t get_text_size() const { return text_size_; }
  [[nodiscard]] bool has_claims() const;
  // Removes every reply. Their ids are not reused.
  void clear();
  void release_memory();

 private:
  // The limits on elements bound the memory of shorter lists.
  static constexpr std::size_t kMaxUncountedSeatCount = 16;

  [[nodiscard]] static std::size_t get_seat_list_size(const KeyResult& result) {
    const std::size_t count = result.state ? result.state->seats.size() : 0;
    return count > kMaxUncountedSeatCount ? count * sizeof(SeatNumber) : 0;
  }
  Reply& add_reply(std::size_t element_count, bool is_pending);

  RingQueue<Reply> replies_;
  RingQueue<Element> elements_;
  ReplyId first_id_ = 0;
  ElementId first_element_id_ = 0;
  ByteQueue sale_names_;
  std::size_t pending_count_ = 0;
  std::size_t text_size_ = 0;
};

// The complete batch at the head of a ReplyQueue.
class BatchResults {
 public:
  BatchResults(const ReplyQueue::Reply& reply, const RingQueue<ReplyQueue::Element>& elements,
               std::string_view sale)
      : reply_(reply), elements_(elements), sale_(sale) {}

  [[nodiscard]] std::size_t size() const { return reply_.element_count; }
  [[nodiscard]] const KeyResult& operator[](std::size_t index) const {
    return elements_[index].result;
  }
  [[nodiscard]] std::string_view get_sale() const { return sale_; }
  [[nodiscard]] const BatchEncoding& get_encoding() const { return reply_.encoding; }
  [[nodiscard]] bool is_claim() const { return reply_.is_claim(); }

 private:
  const ReplyQueue::Reply& reply_;
  const RingQueue<ReplyQueue::Element>& elements_;
  std::string_view sale_;
};

}  // namespace tallytree
