// A scenario file. docs/load-testing.md describes each key.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "admin/plan/plan_options.h"
#include "base/time.h"
#include "loadtest/check/tour_traffic.h"
#include "loadtest/load/core_list.h"
#include "protocol/wire/sale.h"

namespace tallytree {

enum class ClientProtocol : std::uint8_t { kResp, kHttp };

// The rate, in requests per second over all gateways, changes linearly during the phase.
struct LoadPhase {
  double seconds = 0;
  double start_rate = 0;
  double end_rate = 0;
};

struct SaleOptions {
  std::uint32_t count = 1;
  // The mean of the sales' capacities.
  SeatCount capacity = 0;
  double skew = 1;
  Quantity max_quantity = 1;
  std::uint32_t hold_seconds = 0;
  SeatCount waitlist_capacity = 0;
  // Histories and checks number the seats from 1 all the same.
  SeatCount first_seat = 1;
  // The largest capacity divided by the smallest.
  double capacity_ratio = 1;
  // Sale i belongs to group i % opening_count. The groups open one opening_interval apart.
  std::uint32_t opening_count = 1;
  Duration opening_interval = 1s;
};

// What the holder of a hold or an offer does. The rest confirm.
struct CheckoutOptions {
  double release_fraction = 0.1;
  double expiry_fraction = 0.05;
  // A confirmation or release follows the reply after a uniform delay of up to this time.
  Duration max_delay = 1s;
};

struct TrafficOptions {
  double gateway_skew = 0.5;
  double read_fraction = 0;
  std::uint32_t hot_key_count = 5;
  double hot_key_fraction = 0;
  double double_click_fraction = 0;
  Duration double_click_delay = 50ms;
  double leave_fraction = 0;
  double return_fraction = 0;
  Duration return_delay = 1s;
  // Keys have from 36 to this many bytes.
  std::uint32_t max_key_size = 36;
  double new_connection_fraction = 0;
  double resumption_fraction = 0;
  Duration linger_time{};
};

struct RetryOptions {
  std::uint32_t max_attempts = 8;
  Duration backoff = 5ms;
  Duration timeout = 2500ms;
  // An attempt that fails this long after its request was scheduled is not retried.
  Duration deadline = 5s;
  bool ignores_retry_after = false;
};

struct GeneratorOptions {
  ClientProtocol protocol = ClientProtocol::kResp;
  // 0 derives the count from the rate.
  std::uint32_t thread_count = 0;
  std::uint32_t connections_per_gateway = 1;
  // The most keys in one batch request; 0 sends single requests.
  std::uint32_t batch_size = 0;
  // Sends CLIENT UNORDERED. It is off because stock clients cannot; turn it on to measure a client
  // that matches tagged replies (journal/completion-order.md).
  bool has_unordered_replies = false;
  // Runs a FeedRecorder. It is off because its two threads take cores from the load; turn it on to
  // measure and check the change feed (journal/change-feed.md).
  bool consumes_changes = false;
  Duration flush_interval = 2ms;
  Duration poll_interval = 250us;
  Duration max_lag = 5ms;
  // Added to the nice value of the threads, if the process may do so.
  int nice_increment = -10;
};

// CoreAssignment states the meaning of a missing list.
struct CoreOptions {
  std::map<Role, CoreList> roles;
  CoreList generator;
};

enum class FaultAction : std::uint8_t { kKill, kPause, kStarve, kSlowSync, kCut, kWipe };
inline constexpr auto kFaultActionNames =
    std::to_array<std::string_view>({"kill", "pause", "starve", "slow_sync", "cut", "wipe"});

struct ScheduledFault {
  Duration start{};
  FaultAction action = FaultAction::kKill;
  // A node id, or combiner, gateway, shard_leader, shard_follower, root_leader, root_follower,
  // or roots or shards for all replicas of that role, or shard_leader_machine or
  // root_leader_machine. Empty with kStarve.
  std::string target;
  // The time until the fault is undone; 0 means not during the load.
  Duration duration{};
  // With kStarve: the busy threads.
  std::uint32_t thread_count = 0;
  CoreList cores;
  // With kSlowSync.
  Duration sync_delay{};
  // With kCut: the shard whose replicas the target loses.
  std::uint8_t shard = 0;
};

struct Scenario {
  PlanOptions cluster;
  // Whether `bench` gives each node its own loopback address, as a container has.
  bool has_own_addresses = false;
  SaleOptions sales;
  TourTraffic tour;
  CheckoutOptions checkout;
  TrafficOptions traffic;
  RetryOptions retry;
  GeneratorOptions generator;
  CoreOptions cores;
  std::vector<LoadPhase> phases;
  std::vector<ScheduledFault> faults;
};

// Each element of `overrides` is "table.key=value" or "table.index.key=value". `source_name` names
// the text in errors. Both throw ConfigError.
[[nodiscard]] Scenario parse_scenario(const std::string& text, const std::string& source_name,
                                      const std::vector<std::string>& overrides = {});
[[nodiscard]] Scenario load_scenario(const std::filesystem::path& path,
                                     const std::vector<std::string>& overrides = {});

[[nodiscard]] Duration get_duration(const std::vector<LoadPhase>& phases);
// Returns the time at which the requests for the sales of opening group `group` begin.
[[nodiscard]] Duration get_opening_time(const Scenario& scenario, std::uint32_t group);
// Returns the expected number of claims and reads, without retries and repeated keys.
[[nodiscard]] double count_requests(const std::vector<LoadPhase>& phases);
[[nodiscard]] double get_peak_rate(const std::vector<LoadPhase>& phases);

}  // namespace tallytree
