# A writer thread, and the third round of the shard leader's CPU time

## Problem

A shard is one thread, and in the [tour at full size](where-the-time-goes.md) its leader was 83 to 97% busy on a machine that was 57% idle. The aim was half of the event loop's time per claim.
**It was not reached: with the limit per customer, the time fell by a third.**

Two loads on one shard were profiled with call graphs, on a busy machine without hardware counters. *Grants* has 400,000 claims/s over 1,000 sales with the limit, each confirmed. *The tour's shape*
has 500,000 attempts/s from 40 children and a sixth of the tour's seats, so most claims are refused.

| % of the leader's event loop | Grants | The tour's shape |
|-|-|-|
| Encoding Raft frames; packing, encrypting and sending all frames | 16 | 21 |
| Receiving, decrypting and unpacking | 6 | 5 |
| Admitting claims, without the next row | 7 | 7 |
| Checking each customer before its claim is logged | 7 | 4 |
| Looking confirmations up | 8 | 3 |
| Applying entries | 37 | 16 |
| The rest: mostly the work of each iteration, which shrinks under more load | 19 | 44 |

## Decisions

**Only the output moves to another thread.** `FrameWriter` takes a connection's frames while the loop is at least half busy, and returns them to the loop if the socket blocks. It ends below a quarter, or
once the two threads wait for a core for a quarter of the loop's running time. A low load and a machine without a free core therefore run as before. A Raft frame of 8 KiB or more is a `DeferredFrame`, which
shares the log's entries, so the loop does not copy them. The protocol code is unchanged, and the simulator encodes such a frame at once.

| Alternative, none of them built | Why not |
|-|-|
| The whole transport on another thread | Every timeout relies on reading the input that has arrived before it concludes that a peer is silent. Receiving is 5 to 6%, and a low load would get two more wakeups per frame |
| Only `send` on another thread | It leaves the 9% of encoding, packing and encrypting. [An earlier form](commit-waits.md) also covered only the combiners' connections, and gained nothing measurable |
| Lending the whole connection to the thread | A busy loop reads the same connections directly after it has queued their frames, and would wait for each write. Only the sending key is shared instead |
| Applying on a second thread | See [shard-data-path](shard-data-path.md) |

**A customer is looked up once.** The leader had hashed each tag twice and probed the table five times. Applying the claim decides the limit, so the leader now checks 10,000 claims/s beforehand, and 32 more
for each that it refuses. A flood is thus still refused without a write, and a rare refusal costs a commit. A claim that apply has refused is always checked the second time, or it could be logged without end.

## Measurements

One shard with real processes, on a 32-core AMD EPYC that ran nothing else. The builds alternated, with 10 gateways and 2 s of load. Cells are the goodput in million claims/s, with the offered rate in
brackets, and every history passed `check`. *After* also has the change journal and the other changes of format 7.

| | Before | After | Ratio of the medians | The aim |
|-|-|-|-|-|
| 1,000 sales with holds and the limit (1.1) | 0.58, 0.66, 0.67 | 1.00, 0.98, 0.74 | 1.48 | 2 |
| 1,000 sales with holds (1.5) | 0.89, 0.88, 0.86 | 1.24, 1.13, 1.14 | 1.29 | 1.6 million |
| 10,000 sales with holds (1.0) | 0.58, 0.52, 0.61 | 0.72, 0.67, 0.61 | 1.15; 1.7 times the cost of 1,000 | 1.3 times that cost |
| One sale with holds (2.3) | 1.36, 1.50, 1.32 | 1.91, 2.21, 1.91 | 1.41 | 2.1 million |
| One sale (5.0) | 3.49, 2.86, 2.72 | 4.56, 5.02, 4.35 | 1.59 | 4.8 million |
| The tour's shape at 1 million/s: granted p99, ms | 69, 82, 100 | 44, 57, 43 | 0.54 | |
| Its leader's event loop, % | 86, 88, 89 | 72, 77, 72 | 0.82 | |
| 1,000 claims/s: granted p50, ms | 3.4, 3.3, 3.6 | 3.5, 5.2, 3.4 | 1.04 | 1 |

No aim is met by the median. Refusals cost goodput, so the ratios overstate the gain in CPU time where the earlier build was overloaded further. On separate machines, the leaders of the tour with 8 shards were 68% busy instead of 79.

The steps were timed in two groups. The last column is each one's share of the profile before it, which bounds its own gain.

| Group | Change | % of the loop |
|-|-|-|
| 1 | The writer thread | 14 to 20 |
| 1 | One lookup per customer | 8 |
| 1 | The block pool's free parts in a hash set and a heap instead of `std::set` | 2 to 4, while the ledgers are small |
| 2 | `DeferredFrame` | 3, by calculation |
| 2 | A prefetch of the next bucket if a key's own is full | 4 with one sale |
| 2 | Checking a key's characters 16 at a time | 2 |
| Later | Two store-forwarding stalls, and four cache lines without a prefetch | 3 |
| After the table above | The timers' due times in a heap with lazy deletion instead of `std::set` | 5 with 10,000 sales on separate machines; its gain is not measured |
| After the table above | Prefetch passes for the busy sales, the watched sales and a refusal's lengths | 4 or more there; their gain is not measured |

| Million claims/s | Without the group | With it |
|-|-|-|
| Group 1, with the limit | 0.75, 0.69, 0.51† | 0.87, 0.75†, 0.67† |
| Group 1, one sale | 3.57, 3.46, 2.33† | 3.97, 3.33†, 2.97† |
| Group 2, with the limit | 0.88, 0.98, 0.77 | 0.95, 0.91, 0.82 |
| Group 2, one sale | 4.52, 4.36, 4.11 | 4.97, 4.51, 4.75 |

† marks a run whose cores waited 19 to 52 s for their host. Group 2's gain with the limit is within the noise.

## What stands in the way

A saturated leader still needs 1 µs per claim with the limit, and **a follower needs 0.55**, although it only receives, hashes and applies. Half of the leader's time is thus the replicated state itself,
in which a claim, its block, its receipt and its confirmation touch about ten arrays of their sale, one commit apart. Halving it needs either one layout for all sales
in log order, which changes deletion, export and the snapshot, or sales that are applied in parallel, which the tour's one table of customers prevents.

With 10,000 sales, a fifth of the loop is per sale: the timers and the streams of returns, the memory measurement every 100 ms, and the delivery barriers.

Not tried: one block operation per cut, receipts as ranges and one service clock, whose shares are in [shard-data-path](shard-data-path.md); the restart; and io_uring for the log.

## A bug

The blocks between two `AdvanceTimers` share a timer, whose holds expire in ledger order. After the root's clock had gone back, a block's later `expires_at` delayed the holds behind it. The leader now logs a block
that was granted before its predecessor as an `AddTimedBlock`. Changing apply instead would have changed the expiries of stored logs. `BlockThatWasGrantedBeforeItsPredecessorHasItsOwnTimer` tests it.
