#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "loadtest/load/alarm_connection.h"
#include "loadtest/load/checkout_clients.h"
#include "loadtest/load/delay_queue.h"
#include "loadtest/load/leaving_client.h"
#include "loadtest/load/load_progress.h"
#include "loadtest/load/record_log.h"
#include "loadtest/load/request_connection.h"
#include "loadtest/load/single_claim_clients.h"
#include "loadtest/load/traffic_model.h"

namespace tallytree {

struct ConnectionAssignment {
  const GatewayTarget* gateway = nullptr;
  // This connection's fraction of the scenario's rate.
  double share = 0;
  // The offset of its flush times, as a fraction of the flush interval.
  double flush_phase = 0;
  bool has_subscription = false;
};

// One generator thread: its connections, their schedules and its part of the history. Only
// get_progress is thread-safe.
class LoadWorker {
 public:
  LoadWorker(RunContext& run, const std::vector<ConnectionAssignment>& assignments,
             std::uint16_t key_source, std::uint64_t seed);

  // Returns a description of each connection that is not established after `timeout`.
  [[nodiscard]] std::vector<std::string> connect_all(Duration timeout);
  // Runs the schedule, and returns once every request has completed and the alarms that are due
  // have arrived or are late. Throws std::runtime_error for a malformed reply.
  void run_schedule(RunClock clock);
  void move_records_to(History& history);
  [[nodiscard]] LoadProgress get_progress() const;

  void handle_completion(ClaimRecord& claim, GatewayIndex gateway, ByteView reply = {});
  void handle_completion(const ReadRecord& read, GatewayIndex gateway, ByteView reply = {});

 private:
  // One connection and the requests that are scheduled on it. A sender that was idle writes at the
  // scheduled time; a busy one writes once per flush interval.
  template <typename Record>
  struct Sender {
    std::unique_ptr<RequestConnection<Record, LoadWorker>> connection;
    ArrivalProcess arrivals;
    RunTime flush_phase = 0;
    RunTime next_flush_at = 0;
    // Retries and repeated keys that wait for the next flush.
    std::vector<Record> queued_records;

    [[nodiscard]] RunTime get_due_time() const {
      return std::max(next_flush_at, queued_records.empty() ? arrivals.get_next_time() : 0);
    }
  };

  // A claim to send later, through a gateway other than `previous_gateway` if there is one.
  struct DelayedClaim {
    GatewayIndex previous_gateway = 0;
    ClaimRecord claim;
  };

  template <typename Record>
  void add_sender(std::vector<Sender<Record>>& senders, const ConnectionAssignment& assignment,
                  double fraction);
  // Returns nullptr if no sender is connected.
  template <typename Record>
  Sender<Record>* select_sender(std::vector<Sender<Record>>& senders, GatewayIndex avoided_gateway);
  // Returns the next time at which one of `senders` is due.
  template <typename Record>
  RunTime flush_senders(std::vector<Sender<Record>>& senders);
  template <typename Record>
  void flush_sender(Sender<Record>& sender);
  template <typename Record>
  void send_record(std::vector<Sender<Record>>& senders, Sender<Record>& sender, Record& record);

  void send_due_requests();
  void send_arrival(Sender<ClaimRecord>& sender, RunTime scheduled_at, RunTime now);
  void send_arrival(Sender<ReadRecord>& sender, RunTime scheduled_at, RunTime now);
  void send_claim(Sender<ClaimRecord>& sender, const ClaimRecord& claim, RunTime now);
  void abandon_claim(const GatewayTarget& gateway, const ClaimRecord& claim, RunTime now);
  void repeat_claim(ClaimRecord claim, RunTime delay, GatewayIndex previous_gateway);
  void retry_claim(ClaimRecord& claim, GatewayIndex previous_gateway);

  [[nodiscard]] RunTime find_due_time() const;
  void wait_for_due_time();
  void run_periodic_checks();
  void update_completion(RunTime now);
  void publish_progress();

  ThreadContext thread_;
  const Scenario& scenario_;
  RunTime flush_interval_;
  RunTime poll_interval_;
  FastRandom random_;
  TrafficModel traffic_;
  RecordLog<ClaimRecord> claims_;
  RecordLog<ReadRecord> reads_;
  ChannelTable channels_;

  std::vector<Sender<ClaimRecord>> claim_senders_;
  std::vector<Sender<ReadRecord>> read_senders_;
  std::vector<std::unique_ptr<AlarmConnection>> alarm_connections_;
  std::deque<std::pair<RunTime, std::unique_ptr<LeavingClient>>> leaving_clients_;
  // With generator.batch_size, the abandoned claims of one flush share a LeavingClient.
  BatchQueue<ClaimRecord> abandoned_claims_;
  SingleClaimClients single_claim_clients_{
      thread_, random_,
      [this](ClaimRecord& claim, GatewayIndex gateway) { handle_completion(claim, gateway); }};
  // Set if the sales have hold_seconds.
  std::optional<CheckoutClients> checkout_clients_;
  DelayQueue<DelayedClaim> delayed_claims_;

  net::Timer send_timer_;
  net::Timer check_timer_;
  RunTime last_send_at_ = 0;
  // The earliest due time of any sender.
  RunTime next_send_at_ = 0;
  RunTime last_check_at_ = 0;
  RunTime max_poll_delay_ = 0;
  RunTime end_time_ = 0;
  bool is_busy_ = true;
  // Set once no thread is busy.
  RunTime alarm_deadline_ = kNoTime;
  bool is_finished_ = false;

  double initial_cpu_seconds_ = 0;
  LoadProgress progress_;
  mutable std::mutex progress_mutex_;
  LoadProgress published_progress_;
};

}  // namespace tallytree
