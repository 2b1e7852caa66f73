# Tree or pyramid, hedging, and the number of levels

## Problem

A gateway with one fixed combiner shares that combiner's faults. A pyramid draws a parent for each frame,
which spreads uneven load. Hedging resends unanswered claims through another parent. A second level of
combiners lowers the shards' message rate. Each was built, and all keep the promises.

## Outcome

- **The tree with hedging beats the plain tree,** which was the default in all runs below. It is equal without a fault,
  and hides a slow, paused or destroyed combiner. A delay of 30 ms is too short for a saturated machine, where 60 ms
  showed no cost. Hedging was not measured with zones far apart, where every answer takes longer than either delay.
- **The pyramid loses,** also with uneven gateways. With rounds, a gateway that changes parent belongs to no
  combiner's loop, and waits for a foreign round each time. With either pacing, a slow combiner delays
  three times as many gateways, and hedging recovers only part of that.
- **A second level** gains no latency and doubles the p99 behind a slow combiner with rounds. It cuts a shard leader's
  messages by over 40%, so `plan` adds it only above 50 combiners.
- **Intervals** need twice the CPU of rounds on one machine for the same latency, and degrade far more when
  the machine is contended. [rounds.md](rounds.md) has that decision.

## Every variant on one machine (269cdff)

`experiments/comparison/run VARIANT CASE` on an otherwise idle 32-vCPU AMD EPYC virtual machine: 200 gateways, 10 combiners (and 3 above
them for two levels) and 2 shards, at 600,000 attempts/s for 2 s. The hedge delay is 30 ms. Three passes each ran
every cell once. A cell has the three p99 latencies of granted claims in ms; its second row has the maxima. All 180
runs sold exactly 1,140,000 seats, with no violation, gap or failed claim.

The host withheld CPU during the second and third passes: vCPUs waited up to 123 and 54 s per minute, against 17 s
in the first. The first value of each cell is therefore the most comparable.

| Rounds | Tree | Tree, hedged | Pyramid | Pyramid, hedged | Two levels |
|-|-|-|-|-|-|
| No fault | 16, 15, 15 | 15, 15, 16 | 30, 30, 32 | 30, 31, 32 | 15, 15, 23 |
| Gateway skew 1.0 instead of 0.5 | 16, 16, 16 | 14, 17, 16 | 32, 33, 30 | 31, 33, 32 | 16, 20, 17 |
| A combiner paused 40 ms of every 50 | 53, 51, 68 | **16, 17, 16** | 99, 105, 99 | 65, 66, 68 | 97, 102, 98 |
| | 102, 102, 103 | 58, 60, 58 | 145, 170, 147 | 117, 120, 124 | 150, 150, 148 |
| A combiner paused for 0.8 s | 51, 66, 51 | **16, 15, 15** | 155, 174, 152 | 39, 43, 39 | 53, 60, 52 |
| | 219, 249, 223 | 49, 47, 50 | 257, 299, 287 | 123, 128, 123 | 224, 236, 229 |
| A combiner killed, and restarted after 0.8 s | 16, 19, 17 | 16, 25, 17 | 32, 49, 34 | 31, 52, 36 | 18, 21, 18 |
| | 29, 39, 26 | 26, 52, 28 | 79, 132, 141 | 82, 89, 105 | 34, 36, 29 |
| A shard leader killed and restarted | 21, 24, 18 | 19, 23, 18 | 36, 39, 35 | 34, 62, 35 | 21, 24, 20 |
| | 39, 46, 35 | 31, 42, 37 | 75, 59, 56 | 54, 96, 55 | 41, 52, 37 |

| Intervals | Tree | Tree, hedged | Pyramid | Pyramid, hedged | Two levels |
|-|-|-|-|-|-|
| No fault | 16, 16, 42 | 16, 17, 26 | 21, 35, 22 | 22, 21, 23 | 16, 17, 17 |
| Gateway skew 1.0 instead of 0.5 | 17, 224\*, 43 | 17, 52, 30 | 21, 310\*, 43 | 20, 873, 49 | 15, 29, 21 |
| A combiner paused 40 ms of every 50 | 85, 78, 96 | **18, 53, 18** | 92, 92, 93 | 87, 104, 130 | 86, 95, 92 |
| | 100, 106, 178 | 86, 169, 64 | 106, 103, 117 | 140, 179, 215 | 101, 154, 110 |
| A combiner paused for 0.8 s | 56, 139, 83 | 29, 133, 21 | 177, 211, 165 | 46, 137, 51 | 56, 75, 62 |
| | 224, 286, 225 | 92, 272, 47 | 252, 309, 229 | 223, 265, 227 | 224, 257, 226 |
| A combiner killed, and restarted after 0.8 s | 17, 60, 26 | 17, 90, 114 | 29, 117, 52 | 25, 236, 41 | 18, 82, 25 |
| | 36, 235, 115 | 141, 283, 310 | 234, 253, 301 | 241, 582, 282 | 144, 284, 148 |
| A shard leader killed and restarted | 20, 55, 27 | 19, 50, 28 | 23, 135, 53 | 22, 151, 61 | 17, 24, 38 |
| | 36, 136, 78 | 33, 137, 57 | 44, 284, 114 | 35, 241, 132 | 31, 46, 111 |

\* Invalid: the generator missed its schedule.

| Without a fault | Rounds | Intervals |
|-|-|-|
| Cores of all nodes, any variant | 7.5 to 9.0 | 18.1 to 20.9 |
| A shard leader's messages/s in the tree | 7,400 to 7,600 | 18,000 |
| The same with two levels | 3,100 to 4,400 | 10,300 |

No node exceeded 18,051 messages/s. Clients retried 583 to 2,119 claims in 7 of the 12 pyramid runs with a
combiner paused for 0.8 s, and 165,191 in the run with a p99 of 873. They retried none in a tree.

**With intervals, a killed and restarted combiner missed the stall target of 100 ms in 14 of 15 runs.** The cause is
not confirmed. Noisy timelines of a smaller cluster put the delay at the restart rather than the kill. That fits
the variants affected: a pyramid uses a restarted combiner at once, and so does a tree's gateway that has no pending request, which
should be rare with rounds.

## Hedging at the on-sale's peak (269cdff)

`bench/run on-sale-peak --set cluster.hedge_delay_ms=DELAY` on the same kind of machine: 800 gateways, 3 million attempts/s, rounds and
no fault. Six passes ran the three delays in the order of the rows; the host was contended in the first two.

| Delay | p99 in ms | The busiest gateway's messages/s |
|-|-|-|
| Off | 637, 95, 52, 45, 81, 72 | 261 to 288 |
| 30 ms | 265, 92, 50, 60, 87, 76 | 230 to 622 |
| 60 ms | 81, 61, 39, 51, 55, 57 | 286 to 289 |

An ordinary round exceeds 30 ms here, so that delay hedges without a fault. The delay of 60 ms adds no messages, so its lower
p99 is probably noise or the fixed order, and no gain.

## Separate machines (269cdff)

Ten combiners, intervals and 400,000 attempts/s; [separate-machines.md](separate-machines.md#routing-and-hedging-269cdff) has
the layout and the medians. Times are in ms.

| | Tree | Tree, hedged after 30 ms | After 60 ms | Pyramid | Pyramid, hedged after 30 ms |
|-|-|-|-|-|-|
| No fault, p99 | 43, 29, 33 | 38, 38, 31 | 32, 32, 29 | 48, 38, 51 | 46, 39, 43 |
| A combiner paused 40 ms of every 50, p99 | 93, 95, 93 | **43, 34, 35** | 64, 31, 69 | 95, 95, 97 | 89, 88, 89 |
| A combiner's machine destroyed, p99 | 38, 34, 32 | 37, 37, 32 | 39, 32, 32 | 124, 108, 106 | 54, 48, 51 |
| The stall in that case | 266, 252, 260 | **96, 75, 78** | 115, 103, 107 | 292, 276, 279 | 126, 130, 125 |

## The first comparison

One otherwise idle 32-vCPU machine, rounds and three alternating runs, on an earlier version. Each cell is p99 in
ms. Every run was valid and had no violation.

| Traffic | Tree | Pyramid | Tree, hedged after 30 ms | Two levels (50 + 8) |
|-|-|-|-|-|
| On-sale, 800 gateways, 3 million/s | 51, 42, 45 | 472, 303, 124 | 49, 156, 54 | 105, 86, 77 |
| 400 gateways, 1.2 million/s, gateway skew 1.0 | 22, 23, 23 | 47, 48, 48 | | |
| The same at skew 0.5, one combiner stopped 40 ms of every 50 | 100, 101, 97 | 126, 123, 123 | 88, 80, 82 | |
| The same, one combiner paused for 0.6 s | 104, 88, 78 | 170, 164, 178 | 25, 26, 24 | |
| The stall in that case | 278, 279, 279 | 300, 290, 304 | 112, 118, 113 | |

The run with 156 ms was the reason to leave hedging off: the copies add load when there is least room. The second
level lowered the busiest combiner from 11,000 to 3,000 messages/s, and cost 1.3 cores.

## The default

Hedging after 60 ms is the default, with another trigger than in the tables above: the combiner's silence, not a late answer. A
late answer can be a shard's or the root's failover, and copies would only lengthen its backlog. The delay grows after late
echoes ([overload.md](overload.md)). The price is that a combiner which is slow but echoes every 50 ms is no longer avoided.

At 800 gateways a paused combiner's stall fell from 283, 273, 285 to 156, 128, 118, in different sittings. Without a fault, p99 was
53, 68, 74 with hedging and 50, 59, 94 without. With a killed combiner on a contended host it was 85, 93 and infinite, against 172, 403 and 3,722.

## Bugs

A restarted combiner stalled claims for 115 to 582 ms under interval pacing. Its links had spent their bursts at the long
interval of a backup link, and stayed blocked when they became active. Resetting the pacer then gave 30, 27 and 28 ms.

The simulation found two faults of hedging. A child that hedged back and forth during a leader's outage
filled its combiners with copies, so each parent is now tried at most once a second. And a lower combiner
dropped the second grant of a hedged claim without a receipt, which left the seat unconfirmed.
