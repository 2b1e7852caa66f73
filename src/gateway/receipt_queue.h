#pragma once

#include <vector>

#include "gateway/client_port.h"
#include "tree/uplink.h"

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
  [[nodiscard]] bool is_empty() const { return queued_.empty() && refused_.empty(); }

 private:
  // A WrittenReceipt or a GoneReceipt.
  struct Receipt {
    LaneIndex lane = 0;
    Request request;
  };

  void submit_all(std::vector<Receipt>& receipts, TimePoint now);

  Uplink& uplink_;
  std::vector<Receipt> queued_;
  std::vector<Receipt> refused_;
  TimePoint retry_time_;
  Bytes request_;
};

}  // namespace tallytree
