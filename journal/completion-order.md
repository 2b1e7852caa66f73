# Results in completion order, and the Go library's CPU time

## Problem

In the tour at full size, the largest stage of a granted claim was the wait behind an earlier reply of its connection: 15 ms at the median and 46 ms at the p99
([where the time goes](where-the-time-goes.md)). A batch has the same wait for its slowest key. Either passes the delay of one shard to every claim.

## Options

Only the chosen ones were built.

| Option | Verdict |
|-|-|
| HTTP: lines of JSON in a chunked reply, on request | **Chosen.** Every HTTP/1.1 client and both example proxies can stream it. A line is the usual document plus `indexes`, so one encoder and one parser serve both forms |
| HTTP: always chunked once requested | A batch that is complete at once, as most are after the sell-out, would pay for the indexes and the chunks. It keeps the usual form, so the header is `Prefer` and not `Accept` |
| HTTP/2, a stream per claim | A second protocol stack, and the cost per request that batches exist to avoid |
| The client splits its batches by shard | It would need the sale's secret hash key, and as many times the requests as there are shards |
| RESP: `[tag, reply]` after `CLIENT UNORDERED` | **Chosen.** The tag is the reply's existing number in the queue, so requests do not change. It adds 9 to 17 bytes to a reply |
| RESP: tags that the client chooses | Every command would change, and the gateway would store the tags |
| RESP: parts of a batch's reply | Pipelined single commands are already merged into batches inside the gateway |

Replies leave the queue out of order, but are still removed in order, so the limits on a connection's memory, the deadlines and the order of one key's requests needed no change.

Nothing could be deleted. The 250 ms after which a batch gives up on a stalled shard still serves the clients that do not ask. It also stays for an incremental batch, where it frees the connection: at 6,000 batches a second, an outage of
0.9 s would otherwise occupy 5,400 connections instead of 1,500.

Two mechanisms assumed that a reply leaves whole:

- To tell a close from a half-close, the gateway writes the first bytes of its next reply, `HT`. Between two parts the next bytes are a chunk's size, so every size starts with `00`.
- A drain announces the close in the last reply's header. If that header has left, the connection serves one more request, as an idle one does.

## Measurements

These are from three cores of a busy machine, which ran 2 gateways, 3 shards, the root and the generator, so all shards are equally late and grants gain little. They show the effect on the answers that need no shard.
The runs at full size are in [where the time goes](where-the-time-goes.md).

| Load | Replies | Granted p50 / p99, ms | Sold out p50 / p99, ms | Confirmations p50, ms |
|-|-|-|-|-|
| RESP, 100 sales, 40,000/s, a shard's leader paused; one run each | In order | 12.4 / 29 | 13.4 / 29 | 19.9 |
| | `CLIENT UNORDERED` | 12.5 / 55 | 5.2 / 12 | 14.0 |
| The Go library, 1,000 sales, 60,000/s, no fault; three runs each | Whole | 10 to 13 / 30 to 54 | 10 to 12 / 32 to 58 | |
| | Incremental | 10 to 18 / 32 to 44 | 3 to 8 / 18 to 28 | |

The granted p99 of the second row is worse. Its p99.9 is the same (66 against 70 ms), and the claims of the failover are about 1% of all, so one run cannot tell noise from a cost.
The library's CPU time per claim was 7.4 to 8.5 µs with whole replies and 6.5 to 9.1 µs with parts. At that rate its batches are small, and `net/http` takes most of it.

## The Go library's CPU time

At 8 to 9 µs per claim ([client libraries](client-libraries.md)), 3 million claims a second would need 25 cores. `go test -bench Claim -cpu 1` has 30,000 calls in flight against a mock gateway, and includes the mock and the keys' formatting.
Three alternating runs of 2 million claims on the busy machine:

| Version | µs per claim |
|-|-|
| `encoding/json`, a goroutine per call | 3.7, 3.9, 4.7 |
| An encoder and a parser for batches, a cache of parsed outcomes, and a table for valid characters | 3.1, 3.0, 3.9 |
| Also `StartClaim`, with a callback instead of a goroutine | 0.73, 0.72, 0.81 |

In the tour at 150,000/s, with confirmations and the checks of `tallytree-load`, `encoding/json` had 36% of the samples of the callback form, and replacing it took that form from 7.4 to 4.6 µs.
With a goroutine per call the same load overloaded the three cores, at 16 and 13 µs.

What remains of a blocking call is mostly cache misses on its goroutine, stack and channel, and the collector's scan of the stacks. No change inside the library removes those, so the callback form is a second API.
It shares the queue and the batches, and a call that needs a retry continues in a goroutine.
A `select` could be skipped for a context that is never cancelled, but real calls have deadlines, so only the benchmark would gain.

## Reading the change feed

Each consumer read 1.8 million changes of a tour in pages of 20,000, on the three cores of its cluster. Two to four runs each:

| Consumer | Thousand changes/s | Its CPU time per change, µs |
|-|-|-|
| Go with `encoding/json` | 150 to 181 | |
| Go with the batches' scanner, and one parse of each distinct name and time | 426, 620 | 0.9 to 1.1 |
| TypeScript, with `JSON.parse` | 261 to 384 | |
| `tallytree changes`, with Boost.JSON | 321 to 546 | 1.0 to 1.2 |

None reaches a million a second here. Each alternates between waiting for a page and parsing it, which take about equally long in Go and in the command. Requesting the next page during the parse was not tried.
