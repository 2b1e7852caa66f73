# One batch clock instead of rounds or intervals

All figures are the p99 of granted claims in ms: 800 gateways and 3 million grants/s for about 2 s on one 32-vCPU virtual machine, three
runs each. Figures compare only within a table. Where the host withheld over 1% of the CPU time, p99 rose by half or more.

## Problem

Rounds ([rounds.md](rounds.md)) made a claim wait for the slowest of 50 gateways and 4 shards, which was 63% of the tail. Intervals
woke a gateway several times per interval and collapsed on a crowded host. The plan had to choose, and a wrong choice was fatal.

## Design

Only the upward direction is paced. A parent answers a batch with one frame as soon as it is complete, and the child sends its next
batch from that wakeup if half an interval has passed, or from a timer after one and a half. No combiner waits for a gateway. The
interval is the largest of the granted one, 12 times a wakeup's wait for a core, and a quarter of the round trip.

## It first made things far worse

| Version | p99 |
|-|-|
| 0.1.0 | 65, 57, 48 |
| The clock, with the interval at a third of the round trip | 569, 1,215, 377 |
| At two thirds | 259, 1,676, 222 |
| Twice the granted interval, no adaptation | 1,241, 1,731, 370 |
| With 6 shards | 1,268, 1,123, 646 |

We guessed that frames saturated the leaders. Cheaper frames and claims ([frame-cost.md](frame-cost.md), [shard-cpu.md](shard-cpu.md))
gave 855, 258, 133 at a third and 183, 203, 73 at two thirds. The trace then showed one leader with 60 to 90 ms of backlog while it used
0.7 cores. The cause was the scheduler: see [core-placement.md](core-placement.md). Rounds had hidden it, because gateways slept while
the leaders worked.

## Variants, with the cores divided

The host was contended in this series, so the steal time in percent follows each figure.

| Variant | p99 |
|-|-|
| As described, with a factor of 4 instead of 12 | 172 (5.7), 48 (1.1), 41 (0.9) |
| The timer after 1.1 intervals, answers accepted after 0.7 | 118 (4.9), 138 (2.3), 56 (0.7); gateways use 12 cores instead of 10.6 |
| 20 combiners, so an interval of 6.5 instead of 8.5 ms | 69 (0.9), 67 (2.1), 67 (2.1); gateways use 12 cores |
| Combiners at 1.7 times their granted interval | 62 (2.1), 51 (1.9), 36 (0.3) |
| 3 shards | 54 (0.6), 34 (0.0), 30 (0.1). Not adopted: leaders at 0.9 cores cannot drain a failover's backlog |

With 4 connections per gateway and a write every 2 ms the generator takes 12 cores, and the machine is full. Steal was under 0.4%.

| Factor on the wait; batches per round trip | p99 |
|-|-|
| 12; 2 | 673, 173, 126 |
| 30; 1, and gateways on 40% of the cores | 157, 97, 102 |

Longer intervals win there, but at two or three batches per round trip the simulator's `excess` mode took too long to return to normal
latency (94 to 127 ms against 9 to 11). So did a moving average of the round trip that fell as slowly as it rose. The product uses four.

## Writing before reading

A read that drains two small segments makes the kernel send an acknowledgement of its own. A gateway now writes the replies of a wakeup first,
and they carry it. Their receipts also leave with that wakeup's batch instead of the next. Steal in percent follows each figure.

| Scenario | Reading first | Writing first |
|-|-|-|
| `on-sale-peak` | 89 (4.4), 46 (1.0) | 50 (3.7), 30 (0.2) |
| `busy-clients-peak` | 504 (0.4) | 391 (0.3) |

The steal differs within the first two pairs, so they overstate the gain. In a model of 800 echo servers it saved 12% of their CPU time.

The first version wrote before it had collected the clients' events. It so acknowledged 3% of the seats of clients that had closed since the
previous wakeup, against 0.1% before, and those were missing from the gaps. Hangups are now delivered before the writes.

## No gain

The generator was off the leaders' cores, which alone took `busy-clients-peak` from 733 to 177. Runs with over 3% steal are left out.

| Variant | `on-sale-peak` | `busy-clients-peak` († generator late) |
|-|-|-|
| None | 31 (0.1), 42 (2.2), 29 (0.1) | 167† (2.3), 208† (1.0) |
| Gateways at nice 0 | 41 (0.7) | 130† (1.5) |
| The mean wait for a core rises within 25 ms and falls within 200 | 47 (0.6) | 125 (0.4) |
| The smaller of two samples of that wait, rising within 25 to 40 ms | 29 (0.1), 68 (0.5) | 232† (0.7) |
| A factor of 4 on that wait | 35 (0.3), 113† (1.1) | |
| No client reads at a wakeup that cannot start a batch | 53 (0.0) | 249† (2.1) |
| A fixed interval of 19 ms, gateways at nice 0, the generator on 20 cores | | 79† (2.5) |
| 11 cores for the generator alone; also a factor of 24 and 1.5 batches per round trip | | 92 (1.7), with the faster rise; 76† (0.6) |

Pacing the reads of sold-out claims by the wait for a core saved about 3 of the gateways' 14.5 cores under busy clients, but their p99
rose from 641 to 894. None of these was kept. With busy clients the machine is full before the product does anything: 800 echo servers
and the generator take 26 of its 32 cores at that write rate ([load-generator.md](load-generator.md)).

## What remains

At the median a claim spends about 8 ms before its gateway reads it or after it answers (the generator's 4 ms flush, and half of an 8.5 ms
interval), 5 ms in two quorum writes and 6 ms on links and in combiners. The interval is what the message limit allows 50 gateways per
combiner. A shorter one needs more combiners and more wakeups at about 100 µs each, and the machine has no cores for them.

## The granted interval alone

The terms for CPU wait and round trip are gone, and the shortest interval is 1.5 ms instead of 0.5. With an address per node and busy clients,
no rule for the interval helped. One run each, on a machine whose disk was busy:

| Rule | p99 |
|-|-|
| 12 times the wait for a core, or a quarter of the round trip | 274 |
| The granted interval, and no batch before the parent's echo | 612. A combiner echoes promptly although the leader lacks a core |
| A fixed 25 ms | 395. The gateways still used 12.7 cores, and each link took 11 to 13 ms |

The cost is in the wakeups that clients and combiners cause, not in the batches. The round-trip term also added up to 37 ms at each level
between distant zones.
