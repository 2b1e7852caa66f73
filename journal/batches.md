# Batches and the order of a connection's requests

One HTTP request per claim cost a gateway 19 µs. Confirmations, releases and lookups each took a task, a JSON document and, for a time, the TOML
parser. A claim waited for every earlier one of them on its connection, and waiting requests shared one queue, so unrelated keys delayed each other.

Only the chosen options were built. The others were rejected by reasoning, and the gain in CPU time is not measured.

| Decision | Chosen | Rejected |
|-|-|-|
| The port's unit | A batch with consecutive tokens and one lookup of the sale. A single request is a batch of one | One lane slot for many keys: filters, tracing and abandoned claims all work on single slots |
| Order | First-in, first-out locks on the hashes of keys and sales. Claims and reads take theirs only while another kind of request is pending | Waiting for all replies up to the conflicting one: N pipelined triples of claim, release and lookup would take 2N round trips |
| A failed shard | 250 ms after a batch's first success, its pending keys expire, with those of the replies ahead of it | A reply in parts: a stock Redis client returns an array only when it is complete |
| JSON | Boost.JSON's event parser; keys without escapes refer to the body | A document, which copies each key |
| `SUBSCRIBE` | It takes effect at once, and only its confirmation waits for the root | Stopping the parser for each: the last of 5,000 alarms came after 7.4 s |

A request that has waited keeps the deadline of its arrival. Passing that time to the lane was not enough, because a run of requests expires with
its latest one. A run therefore ends where the deadlines differ.
