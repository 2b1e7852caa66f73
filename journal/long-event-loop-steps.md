# Steps of an event loop that grew with the data

## Problem

While a step runs, its node serves nobody, and a leader sends no heartbeat: followers of a loaded leader campaign after 50 ms. We searched `protocol` and `server` for loops over sales, names or keys, and
ran one small cluster through the operations below, with `tallytree_event_batch_duration_seconds` as the measure. All nodes shared three cores.

## What grew without a useful bound

| Step | Before | After | Change |
|-|-|-|-|
| A root replica's snapshot with 1,000,000 names, which every deletion schedules | 612 to 675 ms; 125 MB | 0.3 ms; 34 MB | The snapshot shares the chunks of the `TombstoneList` instead of encoding a record for each name |
| The slowest deletion up to 1,000,000 names, which rehashes their set | 420 ms | 3 ms | `PartitionedSet`, with 61 tables. Shards use it for the deleted ids |
| Deleting 18 million keys, or replacing them by a snapshot | Up to 16 ms | On another thread | `ShardState::take_discarded_ledgers` |

The first two rows are a thread's CPU time in three runs of `RootData` alone. The third is one run, in which the slowest claim took 63 ms before and 79 ms after: three replicas returned
their memory to the system on the same three cores. A stall of 200 ms that 0.5.0 had shown did not occur, so that gain is not shown.

Caching each tombstone's stored record would have needed no change of the format, but 125 MB more in each root replica.

## What still grows, up to the limit of 10,000 sales

| Step with 10,000 sales with holds | Longest iteration, by the histogram's bucket |
|-|-|
| A list of the sales; a gateway's first directory | 16 ms |
| The first live feed; a root's snapshot; a new leader of the root or a shard | 8 ms |
| `status` and metrics | 4 ms |

A gateway runs one such list per iteration. Splitting these steps would need a consistent view across iterations, for less than a third of the shortest timeout, so they stay whole.
A root replica that installs a snapshot frees its old state in one step too: 4,000 chunks and at most 10,000 sales. A shard's snapshot takes one step per 64 KiB of its state. Neither was timed.
