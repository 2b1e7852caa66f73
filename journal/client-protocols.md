# Client protocols

Figures are from a 32-core AMD EPYC virtual machine that other builds kept at a load average of 40 to 70, so
they are provisional. The ratios within one run are more reliable than the rates.

## One reply pipeline

HTTP and RESP differ in parsing and encoding only. Reply order, holding claims behind reads, flow control,
timeouts and delivery reports are written once, in `src/server/pipeline`. A completed claim stays a small struct in a ring
and is encoded when it reaches the head, so it allocates nothing.

The simplest way to hold a claim behind a read is to stop parsing at the claim. That also delays the reads after it,
so a connection that alternates the two would make one read round per pair. Held claims are copied aside instead,
and later reads leave at once. The 2 s deadline of a held claim runs from its arrival.

## HTTP at half of RESP's rate

`client_api_bench --benchmark_filter=depth:256/sales:1000` measures the protocol layer alone, in million claims per
CPU second of the server thread, system calls included. Three alternating runs:

| HTTP path | HTTP | RESP in the same runs |
|-|-|-|
| Beast's `basic_parser` for every request | 1.08, 1.19, 0.98 | 4.81, 4.30, 4.19 |
| With a request template, and libsodium's `crypto_verify_32` | 2.21, 1.87, 2.13 | 4.53, 4.35, 3.87 |
| With the template, and comparing 8 bytes at a time | 2.98, 2.36, 2.34 | 5.26, 4.52, 4.15 |

- Debian ships picohttpparser only inside libh2o, without its header, so it was not tried. Nor was http-parser 2.9.
- One client's claims differ only in the path and the key. `RequestTemplate` compares the remaining bytes with a
  request that Beast accepted, and anything else goes to Beast.
- The first template contained the token, so its comparison had to take constant time, and libsodium's two functions
  took a fifth of the server thread's samples.

### Headers that vary

A trace id made every request miss that template. Every value that does not affect parsing is now a variable, the token and
the body included, and a connection keeps four templates. `--benchmark_filter=depth:256/sales:1/`, without LTO, on a busy machine:

| Million claims per CPU second, three alternating runs | No other header | With a varying `Traceparent` |
|-|-|-|
| Path and key vary | 1.72, 1.84, 1.83 | 0.75, 0.75, 0.74 |
| Every value varies | 1.61, 2.30, 1.77 | 1.64, 1.55, 1.59 |

A parser of our own for plain requests was not built: it would repeat Beast's checks of names and framing, which a template inherits.

A whole gateway (2 shards, 200 connections, every claim granted), in thousand claims per CPU second, three
alternating runs:

| Pipeline depth | `redis-benchmark` | `wrk` |
|-|-|-|
| 1 | 57, 51, 57 | 56, 54, 58 |
| 64 | 1,054, 1,086, 1,201 | 781, 825, 817 |

The keys were 36 bytes for RESP and about 25 for HTTP. A page of 100,000 seats is encoded at 7 to 12 million rows/s.
10,000 idle HTTP connections, each after one claim, raised the resident size from 14 to 44 MB.

## The end of a client's input

A client that has left should produce a gap, and an HTTP client that has only half-closed must get its reply. Both
send the same FIN.

| Option | Result |
|-|-|
| Treat it as a close | Loses the replies of half-closed clients. Chosen for RESP, where Redis does the same |
| Write the reply anyway | The kernel accepts it, so every HTTP client that timed out counts as acknowledged |
| Probe with a 1xx response | Legal, but simple clients take the first status line for the final one |
| Probe with `H`, the first byte of every response | Chosen for HTTP. Invisible to a half-closed client; a closed socket answers with a reset |

The gateway holds the seats until `SIOCOUTQ` shows that the byte was acknowledged, because on a real network the reset
takes a round trip. The byte says nothing about the seat, so reporting the reply as not written stays true.

## Bugs and near misses

- Parsing every test input in parts of several sizes found that Beast 1.81 asserts `n >= 5` when the last chunk of a
  body arrives in pieces. The release build keeps assertions, so one unauthenticated request would have aborted any
  node. The code after the assertion handles the case; Boost's assertions are disabled in that one file.
- Reading Beast showed that it treats `Transfer-Encoding: gzip` as no body, passes trailers as header fields, and bounds
  neither chunk headers nor the sum of a header that arrives in parts. `request_parser.cpp` checks all four.
- Events were first deferred with a zero timeout, to follow the seats. A test showed the alarm leaving in the same
  iteration when the loop's clock was updated in between. They now follow by task order.
- redis-py's `pipeline()` wraps its commands in `MULTI` by default. Refusing only `MULTI` would run the claims and
  make the client raise an exception over acknowledged seats, so the whole transaction is refused.
- The per-connection limits alone allowed about 400 KiB for each of 20,000 clients that do not read. A limit on the
  total now closes the largest first.
- Pipelined admin requests overtook each other. Of 20 tries each on a local cluster, `close` then `DELETE` answered the
  `close` with 404 in 19, losing the final count; `PUT` then `GET` answered 404 in 5; and a `pause` followed by `resume`
  reported `open` in 13. Requests now wait for an earlier change of their sale (0 of 20 each). Not reading further
  requests would have been simpler, but would break their 2 s deadline while the root is down. Claims and voids stay
  concurrent, so a void can still overtake a pipelined claim of its key.

## Splitting the connection class

`ClientConnection` became four classes. The old and the new `client_api_bench` ran at the same time on one core,
because alternating runs on the loaded machine differed by up to 30%. Million claims per CPU second, four runs:

| Case | One class | Split |
|-|-|-|
| RESP, depth 16 | 1.73, 1.79, 1.74, 1.86 | 1.73, 1.78, 1.73, 1.85 |
| RESP, depth 256 | 7.55, 7.71, 7.60, 7.90 | 7.43, 7.62, 7.49, 7.80 |
| HTTP, depth 16 | 1.28, 1.43, 1.23, 1.45 | 1.29, 1.44, 1.23, 1.45 |
| HTTP, depth 256 | 2.98, 3.06, 3.23, 3.46 | 3.01, 3.16, 3.31, 3.49 |

## The cost of a request and of a refusal

Under `offered-10x` a gateway's profile is flat. Its largest parts were SipHash, the RESP parser, appending to the reply queue and the check of the sale
name, at 6 to 9% each. Nanoseconds per attempt, estimated from one profile each on an idle machine:

| Change | Function | Before | After |
|-|-|-|-|
| A command with the previous one's bytes before its last argument reuses its layout | `parse_request`, without `memcmp` | 38 | 10 |
| The reply is copied from a constant. The temporary stalled on store forwarding | `submit_claim` | 29 | 12 |
| A table instead of ranges | `is_valid_sale_name` | 27 | 7 |
| The last result is remembered | `get_encoding`; `find_connection` | 11; 9 | 3; 2 |

The "before" column is from `offered-10x-retries`. The whole gain is far smaller than their sum: 0.48 µs per attempt became 0.46 in
`offered-10x`, with the profiler running in the second run. `gateway-http` went from 1.16 and 1.13 cores to 1.11 and 1.04. The rest is copying, hashing and the kernel.

Sending a claim used to read its reply to learn whether the client had left. That miss was as large as the one in `complete_claim`, but removing
it mostly moved it there: in `valkey-comparison`, the gateways went from 16.5 to 15.3 CPU seconds with all these changes.

## Memory of idle parsers

A parser kept the buffers of its largest request for the life of the connection: 382 MiB for 3,000 idle RESP connections. After each read it now frees
buffers above 512 bytes (1 KiB for HTTP), unless a request is incomplete, and what it keeps counts towards the port's limit on buffers
(`test_idle_connections_keep_no_arguments`).
