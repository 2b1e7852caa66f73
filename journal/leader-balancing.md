# Leader balancing

## Problem

On [56 machines](separate-machines.md), equal runs had a p99 between 71 and 915 ms. Cells below are the granted p50/p99 in ms of loads of 0.5 to 0.8 s, with
the highest steal time of a leader's machine in cores.

In every slow run one shard leader's machine lost 3 to 5 of its 8 cores. The median traced claim still took 24 ms, while that shard's claims spent 50 to 120 ms in each of
`combiner_link`, `shard_commit` and `root_link`, which are the three stages that cross its machine's network. Replies keep their order, so all clients waited.
The [slow-disk rule](slow-leader.md) cannot see this, since the leader's delay lengthens all its measurements alike. Nothing spread the leaders again after a
restart either.

## The signal

| Option | Outcome |
|-|-|
| Steal time from `/proc/stat` | Not built. It grows with the machine's own load, so it shows once the sale has begun, and the seats last 0.67 s. Not every hypervisor reports it |
| The leader's commit time | Not built. It does not say whether a follower would be faster |
| The event loop's own timers | Not built. They include the leader's work, so every leader would look worse than its followers |
| The lateness of a thread that only sleeps | Chosen. It shows **before** the load |

A probe that slept 5 ms at a time in the second before each load, on one set of machines:

| Mean lateness when idle, ms | Steal under load, cores | Machines |
|-|-|-|
| 0.1 to 0.25 | Mostly under 1 | 10 of 12 |
| 0.3 to 0.5 | 0.7 to 2.6 | 1 |
| 0.7 to 4.1 | 2.8 to 5.0, and once 0.2 | 1 |

The monitor subtracts 0.25 ms from each sample, so healthy machines all measure about 0, and clips it at 10 ms, so one pause is not contention. The first version
judged idleness over a whole second, and could therefore have moved a leader in the first 0.3 s of a burst; it now samples every 100 ms.

Followers report their machine's boot id, because containers on one machine have nothing to gain from a move. A former leader withholds its report during a
backoff. Otherwise a preferred replica with a slow disk would get the leadership back, and hand it over again, every few seconds.

## Gain

Real-time threads took all cores of one of three shard machines for half of the time, in slices of 3 ms. Two clusters of two shards on those machines took 750,000 claims/s in turn.
One moved its leader 4 s after its start, before any load.

| Without | With |
|-|-|
| 37/71, 37/105, 35/63 | 21/32, 20/28, 17/24 |

Elections ignore the delay: after each of two kills, the contended replica won, and handed over again once it had led for 1 s.

Two clusters of 12 shards on the same 56 machines took the loads in turn. This set had no severely contended machine. The balancer moved one leader, during the third
load, off a machine whose delay had just reached 0.08 ms.

| Load | Without | With |
|-|-|-|
| 3 million/s, before the move | 30/46 (0.7), 33/52 (1.2) | 31/45 (0.9), 31/42 (0.8) |
| 3 million/s, from the move on | 33/67 (1.2), 40/60 (2.3) | 29/40 (2.0), 30/39 (0.6) |
| 6 million/s, before; after | 36/54 (1.2); 39/56 (1.7) | 32/46 (0.8); 35/47 (1.0) |

The clusters differed by up to 10 ms before the move too. The set on which the problem was traced ran only without balancing. There, 4 shards happened to
have no leader on the bad machine, and had a p99 of 205, 61 and 86 against 498, 244 and 212 for 12 shards.

After a power loss of all three replica hosts, one of them won two elections; its second leader returned to the preferred replica 5 s later.

## One policy

`Handover` and `LeaderBalancer` each had their own delays and backoff, and only the first was simulated. `LeaderPolicy` has both, and the mode
`balancing` runs it. Two rules changed. Idleness was CPU time, so a sale below 20% of a core counted as idle and could lose its leader; it is now the
log's growth. A former leader was excluded for 5 minutes, which left two leaders on one machine after any needless election; the backoff now starts at 4 s.

On slow machines the root then counted as idle at 500,000 claims/s: it proposes one cut per commit, and a commit took over 10 ms. Only the time
without an uncommitted entry counts now.

Four runs of 10 minutes at 500,000 claims/s then had 0, 7, 1 and 2 handovers for contention. In the last, the median p99 of a 30 s load was 50 ms before them and 78 after. A burst of steal keeps the
4 s average high for seconds after its end, so the rule that an advantage must last 1 s tested nothing. A busy leader now takes the lower of that average and one over 100 ms.
That did not end them. These runs of 10 minutes are of 98e50bc, each on its own machines. No claim failed, every history passed `check`, and no election followed a timeout.

| Mean steal of the servers, cores | Handovers | Suspicions | p99 per load | Slowest claim |
|-|-|-|-|-|
| 3.7, 0.5, 0.3 | One for a silent gateway, and one back from the contended machine | 0 | 47 to 174 | 434 |
| 1.5, 0.3, 0.2 | Two for contention | 0 | 29 to 152 | 369 |
| 1.4, 0.9, 0.9; not every load was valid | One for a slow disk | 5 | 49 to 155 | 400 |

## Fewer shards

The p99 is that of the worst leader's machine, so fewer leaders are better as long as each has headroom. Fewer shards also report to the root
sooner: `shard_report` and `root_answer` fall from 1.8 ms to 0, and `combiner_link` and `shard_commit` by about 0.6 ms each. With packing and balancing, on the same machines:

| Shards | RESP | HTTP | 6 million/s |
|-|-|-|-|
| 12 | 31/45, 31/42, 29/40, 30/39 | 39/54 | 32/46, 35/47 |
| **6** | 28/42, 29/45, 22/31, 26/37, 29/42 | 28/41 | 39/58, 47/64 |
| 4 | 26/51, 29/45, 24/32, 24/33 | 28/40 | 36/54, 34/55 |

`plan` now gives a shard 500,000 attempts/s instead of 250,000. 4 shards are no faster than 6, and with keys that are not UUIDs, a leader of 750,000/s
[saturates its network](packed-frames.md#gain).

A larger shard has a longer backlog after a failover. With the root leader and a shard leader paused together, on three shard machines at 975,000 claims/s, the stall was
391, 299 and 266 ms with 4 shards, and 528, 306 and 350 with 2. The one such run of 6 shards on the 56 machines stalled for 671 ms, with a third election.

## What did not help

Two shards at 375,000 claims/s each, on three machines, with 40 combiners on ten others. The clusters took the loads in turn. The p99 follows the steal time in every row.

| Change | Four runs |
|-|-|
| None | 35/73 (1.9), 30/45 (0.6), 29/43 (0.8), 38/58 (1.8) |
| CUBIC instead of BBR | 28/41 (1.1), 54/138 (3.3), 28/43 (0.4), 40/67 (2.2) |
| Replicas confined to two cores, so that fewer must wake | 31/46 (1.5), 57/103 (2.9), 35/50 (1.5), 40/59 (2.0) |
| 10 batches per round trip instead of 4 | 26/39 (0.9), 49/82 (2.7), 28/46 (1.3), 31/51 (1.7) |
| Half the frames between combiners and a leader | 32/49 (0.5), 35/56 (0.7), 37/54 (1.8), 37/54 (1.6) |
| 10 combiners, one per gateway host | 28/44 (2.0), 24/41 (0.3), 30/45 (1.5), 32/48 (1.6) |

On the 56 machines, 20 combiners instead of 40 saved 1.5 ms of `combiner_queue` and added 1.8 ms of `gateway_link`, since half of the gateways then have their combiner on another host.
