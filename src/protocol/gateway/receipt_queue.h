#pragma once

#include <deque>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "protocol/gateway/client_port.h"
#include "protocol/tree/uplink.h"

namespace tallytree {

// Turns delivery reports and failed claims into receipts, and submits each until its shard has
// accepted it.
class ReceiptQueue {
 public:
  // The most FailedClaims that await one shard's answer. Claims fail when a shard is slow, and each
  // report can add as many bytes to its log as the claim did.
  static constexpr std::size_t kFailedClaimWindow = 64;
  // The most that wait for that window. Beyond it the oldest is dropped, and a seat that its claim
  // may have got stays unconfirmed, as after a failure of this gateway.
  static constexpr std::size_t kMaxUnsentFailedClaimCount = kMaxWindow / 2;

  explicit ReceiptQueue(Uplink& uplink) : uplink_(uplink) {}

  // `delivery` is the answer that the gateway has accepted for its claim.
  void add_delivery(const Delivery& delivery, bool is_written);
  // `delivery` has arrived after its claim had another answer, or had timed out.
  void add_unmatched_delivery(const Delivery& delivery) { add_undelivered(delivery, false); }
  void add_failed_claim(GroupIndex group, const ClaimRequest& claim);
  void handle_answer(const Origin& origin, ByteView request, const Answer& answer);
  // Submits the queued receipts.
  void flush(TimePoint now);

  // Returns when flush must be called. Claims also fail while the Uplink is flushed.
  [[nodiscard]] TimePoint get_deadline() const;
  [[nodiscard]] bool is_empty() const {
    return !has_queued_receipts_ && refused_.empty() && failed_claims_.empty();
  }

 private:
  struct EncodedRequest {
    LaneIndex lane = 0;
    Bytes request;
  };

  // The FailedClaims that one shard has not accepted yet.
  struct FailedClaimQueue {
    std::deque<Bytes> unsent_requests;
    // Includes those in refused_.
    std::size_t submitted_count = 0;

    [[nodiscard]] bool can_submit() const {
      return !unsent_requests.empty() && submitted_count < kFailedClaimWindow;
    }
  };

  void add_undelivered(const Delivery& delivery, bool ends_attempt);
  void retry_refused(TimePoint now);
  void submit_failed_claims(TimePoint now);
  void submit_written(LaneIndex lane, std::span<const WrittenReceipt> receipts, TimePoint now);
  void submit_request(LaneIndex lane, const Request& request, TimePoint now);
  void submit_encoded(LaneIndex lane, ByteView request, TimePoint now);

  Uplink& uplink_;
  // By shard.
  std::vector<std::vector<WrittenReceipt>> written_;
  std::vector<std::pair<LaneIndex, UndeliveredReceipt>> undelivered_;
  // Has no entry for a lane without FailedClaims.
  std::map<LaneIndex, FailedClaimQueue> failed_claims_;
  bool has_queued_receipts_ = false;
  std::vector<EncodedRequest> refused_;
  TimePoint retry_time_;
  TimePoint flush_time_;
  Bytes batch_;
  Bytes request_;
};

}  // namespace tallytree
