# One admission controller per lane

## The problem

[The simulation](overload-simulation.md) found that queues ignored how long clients wait, that quotas ignored sales, that releases shared the claims' lane, and that a batch's timeout failed the keys of a busy shard.
[The architecture](../docs/architecture.md#flow-control) states the rules that replace this. Each simulated figure below is one seed.

## The queue of a client with a short timeout

| Option | Outcome with timeouts of 250 ms |
|-|-|
| Scale the quota's pending limit by the target | Not built. Each gateway may queue what the others leave unused, so by calculation 8 gateways queue 300 ms for a target of 100 |
| Scale the window | Not built. It refuses at a busy gateway among idle ones while the shard has room, and a link's rate is unknown until it is exceeded |
| The lane's measured answers per target, while its oldest request is older than half of the target. The target grows with the quota's latency | `shard_cpu`: goodput 70%, 0.13% gaps. `short_timeouts`: 56% gaps, no recovery |
| **The same, also while refusals are recent; a target of at least 1.25 times the lane's lowest latency** | 97%, no gap; 0.65% gaps, recovers |

The third row had two faults. Whenever the oldest request was young, the limit vanished and five times the capacity came in. And the latency in a quota includes queues, so the target rose with the overload that it should end.
The last row also lowered the shard's least remaining time by one root latency, and limited the window while commits are late; we did not measure those alone.

A shard leader refused every claim with under 150 ms left, which is more than a client with 250 ms has after its queue. It now uses its current commit latency, and forgets one that is 150 ms old, or refusals would prevent the next measurement.

A client that states nothing gets the timeout after which others have left. That costs the first second of a burst: `short_timeouts` has a goodput of 50% and 0.65% gaps (20% and 1.6% on a later commit), against 97% and none with the header.
The inferred timeout only limits the queue. As a deadline it would fail clients that wait longer.

## The window

A slow start from the floor for every window was not built: by calculation it adds about 30 ms to the start of an on-sale. The prior instead applies only until a commit is late; then the window is twice the log's measured one.
With that change and the last row above, `busy_sale` went from 6.4% of the quiet sale's claims refused to 0.5%, because the excess waits in gateways, whose trimming knows the sales.

## Sales

Only a congested lane counts requests by sale, so a lane without a queue makes one comparison per set, where it made one per request. A limit that falls with a sale's share was rejected on paper: with 1,000 sales the shares differ too little.
A quiet sale's limit was first 1.5 times the busy one's. Answers come in bursts, so the measured limit varied by a factor of 2.5, and `quiet_sale` with timeouts of 1 s had 28% refused. It is now 1.5 times the quota's limit.
That alone gave the tour's `shard_cpu` with 250 ms a goodput of 4%: the fair share followed the admissions, so quiet sales raised it until nearly all were quiet. It now follows three quarters of the answers, and the goodput is 100%.
`quiet_sale` then has no refusal with timeouts of 2.5 s, 0 and 4.8% with 1 s, and 0.5 and 1.4% with 250 ms. We suspect the onset, when a quiet claim waits in one queue behind claims that are then refused; that was not traced.

With a leader that starts as many confirmations as claims, two of three `shard_cpu` tours had failed checkouts: a grant causes 1.05 such requests. With three for each claim, none had.

## Batches

The 250 ms after a batch's first success now end it only if a lane has had no answer for that long. The tour's `root_outage` seeds 2, 8, 18 and 20 had failed claims, and now have none.
The reachability of a shard was rejected as the signal, since a leader with a stalled disk or without the root is reachable. Results as they complete are not built.

## Releases

They still take two round trips. Without the first, a delayed copy of a release that got `no_seat` could release the seat of a later claim. A fence by the key's age would make safety depend on time.

## Real processes

On three cores of a busy machine, three runs each, before the fair share followed the answers:

| Case | 0.5.0 | Now |
|-|-|-|
| A burst over a slow link, with unstated timeouts of 250 ms | 64 to 77% gaps, and no recovery | 1.4 to 1.6% gaps; every key is served from 10 s after the burst |
| A quiet sale beside a busy one | 30% refused | None of 1,500. An earlier build had 110 while its cores were saturated |
| 6 s of starvation at 60% load, with timeouts of 1 s | The backlog grew in one of two runs | It is gone within 20 s |
| An overloaded tour with batched checkouts | 45,286 checkouts fail at 500,000 attempts/s (one run of the commit before this work) | None fails at 750,000; in one run the generator missed its schedule |

## Deleted and kept

| Deleted | Replaced by |
|-|-|
| `LaneAdmission::estimate_wait` | The virtual clock of retries |
| `get_min_remaining_time` of a quota; the fixed `kMinRemainingTime` | The measured commit latency; half of a request's lifetime. The old values are upper bounds |
| The unconditional `batch_timeout` | `stalled_shard_timeout` |
| `Uplink::admit_members`, and the cache of full lanes that ignored sales | `LaneAdmission::admit_requests` and `SaleShares` |

| Kept | Reason |
|-|-|
| `RefusalLimiter` | Without it, the one run of `test_cluster_recovers_from_starvation_after_timeouts` failed. That run also calibrated a higher capacity, so the cause is open. [Deleted since](overload-recovery.md#deleted-and-kept) |
| Trimming in gateways, combiners and leaders; the lowest recent limit; `kMaxGatewayClaimCount` | Not tried without. Each has [failing seeds or runs](flow-control.md) behind it, for clients whose long timeout leaves them to the quota |
| The prior, and `kMinWindow` | See "The window" |

## Costs

Clients that obey `retry_after_ms` are served instead of using up their attempts, so the overload of a burst of 3 s at five times the capacity lasts for 12 s more at half of the capacity. Those that ignore it end it in 2 to 9 s, with more failed claims.
The cluster simulation required any backlog to be gone within 15 s, which the spare capacity cannot do for such clients. For them it now allows 1 s plus the time that the spare capacity needs.

The clock does not order retries, so around a root outage of 2 s the slowest claim took 7.0 s in one real run, and 4.7 s [before](bug-retries-outlast-root-outage.md). Hardly any claim was refused after the first second of the recovery,
so the retries were spread too widely; we suspect that the quota's rate is too low while refusals take the core.

A gateway keeps at most 262,144 unsent reports of failed claims per shard. Refusing claims instead of dropping the oldest was rejected: the reports of one unavailable sale would then stop the shard's other sales.

## The recovery tests

The four tests of a recovery from starvation or a root outage were made mandatory after three or four passes each, and the one of the sell-out too. Repeated beside each other and a compiler, they gave:

| Test | Passes |
|-|-|
| `test_overload_of_a_shard_ends_at_the_sell_out` | 16 of 16, and 4 or more earlier ones |
| `..._from_starvation_at_half_of_its_goodput` | 7 of 7 |
| `..._from_starvation_after_timeouts` | 6 of 6 |
| `..._from_starvation_under_retries` | 4 of 5; a claim of the last 3 s took 8.6 s |
| `..._from_root_outage_under_retries` | 0 of 2 |

Only the first is mandatory. The others keep the expected failures that they had: two still fail, and two lack their 20 runs.
