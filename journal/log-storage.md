# Log storage

## Problem

A claim waits for two quorum writes, so the latency of one write and sync is on the critical path twice. In the full
on-sale 27 replicas share one disk; each syncs about 670 times a second, and a shard replica writes about 19 MB/s. The
store must also turn any damage into an earlier valid state, because that is all the restart rule can repair.

All figures are from one 32-core AMD EPYC virtual machine with ext4 (no journal) on a virtio disk, while other jobs were
running. The load average is given with each table. **Only the first table had a nearly idle machine; the others
are provisional.** Latency is open loop, from an entry's scheduled time to the end of its sync.

## How to get space for a write

`log_sync_experiment DIR 27 28 ALLOCATION MODE`: 27 writers, 28 KiB each every 1.5 ms, for 2.1 s. p50 / p99 in ms, two
runs, load average about 4. Other jobs probably disturbed the end of the second run (the right columns).

| Allocation | `O_DIRECT`, `fdatasync` | Buffered, `fdatasync` | `O_DIRECT`, `O_DSYNC` |
|-|-|-|-|
| Growing file | 3.05 / 6.85; 2.31 / 4.33 | 2.49 / 9.12; 4.38 / 14.53 | 1.19 / 7.16; 3.37 / 9.45 |
| `fallocate` | 2.56 / 6.97; 1.09 / 75.47 | 2.14 / 7.82; 3.94 / 13.59 | 0.98 / 5.37; 3.69 / 11.11 |
| Zero-filled during the run, evenly | 1.31 / 3.83; 1.52 / 5.15 | 0.92 / 3.47; 2.79 / 9.14 | 0.69 / 2.38; 2.27 / 5.98 |
| Written before the run | 0.54 / 1.26; 0.44 / 1.05 | 0.52 / 1.38; 0.71 / 1.65 | 0.37 / 0.97; 0.62 / 3.29 |

- `fallocate` alone gains nothing: the first write to an extent still changes metadata.
- Space written earlier is about 5 times faster than a growing file. Filling at the same time gives back much of that.
  So an idle store prewrites a reserve of 32 MiB, at under 4 MiB/s. An on-sale of 2 million seats writes about 12 MB per
  shard replica and fits into it. The first segment is 1 MiB, so a short-lived test cluster starts at once and stays small.
- Segment reuse would give the last row for ever, but it was not built: a shard's log is as large as its state, so it
  is not compacted while a sale grows, which is exactly when the write rate is high. Reuse would also make stale
  records look like damage.
- The three modes cannot be told apart here. Three more pairs at load 55 to 70 gave p99 13.7, 12.1 and 19.8 ms with
  `fdatasync`, and 10.3, 17.0 and 8.5 ms with `O_DSYNC`. The store uses `O_DIRECT` with `fdatasync`, for reasons other than
  latency: the log does not fill the page cache, and a failed sync cannot leave clean pages that a restart would
  read as if they were on disk. `O_DSYNC` deserves another comparison on a quiet machine, or on a disk with FUA.

## Zero-filling must yield

The first version filled at full speed whenever less than 16 MiB was left. That was a wrong guess: on a new store the
segment sizes double, so a burst set off up to twice its own volume of zeros and saturated the disk. Now each 256 KiB
fill is followed by a pause of K times its duration. On a congested disk the filler falls behind, and the writer extends
its current segment instead of waiting.

`log_store_experiment DIR 27 28 COUNT 1 0`, stores 1 s old, p50 / p99 in ms, two runs, load average 52 to 60:

| K | Burst of 0.67 s (450 entries) | 4.5 s (3,000 entries) |
|-|-|-|
| 0 | 30.3 / 76.9; 28.8 / 89.7 | 3.8 / 40.8; 6.5 / 71.8 |
| 8 | 5.1 / 15.5; 5.0 / 16.9 | 4.6 / 14.1; 4.4 / 13.7 |
| **24** | 4.5 / 16.9; 3.3 / 13.4 | 3.5 / 9.7; 3.7 / 15.8 |
| No filling under load | 3.4 / 9.7; 2.5 / 6.0 | 3.5 / 10.5; 3.7 / 12.1 |

Not filling at all is as good or better on this congested disk, while even filling was better on the quiet one. K = 24
approaches the former under congestion and still keeps up with a single busy log. With the reserve complete (stores 10 s
old, K = 0, which the burst does not reach) the burst took 1.8 / 7.9 and 1.4 / 7.6 ms at load 55.

Six later runs of the final code, at load 18 to 91, show mostly the other jobs. p99 in ms:

| Case | Runs |
|-|-|
| Burst with the reserve | 7.6, 63, 30, 11, 20, 19 |
| 4.5 s without it | 120, 81, 24, 28, 19, 48 |
| The same beside a 600 MiB compaction | 252, 36, 50, 23, 25, 22 |
| For comparison, plain writes into prewritten files | 14, 12, 20, 27, 20, not run |

The cost of a compaction to other logs is therefore not yet known. It writes 1 MiB at a time and then pauses for as long
as that took.

One store alone at 71 MB/s (K = 0, load 55): p50 0.65 ms, p99 2.66 ms.

## Replay

Reading and verifying, from the disk, without the state machine's own work, at load 20 to 91: 601 MB of log in 0.94 s; a
629 MB snapshot plus 57 to 86 MB of log in 1.4 to 2.2 s (eight runs). The snapshot was then read twice;
[restart-time.md](restart-time.md) has the later changes.

## Format choices

- **One block-aligned record per group commit.** Packing records would rewrite the last sector, and a power loss could
  then tear an acknowledged record. The price is 2 KiB of padding per sync on average.
- **Writes of one group are merged** into their combined effect. A record is then all or nothing, and each entry that is
  still valid belongs to exactly one record.
- **A snapshot names the record at which replay starts.** Dropping entries by index is not enough: after writing 5 to
  10, replacing 7 to 8 and compacting at 8, it would bring back 9 and 10.
- **Chained checksums and record numbers** replace segment headers. A segment gets its final name when it is prepared,
  so switching segments needs no rename and no directory sync on the writer's thread.
- **The chain starts from the identity,** which lets a node prove that records are its own when the identity file is damaged.

## Tests

A property test records what a power loss could leave after every sync, and requires each such directory to replay to
the state before or after the running step. Neither it nor the damage tests found a bug in the first version. To check
the tests, seven statements were removed one at a time: four syncs, the skipped record number, the guard against an
obsolete compaction, and the truncation at startup. Five failed a test and one made a test hang. Removing the truncation
went unnoticed, so `DiscardedRecordIsRemovedFromItsSegment` was added.

## Fewer bytes per claim

At 3 million grants/s, 12 shard replicas wrote 700 to 850 MB/s to one disk, of which 450 MB/s was log data. The table
has the bytes that all processes of a benchmark wrote, divided by its seats: 16 gateways, 4 shards, 30 million seats
in 10 s, counting only the runs that sold them all.

| Version | Bytes per seat |
|-|-|
| Before | 228, 236, 227, 214 |
| A claim omits the sale id and quantity of the previous claim: 38 bytes instead of 48 | 203, 174, 208, 204, 187 |
| Also no zero-filling while the log grows faster than 16 MiB/s | 138, 141, 139 |

The floor for three copies of a 36-byte key is 108. The rest is the tag and length, receipts, padding, the root's
log and the initial reserve.

**The effect on a cluster's latency is not known.** Other jobs kept the load average between 15 and 70, and the p99 of
one version ranged from 56 ms to seconds. The store alone, with `log_store_experiment DIR 12 44 4000 1 0`, alternately,
at load 48 to 92:

| | Bytes written per entry byte | p99 in ms |
|-|-|-|
| Zero-filling with K = 24 | 1.47, 1.73, 1.69, 1.65 | 51.8, 20.4, 4.5, 10.8 |
| `fallocate` only above 16 MiB/s | 1.12, 1.12, 1.13, 1.12 | 15.5, 6.4, 1.3, 6.9 |

K = 24 had not been enough, because a fill is fast even on a disk whose syncs are queueing.

"`fallocate` alone gains nothing" above was wrong. Block requests per sync, counted with the `block_bio_queue`
tracepoint for one writer of 44 KiB every 1.5 ms:

| Space | Data | Metadata | Flush |
|-|-|-|-|
| Growing file | 1 | 1.9 | 1 |
| `fallocate` | 1 | 1 | 1 |
| Prewritten | 1 | 0.45 | 1 |

Prewritten space still writes the inode whenever its modification time has changed, so a writer that syncs once per
round gains little from it on this ext4, which has no journal. A file system with a journal should gain more, and was
not measured. That is why a slower log, such as a shard's planned 10 MB/s on its own disk, still gets zero-filled
segments.

The record buffer is now on a huge page, for the reason in [restart-time.md](restart-time.md). With
`log_store_experiment DIR 12 64 1500 1 0`, alternately, at load 88 to 97, p50 / p99 in ms:

| 4 KiB pages | Huge page |
|-|-|
| 6.9 / 135; 6.7 / 88; 13.1 / 40 | 5.0 / 17; 4.9 / 21; 4.3 / 43 |

Not changed:

- `O_DSYNC` issues the same requests as `fdatasync` (4,206 each in allocated space), because the disk has no FUA.
- Padding averages 2 KiB per record, about 1% of a 150 KB round.
- Segment reuse still has nothing to reuse while a sale grows.
