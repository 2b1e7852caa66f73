#include "server/pipeline/reply_queue.h"

#include "base/invariant.h"

namespace tallytree {

ReplyQueue::Reply& ReplyQueue::add_reply(std::size_t element_count, bool is_pending) {
  const ReplyId id = get_next_id();
  Reply& reply = replies_.append_default();
  reply.first_element_id = first_element_id_ + static_cast<ElementId>(elements_.size());
  reply.element_count = static_cast<std::uint16_t>(element_count);
  reply.pending_count = is_pending ? reply.element_count : 0;
  pending_count_ += reply.pending_count;
  for (std::size_t index = 0; index < element_count; ++index) {
    Element& element = elements_.append_default();
    element.reply_id = id;
    element.is_pending = is_pending;
  }
  return reply;
}

ReplyId ReplyQueue::add_batch(const KeyBatch& batch, const BatchEncoding& encoding, TimePoint now) {
  TALLYTREE_ASSERT(!batch.elements.empty() && batch.elements.size() <= kMaxBatchSize);
  Reply& reply = add_reply(batch.elements.size(), true);
  reply.encoding = encoding;
  reply.arrival_time = now;
  reply.action = batch.action;
  if (encoding.has_sale_name) {
    sale_names_.append_string(batch.sale);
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

void ReplyQueue::complete_operation(ReplyId id, const OperationResult& result) {
  const Reply* reply = find_pending(id);
  TALLYTREE_ASSERT(reply != nullptr && !reply->is_batch());
  complete_element(get_element(reply->first_element_id));
  // The encoder may add replies, which moves `reply` but not `text`.
  Text& text = *reply->text;
  text.bytes = text.encoder(result);
  text_size_ += text.bytes.size();
}

void ReplyQueue::encode_head(Bytes& output) {
  const Reply& reply = replies_.front();
  if (reply.is_batch()) {
    reply.encoding.append_reply(
        {reply, elements_, reply.encoding.has_sale_name ? sale_names_.take_string() : ByteView()},
        output);
  } else {
    output.append(reply.text->bytes);
    text_size_ -= reply.text->bytes.size();
  }
}

std::size_t ReplyQueue::remove_head() {
  const ElementId count = replies_.front().element_count;
  for (ElementId index = 0; index < count; ++index) {
    text_size_ -= get_seat_list_size(elements_.front().result);
    elements_.pop_front();
  }
  first_element_id_ += count;
  replies_.pop_front();
  ++first_id_;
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
  const ElementId next_element_id = first_element_id_ + static_cast<ElementId>(elements_.size());
  *this = ReplyQueue();
  first_id_ = next_id;
  first_element_id_ = next_element_id;
}

void ReplyQueue::release_memory() {
  replies_.release_memory();
  elements_.release_memory();
  sale_names_.release_memory();
}

}  // namespace tallytree
