// The parameters of one run of the overload simulation.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "simulation/scenario.h"

namespace tallytree::simulation {

// The CPU time that a gateway's event loop needs for its clients. The defaults are those of a real
// gateway; journal/overload-simulation.md has their sources.
struct GatewayCosts {
  // Each system call.
  Duration read = 8us;
  Duration write = 17us;
  // Each HTTP request with its reply, whatever the number of its keys and their outcomes.
  Duration request = 600ns;
  // Each key: one that gets `overloaded`, and any other.
  Duration refused_key = 150ns;
  Duration served_key = 250ns;
  // From the accept to the close.
  Duration connection = 30us;
  // With TLS: in addition to `connection`, and on one of the handshake threads.
  Duration handshake{};
  Duration handshake_step{};
};

struct ClientPolicy {
  // To each gateway, with pipelining. With 0, each attempt has its own connection.
  int connection_count = 8;
  // The keys that arrive together and are retried together.
  int group_size = 1;
  // Otherwise each key has its own request.
  bool uses_batches = true;
  // A timeout closes the connection, and so fails every attempt on it.
  Duration timeout = 2500ms;
  // In Request-Timeout-Ms.
  bool states_timeout = true;
  int max_attempt_count = 8;
  // No retry follows a failure this long after the first attempt.
  Duration deadline = 5s;
  // It doubles with each retry, up to 1 s.
  Duration backoff = 5ms;
  bool ignores_retry_after = false;
};

enum class Disturbance : std::uint8_t {
  kNone,
  // 32 busy processes compete for the shared cores.
  kStarvation,
  kRootOutage,
  // These two silently stop one replica of each group for good.
  kShardMachineLoss,
  kRootMachineLoss,
  // The same machine fails before the disturbance, and returns at its start.
  kOldDiskReturn,
  kEmptyDiskReturn,
};

// What a run must achieve; docs/testing.md defines each.
enum class Target : std::uint8_t {
  kGoodput,
  kGaps,
  kAlarm,
  kRecovery,
  kIsolation,
  kCheckouts,
  kStall,
  kCatchUp,
  kNoFailure,
  kNoTimeout,
};

struct OverloadPlan {
  std::string description;

  int gateway_count = 8;
  int combiner_count = 0;
  int shard_count = 1;
  // The cluster serves 1/scale of a real one's rate. That multiplies the gateways' costs per
  // request and per key, and divides their socket buffers and their limit on a connection's
  // requests in flight.
  int scale = 1;
  GatewayCosts gateway_costs;
  // Its CPU costs, cores and links.
  Scenario resources;

  // 1,000 sales of uneven popularity with holds, 1 to 4 seats per claim, and checkouts.
  bool is_tour = false;
  std::size_t key_size = 36;
  ClientPolicy policy;
  // Unless 0, the load reaches only this many gateways.
  int loaded_gateway_count = 0;
  // In claims per second, for a further sale with holds whose clients have their own connections.
  int quiet_rate = 0;
  // The load above the base load is for the most popular sale alone.
  bool has_one_busy_sale = false;

  // The rate of new claims before, during and after the disturbance, as percentages of
  // reference_rate or, if that is 0, of the capacity.
  int base_load_percent = 50;
  int disturbed_load_percent = 500;
  int reference_rate = 0;
  Duration calibration_duration = 4s;
  Duration warm_up_duration = 2s;
  Disturbance disturbance = Disturbance::kNone;
  Duration disturbance_duration = 3s;
  // The least time with load after the disturbance.
  Duration final_duration = 2s;

  std::vector<Target> targets;
  int min_goodput_percent = 85;
  Duration max_stall = 200ms;
};

[[nodiscard]] std::vector<std::string> list_case_names();
// The parity of `seed` selects one sale (odd) or the tour, and its higher digits the case's other
// variants. Precondition: `case_name` is in list_case_names.
[[nodiscard]] OverloadPlan create_plan(const std::string& case_name, std::uint64_t seed);
// Shortens every phase, and removes the targets, which need the full phases.
void shorten_plan(OverloadPlan& plan);
// The last gateway is the operator's, and gets no load.
[[nodiscard]] Scenario create_scenario(const OverloadPlan& plan);

}  // namespace tallytree::simulation
