# Tracing the stages of a claim

## Problem

The first breakdown of a grant's latency came from temporary patches that compared timestamps of different processes. That works on
one machine only. On 56 machines, whose clocks differ by more than a claim takes, half of the median was unexplained.

## Options

| Option | Why not |
|-|-|
| A histogram per stage on every node | Percentiles of stages do not add up, so it cannot say where a slow claim was slow |
| Timestamps in a traced claim | Needs equal clocks, and combiners would have to decode claims |
| A flag on a run, and durations in its answer | Splits runs and blocks, and passes through every queue of the shard |
| The lane and sequence number in the frame's header, and durations in the header of the reply | Chosen |

A node renumbers a trace as it renumbers the run, and finds the stages at a replica from the log's last and applied indexes. The
shard's claim path therefore has one hook per run, and none per claim. A link's time is the child's round trip less the
parent's stages, so its two directions cannot be told apart.

The trace and the answer travel independently. A gateway keeps a trace only if the same frame grants the claim, which excludes
refusals and claims that a shard held. The sample is every 256th claim; one trace at a time per gateway would be simpler, but would
undersample the slow periods that make the p99.

A stage ends at a fresh reading of the wall clock. The `now` of the event loop is constant during a batch of events, and would have
moved a leader's CPU time into the following stage.

## Cost

| Measurement | Without | With |
|-|-|-|
| Instructions of `protocol_cpu_benchmark --shards 1 --sales 1 --duration-ms 2000`, by Cachegrind | 5,553 million | 5,593 million: 0.7% more, or 52 per claim |

That benchmark has no sockets, TLS or client protocols. In a profile of `gateways-100`, the kernel alone took half of the samples,
and all clock readings of the nodes, for any purpose, 0.4%.

## The time outside the nodes

The report first showed that time as `client`, the difference between the generator's percentile and the traces'. It was 7 to 17 ms of the on-sale's
median and 155 ms of the tour's, and could be negative.

| Option | Result |
|-|-|
| A histogram of each further wait | Again, percentiles do not add up |
| Derive the wait behind earlier replies from the generator's records | A client sees when a reply arrives, not when it was ready |
| `SO_TIMESTAMPING` on the client sockets | Costs every read, and sees neither the generator nor the reply |
| A trace names a hash of its key | Any token reads traces, and a short key can be guessed from its hash |
| A trace names its sale and seat, and ends at the reply's write; the generator matches it with its own record | Chosen |

The stages of a matched claim add up to its latency exactly. In a tour at 100,000/s on six shared cores, the bands' totals were 45.0 and 229.0 ms, beside percentiles of 45.1 and 230.3.
Waiting behind an earlier reply was the largest stage near the p99 there, with 65 ms.

Spans were in vectors that every new span scanned, which took 6 to 8% of a leader with a backlog. They are now in an ordered map, and expire ten times a second.
