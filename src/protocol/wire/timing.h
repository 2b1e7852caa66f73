// The timing constants of the protocol, and the relations between them. Safety depends on none.
// A literal is an independent constant, which tools/run_random_timing varies.
#pragma once

#include "base/time.h"

namespace tallytree {

// The life of a request.

// A request without an answer after this time completes with kUnavailable. The rest of the 2 s that
// clients are promised is for writing the reply; see also Uplink::get_reply_margin.
inline constexpr Duration kRequestTimeout = 1900ms;
// A shard leader's window holds the claims that it serves in this time plus the latency without
// load, so this is the queueing delay above a gateway during an overload.
inline constexpr Duration kTargetDelay = 150ms;
// A gateway refuses a claim that it expects to take longer than this.
inline constexpr Duration kMaxQueueDelay = 500ms;
// A gateway sends no new claim with less than this time left.
inline constexpr Duration kMinRemainingTime = kMaxQueueDelay;
// A delivery without a receipt after this time is unconfirmed.
inline constexpr Duration kDeliveryTimeout = 500ms;
// The time before a gateway resends refused receipts.
inline constexpr Duration kReceiptRetryInterval = kDeliveryTimeout / 10;
// How often a shard leader drops the claims that have waited for longer than kRequestTimeout.
inline constexpr Duration kClaimExpiryInterval = kRequestTimeout / 4;

// Reads.

// The least time between two frames of a shard that carry only counts for reads.
inline constexpr Duration kDeliveryReportInterval = 1ms;
// The age up to which a read of a moving sale may reuse a count of the unconfirmed seats.
inline constexpr Duration kUnconfirmedCountLifetime = kDeliveryTimeout / 10;
// How often the root takes another snapshot of a sale while a read or the alarm waits.
inline constexpr Duration kReadPollInterval = kDeliveryTimeout / 5;
// A read stops waiting for receipts this long before its deadline. That leaves time for a failover,
// or for a claim that is pipelined behind the read.
inline constexpr Duration kReadAnswerMargin = kMinRemainingTime + kTargetDelay;
inline constexpr Duration kMaxReadWait = kRequestTimeout - kReadAnswerMargin;
// This long before that, it has the shards prevent its unconfirmed seats from becoming gaps.
inline constexpr Duration kFinalCountTime = kDeliveryTimeout / 2;

// The alarm.

// It waits for unconfirmed winners until no receipt of the sale has arrived for this long.
inline constexpr Duration kAlarmIdleTimeout = kDeliveryTimeout / 2;
// It waits for at most this time from the last grant. The rest of its 2 s is for failovers, or for
// a library to leave a paused gateway.
inline constexpr Duration kMaxAlarmWait = kDeliveryTimeout * 7 / 5;

// Batching.

// The least time between two rounds of replication.
inline constexpr Duration kRaftInterval = 1500us;
// More frames than rounds cost CPU time and gain little latency.
inline constexpr Duration kMinLinkInterval = kRaftInterval;
// A shard leader proposes an entry that no answer depends on after at most this time.
inline constexpr Duration kMaxEntryDeferral = 20ms;
// The interval of a link whose child currently uses another parent.
inline constexpr Duration kBackupInterval = 50ms;
// The least time between two samples of a node's CPU usage.
inline constexpr Duration kCpuSampleInterval = 25ms;
// The time constant of their moving averages.
inline constexpr Duration kCpuAveragingTime = 4 * kCpuSampleInterval;

// Failure detection in the tree.

// A parent echoes a frame within this time, if no answer leaves earlier.
inline constexpr Duration kMaxEchoDelay = 30ms;
// A child sends a frame this often while it waits for answers or seeks a leader.
inline constexpr Duration kBusyHeartbeatInterval = kBackupInterval;
inline constexpr Duration kIdleHeartbeatInterval = 500ms;
// A parent counts a child as reachable for this long after a frame.
inline constexpr Duration kRecentFrameAge = 2 * kBusyHeartbeatInterval;
// The lower bound of the timeout on a combiner that owes an echo.
inline constexpr Duration kDefaultHedgeDelay = 2 * kMaxEchoDelay;
// The same for a leader. ParentLink lengthens both by measurement.
inline constexpr Duration kEchoTimeout = 200ms;
// A lane leaves a combiner that lacks its group for this long while another combiner has it.
inline constexpr Duration kRerouteDelay = kBackupInterval * 3 / 2;
// A busy child returns to a preferred parent once that has offered its groups for this long.
inline constexpr Duration kReturnDelay = 2 * kIdleHeartbeatInterval;

// The extension of a timeout on a slow peer (TimeoutEstimator).

// Bounds what a failover during an overload adds to the 2 s of the alarm and of a request.
inline constexpr Duration kMaxTimeoutMargin =
    (kRequestTimeout - kMinRemainingTime - kMaxQueueDelay) / 2;
// A longer delay was a pause or a partition, and says nothing about the load.
inline constexpr Duration kMinOutageDelay = 2 * kMaxTimeoutMargin;

namespace raft {

inline constexpr Duration kHeartbeatInterval = 40ms;
// A leader is *loaded* once its rounds have been less than kHeartbeatInterval apart for
// kLoadOnsetDelay. Its followers have then measured the link under that load.
inline constexpr Duration kLoadOnsetDelay = 5 * kHeartbeatInterval;
inline constexpr Duration kLoadedHeartbeatInterval = 15ms;
// The bounds of the random timeout after which a replica without a leader campaigns again.
inline constexpr Duration kMinElectionTimeout = 150ms;
inline constexpr Duration kMaxElectionTimeout = 2 * kMinElectionTimeout;
// The bounds of the silence of its leader after which a follower campaigns (LeaderTimeout). It
// needs no random part, because one of two simultaneous pre-candidates yields. See
// journal/failover.md.
inline constexpr Duration kMinLoadedLeaderTimeout = 50ms;
inline constexpr Duration kMinIdleLeaderTimeout = 180ms;
inline constexpr Duration kMaxLeaderTimeout = kMinIdleLeaderTimeout + kMaxTimeoutMargin;
// A candidate ignores pre-votes for this long, which ends before any rival's election timeout.
inline constexpr Duration kStickinessPeriod = kMinElectionTimeout - kHeartbeatInterval;
// The bounds of the time that a SilenceTimer allows for reading input after its timeout.
inline constexpr Duration kMinGracePeriod = kHeartbeatInterval / 4;
inline constexpr Duration kMaxGracePeriod = kMinElectionTimeout * 2 / 3;
// The longest time that a follower's reply to a new ReadIndex waits for a sync.
inline constexpr Duration kMaxReadReplyDelay = 2 * kRaftInterval;
// A follower that is silent for this long is absent, and its snapshot transfer ends.
inline constexpr Duration kAbsenceTimeout = 2s;
// A leader retains entries for an absent follower for this long. It covers the restart of a large
// replica, which would otherwise need a snapshot after its replay.
inline constexpr Duration kRetentionTimeout = 15s;
// The time per ReplicaConfig::batch_size bytes of a snapshot transfer. By default that is about
// 260 MB/s: several times a shard's peak log rate, and a minority of the leader's time.
inline constexpr Duration kSnapshotBatchInterval = 4ms;
// The least time between a deletion and the compaction that erases its data from the disk.
inline constexpr Duration kMinErasureDelay = 5s;

// Pacing delays no heartbeat, and a heartbeat and its delayed reply precede any election.
static_assert(kMaxReadReplyDelay < kHeartbeatInterval &&
              kSnapshotBatchInterval < kHeartbeatInterval &&
              2 * kHeartbeatInterval + kMinGracePeriod < kMinElectionTimeout);
// What holds for the election timeouts holds for this one. A successor usually serves before the
// combiners withdraw the group from every gateway.
static_assert(kMinElectionTimeout <= kMinIdleLeaderTimeout &&
              kMinIdleLeaderTimeout <= kMaxElectionTimeout && kMinIdleLeaderTimeout < kEchoTimeout);
static_assert(2 * kLoadedHeartbeatInterval + kMinGracePeriod < kMinLoadedLeaderTimeout);
// The shortest timeout of a SilenceTimer includes its grace period, which is below an election's.
static_assert(kMinGracePeriod < kHeartbeatInterval && kMinGracePeriod <= kMaxGracePeriod &&
              kMaxGracePeriod < kMinElectionTimeout);
// Every delay within an extended timeout counts as load.
static_assert(kMaxElectionTimeout + kMaxTimeoutMargin + kMaxGracePeriod < kMinOutageDelay);
// A follower that is only slow is not absent, and one that is absent keeps its entries at first.
static_assert(kMinOutageDelay < kAbsenceTimeout && kAbsenceTimeout < kRetentionTimeout);

}  // namespace raft

// The handover of a leadership to a follower with better links.

// How long the follower must report its advantage.
inline constexpr Duration kHandoverDelay = raft::kMinElectionTimeout / 2;
// The same for kFlapDampingPeriod after a lost link has returned. It outlasts two retransmission
// timeouts of TCP, and ends before a gateway refuses the claims of the shard.
inline constexpr Duration kDampedHandoverDelay = kMinOutageDelay - kEchoTimeout;
// The bounds of the exponential backoff between two handovers by one replica. It stays at the
// minimum for cuts.
inline constexpr Duration kMinHandoverBackoff = 1s;
inline constexpr Duration kMaxHandoverBackoff = 32 * kMinHandoverBackoff;
inline constexpr Duration kFlapDampingPeriod = 2 * kMaxHandoverBackoff;

// The balancing of working leaders over the machines.

// The time constant of a machine's average wakeup delay.
inline constexpr Duration kWakeupAveragingTime = 4s;
// The average wakeup delays from which an idle leader, and a busy one, leaves its machine.
inline constexpr Duration kMinWakeupDelay = 80us;
inline constexpr Duration kSevereWakeupDelay = 1ms;
// A group that logs more than one entry per this time between commits is running a sale.
inline constexpr Duration kMinIdleEntryInterval = raft::kHeartbeatInterval / 4;
// How long a follower's machine must be better, and a group without a sale to count as idle. A new
// leader that is cut off or has a slow disk hands over for that reason first.
inline constexpr Duration kBalancingDelay = kMinHandoverBackoff;
// Bounds the exponential backoff before a former leader is a candidate again.
inline constexpr Duration kMaxCandidacyBackoff = 512 * kWakeupAveragingTime;

// The detection of lost root commits.

// Bounds the age of a copy of the root's disks whose restoration can go undetected.
inline constexpr Duration kRootTickInterval = 200ms;
// Within this time every running combiner reconnects to a restarted replica and sends it a frame.
inline constexpr Duration kWatermarkTimeout = kIdleHeartbeatInterval;

// The detection of lost shard commits.

// The longest time that an answer waits for the root to commit a confirmation or void; see
// ChangeReporter. A gateway refuses no request for that delay.
inline constexpr Duration kChangeReportTimeout = kMaxQueueDelay - kTargetDelay;

// The winners' filters.

// The time between two slices of a build on an idle shard leader, and on average on a busy one.
inline constexpr Duration kMinFilterSliceInterval = 250us;
inline constexpr Duration kMaxFilterSliceInterval = 8 * kMinFilterSliceInterval;
// A gateway fetches 4 MB/s at most, so by itself it needs 1 s for the filters of 2 million seats.
inline constexpr Duration kMinChunkInterval = 16ms;
// A gateway fetches at least 64 KB/s, however few claims it gets.
inline constexpr Duration kMaxChunkInterval = 1s;
// The least time between a failed chunk request and its next attempt, and the time after which a
// gateway requests a chunk that another gateway of its host has reserved.
inline constexpr Duration kChunkRetryInterval = kReceiptRetryInterval;
// A filter that had no traffic for one whole period is dropped. A combiner keeps a chunk this long.
inline constexpr Duration kFilterRetentionPeriod = 30s;

// The live feed.

// The least time between two samples of the granted seats.
inline constexpr Duration kGrantSampleInterval = 250ms;
// A parent holds a sample for this long, so that it leaves in a frame that is sent anyway.
inline constexpr Duration kMaxGrantUpdateDelay = kRecentFrameAge;

// The change feed.

// The time between two polls of a gateway whose consumers wait for a change.
inline constexpr Duration kChangePollInterval = 20ms;

// Actions at a wall time: openings, closings and expiries.

// Bounds the rate of proposals while one awaits its commit, and of requests for the followers'
// clocks while those have not reached the time.
inline constexpr Duration kScheduleCheckInterval = raft::kHeartbeatInterval / 4;
// A replica whose wall clock differs from its group's by more is overruled and reported.
inline constexpr Duration kMaxClockSkew = 1s;
// Bounds the delay of an action after the wall clock jumps.
inline constexpr Duration kMaxScheduleWait = kMaxClockSkew / 4;

// Holds approach their expiry only while evidence of service arrives at least this often; see
// ServiceClock. A shorter interruption only delays a request.
inline constexpr Duration kMaxServiceGap = 5 * kBusyHeartbeatInterval;

// A new offered position is a directory change, which reaches every node. The root publishes at
// most one per sale in the first interval, and on average one of any sale in the second.
inline constexpr Duration kOfferEventInterval = 20ms;
inline constexpr Duration kOfferEventIntervalPerSale = kOfferEventInterval / 100;

// A claim that is admitted is sent, and one that is sent has time for its round trip.
static_assert(kTargetDelay < kMaxQueueDelay &&
              kMaxQueueDelay < kRequestTimeout - kMinRemainingTime);
static_assert(kTargetDelay < kMinRemainingTime);
// Queueing alone does not let a delivery time out.
static_assert(2 * kTargetDelay < kDeliveryTimeout);
// A healthy parent is never suspected, and a healthy child always counts as reachable.
static_assert(2 * kMaxEchoDelay <= kDefaultHedgeDelay && kDefaultHedgeDelay < kEchoTimeout);
static_assert(kBusyHeartbeatInterval + kMaxEchoDelay < kRecentFrameAge);
// When a leader fails, a backup combiner reports its successor before any lane moves.
static_assert(kBackupInterval < kRerouteDelay);
// A gateway that shortens its timeout because it is late still sends the claims that it admits.
static_assert(kMaxQueueDelay < kRequestTimeout - kMaxTimeoutMargin - kMinRemainingTime);
// A silent parent is left while its claims can still be queued and sent again.
static_assert(kBusyHeartbeatInterval + kEchoTimeout < kMaxQueueDelay);
// A request outlasts the slowest detection of a failed leader and a second election.
static_assert(2 * (raft::kMaxElectionTimeout + raft::kMaxGracePeriod) + kMaxTimeoutMargin <
              kRequestTimeout - kMinRemainingTime);
// A follower's flags from before a failover are replaced before they cause a handover, and a
// handover has ended before the next one starts.
static_assert(raft::kHeartbeatInterval < kHandoverDelay &&
              raft::kMaxElectionTimeout < kMinHandoverBackoff);
// A receipt that is refused once is still logged before its delivery times out.
static_assert(kReceiptRetryInterval + 2 * kTargetDelay + kMaxEntryDeferral < kDeliveryTimeout);
static_assert(kMinFilterSliceInterval < kMaxFilterSliceInterval);
// A failing shard gets fewer requests than a healthy one, and no chunk expires in flight.
static_assert(kMinChunkInterval < kChunkRetryInterval && kRequestTimeout < kFilterRetentionPeriod);

// A busy child gets no frame for a sample alone, and no sample is held until the next.
static_assert(kBusyHeartbeatInterval + kMaxEchoDelay < kMaxGrantUpdateDelay &&
              2 * kMaxGrantUpdateDelay < kGrantSampleInterval);

}  // namespace tallytree
