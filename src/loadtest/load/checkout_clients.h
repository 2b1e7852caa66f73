#pragma once

#include <array>
#include <memory>
#include <queue>
#include <vector>

#include "loadtest/load/alarm_connection.h"
#include "loadtest/load/arrival_process.h"
#include "loadtest/load/delay_queue.h"
#include "loadtest/load/record_log.h"
#include "loadtest/load/request_connection.h"
#include "server/api/timestamp.h"

namespace tallytree {

// What one thread's clients do after a claim on a sale with holds: each confirms, releases or lets
// its hold expire, and so does each waitlist entry once it is offered. They use connections
// of their own, with RESP for single requests, and start nothing after the last phase. Not
// thread-safe.
class CheckoutClients {
 public:
  // `gateways` is not empty. The first one also delivers the `offered` events.
  CheckoutClients(ThreadContext& thread, const std::vector<const GatewayTarget*>& gateways,
                  FastRandom& random, std::size_t expected_request_count);

  // `claim` is granted or waitlisted. `reply` is its text, or empty.
  void start_checkout(const ClaimRecord& claim, ByteView reply);
  void handle_completion(HoldRecord& record, GatewayIndex gateway, ByteView reply);
  void check_timeouts(RunTime now, RunTime timeout);
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] Segments<HoldRecord> take_records() { return records_.take_segments(); }

 private:
  class OfferConnection final : public GatewayConnection {
   public:
    OfferConnection(CheckoutClients& owner, const GatewayTarget& gateway)
        : GatewayConnection(owner.thread_, gateway, ClientProtocol::kResp),
          owner_(owner),
          channels_(create_channel_table("offered:", owner.thread_.run.sales)) {}

   private:
    void handle_connect() override;
    void handle_replies(ByteView& input) override;
    void handle_disconnect(Outcome /*outcome*/) override {}

    CheckoutClients& owner_;
    ChannelTable channels_;
  };
  // A min-heap by `rank`.
  struct RankedRecord {
    std::uint32_t rank = 0;
    HoldRecord record;

    friend bool operator<(const RankedRecord& left, const RankedRecord& right) {
      return left.rank > right.rank;
    }
  };
  struct ParsedTime {
    std::array<char, kTimestampSize> text{};
    WallTime time = 0;
  };
  struct Waitlist {
    SeatCount offered_position = 0;
    // Lookups, ranked by the entry's last position.
    std::priority_queue<RankedRecord> entries;
  };

  // Returns the last time in a grant's reply, which in either protocol is expires_at, or 0.
  [[nodiscard]] WallTime find_expiry_time(ByteView reply);
  // `record` names a key with live seats. Its expires_at is 0 if that is unknown.
  void decide_payment(HoldRecord record, RunTime now);
  void handle_offers(SaleIndex sale, SeatCount position);
  void schedule_request(HoldRecord record, RunTime due_at);
  void send_due_requests();

  ThreadContext& thread_;
  const Scenario& scenario_;
  FastRandom& random_;
  RunTime end_time_;
  RecordLog<HoldRecord> records_;
  std::vector<std::unique_ptr<RequestConnection<HoldRecord, CheckoutClients>>> connections_;
  OfferConnection offers_;
  // By sale.
  std::vector<Waitlist> waitlists_;
  DelayQueue<HoldRecord> requests_;
  net::Timer send_timer_;
  // A direct-mapped cache for find_expiry_time. The grants of one cut share their time, and a batch
  // interleaves those of several cuts.
  std::array<ParsedTime, 256> expiry_times_;
};

}  // namespace tallytree
