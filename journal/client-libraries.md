# Client libraries

## Problem

A checkout service sends one request per fan, which costs a gateway 36 to 43 µs with Go's `net/http` over TLS. The libraries must merge calls without delaying
a lone one, and leave a silent gateway well within 200 ms.

Unless stated otherwise, the figures are from one 32-core machine: 3 gateways, 4 shards, client TLS, a build without LTO, and `tallytree-load` for 2 or 3 s.

## Choices

None of the alternatives in this table was measured.

| Choice | Alternative | Reason |
|-|-|-|
| The minimum batch size doubles with each batch in flight beyond four | A linger timer; a fixed number of batches in flight | A timer delays an idle caller. With n fixed slots, the wait is a round trip divided by n at every rate, and n stalled batches block all calls |
| Probe a gateway that is late, and send copies only to a healthier one | Copy every request that exceeds a measured latency, as the first draft did | During a leader's failover every request is late, so the copies would double the backlog just when a third of the cores are gone |
| One copy after 750 ms | None | A probe can reach another process behind the same address |
| A cancelled claim keeps its seat, which goes to a callback | Release or void it | Both are final for the key, and would defeat the caller's own retry |
| Each library has the whole logic | A Go core behind a native module or a sidecar | Neither library has a dependency or a build step for its user. The conformance suite keeps them equal |

## The Go queue

A reply wakes hundreds of goroutines, which all add their next call at once. In a profile, the queue and its mutex took 22% of the samples. Three alternating runs with 10,000
concurrent calls:

| Queue | Thousand claims/s | p99, ms | Client CPU per claim, µs | Gateway CPU per claim, µs |
|-|-|-|-|-|
| A slice under the client's mutex, up to 1,000 calls | 583, 558, 544 | 68, 70, 73 | 28, 29, 28 | 0.70, 0.73, 0.74 |
| A lock-free list, flushed from 512 calls, and a preallocated reply | 843, 902, 794 | 46, 39, 46 | 17, 15, 17 | 0.58, 0.59, 0.61 |

With `GOMAXPROCS=8` one run gave 781,000/s at 8.1 µs, so half of the CPU time on 32 cores is contention outside the queue. Unbatched, with 1,000 connections, one run gave
59,000/s at 43 µs of gateway CPU. The TypeScript client gave 162,000 and 169,000/s.

## A paused gateway

One of the three gateways got SIGSTOP for 1.5 s. One run each, with no failed claim:

| Load | Slowest claim, ms | The generator's longest lag, ms |
|-|-|-|
| Closed loop, 2,000 calls, 207,000/s | 93 | |
| 200,000/s, up to 50,000 calls, `GOGC=off` | 87 | 4 |
| 200,000/s, up to 10,000 calls | 153 | 74 |
| 200,000/s, up to 50,000 calls | 697 | 444 |

Detection takes 70 to 80 ms by design. The last row looked like a storm of copies, but the gateways saw only 1.02 claims per call: the time is the garbage collector's, with tens of
thousands of goroutines. The first open loop had no limit on them, and at 300,000/s on a busy machine it fell 5.7 s behind.

## Separate machines

These are runs of `tallytree-load`, whose target was 500,000 claims/s. From one 8-core machine over TLS to a cluster on three others, in three runs:

| Options | Claims/s | p50, ms | Gateway CPU per claim, µs | Client CPU per claim, µs |
|-|-|-|-|-|
| `-concurrency 10000` | 360,000 to 413,000 | 23 to 27 | 1.5 to 1.7 | 8 to 9 |
| `-concurrency 1000 -unbatched` | 31,000 to 36,000 | 27 to 32 | 37 | 106 to 116 |
| `-rate 100` | 100 | 15 to 17 | | |
| `-rate 100 -unbatched` | 100 | 14 to 18 | | |

A closed loop's rate is its concurrency divided by the latency. With the cluster on the same 32-core machine, the first row reaches 794,000 to 902,000 claims/s.
