#include "server/pipeline/reply_queue.h"

#include <algorithm>

#include "base/invariant.h"
#include "base/prefetch.h"

namespace tallytree {
namespace {

// The limits on elements bound the memory of shorter lists.
constexpr std::size_t kMaxUncountedSeatCount = 16;
constexpr std::ptrdiff_t kPrefetchedReplyCount = 4;

std::size_t count_sale_names(const ReplyQueue::Reply& reply) {
  const SaleNames names = reply.encoding.sale_names;
  return names == SaleNames::kAll ? reply.element_count : names == SaleNames::kFirst ? 1 : 0;
}

}  // namespace

ReplyQueue::Reply& ReplyQueue::add_reply(std::size_t element_count, bool is_pending) {
  Reply& reply = replies_.append_default();
  reply.first_element_id = first_element_id_ + static_cast<ElementId>(element_count_);
  reply.element_count = static_cast<std::uint16_t>(element_count);
  reply.pending_count = is_pending ? reply.element_count : 0;
  pending_count_ += reply.pending_count;
  element_count_ += element_count;
  charge_request(reply, sizeof(Reply));
  if (element_count > 1) {
    reply.overflow = std::make_unique<Overflow>();
    reply.overflow->key_locks.resize(element_count);
    reply.overflow->results.reserve(std::min<std::size_t>(element_count, 64));
  }
  return reply;
}

ReplyId ReplyQueue::add_batch(const KeyBatch& batch, const BatchEncoding& encoding, TimePoint now) {
  TALLYTREE_ASSERT(!batch.elements.empty() && batch.elements.size() <= kMaxBatchSize);
  Reply& reply = add_reply(batch.elements.size(), true);
  reply.encoding = encoding;
  reply.arrival_time = now;
  reply.action = batch.action;
  // The dispatcher or the port keeps a copy of each key, and may keep one of each name.
  std::size_t key_size = 0;
  for (const BatchElement& element : batch.elements) {
    key_size += element.sale.size() + element.key.size() + sizeof(LockId);
  }
  charge_request(reply, key_size);
  for (const BatchElement& element : batch.elements.first(count_sale_names(reply))) {
    sale_names_.append_string(element.sale);
  }
  return get_next_id() - 1;
}

ReplyId ReplyQueue::add_operation(OperationEncoder encoder, TimePoint now) {
  Reply& reply = add_reply(1, true);
  reply.text = std::make_unique<Text>(Text{.encoder = std::move(encoder)});
  reply.arrival_time = now;
  return get_next_id() - 1;
}

void ReplyQueue::add_text(Bytes bytes) {
  text_size_ += bytes.size();
  add_reply(1, false).text = std::make_unique<Text>(Text{.bytes = std::move(bytes)});
}

bool ReplyQueue::ends_with_refusal(const BatchEncoding& encoding) const {
  if (replies_.empty()) {
    return false;
  }
  const Reply& last = replies_.back();
  return last.result.claim.status == Status::kOverloaded && last.is_claim() && !encoding.is_list &&
         last.encoding == encoding;
}

std::optional<ReplyId> ReplyQueue::find_pending_reply(ElementId id) const {
  if (!contains_element(id)) {
    return std::nullopt;
  }
  // Exact while every reply has one element.
  const ElementId offset = id - first_element_id_;
  auto reply = replies_.begin() +
               static_cast<std::ptrdiff_t>(std::min<std::size_t>(offset, replies_.size() - 1));
  const auto starts_by_offset = [this, offset](const Reply& other) {
    return other.first_element_id - first_element_id_ <= offset;
  };
  if (!starts_by_offset(*reply)) {
    reply = std::partition_point(replies_.begin(), reply, starts_by_offset) - 1;
  }
  // A gateway wakes with a cold cache, and the next answers are for the replies that follow.
  for (auto next = reply + 1; next != replies_.end() && next - reply <= kPrefetchedReplyCount;
       ++next) {
    prefetch_object(*next);
  }
  return reply->pending_count == 0
             ? std::nullopt
             : std::optional(first_id_ + static_cast<ReplyId>(reply - replies_.begin()));
}

void ReplyQueue::add_result(Reply& reply, const KeyResult& result, std::uint16_t count) {
  TALLYTREE_ASSERT(count <= reply.pending_count &&
                   result.first_index + std::bit_width(result.elements) <= reply.element_count);
  (reply.element_count > 1 ? reply.overflow->results.emplace_back() : reply.result) = result;
  reply.has_success = reply.has_success || result.is_success();
  reply.pending_count -= count;
  pending_count_ -= count;
}

const ClaimState& ReplyQueue::store_state(Reply& reply, const ClaimState& state) {
  if (reply.overflow == nullptr) {
    reply.overflow = std::make_unique<Overflow>();
  }
  if (state.seats.size() > kMaxUncountedSeatCount) {
    reply.overflow->text_size += state.seats.size() * sizeof(SeatNumber);
    text_size_ += state.seats.size() * sizeof(SeatNumber);
  }
  return reply.overflow->states.emplace_front(state);
}

void ReplyQueue::complete_operation(ReplyId id, const OperationResult& result) {
  Reply* reply = find_pending(id);
  TALLYTREE_ASSERT(reply != nullptr && !reply->is_batch());
  reply->pending_count = 0;
  --pending_count_;
  // The encoder may add replies, which moves `reply` but not `text`.
  Text& text = *reply->text;
  text.bytes = text.encoder(result);
  text_size_ += text.bytes.size();
}

void ReplyQueue::encode_head(Bytes& output) {
  const Reply& reply = replies_.front();
  if (!repeated_bytes_.empty()) {
    output.append(repeated_bytes_);
  } else if (reply.is_batch()) {
    const std::size_t begin_index = output.size();
    reply.encoding.append_reply({reply, sale_names_.take_strings(count_sale_names(reply))}, output);
    if (reply.repeat_count != 0) {
      repeated_bytes_.assign(output, begin_index);
    }
  } else {
    output.append(reply.text->bytes);
    text_size_ -= reply.text->bytes.size();
  }
}

std::size_t ReplyQueue::remove_head() {
  Reply& reply = replies_.front();
  if (reply.repeat_count != 0) {
    --reply.repeat_count;
    --repeat_count_;
    return 1;
  }
  repeated_bytes_.clear();
  const ElementId count = reply.element_count;
  text_size_ -= reply.overflow ? reply.overflow->text_size : 0;
  request_size_ -= reply.request_size;
  element_count_ -= count;
  first_element_id_ += count;
  replies_.pop_front();
  ++first_id_;
  return count;
}

std::size_t ReplyQueue::take_repetitions(Bytes& output, std::size_t max_size) {
  if (repeated_bytes_.empty()) {
    return 0;
  }
  std::uint32_t& remaining_count = replies_.front().repeat_count;
  std::uint32_t count = 0;
  for (; count < remaining_count && output.size() < max_size; ++count) {
    output.append(repeated_bytes_);
  }
  remaining_count -= count;
  repeat_count_ -= count;
  return count;
}

bool ReplyQueue::has_claims() const {
  for (std::size_t index = 0; index < replies_.size(); ++index) {
    if (replies_[index].is_claim()) {
      return true;
    }
  }
  return false;
}

void ReplyQueue::clear() {
  const ReplyId next_id = get_next_id();
  const ElementId next_element_id = first_element_id_ + static_cast<ElementId>(element_count_);
  *this = ReplyQueue();
  first_id_ = next_id;
  first_element_id_ = next_element_id;
}

void ReplyQueue::release_memory() {
  replies_.release_memory();
  sale_names_.release_memory();
  repeated_bytes_.shrink_to_fit();
}

}  // namespace tallytree
