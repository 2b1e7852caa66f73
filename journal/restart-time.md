# Restart time

## Problem

With 100 million seats stored, a replica must restart within 10 s and use at most 80 bytes per 36-byte key.
`bench/large_ledger/run` measures that on 4 shards, so each replica holds 25 million keys: from the start of the
process, after SIGKILL and with none of its files in the page cache, until `/readyz` answers 200.

All figures are from a 32-core AMD EPYC virtual machine with one disk, on 22 of its cores, **while other jobs ran**.
They are provisional.

| Seconds | Before | Direct reads into 4 KiB pages, load 28; load 64 to 77 | Final, load 47 to 86 |
|-|-|-|-|
| A follower, idle | 5.0, 5.1, 5.8, 5.6 | 3.9; 4.1 | 3.4 |
| All 35 nodes at once | 6.8, 7.3, 7.1, 7.6 | 8.5; 11.1 | 5.5, 5.4 |
| A follower under load | 21.4 | 5.6; 8.0 | 7.0 |
| A leader under load | Not run | 8.3 with 136 million seats; 8.9 with 114 million | Not run |
| Most resident bytes per key afterwards | 108 | 67; 68 | 67 |

The load was 2.5 million claims/s, or 3 million at load 28. In the first column it ended before the follower was ready.

## The replay was not the main fault

Under load the follower replayed its log in under 7 s, and then needed a snapshot: 10.8 s to receive it and 3.6 s to
store it. The leader kept only 16 MiB of entries, half a second, for a follower whose connection had closed.

| Change | Effect |
|-|-|
| The leader retains entries for 15 s after a follower's last reply, or after its own election | No snapshot. From the end of the replay to ready: 14.6 s before, 2.1 and 1.5 s after |
| Those entries move from the heap into 1 MiB mappings, and at most 8 MiB are freed per call | By calculation, 15 s at 30 MB/s would otherwise leave 18 bytes per key in a heap that does not shrink. The variant without mappings was not run |
| The receiver of a snapshot stores the state machine's own chunks, not a heap copy of each piece | 108 bytes per key before; 62 after, at 144 million seats |

Serving a lagging follower from the leader's disk would need no time limit and no memory. It was not built, because
it needs an asynchronous read path through the sans-IO Raft library.

## The replay

One replica alone, from process start to the end of the replay, old and new alternately, at load 39 to 80:

| Seconds | Before | After |
|-|-|-|
| A log of 1.5 GB | 6.6, 9.1 | 6.0, 6.9 |
| A snapshot and some log, 1.3 GB | 9.3, 11.7 | 5.2, 5.7 |

- A second thread reads with direct I/O and verifies checksums. Copying from the page cache had been 15% of the main
  thread's samples.
- A snapshot is read once. The first pass existed because a state machine cannot take pieces back, but its loader
  builds a separate state that can be dropped. The loader also prefetches now. These two were not timed separately.
- Presizing the key index was not built: all of `KeyIndex::insert`, growth included, is 12% of the main thread.
- Issuing a batch's prefetches together, and not between the hashes, changed nothing measurable at load 100: 5.9 and
  6.5 s before, 6.0 and 6.3 s after.

Direct reads first made the restart of all nodes slower: 11.7, 10.8 and 12.8 s, alternating with 7.3, 7.1 and 7.6 s.
One replica alone had hidden that. Twelve concurrent readers with 2 MiB requests, two runs:

| Read | MB/s |
|-|-|
| Through the page cache | 1,638, 2,852 |
| Direct, into 4 KiB pages | 1,361, 1,531 |
| Direct, into a huge page | 4,626, 4,082 |

The likely cause is that the virtual disk handles each physically contiguous segment separately. All large buffers of
direct I/O are now on huge pages.

What remains is memory. The main thread spends over half of its time on the index's cache and TLB misses. The pool's
thread needs 3.6 to 5.0 s to fault in 2 GB, because this machine's host supplies each page on first touch.

A replica with an empty disk receives a snapshot, which took 14.5 s for 36 million keys at load 85
(`--cases empty_disk`). The sender's pacing of 260 MB/s accounts for 6 s of that.
