# The waits of a commit

## Problem

In [the tour at full size](where-the-time-goes.md#format-6), a commit took 5 to 9 ms, of which the round trip and the sync need 3. A claim passes ten pacers and four iterations of its shard leader's event loop.

## Options

One binary had a switch for each option. The tour ran twice with each on 56 machines, in the order of the table and then in reverse. Cells have both runs, in ms. The worst gateway machine had 29 to 61% steal time
and set the overall p99, so the table also has the p99 of the median machine. † marks a run whose generator missed its schedule, and the first run without an option was being profiled.

| Option | Granted p50 | p99 | p99 of the median machine | Commit of the keys | Of the block |
|-|-|-|-|-|-|
| None | 59, 49 | 105, 119 | 102, 70 | 8.1, 6.4 | 10.2, 8.3 |
| Rounds 12% slower than the links' pacers, so that no later pacer waits | 55, 51 | 104, 118 | 80, 70 | 6.5, 7.0 | 8.3, 8.4 |
| Raft frames before the answers to the combiners | 51, 69† | 82, 154† | 73, 130† | 5.6, 7.4† | 7.4, 9.3† |
| A thread for the sends to the combiners | 52, 46 | 113, 103 | 83, 67 | 6.6, 5.9 | 8.2, 7.5 |
| No wait for the block's commit (unsafe; a bound) | 42, 41† | 91, 111† | 59, 60† | 4.6, 4.6† | |
| Replicas poll for 0.5 ms before they sleep | 50†, 45† | 147†, 142† | 78†, 73† | 6.3†, 5.6† | 7.9†, 7.0† |
| Half the interval on the Raft links, which would exceed their message budget | 50, 45 | 105, 91 | 74, 68 | 5.8, 6.2 | 7.9, 7.9 |

The order of frames ran twice more, with cheaper shards: the two commits took 5.8 and 7.6, then 4.4 and 6.2 ms with it, and 5.7 and 7.6, then 4.4 and 6.4 ms without.

## Decision

**None is kept.** The five small options gain less than 1 ms per commit, which is within the difference between two runs. Polling also takes the leaders from 80 to 97% of a core.

Our guess that sends dominate a leader was wrong: the kernel had 27% of a shard leader's samples, and a third of that was page faults. The rest was the leader's own work per claim, and
[reducing that](shard-data-path.md) shortened the two commits to 4.4 and 6.2 ms.

Without the block's commit the p50 falls by about 16%, and so does the median machine's p99. The safe form only overlaps that commit with the cut's, and so gains at most the shorter of the two,
about 10%. It needs a root that assigns blocks before their commit and recomputes them after a restart. That is not built.

## Page faults

Zeroing new pages took 8% of the shard leader's samples and 8% of the root leader's, because the first write to a page also faults in the hypervisor. A replica's heap grows by its whole reserve at once, so
another thread now populates each growth. The root's reserve is 8 MiB instead of 2. In the next profiles, the root leader's loop had 2% in page faults, and the shard leaders' under 1%. Its gain in latency was not measured by itself.

## Late alarms with 10,000 sales

When 10,000 sales sold out within 2 s, 463 of 8 million alarms came later than 2 s, and the printed ones were at a gateway of the last combiner. A parent sends 4,096 records of long directory updates per flush, and
always started with its first child. The first children thus used up every flush for as long as the changes lasted. They now take turns.

That alone made it worse: on slower machines, 1.55 million alarms were late, at every gateway. The root's flushes were about 25 ms apart, so 4,096 records each were a quarter of what 40 combiners needed,
and before, the first children had mostly got short updates, which have no limit. The limit now grows with the time between two flushes. A record still costs the root about 0.6 µs per child, mostly for copying it
and its allocations, and is about 150 bytes where the change of its state would need a few dozen.
