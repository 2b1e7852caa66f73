#include "server/pipeline/reply_queue.h"

#include <boost/container/static_vector.hpp>
#include <memory>

#include "base/invariant.h"
#include "base/prefetch.h"

namespace tallytree {
namespace {

// The limits on elements bound the memory of shorter lists.
constexpr std::size_t kMaxUncountedSeatCount = 16;

std::size_t count_sale_names(const ReplyQueue::Reply& reply) {
  const SaleNames names = reply.encoding.sale_names;
  return names == SaleNames::kAll ? reply.element_count : names == SaleNames::kFirst ? 1 : 0;
}

}  // namespace

ReplyQueue::Reply& ReplyQueue::add_reply(std::size_t element_count, bool is_pending) {
  const ReplyId id = replies_.get_next_id();
  replies_.append_items(1);
  // An assignment would fill a temporary and copy it with wider loads, which stalls.
  std::destroy_at(&replies_[id]);
  Reply& reply = *new (&replies_[id]) Reply;
  const ElementId first_element_id = elements_.get_next_id();
  reply.first_element_id = first_element_id;
  reply.element_count = static_cast<std::uint16_t>(element_count);
  reply.pending_count = is_pending ? reply.element_count : 0;
  reply.is_tagged = is_tagging();
  reply.names_begin_offset = reply.names_end_offset = sale_names_.get_end_offset();
  elements_.append_items(reply.element_count);
  for (ElementId index = 0; index < element_count; ++index) {
    Element& element = elements_[first_element_id + index];
    element.reply_id = id;
    element.is_pending = is_pending;
    element.is_sent = false;
  }
  charge_request(reply, sizeof(Reply) + element_count * sizeof(Element));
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
    key_size += element.sale.size() + element.key.size();
  }
  charge_request(reply, key_size);
  for (const BatchElement& element : batch.elements.first(count_sale_names(reply))) {
    sale_names_.append_string(element.sale);
  }
  reply.names_end_offset = sale_names_.get_end_offset();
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
  record_results(get_next_id() - 1, 0, false);
}

bool ReplyQueue::ends_with_refusal(const BatchEncoding& encoding) const {
  if (replies_.is_empty() || is_tagging()) {
    return false;
  }
  const Reply& last = replies_[get_next_id() - 1];
  return last.pending_count == 0 && last.is_claim() &&
         elements_[last.first_element_id].result.claim.status == Status::kOverloaded &&
         !encoding.is_list && last.encoding == encoding;
}

void ReplyQueue::prefetch_elements(ElementId first_id, ElementMask elements) const {
  if (!replies_.is_empty() && first_id - get_first_element_id() < get_head().element_count &&
      get_head().encoding.is_list) {
    return;
  }
  visit_bits(elements, [&](unsigned index) {
    if (contains_element(first_id + index)) {
      prefetch_object(elements_[first_id + index]);
    }
  });
  visit_bits(elements, [&](unsigned index) {
    if (contains_element(first_id + index)) {
      prefetch_object(replies_[elements_[first_id + index].reply_id]);
    }
  });
}

const ClaimState& ReplyQueue::store_state(Reply& reply, const ClaimState& state) {
  if (state.seats.size() > kMaxUncountedSeatCount) {
    reply.state_size += static_cast<std::uint32_t>(state.seats.size() * sizeof(SeatNumber));
    text_size_ += state.seats.size() * sizeof(SeatNumber);
  }
  return reply.states.emplace_front(state);
}

void ReplyQueue::complete_operation(ReplyId id, const OperationResult& result) {
  Reply* reply = find_pending(id);
  TALLYTREE_ASSERT(reply != nullptr && !reply->is_batch());
  elements_[reply->first_element_id].is_pending = false;
  record_results(id, 1, false);
  // The encoder may add replies, which moves `reply` but not `text`.
  Text& text = *reply->text;
  text.bytes = text.encoder(result);
  text_size_ += text.bytes.size();
}

void ReplyQueue::encode_ready_reply(Bytes& output) {
  const ReplyId id = get_ready_id();
  const Reply& reply = replies_[id];
  if (reply.is_tagged) {
    tag_encoder_(id - first_tagged_id_, output);
  }
  if (!repeated_bytes_.empty()) {
    output.append(repeated_bytes_);
  } else if (reply.is_batch()) {
    const std::size_t begin_index = output.size();
    encode_batch(reply, output);
    if (reply.repeat_count != 0) {
      repeated_bytes_.assign(output, begin_index);
    }
  } else {
    output.append(reply.text->bytes);
  }
}

void ReplyQueue::encode_batch(const Reply& reply, Bytes& output) const {
  const ByteView names = sale_names_.get_strings(reply.names_begin_offset, reply.names_end_offset);
  if (reply.pending_count == 0 && reply.sent_count == 0) {
    return reply.encoding.append_reply({reply, elements_, names}, output);
  }
  boost::container::static_vector<std::uint16_t, kMaxBatchSize> indexes;
  for (std::uint16_t index = 0; index < reply.element_count; ++index) {
    if (const Element& element = elements_[reply.first_element_id + index];
        !element.is_pending && !element.is_sent) {
      indexes.push_back(index);
    }
  }
  reply.encoding.append_reply({reply, elements_, names, {indexes.data(), indexes.size()}}, output);
}

std::size_t ReplyQueue::finish_ready_reply() {
  Reply& reply = replies_[get_ready_id()];
  reply.sent_count = static_cast<std::uint16_t>(reply.element_count - reply.pending_count);
  if (reply.is_tagged) {
    complete_tagged_ids_.pop_front();
  }
  std::size_t removed_count = 0;
  while (!replies_.is_empty() && get_head().sent_count == get_head().element_count) {
    removed_count += remove_head();
  }
  return removed_count;
}

std::size_t ReplyQueue::remove_head() {
  Reply& reply = replies_[get_first_id()];
  if (reply.repeat_count != 0) {
    reply.sent_count = 0;
    --reply.repeat_count;
    --repeat_count_;
    return 1;
  }
  repeated_bytes_.clear();
  sale_names_.remove_strings_before(reply.names_end_offset);
  const ElementId count = reply.element_count;
  text_size_ -= reply.state_size + (reply.is_batch() ? 0 : reply.text->bytes.size());
  request_size_ -= reply.request_size;
  reply.text.reset();
  reply.states.clear();
  elements_.remove_items(count);
  replies_.remove_items(1);
  return count;
}

std::size_t ReplyQueue::take_repetitions(Bytes& output, std::size_t max_size) {
  if (repeated_bytes_.empty()) {
    return 0;
  }
  std::uint32_t& remaining_count = replies_[get_first_id()].repeat_count;
  std::uint32_t count = 0;
  for (; count < remaining_count && output.size() < max_size; ++count) {
    output.append(repeated_bytes_);
  }
  remaining_count -= count;
  repeat_count_ -= count;
  return count;
}

bool ReplyQueue::has_claims() const {
  for (ReplyId id = get_first_id(); id != get_next_id(); ++id) {
    if (replies_[id].is_claim()) {
      return true;
    }
  }
  return false;
}

void ReplyQueue::clear() {
  replies_.clear();
  elements_.clear();
  ReplyQueue empty_queue;
  empty_queue.replies_ = std::move(replies_);
  empty_queue.elements_ = std::move(elements_);
  empty_queue.tag_encoder_ = tag_encoder_;
  empty_queue.first_tagged_id_ = first_tagged_id_;
  *this = std::move(empty_queue);
}

void ReplyQueue::release_memory() {
  replies_.release_memory();
  elements_.release_memory();
  sale_names_.release_memory();
  complete_tagged_ids_.release_memory();
  repeated_bytes_.shrink_to_fit();
}

}  // namespace tallytree
