#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstring>
#include <limits>

#include "base/invariant.h"
#include "protocol/gateway/client_port.h"

namespace tallytree {

// Submits the consecutive single requests of a connection as one batch, so that they share their
// routing, their slot in a lane and their answer. Each keeps its own reply.
class RequestMerger {
 public:
  // Copies `element`, after a flush if it does not continue the open batch.
  void add_request(ClientPort& port, RequestToken token, KeyAction action,
                   const BatchElement& element, TimePoint start_time, ClientTimeout timeout) {
    if (token != first_token_ + elements_.size() || action != action_ ||
        start_time != start_time_ || timeout != timeout_ || elements_.empty() ||
        text_size_ + element.sale.size() + element.key.size() > text_.size()) {
      flush(port);
      first_token_ = token;
      action_ = action;
      start_time_ = start_time;
      timeout_ = timeout;
    }
    BatchElement& copy = elements_.emplace_back(element);
    copy.sale = copy_text(element.sale);
    copy.key = copy_text(element.key);
    if (elements_.size() == elements_.capacity()) {
      flush(port);
    }
  }

  [[nodiscard]] bool is_empty() const { return elements_.empty(); }
  // Submits the open batch, if there is one.
  void flush(ClientPort& port) {
    if (!elements_.empty()) {
      port.submit_batch(first_token_,
                        {action_, {elements_.data(), elements_.size()}, false, timeout_},
                        start_time_);
      elements_.clear();
      text_size_ = 0;
    }
  }

 private:
  static constexpr std::size_t kMaxCount = std::numeric_limits<ElementMask>::digits;

  std::string_view copy_text(std::string_view text) {
    TALLYTREE_ASSERT(text.size() <= text_.size() - text_size_);
    char* copy = text_.data() + text_size_;
    std::memcpy(copy, text.data(), text.size());
    text_size_ += text.size();
    return {copy, text.size()};
  }

  RequestToken first_token_ = 0;
  KeyAction action_ = KeyAction::kClaim;
  TimePoint start_time_;
  ClientTimeout timeout_;
  std::size_t text_size_ = 0;
  boost::container::static_vector<BatchElement, kMaxCount> elements_;
  // The names and keys of elements_.
  std::array<char, kMaxCount*(kMaxSaleNameSize + kMaxKeySize)> text_{};
};

}  // namespace tallytree
