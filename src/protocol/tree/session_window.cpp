#include "protocol/tree/session_window.h"

#include <algorithm>
#include <utility>

namespace tallytree {

std::uint64_t SessionWindow::update_stream(SaleId sale_id, const Lengths& lengths) {
  if (lengths.sendable <= lengths.sent && lengths.sent <= lengths.acknowledged &&
      !streams_.contains(sale_id)) {
    return lengths.sent;
  }
  Stream& stream = streams_[sale_id];
  const auto set_sent_length = [&](std::uint64_t length) {
    // The peer can acknowledge items of an earlier session that this one has yet to repeat.
    item_count_ -= stream.item_count;
    stream.item_count = length - std::min(length, lengths.acknowledged);
    item_count_ += stream.item_count;
  };
  set_sent_length(lengths.sent);
  const bool has_turn = find_ready_stream().value_or(sale_id) == sale_id;
  if (lengths.sendable > lengths.sent && (item_count_ >= max_item_count_ || !has_turn)) {
    if (!std::exchange(stream.is_waiting, true)) {
      queue_.push_back(sale_id);
    }
    return lengths.sent;
  }
  const std::uint64_t length = std::max(lengths.sent, lengths.sendable);
  set_sent_length(length);
  if (std::exchange(stream.is_waiting, false) && queue_.front() == sale_id) {
    queue_.pop_front();
  }
  if (stream.item_count == 0) {
    streams_.erase(sale_id);
  }
  return length;
}

void SessionWindow::remove_stream(SaleId sale_id) { (void)update_stream(sale_id, {}); }

std::optional<SaleId> SessionWindow::find_ready_stream() {
  for (; item_count_ < max_item_count_ && !queue_.empty(); queue_.pop_front()) {
    if (const auto entry = streams_.find(queue_.front());
        entry != streams_.end() && entry->second.is_waiting) {
      return queue_.front();
    }
  }
  return std::nullopt;
}

}  // namespace tallytree
