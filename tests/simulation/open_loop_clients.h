#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/cluster.h"

namespace tallytree::simulation {

// Clients that arrive at a given rate, whatever the cluster does. Each claims one seat with a new
// key, sends every attempt to a random gateway, and follows the scenario's RetryPolicy.
class OpenLoopClients {
 public:
  struct AttemptRecord {
    TrueTime start_time;
    TrueTime end_time;
    // Empty after a client timeout.
    std::optional<Status> status;
    std::uint16_t gateway_index = 0;
  };

  OpenLoopClients(Context& context, Cluster& cluster, std::string sale);

  // In new clients per second.
  void set_arrival_rate(std::int64_t rate) { arrival_rate_ = rate; }

  // Later attempts avoid the gateways of `zone`, as behind a load balancer.
  void exclude_zone(int zone) { excluded_zone_ = zone; }

  // In the order of end_time.
  [[nodiscard]] const std::deque<AttemptRecord>& get_attempts() const { return attempts_; }
  [[nodiscard]] std::int64_t get_granted_count() const { return granted_count_; }
  // Returns the number of clients that wait for a reply or for their next attempt.
  [[nodiscard]] std::int64_t get_backlog() const { return backlog_; }
  // Returns the largest part of the backlog that belongs to one shard of `sale`.
  [[nodiscard]] std::int64_t count_largest_shard_backlog(const SaleRecord& sale) const;
  // Returns the number of clients that used up their attempts, of which one was `unavailable` or
  // timed out. Only their seats may remain gaps or unconfirmed.
  [[nodiscard]] std::int64_t get_unresolved_count() const { return unresolved_count_; }

 private:
  // Small enough for a Scheduler::Action to hold it without an allocation.
  struct Client {
    std::uint32_t key_index = 0;
    std::uint8_t attempt_count = 0;
    bool has_unknown_outcome = false;
  };
  struct Attempt : ClientConnection {
    Client client;
    TrueTime start_time{};
    std::uint16_t gateway_index = 0;
  };

  void run_tick();
  void start_attempt(Client client);
  void submit_attempts(std::size_t gateway_index);
  void finish_attempt(Attempt& attempt, std::optional<Status> status);

  Context& context_;
  Cluster& cluster_;
  const RetryPolicy policy_;
  // Reused for every attempt.
  Claim claim_;
  Timer tick_timer_;
  std::int64_t arrival_rate_ = 0;
  std::optional<int> excluded_zone_;
  // The remainder of the arrivals of earlier ticks, multiplied by the ticks per second.
  std::int64_t arrival_remainder_ = 0;
  // Claim::history for each key_index.
  std::vector<const KeyHistory*> histories_;
  // For each key_index, whether its client is in the backlog.
  std::vector<bool> is_waiting_;
  // For each gateway, the attempts that it has not read from its sockets yet.
  std::vector<std::deque<std::shared_ptr<Attempt>>> unread_attempts_;
  std::deque<AttemptRecord> attempts_;
  std::int64_t granted_count_ = 0;
  std::int64_t backlog_ = 0;
  std::int64_t unresolved_count_ = 0;
};

}  // namespace tallytree::simulation
