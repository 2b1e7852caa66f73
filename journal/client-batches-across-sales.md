# Client batches across sales

## Problem

The libraries and the load generator had one queue per sale. With 1,000 sales nearly every call had a request of its own, and a library made only 2,000 to 11,000 calls per CPU second.
Because the number of requests grew with the sales, 0.4.0 had [limited the attempts in flight](bug-library-connection-storm.md). That weakened two promises of 0.3.0: that 100 ms bounds a call's
wait for its batch, and that retries end after 30 s. It also let [a failed shard delay other keys](bug-failed-shard-delays-library-calls.md).

All figures are from one 32-core machine whose load average was 40 to 120 from other work, so latencies are high and vary. Clusters had three gateways and TLS, unless stated otherwise.

## The libraries

Each operation has one queue, and a batch makes one attempt. A call that needs another draws a *tick*, one of 20 fixed times per second, from those within its backoff range, and the calls of a tick form a batch.
Merging thus adds no wait to the documented delay. The calls whose last attempt failed at the selected gateway form a second batch, so each still changes its gateway. Each call has its own deadline.

5,000 concurrent claims in a closed loop on two cores, and an open loop at 5,000/s. Each cell is the range of three alternating runs of 2 s, before and after:

| Library | Sales | Version | Closed loop: thousand calls per CPU second | Open loop: p50, ms | p99, ms |
|-|-|-|-|-|-|
| Go | 1 | Before | 178 to 231 | 5 to 13 | 21 to 26 |
| Go | 1 | After | 173 to 222 | 5 to 12 | 10 to 27 |
| Go | 1,000 | Before | 7.9 to 11 | 7 to 15 | 27 to 102 |
| Go | 1,000 | After | 167 to 194 | 5 to 6 | 9 to 24 |
| TypeScript | 1 | Before | 94 to 167 | 4 to 10 | 7 to 23 |
| TypeScript | 1 | After | 96 to 177 | 4 to 10 | 7 to 34 |
| TypeScript | 1,000 | Before | 2.0 to 4.2 | 589 to 3,305 | 847 to 3,658 |
| TypeScript | 1,000 | After | 104 to 158 | 5 to 14 | 13 to 36 |

Go's CPU time includes the load program's checks. With one of two shards stopped at 1,000 claims/s over 100 sales, the slowest key of the other shard took 2,260 ms before and 284 ms after in Go, and 2,437 and 376 ms in
TypeScript (one run each, without the two limits below). A gateway holds a partial reply for 250 ms.

## Limits during an outage

The client was cut off from all gateways. It had one core and the cluster another. The times are those of the slowest claim after the outage, in one run each:

| Design | Go, 20,000/s for 20 s | TypeScript, the same | TypeScript, 40,000/s for 15 s |
|-|-|-|-|
| 0.5.0: 128 first attempts and 64 retries in flight | 3.3 s | 3.1 s; 5.4 s with 20 sales | 4.1 s |
| No limit | 19,668 claims failed | 215,028 failed | |
| Only one retry batch per tick leaves without one of 64 permits | 4.3 s | 6.7 s | 10.3 and 13.9 s; 4.0 s without TLS |
| That, and at most 64 connections being opened per URL | 198,394 failed | 4.6 s | 14.2 s |
| **That of the third row, and above 64 unanswered batches a call waits for a full batch or 100 ms** | 4.1 s | 5.8 s | 5.5 s |

Without any limit, 500 and 5,000 claims/s recovered within 0.9 s from an outage of 10 s, which suggested that merging was enough. It is not, because a backlog of N calls needs N/1,000 requests in each round of retries.
The limit on opening connections was the other wrong guess. Presumably it hands each free slot to the request that has the least time left.

## What is restored

| Promise of 0.3.0 | Now |
|-|-|
| 100 ms bounds the wait for a batch | Holds at any backlog |
| Retries end after the retry timeout | Holds at any backlog |
| A call is sent at once while fewer than four batches are in flight | Holds while at most 64 are unanswered |
| A retry follows its delay | Holds for 1,000 retries per tick, and for 64 further batches, voids or reads in flight |

The last two cannot hold without a limit. An unanswered request occupies a connection for the 3 s of its attempt, and another from 750 ms on. The batching rule alone starts up to 13 batches per 100 ms, so an outage opens up to 260 connections a second, and the retries of a
backlog of N calls add about N/2,000. A client completes a fixed number of TLS handshakes per second, [200 to 400 in TypeScript](bug-heartbeats-saturate-typescript-client.md). Beyond that, attempts time out in their handshakes and start again, and calls fail on a healthy cluster, as in the second row.
Voids are not batched, so [N is their request count](bug-concurrent-voids-collapse.md). A shorter attempt would break the promise of more than 2 s, and Node.js and Go have no HTTP pipelining. Only a multiplexed protocol would remove the limit on connections. None keeps the delay of every retry, because the application can add calls
throughout an outage, and a client sends a bounded number of keys per second.

**Cost.** A seat can arrive after its call's retry timeout, because the batch goes on for its other calls. It goes to the handler of abandoned claims.

## The load generator

A connection keeps one list per action instead of sorting by sale. Against a mock gateway without TLS, four threads drove 2.5 million claims and as many confirmations a second over 1,000 sales with 1.4 to 2.0 cores, and 6 million plain claims with 1.7.
No cluster was fast enough for that test yet.

Parsing `expires_at` was the largest item of its profile, about a sixth, because a reply interleaves the grants of several cuts and the cache had one entry. With 256 entries it is no longer among the first twelve; the totals differ by less than the noise.

A scenario with one sale still names it once per batch. At 1 million claims/s, four gateways then used 0.7, 1.0 and 1.1 CPU seconds, against 0.9, 1.3 and 1.5 with a name per key and two sales, of which one had 94% of the claims.
