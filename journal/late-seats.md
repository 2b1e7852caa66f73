# Late seats after a failover

## Problem

With groups of five on five 8-core machines at 3 million claims/s, one machine was stopped, and later every node of another was killed and restarted. The elections took under 0.15 s. But in 3 of 9 runs the Go
client's slowest claim took 2.2, 5.3 and 7.1 s; the other six had 0.22 to 0.86 s. With real-time threads taking 15% of every core, three of three runs had 6.0 to 8.4 s. We had blamed steal and the
[catch-up](catch-up.md). A log of the new leader's controller and a profile of its thread showed a feedback loop instead. These runs checked the Go client's answers, but not the generators' histories.

1. The quorum needed every surviving follower, and commits took 25 to 80 ms. Slow start began at 2,048 claims, so one leader had started only 37,000 after 300 ms, of 297,000 that waited.
2. After 250 ms, batches replied `unavailable` for that shard. Each claim that had already been sent then got a seat that nobody awaited: an undelivered receipt, a logged gap, the client's retry as a
   logged duplicate, and a logged revocation.
3. Each of these steps looked the seat up in a hash table of several 100,000 trackings, and each read scanned it. That was about 40% of the thread's samples. The leader at times started almost no
   claim for 150 ms, probably during a rehash, and its measured rate fell from 2 million/s to as little as 37,000/s. The queue grew, and more batches timed out.

## Changes

- A follower measures the rate at which it applies claims, and as the new leader begins slow start there. It had started 53,000 to 84,000 claims after 50 to 62 ms, against 2,000 in the slow runs.
- The trackings are in an ordered map of pages of eight consecutive indexes. Late seats come in runs, so a lookup rarely misses the cache, and a scan ends at the read's prefix.

Both were measured only together. With the real-time threads, three runs had 0.27, 0.60 and 11.8 s. The last was overloaded from the first fault on, with two shard leaders on one machine, and all
three generators missed their schedule; their requests timed out after 1 s and were retried.

## What remains

A late seat still costs three more log operations than a claim. Deferring the gap until a read needs it would spare two of them for a prompt retry; that changes the rule which makes reads exact, and was not built.
