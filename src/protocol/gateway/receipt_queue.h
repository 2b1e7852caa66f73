#pragma once

#include <span>
#include <utility>
#include <vector>

#include "protocol/gateway/client_port.h"
#include "protocol/tree/uplink.h"

namespace tallytree {

// Turns delivery reports into receipts, and submits each until its shard has accepted it.
class ReceiptQueue {
 public:
  explicit ReceiptQueue(Uplink& uplink) : uplink_(uplink) {}

  void add_delivery(const Delivery& delivery, bool is_written);
  void handle_answer(const Origin& origin, ByteView request, const Answer& answer);
  // Submits the queued receipts.
  void flush(TimePoint now);

  // Returns when flush must be called to retry refused receipts.
  [[nodiscard]] TimePoint get_deadline() const { return refused_.empty() ? kNever : retry_time_; }
  [[nodiscard]] bool is_empty() const { return !has_queued_receipts_ && refused_.empty(); }

 private:
  struct EncodedRequest {
    LaneIndex lane = 0;
    Bytes request;
  };

  void submit_written(LaneIndex lane, std::span<const WrittenReceipt> receipts, TimePoint now);
  void submit_request(LaneIndex lane, const Request& request, TimePoint now);

  Uplink& uplink_;
  // By shard.
  std::vector<std::vector<WrittenReceipt>> written_;
  std::vector<std::pair<LaneIndex, UndeliveredReceipt>> undelivered_;
  bool has_queued_receipts_ = false;
  std::vector<EncodedRequest> refused_;
  TimePoint retry_time_;
  Bytes batch_;
  Bytes request_;
};

}  // namespace tallytree
