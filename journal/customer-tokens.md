# Customer tokens

## Problem

A client token can take any number of seats, so every fan's claim had to pass through the shop's servers. A token in a browser is public in effect: its holder
may be a bot that tries to take seats for good, to extend holds, or to use up what the shop's servers need for confirming.

## Decisions

| Question | Choice | Alternatives |
|-|-|-|
| The parser | OpenSSL's HMAC, libsodium's base64url and Boost.JSON, which the binary already links. Only the header is parsed before the signature matches | Debian's libjwt and cpp-jwt each add a second JSON library. Neither was measured |
| Caching | None: each request is verified, so an expiry or a revoked key applies at once, also on a proxy's connection | A cache per connection would save 2 to 4 µs, beside the 300 of the connection's handshake |
| The connection quota | A second eviction pool, whose source is the customer. Other tokens take precedence | With a counter that refuses, one token could hold every connection |
| The rate | A set-associative table of 1 MiB that forgets the least active customer | A map needs a rule for when it is full. Buckets that customers share by hash would let bots refuse a fan |
| The lane | Lookups **and releases** queue with the claims | In the confirmations' lane, a flood of either counts as a degradation, which extends every hold |
| An unknown sale | 403, but 503 until the gateway has first had the directory | Asking the root would let any token cause messages. With 403 at a restarted gateway, a page would abandon a key that has seats |
| CORS in a queued reply | A 16-bit index of the origin's header lines | `*` needs one bit, but reads as a mistake in an audit. A pointer would enlarge every queued reply |

Reading the pipeline showed two more ways in which a browser could affect other clients. A connection that stopped reading during an overload counted as possibly holding a confirmation, even without any token,
and so extended holds. A closed connection lowered the timeout that the gateway infers for all clients. The first now needs a token with a role, and the second ignores customers.

## Cost

`client_api_bench` measures the gateway's thread without TLS or the tree. The customers' run cycles through 200,000 tokens. Three interleaved runs, on a machine with a load average of 50:

| Requests per write | Client token, µs per claim | Customer token |
|-|-|-|
| 1, as a browser sends them | 6.1 to 7.3 | 10.1 to 11.6 |
| 16 | 0.70 to 0.82 | 3.1 |

The parser's fuzzer ran 2.5 million inputs without a finding. It signs its own inputs, because it would otherwise never reach the claims.

## What remains

- The rate is per gateway, so a bot gets 5 requests/s from each gateway that it can reach.
- A token's holder chooses `Request-Timeout-Ms` and can leave before the reply, which turns its own seats into gaps. `max_claims_per_customer` bounds how often.
