# Batches and the order of a connection's requests

One HTTP request per claim cost a gateway 19 µs. Confirmations, releases and lookups each took a task, a JSON document and, for a time, the TOML
parser. A claim waited for every earlier one of them on its connection, and waiting requests shared one queue, so unrelated keys delayed each other.

The options in this table were rejected by reasoning. [cpu-per-claim.md](cpu-per-claim.md) has the CPU time.

| Decision | Chosen | Rejected |
|-|-|-|
| The port's unit | A batch with consecutive tokens and one lookup of the sale. A single request is a batch of one | A port call per key, which repeats the lookup and cannot hash keys together |
| Order | First-in, first-out locks on the hashes of keys and sales. They are taken only while different actions are pending on the connection | Waiting for all replies up to the conflicting one: N pipelined triples of claim, release and lookup would take 2N round trips |
| JSON | Boost.JSON's event parser; keys without escapes refer to the body | A document, which copies each key |
| `SUBSCRIBE` | It takes effect at once, and only its confirmation waits for the root | Stopping the parser for each: the last of 5,000 alarms came after 7.4 s |

A request that has waited keeps the deadline of its arrival. Passing that time to the lane was not enough, because a run of requests expires with
its latest one. A run therefore ends where the deadlines differ.

## The 250 ms rule against a streamed reply

A streaming server was not built. A temporary patch of the gateway recorded, for each grant, when its result arrived, which is the earliest
that a stream could write it, and when its batch was complete. It also counted the wakeups in which a batch got results, each of which a stream
would need a write for. One run with 3 gateways, 4 shards and 300,000 claims/s in HTTP batches; the ranges cover two gateways' periods of 1 s.

| Milliseconds in the gateway | Streamed p50 | p99 | Whole reply p50 | p99 | Writes of a stream per batch |
|-|-|-|-|-|-|
| No fault | 3.0 to 3.1 | 5.2 to 6.0 | 3.1 to 3.2 | 5.7 to 6.1 | 1.7 to 2.1 |
| One shard without a majority | 3.1 | 5.5 to 5.7 | 244 to 245 | 253 | 2.1 to 2.3 |

The guess was that the median waits noticeably for the slowest shard. It waits 0.1 ms, because one cut serves all shards. A stream would double
the writes for that, and a stock Redis client returns an array only when it is complete, so replies stay whole.

A stream wins only while a shard is down. The gateway therefore answers a batch's keys for a shard that has had no leader for 0.9 s at once, which
leaves the 250 ms to failovers and to the start of an outage.
