# A new connection for each claim

## Problem

The on-sale gives a gateway 3,750 new connections a second. At 59e1d26 it accepted 16 per wakeup and ran every TLS handshake on its
event loop, so handshakes delayed all claims, and those on a peer port delayed Raft.

Every figure below comes from one run on a 32-core virtual machine that other builds kept at a load average of 12 to 160. CPU times
drifted by up to 2×, and latencies mostly show that load. The runs with 59e1d26 used the new generator.

## The cost of a handshake

Server CPU time in memory, with OpenSSL 3.0.19 and a P-256 certificate, in two runs of 300:

| Handshake | µs |
|-|-|
| X25519, with a ticket; without | 256, 256; 188, 221 |
| X25519, resumed | 207, 189 |
| P-256 | 311, 296 |
| P-384 | 2,508, 2,282 |
| A P-384 key share, answered with a HelloRetryRequest for X25519 | 283, 241 |

Setting the server's list of groups is not enough, because OpenSSL 3.0 takes the client's first key share that is on the list. The
list is therefore narrowed for each ClientHello. Resumption gains little with a P-256 certificate, and a ticket costs about as much.
With RSA-4096 it took a gateway from 7.6 to 1.2 ms per connection. Gateways do not share ticket keys, which would need a
cluster-wide secret with its own rotation.

## Where handshakes run

| Traffic | On the loop (59e1d26) | On two threads |
|-|-|-|
| 1,500 TLS connections/s: their p99; the p99 of 2,000 claims/s on open connections | 2,372; 134 ms | 66; 30 ms |
| 1,200/s with RSA-4096, four times the capacity: claims granted; the same p99 | 319; the gateway stopped answering | 3,388; 45 ms |
| CPU per connection at 1,500/s: the loop; all threads | 410; 410 µs | 195; 536 µs |
| Plaintext at 3,750/s: p99; CPU per connection | 64 ms; 65 µs | 8 ms; 60 µs |

The threads cost about 30% more CPU time, in wakeups and cold caches. At 3,750 TLS connections/s the gateway used 1.7 to 2.1 cores:
150 µs per connection on the loop, mostly in the kernel's loopback path, and 320 to 420 in OpenSSL.

**The target of a 50 ms p99 for TLS on two cores is not shown.** Every such run had other processes on its cores or a late
generator. The best were 119 ms unconfined, which the late generator invalidates, and 152 ms on two shared cores with resumption. At 85%
utilization little margin remains. Next to try are another TLS library for the handshake, since OpenSSL 3.0 spends a sixth of it on
X25519 key generation in portable C and as much in malloc, and omitting tickets while the queue is late.

## What failed

- Arrival order. Once the gateway was short of CPU, the queue's delay passed the clients' timeout and no claim was granted for 10 s.
  Serving the newest step first keeps goodput at capacity. That alone would let one flooding host starve a peer, hence the ranks by source.
- Four threads multiplied the resident memory ([unauthenticated-connections.md](unauthenticated-connections.md)).
- A generator with one OpenSSL library context spent over a fifth of its time in that context's locks, and up to 11 cores.

Three changes follow from reasoning, and their own gains were below the noise: the threads' nice value of 5 (first `SCHED_BATCH`),
reading a connection when it is accepted, and writing the ticket together with the first reply.

## Memory

| 19,000 open connections, which an open-file limit of 20,000 allows | Before | Peak | 2.5 s after they close |
|-|-|-|-|
| HTTP | 15 MiB | 72 | 15 |
| HTTPS | 19 MiB | 376 | 22 |

Without `malloc_trim`, one remaining connection kept the heap at its peak. 50,000 connections were not run.

## On an idle machine

The figures are the p99 in ms of runs of 3 s, unless stated.

**Plaintext had a p99 of 65 to 70 at a median of 4.** `strace -T` showed that the calls of `accept4` and `socket` that returned the descriptors 128, 256,
512 and 1,024 took 8 to 91 ms. Linux doubles the descriptor table there, and in a process with threads it waits for an RCU grace period. Each
stall opened enough connections for the next one. Allocating the table at the start took the p99 from 69.6 to 6.7 and 7.2. With about 18,750
connections open it is 6.3, and the gateway has 82 MB resident instead of 19, or 3.4 KB per connection.

**TLS still misses 50 ms on two cores.**

| Version | p99 | Connections/s at saturation |
|-|-|-|
| Before | 2,283 | 3,200 |
| With the descriptor table | 2,841 | 2,830, in a retry storm |
| No other process on the gateway's cores | 2,020 | 3,390 |
| No ticket while handshakes queue, their last step on the loop, and a generator that polls. These were measured only together | 33, 617, 428; over 10 s 775, 346, 599 | 4,310 |
| The same at 3,000/s; on three cores | 24; 15 | |

A margin of 15% is too small. The timeline shows stretches of 20 to 60 ms and, every few seconds, a backlog that takes 1 to 2 s to drain. We did not find what starts
those. OpenSSL has 68% of the gateway's samples on the handshake threads alone, under half of that in public-key arithmetic. The largest single item is X25519 key
generation, with 11% of all samples, and replacing it needs a provider or an internal symbol. The next step is a faster library.

## More than two cores

The target became 2,500 connections per core-second, on all of a gateway's cores. OpenSSL's client costs more than the server, so three cores could not saturate a gateway.
`bench/handshakes` has a client without public-key operations. All figures are from a machine with a load average of 40 to 57, whose speed drifted by 40% within minutes.

The profile of a saturated gateway showed three causes:

| Cause | Share of the CPU time | Change | What it gains by itself |
|-|-|-|-|
| OpenSSL 3.0 computes an X25519 public key with portable 32-bit arithmetic | 13.3% | The linker substitutes libsodium's function | 6.7 points in the profile |
| The key log, from which the record layer gets its secrets, calls `sprintf` 320 times | 6.1% | The linker substitutes a function that passes the bytes | 6 points. With the previous row, 2,050 to 2,190 per core-second became 2,310 to 2,530 in three alternating runs |
| The event loop verified the Finished message and freed the session, and there were only two threads | 28% on the loop | Every step runs on the threads, of which a gateway has one per core, up to 6 | 118 to 138 µs on the loop became 79 to 87, at the same total |

Later, four alternating runs of 3 s on two cores gave:

| | Per core-second | Event loop, µs | Threads, µs | The ceiling of one process that these times imply |
|-|-|-|-|-|
| Before | 2,770 to 3,070 | 89 to 105 | 237 to 255 | 8,000/s, from the two threads |
| After | 2,980 to 3,680 | 50 to 73 | 213 to 262 | 14,000 to 20,000/s, from the loop |

**That ceiling is not measured,** because the generator and the other nodes shared the only further core. With all three cores shared, both versions got 2.2 and made 6,200 to 7,500 connections/s.
Some runs of both versions had up to 1.2% of `unavailable` replies; the replicas shared a core with the generator.

- We expected the locks of OpenSSL's library context, 5% of the samples, to be the cause. A connection cost the same on one core and on two, so the threads still share one context. With six they may contend.
- Six threads have six malloc arenas. 8,000 partial handshakes took 175 MiB instead of 154 to 166, within the pool's 256, so their memory is still charged twice.
- A provider is the supported way to replace X25519, and needs about 20 callbacks. The wrappers are two functions, and apply only to a static link with OpenSSL 3.0.
- The next item is the key schedule, 18%, most of it in fetching algorithms by name. It needs a provider or a later OpenSSL.

The shipped builds, in three alternating runs at a load average of 110, made 2,240 to 2,620 connections per core-second before, and 2,670 to 2,860 after.
