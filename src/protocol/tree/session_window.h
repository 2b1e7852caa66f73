#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <optional>

#include "protocol/wire/sale.h"

namespace tallytree {

// Limits the items that one end of a session has in flight, over the streams (wire/holds.h) of all
// sales. The streams that find the window full are served round-robin.
class SessionWindow {
 public:
  // Lengths of one stream.
  struct Lengths {
    std::uint64_t acknowledged = 0;
    std::uint64_t sent = 0;
    // What kStreamWindow allows.
    std::uint64_t sendable = 0;
  };

  // The last admitted run can exceed `max_item_count`.
  explicit SessionWindow(std::uint64_t max_item_count) : max_item_count_(max_item_count) {}

  // Must be called whenever `lengths` change. Returns the length up to which the caller must send
  // the stream now: `sendable`, or `sent` if it has to wait.
  [[nodiscard]] std::uint64_t update_stream(SaleId sale_id, const Lengths& lengths);
  // For a stream whose items will not be acknowledged.
  void remove_stream(SaleId sale_id);
  // Returns a waiting stream that can send now. The caller must update or remove it.
  [[nodiscard]] std::optional<SaleId> find_ready_stream();
  void restart_session() { *this = SessionWindow(max_item_count_); }

 private:
  struct Stream {
    std::uint64_t item_count = 0;
    bool is_waiting = false;
  };

  std::uint64_t max_item_count_;
  std::uint64_t item_count_ = 0;
  // Those that wait or have items in flight.
  boost::unordered_flat_map<SaleId, Stream> streams_;
  // Has every waiting stream.
  std::deque<SaleId> queue_;
};

}  // namespace tallytree
