# Waking on a timer where cores are contended

All figures are from a 32-core AMD EPYC virtual machine with 800 gateways, 16 combiners and 4 shards at 3 million attempts/s, with one generator for all
versions. Latencies are the p99 of granted claims in ms, one value per run. Most variants were selected by an environment variable in one binary and ran once.
† marks a run with over 3% steal time. The generator missed its schedule in most runs with busy clients and no pacing, which makes those runs invalid.

## Problem

With an address per node and busy clients (`own-addresses`), 0.2.0 had a p99 of 327 to 715† and refused up to 1.4 million attempts. Four mechanisms depended on
a shared host name or a shared machine. Each was turned off alone, with one address:

| Turned off | Granted | Sold out |
|-|-|-|
| Nothing | 160† | 414 |
| **Core placement** | **702** | 1,088 |
| The gateways' low priority | 140 | 78 |
| Unix sockets | 156 | 152 |
| The shared filter | 231 | 1,015 |

Without placement the busiest shard leader ran for 0.2 to 0.3 of the time and waited in a run queue for 0.6 to 0.7, and each combiner ran for 0.13 and waited for 0.55,
while 10 to 30% of the machine was idle. The leader's rate then fell below its load. Our reading, not verified in the kernel: on a busy machine Linux runs a woken
task on its waker's core or its previous one, so a leader's wakeups pull combiners onto its core, and theirs pull gateways.

## Options, with own addresses and busy clients

| Option | p99 |
|-|-|
| None | 327, 433 |
| A trailing follower; no frame packing; no filter | 646; 402; 306 |
| Gateways at `SCHED_BATCH`; at nice 10 too | 397; 430 |
| Time slices of 20 ms for all; 50 ms for gateways and 0.2 ms for the rest | 337; 497 |
| 8 shards | 519 |
| One batch per round trip; a fixed batch interval of 20 ms; of 35 ms | 212; 202; 238 |
| Gateways wake only on a timer, every 10 ms | 489 |
| The same, and combiners every 3 ms | 336 |
| Every 16 and 4 ms, and replicas every 1 ms | 124 |
| **Every 24 and 4 ms** | **66** |

Longer batches alone fail because answers, echoes and clients still wake the gateway. On the timer, gateways took 7.9 cores instead of 11.1, and after the sell-out 7.6 instead of 15.2.

## Choosing the interval

With one connection per gateway the best fixed interval is about 8 ms (48, against 91 to 253 without), and with placement it is 0. So it must adapt, within the first tenth of a second.

| Signal, always limited by the node's own wait for a core | Busy clients | One connection | One connection under `up` |
|-|-|-|-|
| The age of the oldest claim | 99, 240† | 49, 52 | 48, 57 |
| The peak of the leader's wait | 101†, 169, 197† | 59, 62, 63 | 53, 73 |
| **The integral of the leader's wait** | 78 | 56 | |
| No pacing | 327, 433 | 91, 253 | 27 |

- A claim's age includes the gateway's own wait and every slow sync, so it cannot tell a starved leader from a hiccup.
- A leader on reserved cores also waits at times, for its followers. No threshold separated that from starvation, so `up` tells the gateways with `--separate-cores`.
- The leader's wait alone would delay gateways on other machines for nothing, and the own wait alone those that share a machine only with their clients.

| Longest interval of gateways and combiners, in granted ones; the leader's normal wait | Busy clients | One connection | `own-addresses-failovers` |
|-|-|-|-|
| 4 and 4; 20% | 80, 104, 170† | 55, 64 | |
| 3 and 2; 20% | 93 | 55 | |
| 4 and 2; 30% | 76 | 51 | |
| 6 and 4; 20% | | | 120, faults included; no refusal |
| 0.1.0 | 493, 513†, 702 | 43, 48, 48 | |

| Combiners | Gateways, up to 6 intervals | Busy clients | One connection |
|-|-|-|-|
| From 30%, rising in 40 ms, to 3 intervals | From 30%, in 40 ms | 97 | 65†, 83 |
| From 10%, in 15 ms, to 2 | From 45%, in 40 ms | 88 | 52, 55† |
| **The same** | **From 30%, in 120 ms** | 104 | 49, 48 |
| The same | Not paced | | 53 |
| 0.1.0, in the same series | | | 41, 44 |

With the earlier peak signal and a limit of 4, lasting grants had a p99 of 483.

With one connection per gateway the p99 was then still above 0.1.0's. At 17 to 24% steal it was better (129, 143 and 200, against 270), but busy clients then overload the
machine with or without pacing (420 to 595), as they do on 22 cores (460, 496 and 937).

## Batches first

The trace showed why: a gateway on a timer also leaves its answers unread, so `gateway_link` took 9 to 12 ms at the median instead of 2. We had dismissed longer batches
after trying them with busy clients only. Fixed intervals, two runs each; the granted intervals are about 8.5 ms for gateways and 2 ms for combiners:

| Gateways | Combiners' timer | One connection | Busy clients |
|-|-|-|-|
| 0.1.0 | | 64, 42 | |
| The adaptive timer | Adaptive | 56, 45 | 315, 99 |
| Not paced | 1 ms | 72, 49 | |
| A timer of 9 ms; 16; 18; 24 | 1 ms | 42, 40; 51, 40; -; - | -; -; 416, 214; 121, 77 |
| Batches at 1.4 intervals; **1.7**; 2.5; 4 | 1 ms | 40, 30; **34, 35**; -; - | -; -; 550, 322; 323, 189 |
| Batches at 1.7 intervals | None; 2 ms | 51, 35; 42, 41 | |

So a gateway's interval now applies to its batches up to 2.2 granted ones, and to all its wakeups beyond. Both roles start at a leader's wait of 10%, with 1.5 intervals and
half of one, and go further above 30%. That gave 37 and 40 against 0.1.0's 64 and 71, and with busy clients 90 to 117 against 86 and 89 before. Going further only above 50% gave 36 and 34, but 112 and 105.

Under `up`, the first 50 ms of a sale had a p99 of 52 to 62, and 41 to 44 without pacing. The first sample after an idle period had the full weight, although it held a single wakeup.
A rise now has at most the weight of one sample interval, which gave 37 to 45 in the runs with under 0.3% steal time.

## Placement

A node used to pin itself while it led. `up` cannot know the leader, so it reserves two cores per shard.

| Placement, without pacing | One connection | Busy clients, gateways at nice 0 |
|-|-|-|
| A core for each leader | 30 | 112 |
| Only the gateways confined | 29 | 241 |
| Six cores for all shards | 32 | 108 |
| **Two cores for each shard** | 29 | 76 |

With pacing and busy clients, gateways at nice 10 gave 154 and 196, and at nice 0 gave 110 and 75. They keep their priority where the shards have their own cores.

The shards now share those cores. With a leader killed and restarted, the stall was 752† and 104† ms on two cores per shard, and 124† and 115† on the shared eight. `on-sale-peak` gave 37 and 43.
