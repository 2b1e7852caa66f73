# The slowest disks that serve claims

## Problem

0.4.0 served claims when a shard's syncs took 800 ms. Since [a block is logged before its reply](bug-root-rollback-repeats-numbers.md), they fail from about 470 ms.

## Measurement

One shard served 27 claims/s on a busy machine, and a preloaded library delayed every `fdatasync`. Cells are the failed claims of 120, and the range of the others' latency in s.

| Syncs of the shard; of the root, ms | Today | The prototype below |
|-|-|-|
| 400; 0 | 0; 1.23 to 1.66 | 0; 0.82 to 1.23 |
| 450; 0 | 0; 1.36 to 1.81 | |
| 500; 0 | 25; 1.50 to 1.89 | 0; 1.03 to 1.54 |
| 600; 0 | 100; 1.80 to 1.90 | 0; 1.22 to 1.83 |
| 800; 0 | 120 | 95; 1.63 to 1.90 |
| 300; 300 | 0; 1.21 to 1.51 | 0; 1.03 to 1.69 |
| 400; 400 | 33; 1.61 to 1.90 | 48; 1.65 to 1.90 |

With syncs of length S, a claim takes 3 S to 4 S: the rest of the running sync, its key's sync, the one that has just begun when its block arrives, and its block's. Nothing refuses it early; it reaches the deadline of 1.9 s.

## Why 800 ms cannot be restored

A key must be durable before the root counts it, and its block before the reply, or a restored root repeats numbers. The shard's disk therefore needs two syncs in series, and a claim that arrives during a sync waits for that one too.
The worst case is 3 S, so no schedule serves every claim above 633 ms. 0.4.0 had one sync, and so 2 S. If the root's disks are as slow, three syncs alone take 2.4 s.

| Option | Outcome |
|-|-|
| The leader keeps one write in flight, and waits 15 ms after a commit for its blocks (the prototype) | It reaches the bound, but is slower when the root's disks are slow too, and would stop the writes by which a leader compares its disk with its followers'. Not adopted: `status` already fails at 300 ms |
| Concurrent syncs | Not built. They would give 2 S where a delay is latency and not a queue, but a crash could then tear several records, which replay must treat as corruption |
| Reply before the block is logged | It weakens the guarantee above |
| A deadline that follows the disk | It breaks the reply's bound of 2 s |
