# Runs on separate machines

## Problem

On one machine, a killed process keeps its page cache, its peers get a reset at once, and the load
generator competes with the cluster for cores. These runs remove all three. Every run is listed.
[docs/performance.md](../docs/performance.md#separate-machines) has the current figures.

## Hardware

Virtual machines with AMD EPYC cores, 4 GiB of memory per core, Debian 12, Linux 7.3, ext4 and BBR.
Their network is a user-space tunnel with an MTU of 60,000 that runs on the machines' own cores. An
idle round trip takes 2 to 4 ms, which is also the shortest available distance between zones. Core
speeds differ by up to a factor of 2 between machines. An `fdatasync` takes under 1 ms. A power loss kills
every process without closing its connections and discards the unsynced writes.

## The runbook (2a024fb)

`docs/operations.md` was followed without reading the source: three 4-core hosts in three zones with DNS
names, 17 nodes under `up --host`, each host with only its `hosts/HOST/` directory, and an operator's
machine. The machines do not run systemd, so the package and its units were not exercised.

| Step | Result |
|-|-|
| `plan`, start, `init`, `status` | As documented; `init` took 0.5 s |
| A sale through `curl` with TLS, a retry at another host, `export`, `gaps` | As documented |
| 4 s at 50,000/s | Granted p50 26.2 ms, p99 39.3 ms |
| Rolling restart of all 17 nodes at 50,000/s | 0 of 1.8 million claims failed, 1,054 retries, p99 47 ms, stall 102 ms, no gap. One read failed, since `load` does not retry reads |
| A host with 3 followers, a combiner and 2 gateways destroyed at 50,000/s | Stall 221 ms, 57 unconfirmed seats, no violation. Its gateways' clients waited for their 2.5 s timeout |
| `plan --move` of its 6 nodes, SIGHUP, start | Healthy 1.4 s after the start, with 2.8 million seats stored |

Two findings:

- While the dead host was silent, commands waited for its gateways again and again: `sale list` took
  4.0 s, the export of 150,000 seats 8.3 s, and `check` of 850,000 seats 46 s.
- `up --host` prints the commands that create a sale before `init` has run, and does not mention `init`.

## Faults (2a024fb)

Three 4-core replica hosts, one per zone, each have a replica of the root and of both shards. Three
4-core hosts each have a combiner and two gateways. An 8-core client machine runs `tallytree load` at
100,000 claims/s and, on a second sale, the black-box recorder of `tests/faults` at 1,000 claims/s with
replays, lookups and leaving clients. Both sales sell out 2 s before the end, and each history goes to
its own checker. Times are in ms; a run with several faults lists each one's stall.

| Run | Granted p50 | p99 | Stall | Peak messages/s |
|-|-|-|-|-|
| No fault | 13.4 | 22.0 | 32 | 9,847 |
| Power loss of each replica host for 2 s | 16.0 | 200 | Both shard leaders 306; followers 38; all three leaders 350 | ≤ 9,847 |
| Power loss of all replica hosts at once, then twice of all six hosts | 17.8 | 2,470 | 1,423; 3,473; 4,038 | 9,447 |
| Each replica host isolated for 3 s | 16.1 | 342 | Both shard leaders 307; all leaders 385 and 429 | 9,546 |
| The same run: a host cut from the combiners only | | | All leaders **609**; one shard leader 378 | |
| The same run: one-way cuts | | | Two leaders cannot send 319; all leaders cannot receive **537** | |
| Each replica host's disk at 20 IOPS for 5 s | 20.8 | 220 | Followers 61 and 79; all leaders **553** | ≤ 9,546 |
| A zone isolated with its gateways for 4 s; another for 8 s, across the sell-out | 17.3 | 2,568 | 273 at the two gateways that were never isolated | ≤ 9,546 |
| Zones 2-4 ms apart, 1% loss each way | 19.6 | 191 | 298 | ≤ 9,546 |
| Zones 30 ms apart | 126 | 146 | 225 | ≤ 9,546 |
| Zones 30 ms apart, 1% loss | 139 | 220 | 455 | ≤ 9,546 |
| The same, with power loss of the host of two leaders, then of all replica hosts. **Invalid** | 187 | 9,856 | 1,065; 11,156 | ≤ 9,546 |
| Power loss of all six hosts with 19 million seats stored. **Invalid** | 2,325 | 10,413 | 11,207 | 9,148 |
| The host of the root leader and a shard leader destroyed | 17.5 | 539 | **669** | 9,421 |

A node's peak counts from its start, hence the upper bounds. In the two invalid runs the generator's
single thread missed its schedule during the retries; their latencies are unreliable, and their
histories are still complete. No run lost or changed an acknowledged seat.

- Bold stalls exceed the target of 500 ms. Each such fault hit the root leader and a shard leader
  together. In the last run the other shard's leader, whose host was healthy, also handed over.
- The gateway hosts lost power about 0.3 s after the replica hosts. The first such run left 700
  unconfirmed seats and the second 192.
- After a power loss, a shard with 9.6 million seats (730 MB of log, a cold cache, two shards on one
  disk) took about 7 s to replay. That is most of the 11 s stalls.
- During the 8 s isolation, 1,253 claims first sent to that zone used up their 5 s retry deadline. The
  isolated gateways answered nothing, and raised the alarm after the partition healed.
- With 1% loss, the stalls are close to TCP's minimum retransmission timeout of 200 ms, and a shard
  changed its leader several times without another fault.

The black-box checker reported violations in three runs, none of them the product's:

| Report | Cause |
|-|-|
| `late_alarm` at the two destroyed gateways in the runbook run | The history had no fault record for them |
| `late_alarm` at every gateway after all hosts lost power | An idle subscriber is never told that its peer lost power. With TCP keepalive on the recorder's sockets it reconnects; the second all-host run passed. Real subscribers need keepalive too |
| `minority_answered` during the zone isolation | The fault record ended 0.4 s after the partition had healed. The same history passes with the times at which the partition was set and removed |

## The on-sale on 100 machines

| Machines | Cores each | Run |
|-|-|-|
| 3 | 4 | One root replica each |
| 36 | 4 | One shard replica each |
| 60 | 6 | 13 or 14 gateways and one generator each; 40 of them also a combiner |
| 1 | 8 | `init`, `status` and `check` |

The scenarios omit the leading idle phase of those in `bench/scenarios`; clusters idled about 10 s after `init`.
Each generator runs `load --host` with one thread, RESP over TLS and a flush interval of 2 ms, and
retries only through its own machine's gateways. `check` merges the 60 histories with a clock
uncertainty of 5 ms. From the 8-shard runs on, clocks were set before each run, to within about 1 ms.
Bytes and cores are a role's busiest node between status samples at 0.1, 0.65, 1.65 and 2.65 s. Bytes and
messages are sent plus received. The hypervisor withheld up to 3 of a machine's 6 cores (steal time), so
equal runs differ widely.

Every run below was valid and had no violation. Unless stated, it sold exactly its capacity with no gap,
no unconfirmed seat and no retry, and achieved the offered rate within 2%. Times are in ms.

### Pacing and shard count (49549fa)

The on-sale's first 3 s: 3 million attempts/s and 2 million seats.

| Shards | Pacing | Granted p50 | p99 | Last alarm | Peak messages/s | Shard leader: MB/s, cores | Combiner cores |
|-|-|-|-|-|-|-|-|
| 8 | rounds | 58, 70, 142 | 148, 113, 233 | 66, 74, 158 | 10,815 | 58, 0.75 | 0.22 |
| 8 | intervals | 44, 48, 48 | 80, 123, 94 | 47, 53, 53 | 17,973 | 68, 0.87 | 0.56 |
| 12 | rounds | 40, 75 | 79, 126 | 79, 74 | 11,928 | 40, 0.57 | 0.22 |
| 12 | **intervals** | 32, 34 | **45, 51** | 55, 51 | 18,070 | 46, 0.75 | 0.56 |
| 18, on the same 36 machines | intervals | 54, 55, 63 | 90, 104, 106 | 65, 58, 57 | 18,053 | 33, 0.76 | 0.56 |

With 12 shards and 3 million grants/s for 4 s, p50 and p99 were 62 and 104 with rounds, and 42 and 97 with
intervals, in one run each.

Rounds more than halve a combiner's CPU, which pays on one machine. Here combiners have CPU to spare, and rounds
were slower, presumably because each waits for the slowest shard. `plan` therefore writes `pacing = "intervals"` and one
shard per 250,000 attempts/s for separate machines. The 18 shards were slower than 12; half of their machines
had two replicas, which was not separated from the effect of the count. The series ran one after
another, not alternately.

### The full on-sale with the defaults (fb8d9c5)

`plan --gateways 800 --peak-rate 3000000` gave 40 combiners, 12 shards and intervals: 879 nodes. Each run is 40.4
million attempts in 120 s, on one cluster.

| Granted p50 | p99 | p99.9 | Sold-out p99 | Stall | Last alarm | Achieved/s at peak | Peak messages/s |
|-|-|-|-|-|-|-|-|
| 36 | **98** | 106 | 32 | 117 | 43 | 3,008,000 | 18,062 |
| 109 | **161** | 169 | 70 | 424 | 182 | 3,006,000 | 18,062 |
| 46 | **75** | 89 | 37 | 262 | 63 | 3,007,000 | 18,062 |

All three miss the aim of 60 ms, so the 45 and 51 ms that chose the defaults did not repeat. The seats
last 0.67 s, and one slow machine in that time sets the p99. No process was saturated, and none was
profiled. The likely cause is steal time: in the 800-gateway runs below, the slowest run was also the one
with the most steal at the shard leaders (up to 0.66 core, against 0.34 and 0.43).

### Scaling (fb8d9c5)

3,750 attempts/s per gateway: 2 s of grants, then 1 s of sold-out replies. The shape is `plan`'s.

| Gateways, combiners, shards | Machines | Achieved/s | Granted p50 | p99 | Last alarm |
|-|-|-|-|-|-|
| 100, 5, 2 | 17 | 377,000 | 24, 23, 24 | 36, 35, 37 | 28, 24, 21 |
| 200, 10, 3 | 27 | 753,000 | 29, 28, 26 | 52, 42, 82 | 48, 31, 40 |
| 400, 20, 6 | 51 | 1,505,000 | 28, 29, 29 | 46, 42, 47 | 39, 43, 39 |
| 800, 40, 12 | 99 | 3,009,000 | 44, 173, 46 | 112, 369, 118 | 146, 47, 61 |

The second 800-gateway run retried 8,436 claims after `overloaded`. Each role's cell below is its busiest node in the
three runs: messages/s, MB/s and cores.

| Gateways | Shards | Achieved/s | Granted p99 | Root | Shard | Combiner | Gateway |
|-|-|-|-|-|-|-|-|
| 100 | 2 | 377,000 | 36, 35, 37 | 4,752; 0.3; 0.29 | 13,304; 30; 0.57 | 14,244; 10; 0.50 | 550; 1.1; 0.12 |
| 200 | 3 | 753,000 | 52, 42, 82 | 6,211; 0.4; 0.30 | 16,626; 41; 0.70 | 16,184; 11; 0.50 | 649; 1.5; 0.12 |
| 400 | 6 | 1,505,000 | 46, 42, 47 | 9,693; 0.7; 0.35 | 17,918; 44; 0.76 | 17,408; 15; 0.53 | 686; 2.1; 0.11 |
| 800 | 12 | 3,009,000 | 112, 369, 118 | 13,624; 1.1; 0.39 | 18,114; 46; 0.74 | 17,858; 20; 0.62 | 685; 3.0; 0.14 |

### A machine destroyed at peak (fb8d9c5)

3 million attempts/s for 3.5 s on 7.5 million seats; the machine is destroyed at about 1.3 s and not replaced.

| Machine of | Granted p50 | p99 | Stall | Last alarm | Peak messages/s | Note |
|-|-|-|-|-|-|-|
| A shard leader | 45 | 389 | 451 | 61 | 18,114 | |
| The root leader | 41 | 359 | 407 | 64 | 18,114 | 303 retries after `overloaded` |
| A shard leader | 43 | 381 | 436 | 75 | 18,114 | |
| A shard leader | 43 | 483 | **558** | 66 | 18,114 | |
| A combiner, 13 gateways and their generator | 42 | 75 | 314 | 104 | 18,133 | 4,968 unconfirmed seats; that generator's history is lost |

### Power loss at peak (37d256f, 12 shards, intervals)

3 million attempts/s for 6 s on 15 million seats. The machine loses power at about 2 s.

| Machine of | Granted p50 | p99 | Stall | Peak messages/s |
|-|-|-|-|-|
| A shard leader | 84 | 200 | 255 | 18,130 |
| The root leader | 45 | 299 | 361 | 18,155 |
| A shard leader | 50 | 301 | 379 | 18,155 |
| A shard leader | 81 | 351 | 438 | 18,155 |

The export for `check` was slower than planned, about 400,000 seats/s, so it overlapped the last three runs. In
the first and the last, latency had already climbed to about 200 ms before the fault: 3 million grants/s for
seconds is close to what these machines sustain.

### A single owner (49549fa)

The [single-owner experiments](../experiments/single_owner/README.md) ran with the same 800 gateways and the owner on
three 4-core machines. Each row is 4 s of grants without retries. The sales did not sell out, and the
overloaded runs refused claims. The combiners used intervals.

| Design | Offered/s | Achieved/s | p50 | p99 | Owner: messages/s, MB/s, cores |
|-|-|-|-|-|-|
| Behind the tree | 253,000 | 251,000 | 19 | 43 | 16,383, 48, 0.66 |
| | 404,000 | 401,000 | 24 | 44 | 16,383, 74, 0.80 |
| | 555,000 | 547,000 | 40 | 169 | 16,383, 98, 0.98 |
| | 758,000 | 740,000 | 49 | 103 | 16,383, 132, 0.98 |
| | 1,515,000 | 30,000 | ∞ | ∞ | 16,383, 165, 1.14 |
| Behind the tree, a new cluster | 758,000 | 750,000 | 39 | 67 | 13,921, 129, 0.94 |
| | 909,000 | 757,000 | 314 | ∞ | 13,921, 154, 1.01 |
| | 1,112,000 | 826,000 | 405 | ∞ | 13,921, 131, 0.93 |
| No combining | 25,000 | 25,000 | 62 | 225 | 104,056, 10, 0.83 |
| | 51,000 | 44,000 | 443 | ∞ | 218,617, 20, 0.84 |
| | 101,000 | 16,000 | ∞ | ∞ | 484,822, 18, 0.93 |
| | 202,000 | 16,000 | ∞ | ∞ | 733,810, 30, 0.86 |
| | 404,000 | 68,000 | ∞ | ∞ | 1,311,237, 60, 0.89 |

- Behind the tree, the owner's core saturates at about 800,000 claims/s, a quarter of the on-sale. At
  1.5 million/s it collapsed, with six new terms and 1.3 million unconfirmed seats.
- Without combining it saturates at about 45,000/s, and is five times over the message limit at 25,000/s.
  The tunnel's cost per packet is part of this: the owner's machine used 3 of its 4 cores. The last
  three runs left 116,000 to 619,000 unconfirmed seats.

Two earlier runs tried the scripts on 7 machines with 40 gateways (eb665e4): one shard at 150,000/s had a p99 of
31 ms, and the owner without combining at 50,000/s had 20 ms and 140,815 messages/s.

## Faults again (6352ef4)

The layout and load of the first fault runs, now with `pacing = "intervals"`. Both checkers passed every run,
and every run was valid.

| Run | Granted p50 | p99 | Stall | Peak messages/s |
|-|-|-|-|-|
| No fault | 15.5 | 24.0 | 34 | 8,816 |
| Power loss of all replica hosts at once, then twice of all six hosts | 20.7 | 2,585 | 2,043; 3,543; 3,876 | ≤ 8,816 |
| Power loss of each replica host for 2 s | 14.1 | 1,161 | The root leader 257; both shard leaders **2,570**; two leaders 285 | 9,304 |
| Each replica host isolated for 3 s | 14.0 | 299 | One leader 212; two 242; all 363 | 9,368 |
| The same run: a host cut from the combiners only | | | Two leaders 343 and 346 | |
| The same run: one-way cuts | | | A shard leader cannot send 225; two leaders cannot receive **649** | |
| A zone isolated with its gateways for 4 s; another for 8 s, across the sell-out | 16.7 | 2,480 | 192 at the two gateways that were never isolated | ≤ 9,368 |
| Four more power losses of a host with leaders | 16.7 | 247 | 331, 397, 306, 305 | ≤ 9,368 |

The all-host run left 588 unconfirmed seats. The zone run left 10, and 1,247 claims first sent to an isolated zone
used up their retry deadline.

**The 2,570 ms stall is unexplained.** From the moment of the power loss, one generator connection to a healthy gateway
received no reply until its 2.5 s timeout; its 48,728 claims then got their seats on retry. The other
connections recovered in about 300 ms, as did the black-box recorder (328 ms). The gateway kept reading that
connection and had under 400 pending claims, and the seats were granted on time. No read of the sale took over 307 ms,
although a read waits 500 ms for a missing receipt, so the gateway appears to have written the replies. That
leaves the tunnel and the generator. The last row was an attempt to reproduce it.

## Routing and hedging (269cdff)

Ten 6-core machines each run 20 gateways and a generator, and nine of them a combiner. The tenth combiner, which
takes the faults, has a 2-core machine. Each replica of the root (2 cores) and of 2 shards (4 cores) has its own
machine. Pacing is by intervals. Three passes each started every variant afresh and sent it three loads of 400,000 attempts/s:
2 s without a fault, 2 s with that combiner paused for 40 ms of every 50, and 5 s with its machine destroyed after about 1 s.

All 45 histories passed `check` with a clock uncertainty of 5 ms, and sold out with no gap, retry or unconfirmed seat.
Times are those of granted claims in ms. [routing-and-levels.md](routing-and-levels.md) has the conclusions.

| Variant | No fault: p50; p99 | Slow: p50; p99 | Slow: stall | Destroyed: p50; p99 | Destroyed: stall |
|-|-|-|-|-|-|
| Tree | 28, 18, 21; 43, 29, 33 | 27, 20, 20; 93, 95, 93 | 105, 107, 103 | 23, 20, 19; 38, 34, 32 | 266, 252, 260 |
| Tree, hedged after 30 ms | 24, 24, 21; 38, 38, 31 | 27, 22, 22; 43, 34, 35 | 88, 74, 74 | 23, 24, 20; 37, 37, 32 | 96, 75, 78 |
| Tree, hedged after 60 ms | 21, 19, 18; 32, 32, 29 | 24, 19, 19; 64, 31, 69 | 98, 89, 98 | 24, 21, 19; 39, 32, 32 | 115, 103, 107 |
| Pyramid | 33, 25, 33; 48, 38, 51 | 40, 34, 34; 95, 95, 97 | 109, 113, 110 | 38, 29, 30; 124, 108, 106 | 292, 276, 279 |
| Pyramid, hedged after 30 ms | 32, 26, 27; 46, 39, 43 | 36, 30, 35; 89, 88, 89 | 111, 106, 106 | 33, 29, 29; 54, 48, 51 | 126, 130, 125 |

One combiner and one shard replica were sampled, and stayed under 17,000 messages/s. A trial of the scripts, whose third load had no
fault, gave a p99 of 29, 93 and 31 for the tree, and 40, 90 and 52 for the hedged pyramid.

## A single owner again (269cdff)

The owner's replicas have three 4-core machines. Twenty-five 8-core machines each run 32 gateways and a generator, and share the 40
combiners, which use intervals. Three passes each started every row afresh and sent it two loads of 3 s without retries; the leader was
killed 1 s into the second. The rows at 1.25 million, 1.5 million and 200,000/s alternated in a second series. Rates are in
thousands per second and times in ms; ∞ means that the percentile falls on a refused claim.

| Design | Offered | Achieved | p50 | p99 | Refused | Owner: messages/s, MB/s, cores (the highest) |
|-|-|-|-|-|-|-|
| Behind the tree | 400 | 397, 398, 399 | 16, 17, 16 | 27, 30, 27 | 0 | 16,369, 72, 0.69 |
| | 600 | 595, 594, 597 | 21, 20, 17 | 36, 33, 31 | 0 | 16,107, 104, 0.86 |
| | 800 | 783, 794, 792 | 47, 32, 28 | 72, 52, 51 | 0 | 14,067, 134, 0.97 |
| | 1,000 | 980, 984, 977 | 44, 37, 40 | 73\*, 61, 87 | 0 | 13,152, 164, 1.07 |
| | 1,250 | 1,181, 1,221, 1,214 | 70, 61, 70 | 222, 103, 169 | 285, 0, 0 | 11,670, 198, 1.17 |
| | 1,500 | 1,327, 1,306, 1,382 | 171, 180, 142 | ∞, ∞\*, 259 | 59,878, 160,315, 15,832 | 10,275, 226, 1.25 |
| No combining | 25 | 25, 25, 25 | 24, 27, 24 | 43, 52, 43 | 0 | 97,105, 10, 0.78 |
| | 50 | 47, 47, 49 | 86, 63, 34 | 345, 291, 60 | 0 | 174,709, 19, 0.95 |
| | 100 | 94, 95, 96 | 178, 192, 92 | 392, 449, 254 | 0, 406, 0 | 299,307, 33, 0.99 |
| | 200 | 188, 188, 192 | 259, 217, 149 | 527, 422\*, 341 | 1,508, 174, 0 | 525,095, 61, 0.97 |

With the leader killed:

| Design | Offered | Achieved | p99 | Stall | Refused |
|-|-|-|-|-|-|
| Behind the tree | 400 | 396, 396, 396 | 58, 73, 54 | 110, 139, 105 | 0 |
| | 600 | 597, 595, 594 | 47, 79, 77 | 110, 130, 124 | 0 |
| | 800 | 791, 789, 794 | 151, 130, 127\* | 228, 201, 222 | 0 |
| | 1,000 | 953, 986, 980 | 295, 192, 188 | ∞, 267, 248 | 1,685, 0, 0 |
| | 1,250 | 1,053, 1,091, 1,128 | ∞ | ∞ | 232,545, 169,746, 121,334 |
| | 1,500 | 957, 689, 776 | ∞, ∞\*, ∞ | ∞ | 1,133,278, 2,210,654, 1,803,247 |
| No combining | 25 | 25, 25, 24 | 118, 104, 144 | 208, 159, 251 | 0 |
| | 50 | 48, 49, 49 | 182, 309, 229\* | 305, 426, 321 | 0 |
| | 100 | 89, 89, 95 | 500, 443, 493 | ∞ | 67, 721, 330 |
| | 200 | 191, 182, 182 | 666, 616\*, 470 | ∞ | 1,769, 1,892, 548 |

\* One of the 25 generators missed its schedule.

All 60 histories passed `check`. Only the kills at 1.5 million/s left unconfirmed seats: 263, 381,061 and 195,093.

- Behind the tree the owner saturates at 1.2 to 1.4 million claims/s, against 800,000 at 49549fa. The version and the machines
  both differ. **A trial of the scripts on these machines collapsed at 1 million/s:** it achieved 600,000/s, went through
  two more terms and left 422,367 unconfirmed seats, with no violation. The check of its second load was stopped unfinished.
- Without combining the owner's core is nearly full from 50,000/s. It then keeps up by queueing, presumably because each socket
  read returns more frames. Its highest rate was not reached; 49549fa had collapsed at 100,000/s. The trial at 50,000/s had
  a p99 of 194, and of 452 with the leader killed.

## Faults with hedging (6781ae7)

The layout and load of the first fault runs, with the default of hedging after 60 ms of a combiner's silence. A second recorder
sold out a 5-seat sale every 250 ms, with a subscriber at every gateway. The runs are in order, on one cluster that
kept every sale. Both checkers passed all 11, and every run was valid. The alarm delay is the recorders' longest, from the last
`granted_at`. No node exceeded 8,906 messages/s.

| Run | Granted p50 | p99 | Stall | Alarm delay |
|-|-|-|-|-|
| No fault | 14.2 | 23.4 | 37 | 30 |
| Six power losses of a replica host, for 2 s each | 16.3 | 215 | The root leader and a shard leader 322, 294, 238; both shard leaders 213, 287; all leaders 327 | 55 |
| Two power losses of all six hosts, with 5 and 6 million seats stored | 19.7 | ∞ | 2,666; 3,024 | Exempt |
| Each replica host isolated for 2.5 s | 21.6 | 386 | A shard leader 241; both 295; the root leader and a shard leader **521** | 253 |
| The same run: a host cannot send | | | All leaders 313, 351; followers under 75 | |
| The same run: a host cannot receive | | | All leaders **573**, 479; a shard leader 495 | |
| The same run: a host cut from the combiners only | | | All leaders 414, **597**; followers under 75 | |
| The zone of all leaders isolated for 4 s; again for 8 s, across the sell-out | 18.2 | 2,349 | 335 at the two gateways that were never isolated | After the heal, at isolated gateways |
| Each replica host's disk at 20 IOPS for 5 s | 14.2 | 443 | All leaders **637**; followers under 70 | 258 |
| The host of all leaders destroyed, and replaced 43 s later | 17.8 | 41 | **581**; at most 120 afterwards | 60 |
| Zones 30 ms apart | 98 | 115 | 149 | 131 |
| Zones 30 ms apart, 1% loss | 106 | 194 | 417 | 242 |
| The same, with power loss of a gateway host, then of the host of all leaders | 112 | 665 | 508, including the lost gateways' clients; **874** | 603 |
| Power loss of all six hosts with 27 million seats stored | 17.2 | ∞ | 5,880 | Exempt |

- The replacement started with empty disks under the old name. `status` was healthy 6 s later, with about 21 million
  seats stored. Its replicas became the leaders in the last run with distant zones.
- The stalls of the all-host runs are the recorder's. The generator stops after 8 attempts or 5 s, which 73,286 and 105,382
  claims reached. The runs left 1,802 and 1,253 unconfirmed seats, and the second also 65 gaps. Every gateway counted as failed until
  each group had a leader again, and `tallytree check` was told that they owed no alarm.
- Distant zones caused no election and no extra message peak. Hedged requests were not counted, and hedging was not
  switched off for a comparison.
- The 2,570 ms stall of 6352ef4 did not recur in seven power losses of a host with leaders.
- The recorder's first 0.1 s had latencies of up to 196 ms, presumably from its TLS handshakes, and three later isolated peaks reached 100 to 120 ms. The
  generator saw none of them.

**A trial of the on-sale's scripts failed `check`, because of clock drift.** Three generators on the gateway hosts sent
150,000/s for 3.5 s (p99 14 ms). With a clock uncertainty of 5 ms, the merged histories had 81,126 violations: 81,101
order inversions, 22 reads, two early alarms and one early sold-out reply. The clocks had been set 15 minutes before, and
measured +5.7, +12.8 and -9.8 ms against a fourth machine's. Each history passed alone. Shifted by those offsets, the same
three files passed together with an uncertainty of 2 ms; unshifted, they failed with 15 ms and passed with 20 ms. The 11 runs above recorded
on one machine. The runs below set the clocks before each load and measured them after it.

## The on-sale with hedging (6781ae7)

The layout of the first on-sale, with `plan`'s defaults. Each run is the whole of `on-sale.toml`, including its idle
phase: 40.4 million attempts. Each sold exactly 2 million seats with no gap, unconfirmed seat, retry or election, was valid and passed `check`.
Steal time is that of the worst machine while seats remained. The clocks were up to 6.6 ms apart after each run.

| Granted p50 | p99 | p99.9 | Sold-out p99 | Stall | Last alarm | Achieved/s at peak | Peak messages/s | Steal, cores |
|-|-|-|-|-|-|-|-|-|
| 36 | 56 | 62 | 39 | 108 | 51 | 3,009,000 | 18,136 | 1.8 |
| 47 | **85** | 92 | 41 | 124 | 54 | 3,009,000 | ≤ 18,136 | 1.8 |
| 46 | **68** | 74 | 68 | 158 | 51 | 3,002,000 | ≤ 18,136 | 1.6 |

One run of three meets the aim of 60 ms; fb8d9c5 had 98, 161 and 75. The version and the machines both differ.

The same cluster then took three loads of 3 million attempts/s for 3.5 s on 7.5 million seats. One machine was destroyed at
1.6 to 1.9 s of each, and not replaced. Each run sold its capacity with no gap or retry, and passed `check`.

| Machine of | Granted p50 | p99 | Stall | Last alarm | Generators that missed their schedule | Note |
|-|-|-|-|-|-|-|
| A shard leader | 38 | 339 | **534** | 72 | 2 | |
| The root leader | 41 | 461 | **599** | 83 | 1 | Reads took up to 831 |
| A combiner, 13 gateways and their generator | 34 | 59 | 137 | 76 | 1 | 5,722 unconfirmed seats; that generator's history is lost |

- The longest lag of those generators was 33 ms. Over all generators, the lag's p99 was under 3 ms.
- Each leader failure took one term. The successor became a candidate about 0.2 s after the shard's fault, and about 0.4 s after
  the root's. The root leader's stall is worse than the 407 ms of fb8d9c5; the combiner's fell from 314 ms.
- One `status` poll after the last run timed out at three running gateways, as well as at the 16 destroyed nodes. The next poll reached all three, and no node had exited.

## 56 machines with flow control, traces and filters (789d294)

`docs/separate-machines.md` at 222d8c3 has the layout and the method. All runs used one set of machines within 31 minutes, and are
listed in order. *S* is the commit "Spread the first leaders over the hosts". Times are in ms. *Steal* is the mean and the highest number of
cores withheld from a machine while seats were granted. *Late generators* counts those that missed their own schedule; the merged report was valid
unless marked. Every listed history passed `check`. A node's peak of messages/s counts from its start.

### The on-sale's peak

Each RESP run started a new cluster, and the HTTP and 6 million/s runs after it reused that cluster. All sold exactly 2 million seats,
with no gap or election. *Late* figures start 1 s after the alarm; the share of keys is counted from 1.7 s after the first claim.

| Version | Load | Granted p50 | p99 | Stall | Last alarm | Late sold-out p99 | Late keys in the tree | Most leaders on a host | `shard_commit` near p99 | Messages/s | Steal | Late generators |
|-|-|-|-|-|-|-|-|-|-|-|-|-|
| 095c91b | RESP | 49 | 100 | 264 | 131 | 30 | 0.42% | 3 | 57 | 16,776 | 0.4, 2.8 | 1 |
| 59e1d26 | RESP | 46 | 74 | 94 | 76 |  | 101.32% | 2 |  | 18,025 | 0.5, 2.7 | 0 |
| 7127260 | RESP | 157 | 201 | 216 | 184 | 34 | 0.43% | 3 | 151 | 16,442 | 0.5, 4.0 | 0 |
| 7127260 | HTTP | 111 | 141 | 291 | 51 | 31 |  | 3 | 100 | 16,442 | 0.6, 3.5 | 0 |
| 7127260 | 6 million/s | 128 | 232 | 281 | 243 | 50 |  | 3 | 112 | 16,505 | 0.6, 4.6 | 0 |
| 59e1d26 | RESP | 99 | 171 | 198 | 71 |  | 101.28% | 3 |  | 17,620 | 0.6, 3.3 | 0 |
| 7127260 | RESP | 73 | 96 | 120 | 73 | 32 | 0.43% | 3 | 59 | 16,323 | 0.5, 3.5 | 0 |
| 7127260 | HTTP | 46 | 66 | 107 | 74 | 45 |  | 3 | 18 | 16,503 | 0.6, 3.2 | 1 |
| 7127260 | 6 million/s | 420 | 650 | 779 | 503 | 46 |  | 3 | 186 | 16,503 | 0.5, 3.3 | 0 |
| 59e1d26 | RESP | 418 | 637 | 729 | 330 |  | 101.32% | 3 |  | 17,657 | 0.6, 4.3 | 0 |
| 7127260 | RESP | 54 | 73 | 132 | 54 | 43 | 0.42% | 3 | 26 | 15,563 | 0.5, 3.2 | 1 |
| 7127260 | HTTP | 67 | 112 | 145 | 76 | 35 |  | 3 | 28 | 15,710 | 0.5, 3.2 | 0 |
| 7127260 | 6 million/s | 124 | 223 | 246 | 141 | 50 |  | 3 | 146 | 15,710 | 0.4, 2.6 | 0 |
| 59e1d26 | RESP | 53 | 80 | 105 | 63 |  | 101.34% | 2 |  | 17,724 | 0.6, 2.7 | 0 |
| 7127260 | RESP | 356 | 458 | 606 | 451 | 35 | 0.46% | 3 | 310 | 16,385 | 0.4, 2.4 | 0 |
| 6eb52a1 | RESP | 248 | 357 | 378 | 304 | 33 | 0.43% | 3 | 289 | 16,299 | 0.4, 2.7 | 0 |
| 7127260, 8 shards, 20 combiners | RESP | 34 | 49 | 417 | 52 | 15 | 0.43% | 2 | 10 | 15,959 | 0.4, 2.2 | 0 |
| 6eb52a1 + S | RESP | 57 | 98 | 181 | 69 | 39 | 0.42% | 1 | 46 | 16,754 | 0.7, 3.4 | 2 |
| 6eb52a1 + S, 20 combiners | RESP | 59 | 104 | 605 | 98 | 25 | 0.46% | 1 | 28 | 16,225 | 0.7, 4.5 | 2 |
| 6eb52a1 + S, 8 shards | RESP | 59 | 105 | 135 | 135 | 19 | 0.43% | 1 | 51 | 16,912 | 0.7, 3.4 | 2 |
| 6eb52a1 + S, 8 shards, 20 combiners | RESP | 35 | 64 | 547 | 73 | 20 | 0.44% | 1 | 6 | 16,321 | 0.6, 3.1 | 1 |
| 789d294 + S | RESP | 51 | 92 | 172 | 96 | 27 | 0.43% | 1 | 15 | 16,619 | 0.5, 5.0 | 1 |
| 789d294 + S | HTTP | 49 | 94 | 182 | 86 | 30 |  | 1 | 17 | 16,619 | 0.5, 5.2 | 1 |
| 789d294 + S | 6 million/s | 74 | 122 | 182 | 108 | 45 |  | 1 | 42 | 16,619 | 0.5, 5.1 | 1 |
| 789d294 + S | RESP | 51 | 79 | 104 | 71 | 41 | 0.43% | 1 | 22 | 16,871 | 0.5, 3.6 | 1 |
| 789d294 + S | HTTP | 43 | 59 | 86 | 53 | 31 |  | 1 | 13 | 16,871 | 0.6, 2.5 | 0 |
| 789d294 + S | 6 million/s | 54 | 98 | 124 | 68 | 37 |  | 1 | 56 | 16,871 | 0.5, 3.3 | 0 |
| 7127260 | RESP | 157 | 229 | 258 | 154 | 36 | 0.42% | 3 | 176 | 16,642 | 0.5, 2.7 | 0 |
| 59e1d26 | RESP | 69 | 100 | 119 | 69 |  | 101.30% | 3 |  | 17,634 | 0.6, 3.4 | 0 |
| 789d294 + S | RESP | 59 | 92 | 119 | 66 | 46 | 0.43% | 1 | 34 | 16,449 | 0.5, 2.2 | 0 |
| 789d294 + S | HTTP | 63 | 150 | 170 | 59 | 33 |  | 1 | 67 | 16,449 | 0.6, 2.5 | 0 |
| 789d294 + S | 6 million/s | 111 | 154 | 235 | 192 | 48 |  | 1 | 79 | 16,591 | 0.5, 2.8 | 0 |
| 7127260 | RESP | 101 | 163 | 182 | 58 | 44 | 0.43% | 3 | 118 | 15,765 | 0.4, 1.7 | 0 |
| 59e1d26 | RESP | 186 | 324 | 419 | 283 |  | 101.36% | 3 |  | 17,694 | 0.6, 3.7 | 1 |

The stages of the three RESP runs of 789d294 + S, near p50 / near p99:

| Stage | Run 1 | Run 2 | Run 3 |
|-|-|-|-|
| `gateway_queue` | 1.2 / 1.3 | 0.9 / 0.9 | 1.3 / 1.3 |
| `gateway_link` | 1.0 / 5.2 | 0.9 / 1.5 | 0.9 / 1.1 |
| `combiner_queue` | 3.0 / 2.7 | 2.9 / 2.6 | 2.8 / 2.6 |
| `combiner_link` | 4.1 / 21.4 | 4.1 / 16.7 | 5.1 / 14.7 |
| `shard_queue` | 0.1 / 0.3 | 0.1 / 0.4 | 0.1 / 0.8 |
| `shard_commit` | 5.1 / 14.9 | 5.4 / 22.3 | 7.3 / 34.1 |
| `shard_report` | 1.1 / 0.4 | 1.2 / 0.0 | 0.9 / 0.2 |
| `root_link` | 3.6 / 12.6 | 2.3 / 14.5 | 4.2 / 9.8 |
| `root_commit` | 4.4 / 4.4 | 3.3 / 3.2 | 3.9 / 3.5 |
| `root_answer` | 0.4 / 0.2 | 0.8 / 0.2 | 0.4 / 0.1 |
| `shard_answer` | 0.1 / 0.4 | 0.1 / 0.7 | 0.1 / 1.9 |
| `combiner_answer` | 1.9 / 0.8 | 1.8 / 0.2 | 1.9 / 0.1 |

**One slow shard sets the clients' median.** In the run with a p50 of 356 ms, the median traced claim took 33 ms. Replies keep the order of their
connection, and each of the generator's connections has claims for every shard, so all wait for the slowest.

**The slow shards had all their leaders on one host.** Three groups share three hosts, and `init` asked all replicas at once, so the fastest host
usually won all three elections. The first guesses were the zero-filling of log segments and steal time. Both were wrong for that run: the
leaders' host lost 0.3 cores, and its disk took 0.4 ms per write. Instead, `ss` showed round trips of 64 to 101 ms, retransmissions and up to 2.6 MB queued
on its replication connections, against 4 to 20 ms on other hosts. Its tunnel was saturated.

`init` now asks one replica per group, on the host with the fewest leaders so far. Only that replica has a log, so it wins.

| RESP at 3 million/s, default shape | Granted p50 | p99 |
|-|-|-|
| Without S | 49, 157, 73, 54, 356, 248, 157, 101 | 100, 201, 96, 73, 458, 357, 229, 163 |
| With S | 57, 51, 51, 59 | 98, 92, 79, 92 |

The last two runs of each row alternated, but their versions also differ by the commits from 7127260 to 789d294. S removes the bad runs and does not improve
the best. It also puts a leader on every host, so one with steal time now always has one. Nothing restores the balance after a restart or a failover.

**Other shapes were not adopted.** 8 shards or 20 combiners alone gained nothing, in one run each. Together they gave the two best runs, with a p50 of 34 and
35 and a p99 of 49 and 64. But all three runs with 20 combiners stalled sold-out replies for 417 to 605 ms. The likely cause, not
verified, is that half of the gateways then fetch their filters from another host, at 8 MB/s each.

### All root replicas paused for 2 s

The pause starts 1 s into the load. The backlog reached 6.2 million claims in each run. In the first run, 229 of 2,976 reads failed, since `load` does not retry reads.

| Load, s | Backlog cleared | Goodput from 0.5 s to 1 s after the pause | Granted p99 | Slowest refusal | Failed claims | Highest gaps and unconfirmed in a read | At the end | Elections | Messages/s | Steal | Late generators |
|-|-|-|-|-|-|-|-|-|-|-|-|
| 10.0 | 1,000 | 8,260,000 | 2,287 | 1,945 | 0 | 450,148 | 0 | 0 | 16,619 | 0.5, 4.0 | 1 |
| 5.5 | 860 | 8,860,000 | 2,720 | 1,924 | 0 | 434,009 | 0 | 0 | 16,871 | 0.4, 3.0 | 0 |
| 5.5 | 2,080 | 7,340,000 | 3,166 | 1,920 | 0 | 459,819 | 0 | 0 | 16,591 | 0.4, 1.8 | 0 |

### Lost leaders

Faults came 0.5 s into loads of 1.1 to 1.6 s, and 1 s into loads of 2 to 2.5 s for 7127260. A cluster took its faults one after another, so later ones met
unbalanced leaders. The claims scheduled before a fault show how much of a stall needs no fault, unless they were still unanswered when it came.

| Version | Fault | Granted p50 | p99 | Stall | Highest latency 0.1 to 0.4 s before the fault | Elections | Gaps and unconfirmed | Messages/s | Steal | Late generators |
|-|-|-|-|-|-|-|-|-|-|-|
| 7127260 | Root and shard leader paused | 58 | 337 | 383 | 108 | 2 | 0 | 16,713 | 0.4, 2.8 | 0 |
| 7127260 | Shard leader killed | 127 | 284 | 349 | 252 | 1 | 0 | 16,713 | 0.5, 2.9 | 0 |
| 7127260 | Root leader killed | 124 | 233 | 261 | 244 | 1 | 0 | 16,713 | 0.4, 2.4 | 0 |
| 7127260 | Root and shard leader killed | 613 | 884 | 1,674 | 1,646 | 2 | 0 | 16,713 | 0.4, 2.4 | 0 |
| 789d294 + S | Root and shard leader paused | 72 | 516 | 626 | 113 | 2 | 0 | 16,619 | 0.5, 2.7 | 0 |
| 789d294 + S | Shard leader killed | 54 | 99 | 160 | 131 | 1 | 0 | 16,619 | 0.6, 4.4 | 1 |
| 789d294 + S | Root leader killed | 53 | 83 | 102 | 77 | 1 | 0 | 16,619 | 0.5, 2.0 | 0 |
| 789d294 + S | Root and shard leader paused | 56 | 426 | 511 | 111 | 2 | 0 | 16,871 | 0.5, 4.5 | 1 |
| 789d294 + S | Shard leader killed | 43 | 106 | 137 | 82 | 1 | 0 | 16,871 | 0.5, 2.9 | 0 |
| 789d294 + S | Root leader killed | 115 | 228 | 255 | 211 | 1 | 0 | 16,871 | 0.5, 2.6 | 0 |
| 789d294 + S | Shard leader killed | 156 | 218 | 255 | 169 | 1 | 0 | 16,871 | 0.6, 3.9 | 1 |
| 789d294 + S | Root leader killed | 61 | 115 | 157 | 108 | 1 | 0 | 16,871 | 0.6, 3.2 | 1 |
| 789d294 + S | Root and shard leader paused | 70 | 387 | 505 | 85 | 2 | 0 | 16,591 | 0.4, 2.2 | 0 |
| 789d294 + S | Shard leader killed | 61 | 123 | 167 | 116 | 1 | 0 | 16,449 | 0.5, 2.4 | 0 |
| 789d294 + S | Root leader killed | 51 | 88 | 113 | 86 | 1 | 0 | 16,449 | 0.5, 2.2 | 0 |

### Overload

The cells list the clusters A, B and C, which ran at the same time on different machines, except for the root's. The first seven rows (6eb52a1 + S, 3 s, 312 connections)
assumed a capacity of 1 million/s. A served 2.86 million/s, so that series was stopped, with up to one unchecked run per cluster, and the others
(789d294 + S, 1.5 s, 416 connections) offer 2, 5 and 10 times 2.8 million/s. The leader's machine differs between rows. No run had an election.

| Offered, million/s | Attempts | Goodput, million/s | Granted p99 per attempt | Slowest refusal | Gaps and unconfirmed | Largest gateway, MB | Highest steal |
|-|-|-|-|-|-|-|-|
| 1 | 1 | 1.00; 1.00; 0.81 | 33; 44; 643 | 0; 0; 640 | 0; 0; 0 | 21; 20; 29 | 0.9; 2.8; 1.2 |
| 1 (B, C) | 3 | 1.00; 1.00 | 131; 172 | 0; 0 | 0; 0 | 21; 24 | 2.8; 1.9 |
| 2 | 1 | 1.96; 1.56; 1.02 | 79; 576; 1,317 | 0; 727; 1,508 | 0; 0; 0 | 61; 67; 63 | 1.4; 1.7; 1.5 |
| 2 (B, C) | 3 | 1.30; 1.32 | 885; 636 | 1,050; 737 | 0; 0 | 65; 60 | 2.8; 2.0 |
| 5 | 1 | 2.86; 1.52; 0.97 | 673; 1,243; 1,598 | 803; 1,405; 1,746 | 0; 0; 0 | 62; 67; 68 | 1.2; 2.8; 1.7 |
| 5 (C) | 3 | 1.42 | 1,092 | 1,325 | 0 | 60 | 1.2 |
| 10 | 1 | 3.31; 1.59; 1.41 | 1,642; 1,600; 1,237 | 1,846; 2,008; 1,437 | 0; 0; 0 | 81; 72; 68 | 2.2; 2.8; 1.6 |
| 5.6 | 1 | 2.00; 1.75; 2.28 | 803; 731; 672 | 901; 837; 812 | 0; 0; 0 | 63; 63; 61 | 1.5; 3.8; 1.4 |
| 5.6 | 3 | 2.52; 1.12; 1.71 | 682; 1,286; 874 | 754; 1,502; 1,109 | 0; 0; 0 | 60; 75; 76 | 2.2; 3.2; 2.0 |
| 14 | 1 | 1.32; 1.79; 2.09 | 754; 1,175; 872 | 867; 1,322; 1,097 | 0; 0; 0 | 66; 67; 67 | 2.9; 3.8; 1.0 |
| 14 | 3 | 2.73; 1.26; 1.73 | 1,756; 1,966; 1,673 | 2,193; 2,451; 2,223 | 0; 328; 0 | 97; 75; 77 | 2.1; 2.8; 1.3 |
| 28 | 1 | 1.59; 1.62; 2.35 | 1,740; 2,335; 2,108 | 1,867; 2,469; 2,314 | 0; 0; 0 | 78; 81; 81 | 1.5; 2.9; 1.1 |
| 28 | 3 | 3.52; 1.30\*; 1.72\* | 2,352; 2,463; 2,437 | 2,667; 3,070; 2,556 | 39,854; 329,341; 95,247 | 97; 80; 86 | 1.7; 3.5; 1.3 |

\* The generators missed their schedule, so the run is invalid.

Goodput does not fall with the offered rate, but latency rises with it. The likely cause, not verified, is the generator's pipelining: a refusal waits behind
the admitted claims of its connection, and the gateway stops reading at 16,384 requests in flight, so attempts wait in the socket. At 28 million/s the clients had up to 18 million
claims outstanding. The runs with gaps are those whose slowest attempts came near or over the client's timeout of 2.5 s, at which it closes its connection.

### A leader with a slow disk

The same three clusters at 150,000/s, with `strace` delaying the leader's `fdatasync` for 3 s. Each run had one election, and no refusal or gap.

| Delay | Backlog cleared | Granted p99 | Stall | Highest steal |
|-|-|-|-|-|
| 30 | 370; 420; 410 | 98; 99; 100 | 140; 150; 143 | 1.0; 2.1; 0.9 |
| 250 | 470; 510; 550 | 407; 446; 446 | 467; 496; 561 | 1.2; 2.2; 0.8 |

## Power loss and partitions again (9e6d8a7)

The layout and load of the first fault runs. One cluster took three runs of 24 s, each with three faults. The times are the highest latency of `load` around each fault.

| Sell-out | Power loss of one replica host for 2 s | Of all replica hosts | A zone isolated with its gateways | Granted p50 | p99 | Gaps; unconfirmed | Black-box operations |
|-|-|-|-|-|-|-|-|
| After the faults | Zone a: 209 | About 1 s: 2,289 | Zone b, 4 s: 2,861 | 33 | 2,201 | 0; 0 | 30,857 |
| During the partition | Zone b: 64 | About 1 s: 2,862 | Zone c, 6 s: 2,646 | 38 | 2,609 | 0; 0 | 31,389 |
| After the last restart. **Invalid** | Zone c: 321 | 6 s: ∞ | Zone a, 3 s: 2,797 | 26 | ∞ | 653; 23,581 | 42,688 |

Neither checker found a violation, in 9.3 million attempts and 104,934 operations. The black-box checker had a clock error of 5 ms, and fault records for the
partitions and for each outage until 1 s after the restart. `check` was told of the two isolated gateways of the second run; the black-box checker required their alarm after the partition.

- The third outage was planned to last 1 s, but its injection took 5 s. 114,749 claims used up their retry deadline of 5 s, and the generator missed its schedule.
  Its clients timed out and closed their connections, which is a documented cause of unconfirmed seats. The seats were not traced one by one.
- The message peak was read only after the last restart: 3,488/s, at a combiner. It says nothing about the replicas before that.
- No gateway host lost power.

## 56 machines again (9e6d8a7)

This commit batches more under contention, keeps reading a connection whose replies wait for an earlier one, and applies filters to queued claims. The method is that of 789d294, but **the
machines are others and their network is slower**, so the two series do not compare versions. Plain TCP from one machine to two others carried 52 and 52, 55 and 45, and 55 and 59 MB/s. No run
was discarded, and every history passed `check`.

### The on-sale's peak

Three new clusters each took RESP, HTTP, 6 million/s, the three leader faults and the paused root, in that order.

| Load | Granted p50 | p99 | Stall | Last alarm | Late sold-out p99 | Late keys in the tree | Most leaders on a host | `shard_commit` near p99 | Messages/s | Steal | Late generators |
|-|-|-|-|-|-|-|-|-|-|-|-|
| RESP | 40 | 116 | 237 | 62 | 43 | 0.42% | 1 | 26 | 16,754 | 0.4, 3.4 | 1 |
| HTTP | 53 | 98 | 160 | 124 | 42 |  | 1 | 22 | 16,754 | 0.5, 4.6 | 2 |
| 6 million/s | 134 | 237 | 291 | 277 | 47 |  | 1 | 112 | 16,805 | 0.4, 4.4 | 2 |
| RESP | 39 | 71 | 117 | 58 | 32 | 0.43% | 1 | 19 | 17,001 | 0.4, 3.7 | 1 |
| HTTP | 37 | 92 | 206 | 92 | 30 |  | 1 | 7 | 17,001 | 0.4, 5.1 | 1 |
| 6 million/s | 60 | 96 | 153 | 118 | 49 |  | 1 | 30 | 17,001 | 0.4, 4.5 | 1 |
| RESP | 609 | 915 | 1,286 | 479 | 45 | 0.83% | 1 | 399 | 16,702 | 0.5, 4.6 | 1 |
| HTTP | 371 | 562 | 633 | 406 | 55 |  | 1 | 267 | 16,702 | 0.5, 3.9 | 1 |
| 6 million/s | 865 | 1,068 | 1,122 | 466 | 50 |  | 2 | 22 | 16,757 | 0.5, 4.5 | 1 |

The stages of the RESP runs, near p50 / near p99:

| Stage | Run 1 | Run 2 | Run 3 |
|-|-|-|-|
| `gateway_queue` | 0.3 / 2.3 | 0.4 / 1.0 | 0.2 / 0.3 |
| `gateway_link` | 0.8 / 8.1 | 0.8 / 2.7 | 0.6 / 1.0 |
| `combiner_queue` | 2.9 / 2.1 | 2.8 / 3.0 | 3.0 / 2.7 |
| `combiner_link` | 4.3 / 27.8 | 4.3 / 13.4 | 4.3 / 29.8 |
| `shard_queue` | 0.1 / 0.2 | 0.1 / 0.3 | 0.1 / 3.5 |
| `shard_commit` | 5.9 / 26.1 | 5.5 / 19.1 | 5.4 / 399.0 |
| `shard_report` | 1.0 / 0.2 | 1.0 / 0.8 | 1.0 / 0.3 |
| `root_link` | 3.1 / 12.1 | 2.5 / 8.5 | 2.5 / 31.3 |
| `root_commit` | 3.3 / 3.1 | 2.9 / 2.6 | 2.8 / 3.1 |
| `root_answer` | 0.6 / 0.2 | 0.9 / 0.3 | 0.9 / 0.0 |
| `shard_answer` | 0.1 / 0.2 | 0.1 / 0.6 | 0.1 / 1.4 |
| `combiner_answer` | 2.7 / 1.7 | 2.7 / 1.8 | 3.0 / 0.1 |

**One starved shard leader slows every client, and is not replaced in time.** From the second cluster's last run on, one shard machine lost 2.6 to 4.5 of its 8 cores; before, it
lost at most 0.7. In the third cluster's HTTP run, its replication connections had round trips of 167 and 259 ms and 1.7 and 2.6 MB queued. The median traced claim of the RESP run still took 24 ms. That leader kept its role through the
RESP and HTTP runs, and lost it at 6 million/s, the only election of the nine runs. The three runs retried 96,207, 343 and 187,659 claims after `overloaded`.

### Lost leaders

| Fault | Granted p50 | p99 | Stall | Highest latency 0.1 to 0.4 s before the fault | Elections | Gaps and unconfirmed | Messages/s | Steal | Late generators |
|-|-|-|-|-|-|-|-|-|-|
| Root and shard leader paused | 54 | 284 | 375 | 103 | 2 | 0 | 16,805 | 0.4, 2.4 | 1 |
| Shard leader killed | 39 | 76 | 118 | 107 | 1 | 0 | 16,736 | 0.3, 3.2 | 2 |
| Root leader killed | 50 | 89 | 127 | 93 | 1 | 0 | 16,736 | 0.3, 2.7 | 0 |
| Root and shard leader paused | 40 | 359 | 402 | 147 | 2 | 0 | 17,001 | 0.3, 1.8 | 1 |
| Shard leader killed | 40 | 81 | 121 | 81 | 1 | 0 | 17,001 | 0.3, 2.2 | 1 |
| Root leader killed | 36 | 77 | 183 | 167 | 1 | 0 | 17,001 | 0.3, 4.0 | 1 |
| Root and shard leader paused | 51 | 366 | 472 | 157 | 2 | 0 | 16,757 | 0.5, 3.6 | 1 |
| Shard leader killed | 54 | 201 | 243 | 81 | 1 | 0 | 16,757 | 0.5, 3.9 | 1 |
| Root leader killed | 72 | 133 | 183 | 121 | 1 | 0 | 16,757 | 0.5, 3.5 | 0 |

### All root replicas paused for 2 s

| Load, s | Backlog cleared | Goodput from 0.5 s to 1 s after the pause | Granted p99 | Slowest refusal | Failed claims | Highest gaps and unconfirmed in a read | At the end | Elections | Messages/s | Steal | Late generators |
|-|-|-|-|-|-|-|-|-|-|-|-|
| 5.5 | 1,400 | 7,410,000 | 3,129 | 2,012 | 0 | 499,931 | 0 | 0 | 16,736 | 0.4, 2.8 | 1 |
| 5.5 | 6,800 | 490,000 | 7,499 | 2,119 | 0 | 6,892,197 | 0 | 0 | 17,001 | 0.4, 2.6 | 1 |
| 5.5 | 2,440 | 7,210,000 | 3,288 | 1,924 | 0 | 444,880 | 0 | 0 | 16,757 | 0.4, 2.6 | 0 |

In the second run, the same machine led a shard and lost 3.3 to 3.9 cores after the pause. The backlog grew to 9.5 million until the load ended, 2.5 s after the pause, and the slowest claim took 12.2 s.
The 6.9 million undelivered seats were presumably other shards' replies behind that shard's. Of about 1,600 reads per run, 394, 133 and 87 failed.

### Overload

The clusters A, B and C were started afresh for each row, and had their leaders on the same three machines throughout. The rows of 2.8 million/s ran last. No run had an election, and no seat stayed unconfirmed.

| Offered, million/s | Attempts | Goodput, million/s | Granted p99 per attempt | Slowest refusal | Gaps and unconfirmed | Largest gateway, MB | Highest steal |
|-|-|-|-|-|-|-|-|
| 2.8 | 1 | 1.44; 1.09; 1.68 | 795; 905; 610 | 837; 927; 707 | 0; 0; 0 | 47; 41; 42 | 1.5; 0.7; 1.3 |
| 2.8 | 3 | 1.34; 1.15; 1.50 | 873; 797; 729 | 961; 914; 791 | 0; 0; 0 | 44; 49; 47 | 1.7; 0.7; 2.3 |
| 5.6 | 1 | 1.30; 0.59; 1.35 | 1,077; 1,641; 874 | 1,162; 1,776; 942 | 0; 0; 0 | 62; 71; 57 | 1.6; 1.4; 1.3 |
| 5.6 | 3 | 1.25; 0.97; 1.55 | 1,106; 1,158; 938 | 1,318; 1,467; 1,199 | 0; 0; 0 | 67; 79; 82 | 1.9; 1.6; 2.0 |
| 14 | 1 | 1.29; 0.81; 1.56 | 1,233; 1,795; 1,017 | 1,402; 1,912; 1,143 | 0; 2,028; 0 | 89; 100; 86 | 1.4; 1.5; 1.6 |
| 14 | 3 | 1.42\*; 1.03; 1.73\* | 1,991; 1,602; 1,624 | 2,511; 2,150; 2,131 | 1,063; 0; 0 | 123; 117; 114 | 2.1; 2.2; 2.3 |
| 28 | 1 | 1.15; 0.72\*; 1.70\* | 2,057; 2,242; 1,951 | 2,203; 2,503; 2,207 | 0; 12,234; 0 | 116; 121; 116 | 1.6; 1.4; 2.4 |
| 28 | 3 | 1.19\*; 0.83; 1.62\* | 2,357; 2,297; 2,361 | 2,521; 2,520; 2,534 | 50,088; 31,467; 63,278 | 142; 138; 142 | 1.1; 1.8; 1.2 |

\* The generators missed their schedule, so the run is invalid.

Goodput is lower than that of 789d294, and a regression was the first guess. But each leader sent 39 bytes per seat to each follower, which is 44 to 55 MB/s in A and 52 to 66 in C, as much as plain TCP
carried. From 5.6 million/s on, 1.4 to 4.2 MB were queued on every replication connection. B reached only 23 to 39 MB/s, while its leader's machine lost 0.9 to 1.4 cores. The earlier version was not run on these machines.

One gateway per machine was sampled every 250 ms. The table has the peak of the median gateway, and the traces near p99, for the runs with one attempt.

| Offered, million/s | Traced | `gateway_queue` | `shard_commit` | Pending claims, thousands | Requests in flight, thousands | Unread requests in the sockets, MB |
|-|-|-|-|-|-|-|
| 2.8 | 801; 886; 612 | 445; 615; 452 | 295; 194; 90 | 39; 40; 35 | 68; 74; 57 | 0; 0; 0 |
| 5.6 | 955; 1,675; 850 | 663; 1,061; 637 | 228; 542; 87 | 47; 50; 42 | 155; 262; 167 | 0; 2; 0 |
| 14 | 1,065; 1,743; 893 | 768; 1,291; 744 | 210; 391; 102 | 42; 72; 63 | 262; 262; 262 | 13; 41; 14 |
| 28 | 1,014; 1,803; 1,009 | 764; 1,152; 802 | 203; 526; 114 | 70; 66; 59 | 262; 262; 262 | 58; 73; 52 |

At 14 and 28 million/s, `tallytree_claim_duration_seconds` shows that over 90% of the refusals are decided within 1 ms, and the median gateway uses under half a core. Refusals wait in two queues:

1. **Behind the admitted claims of their connection.** The pending limit should hold the claims of 500 ms, but the gateways held about 1 s of goodput or more. The likely cause, not verified, is that a
   leader derives its capacity from its CPU time, which overestimates a shard that its network limits.
2. **In the sockets.** Complete refusals count towards the gateway's `max_total_in_flight_count` of 262,144, which it reached within 1 s at 14 million/s and within 250 ms at 28. It then reads almost
   nothing until the oldest claims complete. Lifting the limit per connection only moved the wait to this limit.

### A leader with a slow disk

As before. Each run had one election, and no refusal or gap.

| Delay | Backlog cleared | Granted p99 | Stall | Highest steal |
|-|-|-|-|-|
| 30 | 460; 380; 430 | 103; 111; 93 | 156; 156; 121 | 1.2; 0.5; 1.1 |
| 250 | 640; 490; 480 | 423; 416; 408 | 494; 490; 461 | 1.1; 0.5; 1.2 |

## Packed frames, balanced leaders and 6 shards

[packed-frames.md](packed-frames.md) and [leader-balancing.md](leader-balancing.md) have each change's runs. Several clusters stayed up on the same machines and took short loads
in turn, because the machines' steal time changes within a minute and hides any difference between runs that are further apart. Every history passed `check`.

The first set of 56 machines had one that lost 3 to 5 cores, and ran without balancing. Cells are the granted p50/p99.

| Shards, combiners | 3 million/s | 6 million/s |
|-|-|-|
| 12, 40, not packed | 43/70, 460/595, 133/210 | 295/398, 372/488 |
| 12, 40 | 251/498, 161/244, 150/212 | 257/377, 124/217 |
| 6, 40 | 368/497, 72/167, 173/292 | 246/331, 316/490 |
| 6, 20 | 175/351, 83/173, 267/480 | 278/400, 291/518 |
| 4, 40; that machine had a follower | 132/205, 40/61, 62/86 | 56/78, 224/322 |

The 4 shards' slow runs are unexplained: `shard_commit` took 167 ms near p99 in the first, while the leader's links were fast.

The second set had no such machine. One run of 0.1.0 there had 46/62, and the next full run of 6 shards 29/42. With all root replicas paused for 2 s, the backlog of 6.3 million
cleared 1,240 ms after the pause, at 9.3 million/s, with no failed claim, gap or election.

One shard, with 26 gateways on 13 machines, one attempt per claim and one run each. Its leader's core is now the limit at 2.5 and 5 million/s, where `shard_queue` exceeds `shard_commit`.

| Offered, million/s | Goodput, million/s | Granted p99 per attempt | Slowest refusal | Gaps and unconfirmed | Largest gateway, MB |
|-|-|-|-|-|-|
| 2.5 | 1.75 | 571 | 598 | 0 | 38 |
| 5 | 2.37 | 688 | 748 | 0 | 52 |
| 12.5 | 2.16 | 849 | 1,010 | 0 | 63 |
| 25 | 2.31 | 819 | 1,071 | 0 | 70 |

## Version 0.2.0 (0e9c1c7)

`docs/separate-machines.md` at 222d8c3 has the layouts and the method. Every run of this commit is listed, in order, and none was repeated. Every history passed `check` and ended with no gap
or unconfirmed seat. *Steal* is the most cores withheld from a leader's machine, then from any node's machine. A node's peak of messages/s counts from its start. Beforehand, six short loads on 7 machines
tested the scripts with fd0b2e9 and 0.1.0; they passed `check` too.

### The on-sale's peak

One cluster of each version stayed up on the same 56 machines. The loads lasted 3 s, or 2 s at 6 million/s, and each sold exactly 2 million seats.

| Version | Load | Granted p50 | p99 | Sold-out p99 | Stall | Last alarm | Late sold-out p99 | Retries | Elections | Messages/s | Steal | Late generators |
|-|-|-|-|-|-|-|-|-|-|-|-|-|
| 0.1.0 | RESP | 50 | 81.0 | 45 | 111 | 66 |  | 0 | 0 | 18,014 | 0.6, 2.4 | 0 |
| 0e9c1c7 | RESP | 27 | 40.7 | 206 | 239 | 50 | 4.5 | 0 | 1 | 14,135 | 0.9, 0.9 | 0 |
| 0.1.0 | HTTP | 57 | 80.1 | 61 | 97 | 79 |  | 0 | 0 | 18,014 | 1.0, 1.4 | 0 |
| 0e9c1c7 | HTTP | 27 | 45.3 | 202 | 579 | 85 | 5.7 | 31,062 | 0 | 14,325 | 0.7, 3.8 | 1 |
| 0.1.0 | 6 million/s | 148 | 210.6 | 78 | 242 | 81 |  | 0 | 0 | 18,014 | 1.2, 3.2 | 0 |
| 0e9c1c7 | 6 million/s | 30 | 46.9 | 77 | 124 | 46 | 4.8 | 0 | 0 | 14,325 | 0.7, 1.9 | 0 |
| 0.1.0 | RESP | 43 | 64.0 | 39 | 80 | 51 |  | 0 | 0 | 18,014 | 1.0, 2.3 | 0 |
| 0e9c1c7 | RESP | 27 | 40.8 | 74 | 128 | 40 | 4.7 | 0 | 0 | 14,325 | 0.5, 1.6 | 0 |
| 0.1.0 | HTTP | 64 | 111.1 | 49 | 125 | 49 |  | 0 | 0 | 18,014 | 0.9, 1.9 | 0 |
| 0e9c1c7 | HTTP | 27 | 39.3 | 78 | 131 | 31 | 4.7 | 0 | 0 | 14,325 | 0.8, 1.2 | 0 |
| 0.1.0 | 6 million/s | 135 | 198.0 | 106 | 212 | 89 |  | 0 | 0 | 18,014 | 0.9, 2.4 | 0 |
| 0e9c1c7 | 6 million/s | 27 | 39.6 | 117 | 151 | 59 | 4.9 | 0 | 0 | 14,325 | 0.2, 2.7 | 0 |
| 0.1.0 | RESP | 55 | 187.9 | 46 | 220 | 85 |  | 0 | 0 | 18,014 | 1.0, 3.8 | 1 |
| 0e9c1c7 | RESP | 29 | 51.6 | 88 | 174 | 144 | 6.2 | 0 | 0 | 14,325 | 1.3, 4.1 | 1 |
| 0.1.0 | HTTP | 70 | 104.8 | 50 | 179 | 80 |  | 0 | 0 | 18,014 | 1.0, 4.2 | 1 |
| 0e9c1c7 | HTTP | 25 | 37.3 | 49 | 101 | 46 | 6.4 | 0 | 0 | 14,325 | 0.2, 3.3 | 1 |
| 0.1.0 | 6 million/s | 125 | 208.6 | 176 | 259 | 148 |  | 0 | 0 | 18,014 | 0.6, 3.7 | 1 |
| 0e9c1c7 | 6 million/s | 33 | 49.0 | 83 | 135 | 49 | 6.5 | 0 | 0 | 14,325 | 1.0, 3.2 | 0 |

**The slowest replies now come just after the sell-out.** In the first RESP run, claims scheduled 0.75 s into the load took 224 ms, and shard 0 had a new leader at about 0.9 s without a logged
handover. In the first HTTP run, claims from 0.75 to 1.0 s took 135 to 569 ms, and 31,062 attempts were refused. No granted claim of those two runs took over 92 ms. One guess, not verified, is that
building the winners' filter delays a leader on a contended machine. After that election, one machine had two leaders in every later run of this table.

### Lost leaders

The same cluster took these faults one after another, 0.5 s into loads of 2 s. No claim failed.

| Fault | Granted p50 | p99 | Stall | Highest latency 0.1 to 0.4 s before the fault | Retries | Elections | Messages/s | Steal | Late generators |
|-|-|-|-|-|-|-|-|-|-|
| Root and shard leader paused | 28 | 240 | 322 | 73 | 0 | 2 | 16,612 | 0.5, 3.4 | 1 |
| Shard leader killed | 42 | 93 | 120 | 60 | 0 | 1 | 16,986 | 1.1, 2.0 | 0 |
| Root leader killed | 27 | 43 | 69 | 52 | 0 | 1 | 16,986 | 0.4, 2.0 | 0 |
| Root and shard leader paused | 30 | 243 | 292 | 76 | 0 | 2 | 16,986 | 0.3, 2.2 | 0 |
| Shard leader killed | 28 | 63 | 101 | 81 | 0 | 1 | 17,009 | 0.3, 2.6 | 1 |
| Root leader killed | 28 | 47 | 71 | 67 | 0 | 1 | 17,009 | 0.7, 2.6 | 0 |
| Root and shard leader paused | 34 | 283 | 507 | 78 | 2,218 | 2 | 17,009 | 0.3, 3.1 | 0 |
| Shard leader killed | 30 | 80 | 120 | 94 | 0 | 1 | 17,009 | 0.4, 3.1 | 0 |
| Root leader killed | 28 | 47 | 115 | 81 | 0 | 1 | 17,009 | 0.3, 3.8 | 1 |

### All root replicas paused for 2 s

The loads lasted 5.5 s. `load` does not retry reads.

| Highest backlog | Backlog cleared | Goodput from 0.5 s to 1 s after the pause | Granted p99 | Slowest refusal | Failed claims | Highest gaps and unconfirmed in a read | Failed reads | Elections | Messages/s | Steal | Late generators |
|-|-|-|-|-|-|-|-|-|-|-|-|
| 6,287,131 | 1,340 | 9,383,022 | 2,552 | 1,946 | 0 | 516,817 | 299 of 1,622 | 0 | 17,009 | 0.0, 3.3 | 1 |
| 6,263,515 | 1,180 | 9,176,904 | 2,388 | 1,922 | 0 | 492,443 | 146 of 1,658 | 0 | 17,009 | 0.2, 2.6 | 1 |
| 6,221,236 | 1,030 | 10,861,730 | 2,347 | 1,915 | 0 | 454,896 | 74 of 1,609 | 0 | 17,009 | 0.5, 1.3 | 0 |

### Power loss

Each run had a new cluster on the same 7 machines and sold exactly 2.2 million seats, with no failed claim. Replica machine N lost power in run N, 6.5 s into the load, and all three 7 s later. No
gateway's machine lost power, and the black-box recorder did not run.

| Run | Slowest claim: one machine | All three | Granted p50 | p99 | Retries | Failed reads | Last alarm | Highest steal of a replica machine, over the run |
|-|-|-|-|-|-|-|-|-|
| 1 | 209 | 2,086 | 15 | 1,772 | 18,931 | 0 of 234 | 16 | 0.07 |
| 2 | 233 | 2,374 | 18 | 2,116 | 65,534 | 3 of 228 | 12 | 0.16 |
| 3 | 218 | 2,212 | 16 | 1,980 | 58,626 | 3 of 220 | 10 | 0.05 |

### Overload

Each series had a new cluster on the same 20 machines, and loads of 1.5 s. The rates were meant as 1, 2, 5 and 10 times a capacity of 2.3 million/s, but this shard served about 3.3 million/s, so
10 times the capacity was not reached.

| Series | Offered, million/s | Attempts | Goodput, million/s | Granted p99 per attempt | Slowest refusal | Highest gaps and unconfirmed in a read | Largest gateway, MB | Elections | Messages/s | Steal | Late generators |
|-|-|-|-|-|-|-|-|-|-|-|-|
| 1 | 2.3 | 1 | 2.20 | 99 | 0 | 0 | 24 | 0 | 4,704 | 0.1, 0.4 | 0 |
| 1 | 4.6 | 1 | 3.35 | 506 | 562 | 0 | 52 | 0 | 4,704 | 0.0, 0.4 | 0 |
| 1 | 11.5 | 1 | 2.80 | 610 | 700 | 0 | 67 | 0 | 4,704 | 0.1, 0.3 | 0 |
| 1 | 23 | 1 | 2.99 | 500 | 553 | 0 | 85 | 0 | 4,704 | 0.2, 0.2 | 0 |
| 2 | 2.3 | 1 | 2.36 | 102 | 0 | 0 | 26 | 0 | 4,666 | 0.0, 0.0 | 0 |
| 2 | 4.6 | 1 | 3.29 | 492 | 504 | 0 | 50 | 0 | 4,666 | 0.0, 0.2 | 0 |
| 2 | 11.5 | 1 | 4.08 | 528 | 557 | 0 | 67 | 0 | 4,666 | 0.0, 0.3 | 0 |
| 2 | 23 | 1 | 3.12 | 503 | 652 | 0 | 75 | 0 | 4,666 | 0.0, 0.2 | 0 |
| 3 | 2.3 | 3 | 2.30 | 33 | 0 | 0 | 22 | 0 | 5,880 | 0.0, 0.2 | 0 |
| 3 | 4.6 | 3 | 3.94 | 519 | 535 | 0 | 46 | 0 | 5,880 | 0.0, 0.2 | 0 |
| 3 | 11.5 | 3 | 3.49 | 460 | 529 | 0 | 66 | 0 | 5,880 | 0.0, 0.2 | 0 |
| 3 | 23 | 3 | 2.46\* | 608 | 694 | 0 | 93 | 0 | 5,880 | 0.3, 0.4 | 12 |

\* The generators missed their schedule, so the run is invalid.

The leader's core appears to be the limit: from 4.6 million/s on, `shard_queue` took 65 to 97 ms near p50, and `shard_commit` 6 to 13. Goodput does not fall steadily with the offered rate, and differs by
46% between the two equal runs at 11.5 million/s. Steal does not explain that, and the cause was not traced.

## Version 0.3.0 on three machines

Three 8-core servers with 3 gateways and 3 shards, and three generator machines that each use every gateway, in HTTP batches over TLS. Each run has a fresh
cluster, and its merged history passed `check`. [sizing.md](sizing.md) has the choice of the shape. *Steal* is the most cores withheld from a server in half a
second. † marks a run whose generator missed its schedule. Two sets of machines were used, A and B.

### The on-sale's first 1.5 s, with holds

Each set's runs alternate between its two commits.

| Set | Commit | Granted p50 | p99 | Sold-out p99 | Steal | Elections |
|-|-|-|-|-|-|-|
| B | 177832b | 27†, 30, 53 | 66†, 104, 91 | 605†, 49, 86 | 0.1, 0.8, 1.5 | 0 |
| B | 5193d3c | 27, 32, 47 | 47, 57, 90 | 45, 52, 92 | 0.4, 0.4, 1.3 | 0 |
| B, later | 554da29 | 83, 67, 147 | 140, 115, 237 | 126, 158, 192 | 2.4, 1.5, 3.2 | 1, 0, 1 |
| B, later | 177832b | 108, 67, 82 | 211, 112, 142 | 151, 108, 133 | 2.1, 1.3, 2.3 | 2, 0, 1 |
| A | 1169036 | 41, 28, 26 | 64, 102, 45 | 75, 79, 75 | 0.7, 0.4, 0.5 | 0 |
| A | 177832b | 46, 30, 34 | 73, 69, 65 | 97, 80, 80 | 0.8, 0.4, 0.8 | 0 |
| A, the whole scenario | 1169036 | 30 | 53 | 72 | 1.0 | 0 |

The median follows the steal, which hides any difference between these commits. Above 2 cores of steal, leaders changed without a fault.

The guide's rehearsal, with the whole load from one 8-core machine (177832b), had a granted p99 of 147† with 6 threads, 284† and 180† with 3, and 100† with 4.

### Faults at 3 million grants/s

The slowest claim, in ms:

| Fault | 177832b | 1169036, unless stated |
|-|-|-|
| A shard leader is killed | 157, 86, 222 | 192, 106, 115 |
| A shard leader is stopped for 1 s | 223, 287, 237 | 429, 199, 201 |
| The root leader is killed | 86, 67, 71 | 87, 76, 86 |
| The root leader is stopped for 1 s | 201†, 172†, 247 | 169, 250, 223 |
| 20 IOPS on the machine of two leaders | 534 | 431, 469, 439 (554da29) |
| Two machines are cut from each other | 2,029 | 1,282; 1,494; 1,244 (554da29) |
| Power loss: the Go client, at 50,000/s beside that load | 322† | 193†, 273, 377† (554da29) |
| The same: the generator, for claims first sent to a live gateway | 1,702† | 471†, 1,504, 1,626† |
| The same: the Go client from the machine's restart on | 104† | 72†, 160, 114† (554da29) |
| The same: the Go client alone | | 179 (554da29) |

- A shard's stall exceeds the root's where claims are refused as `overloaded` after the failover, and then wait for their `retry_after_ms`.
- In the cut, the three leaders moved to the third machine one after another, after 230, 380 and 700 ms.
- The generator does not hedge. It leaves a silent gateway after its timeout of 1 s, and can send a retry there. With a timeout of 500 ms and one connection per
  gateway (0d93b9e), one generator fell into a retry storm when the machine returned, and a claim took 8.4 s.
- The Go client at 200,000/s with `GOGC=off` missed its schedule by 2.2 s; that run says nothing about the cluster.

### Overload of one shard

Six gateways, 48 connections to each, a write every 10 ms, one attempt per claim, 2 s.

| Commit | Offered, million/s | Goodput | Slowest refusal or timeout, ms | Steal |
|-|-|-|-|-|
| 177832b | 4; 10; 20 | 2.66; 2.68; 2.64 | 434; 1,152; 2,515 | 0.8; 1.1; 1.9 |
| 554da29 | 5 | 1.91, 1.94, 2.05 | 506, 495, 544 | 2.7, 1.4, 1.9 |
| | 12 | 2.43, 2.12, 2.23 | 1,650; 1,500; 1,440 | 2.3, 1.7, 2.1 |
| | 24 | 1.85, 2.08, 2.08 | 2,520; 2,516; 2,519 | 2.3, 1.6, 2.1 |

Refusals are late because a gateway stops reading a connection that pipelines more than its share of 262,144 elements. At 20 and 24 million/s, requests timed out,
and up to 133,000 seats became gaps. A first attempt used 192 connections per gateway and a write every 2 ms, and served only 2.1 of 3 million/s on three shards,
probably because of the tunnel's packet rate.

### 1,000 sales at 3 million/s

| Commit | Clients | Gateways | Granted p99 |
|-|-|-|-|
| 0d93b9e | HTTP batches, which then have about one key each | 6 | 1,870† |
| 5193d3c | Pipelined RESP | 3 | 454 |
| 177832b | Pipelined RESP | 3 | 621; 1,168 |
| 177832b | Pipelined RESP | 12 | 1,582; 953; 578 |
| 1169036 | Pipelined RESP | 3 | 591, 952, 622 |

More gateways did not help. A gateway needs about 2 µs per claim here.

### Ten minutes at 500,000/s (177832b)

Twenty consecutive loads of 30 s, each exported, checked and deleted during the next. All 300 million claims were granted, with a p99 of 75 to 217 per load. The root had two
elections, the first after both followers found a live leader silent. The shards had none, and followers logged 31 silent leaders.

### Scale-out (d4f0c59 with the planner of 372de44)

One 8-core machine per shard (three for two shards), each with up to three replicas; one 4-core machine per shard with a gateway and a generator; three 4-core root machines.
The load is 1.25 million claims/s per shard for 1.2 s, and goodput covers its last 0.7 s. There was no refusal and no election.

| Shards | Goodput, million/s | p50 | p99 | Most messages/s |
|-|-|-|-|-|
| 2 | 2.49, 2.53, 2.47 | 16, 25, 18 | 30, 48, 26 | 5,660 |
| 4 | 4.97, 4.91, 5.01 | 20, 29, 22 | 36, 47, 35 | 7,671 |
| 8 | 9.88, 9.92, 9.96 | 30, 30, 27 | 54, 54, 40 | 9,990 |
| 16 | 19.03, 19.44, 19.80 | 60, 45, 43 | 99, 77, 76 | 12,373 |

A traced claim's median grows only from 12 to 21 ms. The rest is probably the batch's wait for its slowest shard. Longer loads and higher rates were not run.

## The independent check of 0.3.0

The same shape and load, with a fresh cluster for each run. During each fault, a seventh machine ran the black-box recorder, with single requests, batches and both libraries, on a sale that sold
out during the fault. For the loss or isolation of a machine it also ran the Go client at 50,000/s. **No history violated a promise;** [fault-tests.md](fault-tests.md#the-check-of-030) has two false reports.
† marks a run in which any generator missed its schedule, and the steal is in parentheses. Except where stated, the servers were those with the least steal in a short probe.

### The on-sale and faults

| Case | 6da95a7 | eabe8c2 | Target |
|-|-|-|-|
| The whole `compact-on-sale`: granted p50/p99 | 26/51† (1.2), 36/83† (2.4), 19/44† (1.5) | 36/58† (1.8), 29/46 (1.3) | 50 |
| The root leader is killed | 262† (3.5), 109† (2.5), 338 (4.0) | 274 (3.0) | 75 |
| A shard leader is killed | 171† (2.2), 155† (1.6), 482† (3.1) | 111 (1.2) | 75 |
| The root leader is stopped for 1 s | 152 (2.4), 157† (1.7), 170† (2.5) | 212 (1.5) | 150 |
| A shard leader is stopped for 1 s | 1,211† (5.0), 177† (1.7), 172† (1.3) | 249† (2.1) | 150 |
| Two machines are cut from each other for 4 s | 2,505† (3.6), 1,480 (4.1), 887 (3.8) | | 400 |
| One is cut from both others, but not from the clients: Go | 545† (3.5), 468 (2.2), 455† (4.9) | 440 (3.8) | |
| A silent power loss: Go | 332† (2.0), 291 (1.2), 301 (3.8) | 249 (0.7) | 200 |
| That machine's return, 4.6 s later: Go | 148†, 113, 6,110 | 111 | 100 |
| Groups of five on five machines, one loses power: Go | 538 (5.6), 730† (5.2), 831† (5.5) | 220† (2.6) | 200 |
| Every node of the root leader's machine then restarts: Go | 4,673; 5,745†; 3,139† | 177† | 200 |

The generator's stall is the slowest claim of the whole run, so a burst of steal can exceed the fault's. The Go client's is that of the seconds from the event on. It never failed a claim.
In the first power loss it started 1.3 s behind its schedule.

Unselected servers, with a steal of 3.4 to 5.0, gave these on eabe8c2: a killed shard leader 304; cuts 579†, 1,751 and 1,046†; a power loss 426† and its return 4,019†; an isolated machine 1,894†,
where 32,485 of the generator's claims gave up. On 6d33cd1, a power loss gave 633† and its return 237† (3.4), an isolated machine 282 (4.2), and a cut 3,463† (4.6).

- **A cut is detected in two consecutive steps.** A follower logs the silence after 55 to 105 ms. But a gateway seeks another leader only after its echo timeout of 200 ms, and the leader then waits 225 ms, so
  handovers came after 425 to 670 ms. Each election took 20 to 40 ms. With four leaders to move, the backlog reached 1.5 million claims, and the oldest were refused and retried for another second.
- **A returning machine can overload the others.** In both slow returns, the catch-up lasted 5 to 6 s, and the stall began 2 s after the restart. In one, 68,121 of the generator's claims gave up. A leader does not
  pace the entries of a catch-up, which is the likely cause. In the other, balancing and the failover had put all four leaders on one machine.
- **Groups of five kept granting, but not at this rate under 5 cores of steal.** In the first run, both new leaders were elected within 0.1 s of the restart. The generator, with its timeout of 1 s, then
  retried 16, 41 and 37 million times in the three runs, and 0.07, 2.0 and 3.8 of its 42 million claims gave up. With half the steal, none did.
- The generator does not probe readiness, so its claims at an isolated gateway wait 1.9 s for `unavailable`.

### Ten minutes at 500,000/s

Twenty consecutive loads, as above, on the machines with the *most* steal. Every load was valid, and no claim failed.

| Commit | Mean steal of the worst server | Elections after a timeout | Handovers by balancing | p99 per load | Slowest claim |
|-|-|-|-|-|-|
| eabe8c2 | 2.4 | 0 | 3 | 57 to 205 | 397 |
| 6da95a7 | 1.4 | 0 | 0 | 58 to 156 | 396 |
| 6da95a7 | 2.3 | 0 | 7 | 59 to 562 | 1,501 |
| 6da95a7 | 2.7 | 0 | 1 | 67 to 269 | 472 |

On eabe8c2, a root whose commits took over 10 ms counted as idle at any load. 370bc9f corrects that.

## The check of the frozen source (88431ac)

The method is that of the previous check, but the Go client ran at 10,000/s, with the default garbage collector. The five servers were those of nine with the least mean steal
in the preceding 10 minutes (0.24 to 0.89 cores), and the best three ran the groups of three. **No history of the 29 runs violated a promise,** and the Go client failed no claim.
The steal in parentheses is the most of any server in half a second. The latest alarm took 325 ms.

| Case | Runs | Go client | Target |
|-|-|-|-|
| The whole `compact-on-sale`: granted p50/p99 | 34/63† (1.8), 35/74 (3.3), 22/37 (0.6) | | 50 |
| Its sold-out p99 | 41†, 63, 30 | | |
| The root leader is killed | 117 (2.3), 93 (2.4), 75.1 (1.5) | | 75 |
| A shard leader is killed | 179 (1.7), 514 (4.5), 269 (4.7) | | 75 |
| The root leader is stopped for 1 s | 160 (2.0), 194 (2.5), 170 (2.7) | | 150 |
| A shard leader is stopped for 1 s | 437 (2.5), 217 (2.7), 264 (2.5) | | 150 |
| 20 IOPS on the machine of two leaders | 867† (1.8), 769 (1.9), 755 (1.2) | 779†, 435, 442 | 400 |
| The same, but both leaders had already left it | 72 (2.1) | 77 | |
| Two machines are cut from each other for 4 s | 548 (2.7), 861 (1.9), 466 (2.0) | 486, 671, 438 | 400 |
| One is cut from both others | 493 (2.0) | 412 | |
| A silent power loss | Claims gave up (3.2); gave up† (3.2); 1,478 (2.5) | 499, 270†, 337 | 200 |
| That machine's return, 4.8 s later | | 6,243; 9,268†; 119 | 100 |
| Groups of five, one machine loses power | 383 (3.8), 254 (2.1), 238 (2.5) | 243, 231, 170 | 200 |
| Every node of the root leader's machine then restarts | | 246, 186, 235 | 200 |

The generator's stall covers the whole run, as `check --failed-gateways` reports it. With the failed gateways' claims, it was 1,252 to 1,389 with groups of five, and 2,198 for the isolated machine.
The second power loss came 0.2 s before the load by a scheduling error, so its 270 is no failover at peak.

**No target is met in all three runs.** A new leader took office 11 to 43 ms after a kill, 82 to 92 ms after a stop, and within 200 ms of a cut. The rest of a stall is the backlog, and in
the longer ones the retries of claims that got `unavailable` or `overloaded`. The slow disk is worse than the 431 to 469 of 554da29 on other machines; the two commits were not compared directly.

### A return can still overload a survivor

Two of three returns did, in spite of the [paced catch-up](catch-up.md). Of 36 million claims, the generator gave up 166,843 and 7.5 million. Both overloads lasted until the load ended.

| After the return | First run | Second run |
|-|-|-|
| The survivor with the root's and two shards' leaders: busy cores; steal | 3.6 to 4.2; 2.6 to 3.1 | 3.7 to 4.6; 2.3 to 3.3 |
| Its shard leaders' threads, each about 50% busy before | Up to 86% and 66% | Both up to 88% |
| Its gateway's thread, about 60% before | 36 to 56% | 34 to 58% |
| The other survivor: busy cores; steal | 2.6 to 3.2; 0.5 to 1.5 | 1.8 to 2.8; 0 to 1.5 |
| `shard_queue` near the p99, ms | 519 | 573 |

The queue was at those shard leaders, on a machine that had about one idle core. The slowest claims already took about 200 ms in each second before the return, against 106 to 180 in the good run, where the survivors
had two leaders each. In the second run, goodput began to fall within 0.6 s of the restart, before any new refusal, so the return is the trigger; the generator's 60 million retries then sustained the overload.
Balancing moved no leader until the load had ended, probably because it needs every replica to be healthy, and a follower that lags is not. No profile was taken.
