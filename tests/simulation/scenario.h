// Everything about a run that is drawn from the seed before the run starts.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/filter/filter_fetcher.h"
#include "protocol/raft/replica.h"
#include "protocol/tree/tree_config.h"
#include "simulation/open_loop_plan.h"
#include "simulation/random.h"

namespace tallytree::simulation {

enum class Mode : std::uint8_t {
  // Overlapping faults of a random subset of the kinds.
  kMixedFaults,
  // One fault of one node. No request through another gateway may fail.
  kSingleFault,
  // The same, where the fault cuts or resets some links of one node, in one or both directions.
  kPartialCut,
  kNoFaults,
  // Enough gateways and claims to saturate the pacing, with at most one fault.
  kPeakLoad,
  // Enough claims in bursts to fill queues, frames, pages and snapshot pieces, with mixed faults.
  kOverload,
  // One group loses two or three disks at once. Sales may stop, but not give wrong seats.
  kDataLoss,
  // Selects one of the modes above that have few claims, with Scenario::has_many_sales.
  kManySales,
  // Selects one of the modes above, with Scenario::has_tour.
  kTour,
  // The same with Scenario::has_resizing, and sometimes a tour. No seed selects it.
  kResizing,
  // Only FinalAudit::check_majority_loss. No seed selects it.
  kMajorityLoss,
  // The open-loop modes test flow control under a CPU cost; see OpenLoopPlan. No seed selects them.
  // An offered load of up to ten times the capacity.
  kExcessLoad,
  // A pause or starvation of a few seconds.
  kRecovery,
  // Each top-level combiner loses another shard.
  kCrossedCuts,
  // The leader's disk, or all three of a shard, are slow at a load that leaves no backlog.
  kSlowDisks,
  kSlowLeader,
  // A gateway fails silently with replies in flight, and the sale goes on. This one tests reads.
  kLostGateway,
  // As kExcessLoad, where the bandwidth of a shard's disks or replication links limits it.
  kLowBandwidth,
  // Every sync of a shard's disks takes 100 to 250 ms longer from some time on.
  kLatencyStep,
  // As kExcessLoad or kLowBandwidth, with the nodes in three zones that are 1 to 70 ms apart.
  kZones,
  // All nodes share cores, which the frames at the granted interval would exhaust.
  kSharedCores,
  // A leader restarts or its machine is contended, during a sale. This one tests LeaderPolicy.
  kBalancing,
  // A gateway has no path to a shard that is running.
  kNoPath,
  // Faults of whole machines, each with a gateway and a replica of every group; no combiners.
  kMachines,
  // A hold or offer meets a stalled disk, a cut from the root or a flood of requests.
  kExpiry,
  // Cuts between hosts, each with two gateways, a replica of every group and possibly a combiner.
  kHostCuts,
  // The same hosts with cuts that leave no replica reaching every child, or with slow links.
  kCyclicCuts,
  kSlowHost,
  // The only path between the root and a shard is one that neither leader can see.
  kHiddenPath,
  // Three regions with leader_zones. The first one is lost, or its links slow down.
  kRegions,
};
inline constexpr auto kModeNames = std::to_array<std::string_view>(
    {"mixed",        "single",     "cut",          "none",        "peak",          "overload",
     "loss",         "many_sales", "tour",         "resizing",    "majority_loss", "excess",
     "recovery",     "crossed",    "slow_disks",   "slow_leader", "lost_gateway",  "low_bandwidth",
     "latency_step", "zones",      "shared_cores", "balancing",   "no_path",       "machines",
     "expiry",       "host_cuts",  "cyclic_cuts",  "slow_host",   "hidden_path",   "regions"});

enum class FaultKind : std::uint8_t {
  kCrash,
  kMachineFailure,
  kPause,
  kDrain,
  kIsolation,
  kPowerLoss,
  kEmptyDisk,
  kOldDisk,
  kSlowDisk,
  kPartition,
  kBlackHole,
  kReset,
  kUnwritableLink,
  kPacketLoss,
  kRaftFrameFaults,
  kClockJump,
  kClockRate,
  kWallClockJump,
  kClone,
  kStarvation,
};
inline constexpr auto kFaultNames = std::to_array<std::string_view>(
    {"crash",      "machine_failure", "pause",           "drain",       "isolation",
     "power_loss", "empty_disk",      "old_disk",        "slow_disk",   "partition",
     "black_hole", "reset",           "unwritable_link", "packet_loss", "raft_frame_faults",
     "clock_jump", "clock_rate",      "wall_clock_jump", "clone",       "starvation"});

// The CPU time that a node needs for each message that it sends or receives, and for each claim
// that it receives. A shard's leader receives the claims.
struct CpuCosts {
  Duration message{};
  // In addition to `message`: a gateway wakes with a cold cache, and serves its connections.
  Duration gateway_message{};
  Duration gateway_claim{};
  Duration combiner_claim{};
  Duration shard_claim{};
  // For each byte from a child, so that confirmations, receipts and refused claims have a cost too.
  Duration shard_request_byte{};
};

struct Scenario {
  static constexpr int kZoneCount = 3;

  [[nodiscard]] static int get_zone(NodeId id) { return id.index % kZoneCount; }
  [[nodiscard]] Duration get_round_trip(int left_zone, int right_zone) const {
    return left_zone == right_zone ? 0ns : zone_round_trips.at(kZoneCount - left_zone - right_zone);
  }
  [[nodiscard]] bool has_combiners() const { return !nodes.back().parents.empty(); }
  [[nodiscard]] bool is_open_loop() const { return mode >= Mode::kExcessLoad; }
  [[nodiscard]] bool has_host_faults() const {
    return mode == Mode::kHostCuts || mode == Mode::kCyclicCuts || mode == Mode::kSlowHost ||
           mode == Mode::kHiddenPath;
  }
  [[nodiscard]] bool has_single_fault() const {
    return mode == Mode::kSingleFault || mode == Mode::kPartialCut || mode == Mode::kPeakLoad;
  }

  Mode mode = Mode::kMixedFaults;
  std::vector<TreeConfig> nodes;
  raft::ReplicaConfig replica_config;
  FilterLimits filter_limits;
  SizeLimits size_limits;
  // The gateways of one host share the memory of their filters.
  int gateways_per_host = 1;

  Duration max_network_latency{};
  // At the index of each zone, the round trip between the other two.
  std::array<Duration, kZoneCount> zone_round_trips{};
  // Empty except in Mode::kRegions.
  std::vector<int> leader_zones;
  Duration max_sync_latency{};
  // A connection is unwritable while more bytes than this are in transit.
  std::size_t send_buffer_size = 0;
  CpuCosts cpu_costs;
  // See CorePool.
  int shared_core_count = 0;
  // The time per byte on a link between two shard replicas, and on a shard replica's disk.
  Duration replication_byte_time{};
  Duration disk_byte_time{};
  // In an open-loop mode, this replaces the fields below.
  OpenLoopPlan open_loop_plan;

  // The length of the phase with faults and new clients.
  Duration duration{};
  // Requests and faults concentrate after these times, so that they meet.
  std::vector<Duration> burst_times;
  std::vector<FaultKind> fault_kinds;
  Duration mean_fault_interval{};
  Duration max_fault_duration{};

  int sale_count = 1;
  // Keys are padded to this size.
  std::size_t min_key_size = 0;
  // The percentages of replies whose client has left, and of replies whose write stalls.
  int departure_percent = 0;
  int stall_percent = 0;
  // The percentage of keys that are sent through two gateways at once.
  int duplicate_percent = 0;
  // Unless 0, clients collect a sale's requests of one action for up to this long, into a batch.
  Duration max_batch_delay{};
  // The number of new keys, and of retries, that follow the claim that covers a sale's capacity.
  int late_claim_count = 0;
  bool has_reads = false;
  bool has_voids = false;
  // Enables opens_at, pause, resume, close and delete.
  bool has_sale_control = false;
  // Every sale, or with has_many_sales most of them, has hold_seconds or a waitlist.
  bool has_holds = false;
  // Tens to hundreds of sales, of which some are replaced by others throughout the run.
  bool has_many_sales = false;
  // Most sales are in a tour with limits per customer, and the claims of all sales have options.
  bool has_tour = false;
  // The root's shard count changes often, while sales are scheduled.
  bool has_resizing = false;
  // One for each consumer of the change feed.
  std::vector<std::uint64_t> consumer_seeds;
};

// Draws the mode too, unless `mode` is set. Groups have `replica_count` replicas; by default three
// if `mode` is set, and otherwise three or five.
[[nodiscard]] Scenario draw_scenario(std::uint64_t seed, Random& random, std::optional<Mode> mode,
                                     std::optional<std::uint32_t> replica_count);
// Returns a time in the phase with faults, usually soon after one of the burst times.
[[nodiscard]] Duration draw_busy_time(Random& random, const Scenario& scenario);
[[nodiscard]] std::string format_scenario(const Scenario& scenario);

}  // namespace tallytree::simulation
